package io.balticrelay.protocol.message;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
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

  /** The number of channels among which a search is faster than a map. */
  private static final int MAX_SEARCHED_COUNT = 8;

  /** The latest dependency on each of {@link #channelCount} channels, by the channel's index. */
  private Dependency[] latestDependencies = new Dependency[2];

  private int channelCount;

  /** The indexes from {@link #MAX_SEARCHED_COUNT}. */
  private @Nullable Map<ChannelId, Integer> channelIndexes;

  private long timestampMillis;
  private long clockOffset;
  private long keyEpoch;

  void writeHeader(@Nullable MessageHeader header, WireWriter writer) {
    if (header == null) {
      writer.writeVarint(0);
      return;
    }
    ByteString extension = header.extension();
    List<Dependency> dependencies = header.dependencies();
    int dependencyCount = dependencies.size();
    long clockChange = header.clock() - header.timestampMillis() - clockOffset;
    writer.writeVarint(
        HAS_HEADER
            | (clockChange == 0 ? 0 : HAS_CLOCK_CHANGE)
            | (header.keyEpoch() == keyEpoch ? 0 : HAS_KEY_EPOCH_CHANGE)
            | (extension.isEmpty() ? 0 : HAS_EXTENSION)
            | (dependencyCount << FLAG_BIT_COUNT));
    writer.writeSignedVarint(header.timestampMillis() - timestampMillis);
    if (clockChange != 0) {
      writer.writeSignedVarint(clockChange);
    }
    if (header.keyEpoch() != keyEpoch) {
      writer.writeVarint(header.keyEpoch());
    }
    if (!extension.isEmpty()) {
      writer.writeByteString(extension);
    }
    timestampMillis = header.timestampMillis();
    clockOffset += clockChange;
    keyEpoch = header.keyEpoch();
    for (int index = 0; index < dependencyCount; index++) {
      writeDependency(dependencies.get(index), writer);
    }
  }

  private void writeDependency(Dependency dependency, WireWriter writer) {
    int index = assignChannelIndex(dependency.channel());
    writer.writeVarint(index);
    long previousSequence = 0;
    if (index == channelCount) {
      dependency.channel().writeTo(writer);
    } else {
      previousSequence = latestDependencies[index].sequence();
    }
    setLatestDependency(index, dependency);
    writer.writeSignedVarint(dependency.sequence() - previousSequence);
    writer.writeInt(dependency.tag());
  }

  /** Returns the index of {@code channel}, which is the next one if the channel is new. */
  private int assignChannelIndex(ChannelId channel) {
    for (int index = 0; index < MAX_SEARCHED_COUNT; index++) {
      if (index == channelCount || latestDependencies[index].channel().value() == channel.value()) {
        return index;
      }
    }
    if (channelIndexes == null) {
      channelIndexes = new HashMap<>();
    }
    Integer index = channelIndexes.putIfAbsent(channel, channelCount);
    return index == null ? channelCount : index;
  }

  private void setLatestDependency(int index, Dependency dependency) {
    if (index == latestDependencies.length) {
      latestDependencies = Arrays.copyOf(latestDependencies, 4 * index);
    }
    latestDependencies[index] = dependency;
    channelCount += index == channelCount ? 1 : 0;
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
    List<Dependency> dependencies = readDependencies(reader, flags >>> FLAG_BIT_COUNT);
    return new MessageHeader(timestampMillis, clock, dependencies, keyEpoch, extension);
  }

  /** A list of up to two elements is a single object. */
  private List<Dependency> readDependencies(WireReader reader, int count) {
    if (count == 0) {
      return List.of();
    } else if (count == 1) {
      return List.of(readDependency(reader));
    } else if (count == 2) {
      return List.of(readDependency(reader), readDependency(reader));
    }
    List<Dependency> dependencies = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      dependencies.add(readDependency(reader));
    }
    return dependencies;
  }

  private Dependency readDependency(WireReader reader) {
    int index = reader.readCount(channelCount);
    Dependency previous = index == channelCount ? null : latestDependencies[index];
    ChannelId channel = previous == null ? ChannelId.readFrom(reader) : previous.channel();
    long sequence =
        requireInRange(
            "sequence", (previous == null ? 0 : previous.sequence()) + reader.readSignedVarint());
    int tag = reader.readInt();
    if (previous != null && previous.sequence() == sequence && previous.tag() == tag) {
      return previous;
    }
    Dependency dependency = new Dependency(channel, sequence, tag, 0, 0);
    setLatestDependency(index, dependency);
    return dependency;
  }

  private static long requireInRange(String name, long value) {
    return WireReader.requireRange(name, value, 0, MessageHeader.MAX_CLOCK);
  }
}
