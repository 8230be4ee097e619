package io.balticrelay.testbed.history;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.testbed.workload.TimeSearch;
import io.balticrelay.testbed.workload.Workload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Computes the headers that the authors of a workload's history would have written. Thread-safe.
 */
public final class HistoryHeaders {
  private static final ByteBuffer NO_PAYLOAD = ByteBuffer.allocate(0);

  /** One author's history in one channel. */
  private static final class Feed {
    final int channel;
    final int[] indexes;
    final long[] times;

    Feed(int channel, int messageCount) {
      this.channel = channel;
      indexes = new int[messageCount];
      times = new long[messageCount];
    }
  }

  private final Workload workload;
  private final long epochMillis;
  private final List<ChannelId> channelIds;
  private final Map<Integer, List<Feed>> feedsByAuthor = new HashMap<>();

  /** {@code epochMillis} is the authors' wall-clock time at {@code t} = 0. */
  public HistoryHeaders(Workload workload, long epochMillis) {
    this.workload = workload;
    this.epochMillis = epochMillis;
    channelIds = workload.getChannelNames().stream().map(ChannelId::fromName).toList();
    IntStream.range(0, channelIds.size()).forEach(this::addFeeds);
  }

  /**
   * Returns the header of a history message, with the author's heads in the channels that have
   * advanced.
   */
  public MessageHeader createHeader(int channel, int index) {
    ChannelMessages messages = workload.getMessages(channel);
    int previousIndex = messages.getPreviousIndex(index);
    long previousMicros =
        previousIndex < 0 ? Long.MIN_VALUE : messages.getTimeMicros(previousIndex);
    List<Dependency> dependencies = new ArrayList<>();
    for (Feed feed : Objects.requireNonNull(feedsByAuthor.get(messages.getAuthor(index)))) {
      int sequence = TimeSearch.countBefore(feed.times, messages.getTimeMicros(index));
      if (feed.channel != channel && sequence > 0 && feed.times[sequence - 1] >= previousMicros) {
        long postId = workload.getPostIds().getPostId(feed.channel, feed.indexes[sequence - 1]);
        Post head = new Post(postId, createHeader(feed.times[sequence - 1], List.of()), NO_PAYLOAD);
        dependencies.add(new Dependency(channelIds.get(feed.channel), sequence, head.getTag()));
      }
    }
    return createHeader(messages.getTimeMicros(index), List.copyOf(dependencies));
  }

  private MessageHeader createHeader(long timeMicros, List<Dependency> dependencies) {
    long timestampMillis = epochMillis + Math.floorDiv(timeMicros, 1_000);
    return new MessageHeader(timestampMillis, timestampMillis, dependencies);
  }

  private void addFeeds(int channel) {
    ChannelMessages messages = workload.getMessages(channel);
    Map<Integer, Feed> feeds = new HashMap<>();
    for (int index = messages.getHistoryCount() - 1; index >= 0; index--) {
      int sequence = messages.getSequence(index);
      Feed feed =
          feeds.computeIfAbsent(messages.getAuthor(index), unused -> new Feed(channel, sequence));
      feed.indexes[sequence - 1] = index;
      feed.times[sequence - 1] = messages.getTimeMicros(index);
    }
    feeds.forEach(
        (author, feed) ->
            feedsByAuthor.computeIfAbsent(author, unused -> new ArrayList<>()).add(feed));
  }
}
