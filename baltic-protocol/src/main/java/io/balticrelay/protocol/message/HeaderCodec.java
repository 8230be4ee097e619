package io.balticrelay.protocol.message;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes or decodes the headers of one range, each as its difference from the earlier ones.
 *
 * <pre>
 * flags      varint: 0 for message format 1; otherwise the bits below and the dependency count
 * timestamp  signed varint: the difference from the previous header's
 * clock      signed varint: the change of (clock - timestamp), if HAS_CLOCK_CHANGE
 * key epoch  varint, if HAS_KEY_EPOCH_CHANGE
 * extension  length and bytes, if HAS_EXTENSION
 * dependency the channel's index in this range, followed by its id if the index is new;
 *            signed varint: the difference from that channel's previous sequence; tag (4 bytes)
 * </pre>
 */
final class HeaderCodec {
  private static final int HAS_HEADER = 1;
  private static final int HAS_CLOCK_CHANGE = 2;
  private static final int HAS_KEY_EPOCH_CHANGE = 4;
  private static final int HAS_EXTENSION = 8;
  private static final int FLAG_BIT_COUNT = 4;

  /** The latest dependency on each channel, by the channel's index. */
  private final List<Dependency> latestDependencies = new ArrayList<>();

  /** Created for the second channel, since most ranges and single headers name at most one. */
  private @Nullable Map<ChannelId, Integer> channelIndexes;

  private long timestampMillis;
  private long clockOffset;
  private long keyEpoch;

  void writeHeader(@Nullable MessageHeader header, WireWriter writer) {
    if (header == null) {
      writer.writeVarint(0);
      return;
    }
    long clockChange = header.clock() - header.timestampMillis() - clockOffset;
    writer.writeVarint(
        HAS_HEADER
            | (clockChange == 0 ? 0 : HAS_CLOCK_CHANGE)
            | (header.keyEpoch() == keyEpoch ? 0 : HAS_KEY_EPOCH_CHANGE)
            | (header.extension().isEmpty() ? 0 : HAS_EXTENSION)
            | (header.dependencies().size() << FLAG_BIT_COUNT));
    writer.writeSignedVarint(header.timestampMillis() - timestampMillis);
    if (clockChange != 0) {
      writer.writeSignedVarint(clockChange);
    }
    if (header.keyEpoch() != keyEpoch) {
      writer.writeVarint(header.keyEpoch());
    }
    if (!header.extension().isEmpty()) {
      writer.writeBuffer(header.extension().asReadOnlyByteBuffer());
    }
    timestampMillis = header.timestampMillis();
    clockOffset += clockChange;
    keyEpoch = header.keyEpoch();
    List<Dependency> dependencies = header.dependencies();
    for (int index = 0; index < dependencies.size(); index++) {
      writeDependency(dependencies.get(index), writer);
    }
  }

  private void writeDependency(Dependency dependency, WireWriter writer) {
    int index = assignChannelIndex(dependency.channel());
    writer.writeVarint(index);
    long previousSequence = 0;
    if (index == latestDependencies.size()) {
      dependency.channel().writeTo(writer);
      latestDependencies.add(dependency);
    } else {
      previousSequence = latestDependencies.set(index, dependency).sequence();
    }
    writer.writeSignedVarint(dependency.sequence() - previousSequence);
    writer.writeInt(dependency.tag());
  }

  /** Returns the index of {@code channel}, which is the next one if the channel is new. */
  private int assignChannelIndex(ChannelId channel) {
    if (latestDependencies.isEmpty() || latestDependencies.get(0).channel().equals(channel)) {
      return 0;
    }
    if (channelIndexes == null) {
      channelIndexes = new HashMap<>();
    }
    Integer index = channelIndexes.putIfAbsent(channel, latestDependencies.size());
    return index == null ? latestDependencies.size() : index;
  }

  @Nullable MessageHeader readHeader(WireReader reader) {
    int flags = reader.readCount(((MessageHeader.MAX_DEPENDENCY_COUNT + 1) << FLAG_BIT_COUNT) - 1);
    if (flags == 0) {
      return null;
    }
    timestampMillis = requireInRange("timestamp", timestampMillis + reader.readSignedVarint());
    if ((flags & HAS_CLOCK_CHANGE) != 0) {
      clockOffset += reader.readSignedVarint();
    }
    long clock = requireInRange("clock", timestampMillis + clockOffset);
    if ((flags & HAS_KEY_EPOCH_CHANGE) != 0) {
      keyEpoch = reader.readVarint();
    }
    ByteString extension =
        (flags & HAS_EXTENSION) == 0
            ? ByteString.EMPTY
            : ByteString.copyFrom(reader.readBuffer(MessageHeader.MAX_EXTENSION_BYTES));
    int dependencyCount = flags >>> FLAG_BIT_COUNT;
    List<Dependency> dependencies = dependencyCount == 0 ? List.of() : new ArrayList<>(1);
    for (int index = 0; index < dependencyCount; index++) {
      dependencies.add(readDependency(reader));
    }
    return new MessageHeader(timestampMillis, clock, dependencies, keyEpoch, extension);
  }

  private Dependency readDependency(WireReader reader) {
    int index = reader.readCount(latestDependencies.size());
    if (index == latestDependencies.size()) {
      latestDependencies.add(new Dependency(ChannelId.readFrom(reader), 0, 0));
    }
    Dependency previous = latestDependencies.get(index);
    long sequence = requireInRange("sequence", previous.sequence() + reader.readSignedVarint());
    Dependency dependency = new Dependency(previous.channel(), sequence, reader.readInt());
    latestDependencies.set(index, dependency);
    return dependency;
  }

  private static long requireInRange(String name, long value) {
    return WireReader.requireRange(name, value, 0, MessageHeader.MAX_CLOCK);
  }
}
