package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Stores the positions of {@link BacklogEvidence}, so that a write does not grow with their number.
 * The main value has the newest positions and the {@link EvidenceWitnesses}. Older ones that cannot
 * be retracted move into immutable <i>chunks</i>. A chunk may keep positions that have been fetched
 * or superseded, since those are still true.
 */
final class EvidenceStore {
  static final int MAX_POSITION_COUNT = 16_384;

  private static final String STATE_KEY = "backlog-evidence";
  private static final String CHUNK_KEY_PREFIX = "backlog-chunk-";
  private static final int MIN_CHUNK_POSITION_COUNT = 128;

  private final NodeContext context;
  private final StateStore state;
  private final EvidenceWitnesses witnesses;
  private final Set<FeedPosition> mainPositions = new LinkedHashSet<>(0);
  private final List<String> chunkKeys;
  private int chunkedPositionCount;

  /** Whether a chunk may have a position that a later process must not read. */
  private boolean hasErasedPosition;

  EvidenceStore(Channel channel, EvidenceWitnesses witnesses) {
    this.context = channel.getContext();
    this.state = context.getStore().getChannelState(channel.getId());
    this.witnesses = witnesses;
    chunkKeys = new ArrayList<>(state.listKeys(CHUNK_KEY_PREFIX));
  }

  /** Returns the distinct stored positions, and restores the witnesses. */
  Set<FeedPosition> readPositions() {
    Set<FeedPosition> positions = new LinkedHashSet<>();
    chunkKeys.forEach(key -> readValue(key, positions::add));
    chunkedPositionCount = positions.size();
    readValue(STATE_KEY, mainPositions::add);
    positions.addAll(mainPositions);
    return positions;
  }

  private void readValue(String key, Consumer<FeedPosition> output) {
    byte[] value = state.readValue(key);
    try {
      if (value != null) {
        WireReader reader = new WireReader(value);
        // A crash during an erasure leaves the old chunks beside a complete main value.
        reader.readList(2 * MAX_POSITION_COUNT, FeedPosition::readFrom).forEach(output);
        while (reader.hasRemaining()) {
          witnesses.readEntry(reader);
        }
      }
    } catch (MalformedDataException e) {
      context.incrementCounter(Counter.STORE_FAILURES);
    }
  }

  boolean hasChunks() {
    return !chunkKeys.isEmpty();
  }

  void addPosition(FeedPosition position) {
    mainPositions.add(position);
  }

  /** Takes a {@code position} that has been fetched, superseded or retracted. */
  void removePosition(FeedPosition position) {
    mainPositions.remove(position);
  }

  /** Makes the next write replace everything that is stored. */
  void erasePositions() {
    hasErasedPosition = true;
  }

  /**
   * Writes the changes, without a sync. Each prefix of its writes keeps all of {@code allPositions}
   * that were stored before.
   *
   * @throws io.balticrelay.protocol.port.StoreException if a write fails
   */
  void writeChanges(Supplier<List<FeedPosition>> allPositions) {
    hasErasedPosition |= chunkedPositionCount + mainPositions.size() > MAX_POSITION_COUNT;
    if (hasErasedPosition) {
      mainPositions.clear();
      mainPositions.addAll(allPositions.get());
    } else if (mainPositions.size() >= MIN_CHUNK_POSITION_COUNT) {
      writeChunk();
    }
    state.writeValue(
        STATE_KEY,
        WireWriter.encodeValue(
            writer -> {
              writer.writeList(mainPositions, FeedPosition::writeTo);
              witnesses.writeTo(writer);
            }));
    if (hasErasedPosition) {
      while (!chunkKeys.isEmpty()) {
        state.removeValue(chunkKeys.get(chunkKeys.size() - 1));
        chunkKeys.remove(chunkKeys.size() - 1);
      }
      chunkedPositionCount = 0;
      hasErasedPosition = false;
    }
  }

  private void writeChunk() {
    List<FeedPosition> positions = new ArrayList<>(mainPositions);
    positions.removeIf(position -> witnesses.hasFeed(position.author()));
    if (positions.size() < MIN_CHUNK_POSITION_COUNT / 2) {
      return;
    }
    int index = chunkKeys.size();
    while (chunkKeys.contains(CHUNK_KEY_PREFIX + index)) {
      index++;
    }
    state.writeValue(
        CHUNK_KEY_PREFIX + index,
        WireWriter.encodeValue(writer -> writer.writeList(positions, FeedPosition::writeTo)));
    chunkKeys.add(CHUNK_KEY_PREFIX + index);
    chunkedPositionCount += positions.size();
    positions.forEach(mainPositions::remove);
  }
}
