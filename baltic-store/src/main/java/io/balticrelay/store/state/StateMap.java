package io.balticrelay.store.state;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.file.Blocks;
import io.balticrelay.store.segment.SegmentDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Small values by key, held in memory and logged to one file. */
public final class StateMap extends LoggedValues implements CompactingLog.State, Closeable {
  public static final String FILE_NAME = "state";

  private static final int MIN_OBSOLETE_CHANNEL_BYTES = 64 * 1024;

  /** The size of a removed value. No block can hold a value of that size. */
  private static final int REMOVED = Blocks.MAX_CONTENT_BYTES;

  private final CompactingLog log;

  private StateMap(
      StoreContext context,
      @Nullable ChannelId channel,
      Path path,
      int copyCount,
      int minObsoleteBytes)
      throws IOException {
    log = new CompactingLog(context, channel, path, this, copyCount, minObsoleteBytes);
  }

  public static StateMap openDeviceState(StoreContext context) throws IOException {
    return new StateMap(
        context,
        null,
        context.getDirectory().resolve(FILE_NAME),
        1,
        CompactingLog.MIN_OBSOLETE_BYTES);
  }

  /** Reads a former state file of {@code channel}, which nothing writes any more. */
  static Map<String, byte[]> readValues(StoreContext context, ChannelId channel, Path path)
      throws IOException {
    try (StateMap state = new StateMap(context, channel, path, 1, 0)) {
      context.committer().discardFile(state.log);
      return state.values;
    }
  }

  /** Each update is written twice, so that one damaged block loses nothing. */
  static StateMap openChannelState(StoreContext context, ChannelId channel) throws IOException {
    return new StateMap(
        context,
        channel,
        SegmentDirectory.getChannelPath(context.getDirectory(), channel).resolve(FILE_NAME),
        2,
        MIN_OBSOLETE_CHANNEL_BYTES);
  }

  boolean isDurable() {
    return log.isDurable();
  }

  @Override
  public CompactingLog.Update readUpdate(WireReader reader) {
    String key =
        new String(
            reader.readBytes(reader.readCount(Blocks.MAX_CONTENT_BYTES)), StandardCharsets.UTF_8);
    WireReader.requireRange("key length", key.length(), 1, Blocks.MAX_CONTENT_BYTES);
    int valueBytes = reader.readCount(REMOVED);
    byte[] value = valueBytes == REMOVED ? null : reader.readBytes(valueBytes);
    return () -> applyUpdate(key, value);
  }

  @Override
  public boolean mayUseReserve() {
    return true;
  }

  @Override
  public void close() {
    log.close();
  }

  @Override
  void logUpdate(Consumer<WireWriter> encoder) {
    log.appendUpdate(encoder);
  }

  @Override
  Consumer<WireWriter> encodeUpdate(String key, byte @Nullable [] value) {
    return writer -> {
      writer.writeBuffer(ByteBuffer.wrap(key.getBytes(StandardCharsets.UTF_8)));
      if (value == null) {
        writer.writeVarint(REMOVED);
      } else {
        writer.writeBuffer(ByteBuffer.wrap(value));
      }
    };
  }
}
