package io.balticrelay.testbed.workload;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** One channel's messages by index: the history in time order, then the posts. Immutable. */
public final class ChannelMessages {
  private record Message(long timeMicros, int author, int size) {}

  private final int channel;
  private final PostIds postIds;
  private final int historyCount;
  private final long[] times;
  private final int[] authors;
  private final int[] sizes;
  private final int[] sequences;
  private final int[] previousIndexes;

  ChannelMessages(int channel, PostIds postIds, List<History> histories, List<Event.Post> posts) {
    this.channel = channel;
    this.postIds = postIds;
    List<Message> messages = expandHistories(histories, new Random(getPostId(0)));
    historyCount = messages.size();
    posts.forEach(post -> messages.add(new Message(post.timeMicros(), post.device(), post.size())));
    times = messages.stream().mapToLong(Message::timeMicros).toArray();
    authors = messages.stream().mapToInt(Message::author).toArray();
    sizes = messages.stream().mapToInt(Message::size).toArray();
    sequences = new int[times.length];
    previousIndexes = new int[times.length];
    Map<Integer, Integer> lastIndexByAuthor = new HashMap<>();
    for (int index = 0; index < times.length; index++) {
      Integer previous = lastIndexByAuthor.put(authors[index], index);
      previousIndexes[index] = previous == null ? -1 : previous;
      sequences[index] = previous == null ? 1 : sequences[previous] + 1;
    }
  }

  private static List<Message> expandHistories(List<History> histories, Random random) {
    List<Message> messages = new ArrayList<>();
    for (History history : histories) {
      for (History.AuthorCount count : history.counts()) {
        for (int index = 0; index < count.messageCount(); index++) {
          long time = random.nextLong(history.fromMicros(), history.toMicros());
          messages.add(new Message(time, count.author(), history.size()));
        }
      }
    }
    messages.sort(Comparator.comparingLong(Message::timeMicros));
    return messages;
  }

  /** Returns the number of history messages and posts. */
  public int getCount() {
    return times.length;
  }

  /** Returns the number of history messages, which is also the index of the first post. */
  public int getHistoryCount() {
    return historyCount;
  }

  /** Returns the number of messages before {@code timeMicros}. */
  public int countBefore(long timeMicros) {
    return TimeSearch.countBefore(times, timeMicros);
  }

  public long getTimeMicros(int index) {
    return times[index];
  }

  public int getAuthor(int index) {
    return authors[index];
  }

  public int getSize(int index) {
    return sizes[index];
  }

  /** Returns the sequence number, from 1. That of a post assumes that its author loses no post. */
  public int getSequence(int index) {
    return sequences[index];
  }

  /** Returns the index of the same author's previous message, or -1. */
  public int getPreviousIndex(int index) {
    return previousIndexes[index];
  }

  public long getPostId(int index) {
    return postIds.getPostId(channel, index);
  }

  /** Returns the index of the message {@code postId}, or -1 if this channel has none. */
  public int findIndex(long postId) {
    int index = postIds.getMessageIndex(postId);
    return postIds.getChannel(postId) == channel && index >= 0 && index < times.length ? index : -1;
  }
}
