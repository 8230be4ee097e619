package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.RateLimiter;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.port.MessageStore;
import io.balticrelay.protocol.port.Outbox;
import io.balticrelay.protocol.port.StoreException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Accepts the device's posts, fixes their order across channels, and passes each to the {@link
 * FeedWriter} of its channel.
 *
 * <p>A post gets its timestamp and its dependencies on other channels when it is accepted, and the
 * outbox stores them. A dependency names its predecessor by a tag that is also fixed by then, so no
 * channel waits for another to be sequenced or saved.
 */
public final class Publisher {
  /** The other members that must hold a message for it to be saved. */
  public static final int HOLDER_COUNT = 3;

  private final NodeContext context;
  private final PostOrder order;
  private final DependencyAuditor auditor;
  private final RateLimiter recruitLimiter = ReplicaPlacement.createRateLimiter();
  private final Map<ChannelId, FeedWriter> writers = new TreeMap<>();

  /** The writers whose frontier may differ from that in {@link #order}. */
  private final Set<FeedWriter> staleWriters = new LinkedHashSet<>();

  private List<ChannelId> unrecordedChannels;

  public Publisher(NodeContext context) {
    this.context = context;
    this.order = new PostOrder(context);
    this.unrecordedChannels = order.getUnrecordedChannels();
    this.auditor = new DependencyAuditor(context, writers);
  }

  /**
   * Adds {@code post} to the outbox of the open {@code channel}, unless its id is known.
   *
   * @param onStored runs when the post is durable, or the write has failed
   */
  public void addPost(ChannelId channel, Post post, MessageStore.SyncCallback onStored) {
    try {
      if (getHolders(channel, post.id()) == null) {
        addDraft(channel, post);
      }
      context.getStore().syncWrites(channel, onStored);
    } catch (StoreException e) {
      context.incrementCounter(Counter.STORE_FAILURES);
      context.createAlarm(() -> onStored.onResult(e)).scheduleWithin(0);
    }
  }

  private void addDraft(ChannelId channel, Post post) {
    FeedWriter writer = Objects.requireNonNull(writers.get(channel));
    staleWriters.forEach(this::updateFrontier);
    staleWriters.clear();
    if (!order.hasChannel(channel)) {
      // A channel's first post names all others, so omit those that retention has emptied.
      order.removeChannels(
          id -> !writers.containsKey(id) && context.getStore().getLogBytes(id) == 0);
    }
    long timestampMillis = MessageHeader.clampTimestamp(context.getWallTimeMillis());
    List<Dependency> dependencies = order.getDependencies(channel);
    List<Dependency> unsaved = new ArrayList<>(dependencies);
    unsaved.removeIf(dependency -> !mayBeUnsaved(dependency));
    Map<ChannelId, Long> savedLengths = new TreeMap<>(writer.getSavedLengths().getUnpublished());
    for (Dependency dependency : unsaved) {
      long length = Objects.requireNonNull(writers.get(dependency.channel())).getSavedLength();
      if (length > 0) {
        savedLengths.put(context.getPrivacyPolicy().getAlias(dependency.channel()), length);
      }
    }
    Post draft =
        post.withHeader(
            new MessageHeader(
                timestampMillis,
                writer.getDraftClock(timestampMillis),
                applyAliases(dependencies),
                0,
                HeaderExtension.encodeSaveState(unsaved, dependencies.size(), savedLengths)));
    boolean mayBeRetry = writer.mayBeInFeed(post);
    order.markUnrecorded(channel);
    context.getStore().getOutbox().addPost(channel, draft);
    writer.getSavedLengths().onPosted();
    writer.addDraft(draft, mayBeRetry);
    order.recordPost(channel, writer.getFrontier(), mayBeRetry);
    auditor.addDependencies(channel, List.of(draft));
  }

  private List<Dependency> applyAliases(List<Dependency> dependencies) {
    List<Dependency> aliased = new ArrayList<>(dependencies);
    aliased.replaceAll(
        dependency ->
            new Dependency(
                context.getPrivacyPolicy().getAlias(dependency.channel()),
                dependency.sequence(),
                dependency.tag()));
    return aliased;
  }

  private boolean mayBeUnsaved(Dependency dependency) {
    FeedWriter writer = writers.get(dependency.channel());
    return writer != null && writer.hasPendingPosts();
  }

  /**
   * Returns the holders of an own post: none until it is saved, and null if it is unknown. A
   * revoked holder is replaced by a holder of the last saved message, and the post is not saved
   * while there is no replacement.
   */
  public @Nullable List<MemberId> getHolders(ChannelId channel, long postId) {
    Outbox outbox = context.getStore().getOutbox();
    List<MemberId> recorded = outbox.getHolders(channel, postId);
    if (recorded.isEmpty()) {
      return outbox.isPending(channel, postId) ? recorded : null;
    }
    Set<MemberId> candidates = new LinkedHashSet<>(recorded);
    FeedWriter writer = writers.get(channel);
    if (writer != null) {
      candidates.addAll(writer.getSaves().getLatestHolders());
    }
    candidates.removeIf(context.getOverlay()::isRevoked);
    List<MemberId> holders = new ArrayList<>(candidates);
    if (holders.size() < HOLDER_COUNT && writer != null) {
      writer.getSaves().requestHolders();
    }
    return holders.size() < HOLDER_COUNT ? List.of() : holders.subList(0, HOLDER_COUNT);
  }

