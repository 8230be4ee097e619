package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Own heads of an earlier process that {@link PostOrder} may lack, and that were unreadable when a
 * post was accepted. Posts in other channels are signed once they can name them, or at a timeout.
 */
final class UnreadHeads {
  /** The time after which the store takes a read error for damage. */
  private static final int TIMEOUT_MILLIS = 10_000;

  private static final int RETRY_MILLIS = 250;

  private final NodeContext context;
  private final Map<ChannelId, FeedWriter> writers;
  private final Set<ChannelId> uncheckedChannels;
  private final Map<ChannelId, List<FeedPosition>> positionsByChannel = new TreeMap<>();
  private final List<Dependency> readHeads = new ArrayList<>(0);

  /** The unrecorded channels whose logs this process has not opened. */
  private final Set<ChannelId> unopenedChannels;

  /** Those of {@link #unopenedChannels} for whose opening the drafts wait. */
  private final Set<ChannelId> awaitedChannels = new TreeSet<>();

  private long openingDeadlineMillis = Long.MAX_VALUE;
  private long deadlineMillis;
  private long nextReadMillis = Long.MIN_VALUE;

  /** Takes a view of the open channels' {@code writers}. */
  UnreadHeads(
      NodeContext context,
      Map<ChannelId, FeedWriter> writers,
      Collection<ChannelId> unrecordedChannels) {
    this.context = context;
    this.writers = writers;
    uncheckedChannels = new TreeSet<>(unrecordedChannels);
    unopenedChannels = new TreeSet<>(unrecordedChannels);
  }

  /**
   * Makes the drafts wait for each log that the first post has failed to open, unless {@code
   * hasFrontier} accepts its channel.
   */
  void awaitUnopenedLogs(Predicate<ChannelId> hasFrontier) {
    awaitedChannels.addAll(unopenedChannels);
    awaitedChannels.removeIf(hasFrontier);
  }

  List<ChannelId> getAwaitedChannels() {
    return new ArrayList<>(awaitedChannels);
  }

  /** Reads awaited heads at once, because the next maintenance closes an archive. */
  void onLogOpened(FeedWriter writer) {
    ChannelId channel = writer.getChannel().getId();
    unopenedChannels.remove(channel);
    if (awaitedChannels.remove(channel)) {
      addHeadPositions(writer);
      tryReadHeads();
    }
  }

  /** Takes a {@code writer} whose frontier a post has just read. */
  void checkFrontier(FeedWriter writer) {
    ChannelId channel = writer.getChannel().getId();
    if (uncheckedChannels.remove(channel) && writer.isFrontierIncomplete()) {
      addHeadPositions(writer);
    }
  }

  private void addHeadPositions(FeedWriter writer) {
    positionsByChannel.put(
        writer.getChannel().getId(),
        new ArrayList<>(writer.getChannel().getLog().getHeads(context.getSelf())));
    deadlineMillis = context.getTimeMillis() + TIMEOUT_MILLIS;
  }

  /** Reads the heads again, and returns whether a post in {@code channel} must wait for one. */
  boolean isAwaitingRead(ChannelId channel) {
    if (isAwaitingOpening()) {
      return true;
    } else if (positionsByChannel.isEmpty()) {
      return false;
    }
    if (context.getTimeMillis() >= nextReadMillis) {
      tryReadHeads();
    }
    if (context.getTimeMillis() >= deadlineMillis) {
      positionsByChannel.clear();
    }
    return !positionsByChannel.keySet().stream().allMatch(channel::equals);
  }

  /**
   * The timeout starts when a draft could be signed, because an offline node retries no opening.
   */
  private boolean isAwaitingOpening() {
    if (!awaitedChannels.isEmpty()) {
      openingDeadlineMillis =
          Math.min(openingDeadlineMillis, context.getTimeMillis() + TIMEOUT_MILLIS);
      if (context.getTimeMillis() >= openingDeadlineMillis) {
        awaitedChannels.clear();
      }
    }
    return !awaitedChannels.isEmpty();
  }

  private void tryReadHeads() {
    nextReadMillis = context.getTimeMillis() + RETRY_MILLIS;
    positionsByChannel.forEach(
        (id, positions) ->
            context.tryStoreOperation(
                () -> positions.removeIf(position -> tryReadHead(id, position))));
    positionsByChannel.values().removeIf(List::isEmpty);
  }

  private boolean tryReadHead(ChannelId channel, FeedPosition position) {
    FeedWriter writer = writers.get(channel);
    Post post = writer == null ? null : writer.getChannel().getLog().readPost(position);
    if (post != null) {
      MessageHeader header = post.header();
      readHeads.add(
          new Dependency(channel, position.sequence(), post.getTag())
              .withTimestamp(header == null ? 0 : header.timestampMillis()));
    }
    return post != null;
  }

  /** Returns the heads of other channels than {@code channel} that have become readable. */
  List<Dependency> getHeads(ChannelId channel) {
    List<Dependency> heads = new ArrayList<>(readHeads);
    heads.removeIf(head -> head.channel().equals(channel));
    return heads;
  }
}
