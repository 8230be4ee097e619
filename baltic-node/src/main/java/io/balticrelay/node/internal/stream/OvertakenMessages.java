package io.balticrelay.node.internal.stream;

import io.balticrelay.protocol.delivery.ChannelStreams;
import io.balticrelay.protocol.delivery.StreamEntry;
import io.balticrelay.protocol.delivery.StreamMerger;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.store.record.Arrival;
import io.balticrelay.store.record.StoredMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the messages of one step of the merge that are backfill only in the device stream: they
 * have {@link Arrival#RECOVERED}, and a successor in another channel was delivered before them.
 */
final class OvertakenMessages {
  private final StoreStreams streams;
  private final StreamMerger merger;
  private final Set<ChannelId> channels;
  private final List<StreamEntry> entries;
  private final Map<Feed, Long> overtakenSequences = new HashMap<>();

  private record Feed(ChannelId channel, MemberId author) {}

  /** Takes the {@code entries} that {@code merger} has just delivered. */
  OvertakenMessages(
      StoreStreams streams,
      StreamMerger merger,
      Set<ChannelId> channels,
      List<StreamEntry> entries) {
    this.streams = streams;
    this.merger = merger;
    this.channels = channels;
    this.entries = entries;
  }

  /** Takes ascending values of {@code index}. */
  boolean isOvertaken(int index) {
    StreamEntry entry = entries.get(index);
    return !entry.isGap()
        && streams.isRecovered(entry)
        && entry.sequence()
            <= overtakenSequences.computeIfAbsent(
                new Feed(entry.channel(), entry.author()), unused -> findOvertakenSequence(index));
  }

  /** Returns how far the messages that precede the entry at {@code index} depend on its feed. */
  private long findOvertakenSequence(int index) {
    StreamEntry entry = entries.get(index);
    long sequence = 0;
    for (ChannelId channel : channels) {
      long offset =
          channel.equals(entry.channel()) || streams.getUnopenedChannels().contains(channel)
              ? 0
              : findLastDeliveredOffset(channel, index);
      if (offset > 0) {
        for (StoredMessage last : streams.getReader(channel).read(offset - 1, 1, 0)) {
          sequence = Math.max(sequence, findDependencySequence(last, entry));
        }
      }
    }
    return sequence;
  }

  /** A header of an earlier release omits what its predecessors name, so its timestamp decides. */
  private long findDependencySequence(StoredMessage message, StreamEntry entry) {
    MessageHeader header = message.header();
    if (header == null) {
      return 0;
    }
    long sequence =
        streams.getFrontier(message.author(), header).stream()
            .filter(dependency -> dependency.channel().equals(entry.channel()))
            .mapToLong(Dependency::sequence)
            .max()
            .orElse(0);
    return sequence == 0
            && !HeaderExtension.isFrontierComplete(header)
            && header.timestampMillis() > entry.timestampMillis()
        ? Long.MAX_VALUE
        : sequence;
  }

  /**
   * Returns the last offset of the author in {@code channel} before the entry at {@code index}, or
   * 0.
   */
  private long findLastDeliveredOffset(ChannelId channel, int index) {
    MemberId author = entries.get(index).author();
    long maxOffset = merger.getDeliveredOffset(channel, author);
    for (StreamEntry later : entries.subList(index, entries.size())) {
      if (!later.isGap() && later.channel().equals(channel) && later.author().equals(author)) {
        maxOffset = Math.min(maxOffset, later.offset() - 1);
      }
    }
    long lastOffset = 0;
    while (lastOffset < maxOffset) {
      long middle = (lastOffset + maxOffset) >>> 1;
      long next = streams.findNextOffset(channel, author, middle);
      if (next == ChannelStreams.ABSENT || next > maxOffset) {
        maxOffset = middle;
      } else {
        lastOffset = next;
      }
    }
    return lastOffset;
  }
}