  /** Returns the posts in the outbox, by channel, and within each channel oldest first. */
  public List<UnsavedPost> getUnsavedPosts() {
    List<UnsavedPost> posts = new ArrayList<>();
    Outbox outbox = context.getStore().getOutbox();
    for (ChannelId channel : outbox.getPendingChannels()) {
      FeedWriter writer = writers.get(channel);
      Map<Long, Integer> counts = writer == null ? Map.of() : writer.getSaves().getHolderCounts();
      for (Post post : outbox.getPendingPosts(channel)) {
        posts.add(new UnsavedPost(channel, post, counts.getOrDefault(post.id(), 0)));
      }
    }
    return posts;
  }

  /** Called once a second. */
  public void runMaintenance() {
    order.flush();
    writers.values().forEach(auditor::auditChannel);
    auditor.flush();
  }

  /**
   * Returns, once, the channels in which an earlier process may have posted after it last stored
   * the order. Their logs must be open for the next post.
   */
  public List<ChannelId> takeUnrecordedChannels() {
    List<ChannelId> channels = unrecordedChannels;
    unrecordedChannels = List.of();
    return channels;
  }

  /** Returns what the next {@link #takeUnrecordedChannels} returns. */
  public List<ChannelId> getUnrecordedChannels() {
    return unrecordedChannels;
  }

  /**
   * Returns {@code draft} with the best known bounds on its dependencies that were drafts of a feed
   * whose length was unknown. A reader could take a bound that is too low for a pruned message.
   *
   * @return null if {@code mayWait}, and such a feed may yet turn out to have a floor
   */
  @Nullable Post raiseDraftBounds(Post draft, boolean mayWait) {
    MessageHeader header = draft.header();
    if (header == null || header.extension().isEmpty()) {
      return draft;
    }
    List<Dependency> dependencies = new ArrayList<>();
    for (Dependency dependency : HeaderExtension.getDependencies(header)) {
      FeedWriter writer =
          dependency.draftTimestampMillis() == 0 ? null : findWriter(dependency.channel());
      if (writer != null && mayWait && writer.mayFindFloor()) {
        return null;
      }
      long sequence = writer == null ? dependency.sequence() : writer.findBound(dependency);
      dependencies.add(new Dependency(dependency.channel(), sequence, dependency.tag()));
    }
    return draft.withHeader(
        new MessageHeader(
            header.timestampMillis(),
            header.clock(),
            dependencies,
            header.keyEpoch(),
            header.extension()));
  }

  private @Nullable FeedWriter findWriter(ChannelId alias) {
    for (FeedWriter writer : writers.values()) {
      if (context.getPrivacyPolicy().getAlias(writer.getChannel().getId()).equals(alias)) {
        return writer;
      }
    }
    return null;
  }

  RateLimiter getRecruitLimiter() {
    return recruitLimiter;
  }

  void addWriter(FeedWriter writer) {
    writers.put(writer.getChannel().getId(), writer);
    auditor.addDependencies(writer.getChannel().getId(), writer.getDrafts());
    invalidateFrontier(writer);
  }

  /** Stores the frontier, for which no later process opens the log. */
  void removeWriter(FeedWriter writer) {
    writers.remove(writer.getChannel().getId());
    if (staleWriters.remove(writer)) {
      updateFrontier(writer);
    }
    order.markRecorded(writer.getChannel().getId());
  }

  void invalidateFrontier(FeedWriter writer) {
    staleWriters.add(writer);
  }

  void onOwnRangeAppended(ChannelId channel, MessageRange range) {
    auditor.onRangeSigned(channel, range);
  }

  void onOwnRangeFetched(ChannelId channel, MessageRange range) {
    order.markUnrecorded(channel);
    auditor.resolveDependencies(channel, range);
    auditor.addDependencies(channel, range.posts());
    auditor.flush();
  }

  /** New posts still have to follow own messages that the log has lost or pruned. */
  void updateFrontier(FeedWriter writer) {
    if (!writer.isBelowWatermark() || !writer.getDrafts().isEmpty()) {
      List<Dependency> frontier = writer.getFrontier();
      if (!frontier.isEmpty() || writer.getChannel().getFeedEnd(context.getSelf()) == 0) {
        order.updateFrontier(writer.getChannel().getId(), frontier);
      }
    }
  }

  DependencyAuditor getAuditor() {
    return auditor;
  }
}
