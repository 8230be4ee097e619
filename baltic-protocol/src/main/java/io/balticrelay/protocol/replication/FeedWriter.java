package io.balticrelay.protocol.replication;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.StatusFrame;
import io.balticrelay.protocol.context.Alarm;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.StoreException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Takes a channel's own posts from the outbox into the log, in order, and on to their holders. */
final class FeedWriter {
  private static final int MAX_BATCH_COUNT = Acknowledgement.MAX_POSITION_COUNT;

  /** Leaves space in a range for one large header, and for dependencies on other branches. */
  private static final int MAX_BATCH_HEADER_BYTES = MessageRange.MAX_HEADER_BYTES / 2;

  /**
   * How long posts coalesce while the window is full. Each hop stores a whole batch before it
   * forwards any of it, so a batch must stay small.
   */
  private static final int COALESCING_MILLIS = 25;

  /** Below this size the signature and the acknowledgements of a batch cost too much. */
  private static final int MIN_BATCH_BYTES = 8 * 1024;

  /** The longest wait for a tree link's queue, after which that peer fetches what it lacks. */
  private static final int MAX_PACING_MILLIS = 250;

  /** The longest wait for the length of another channel's feed, whose draft a post names. */
  private static final int MAX_BOUND_WAIT_MILLIS = 3_000;

  private final Channel channel;
  private final NodeContext context;
  private final ChannelReplication.Host host;
  private final Publisher publisher;
  private final OwnFeed ownFeed;
  private final Watermark watermark;
  private final ForkGuard guard;
  private final DraftEncryptor encryptor;
  private final SaveTracker saves;
  private final Releases releases;
  private final SavedLengths savedLengths;
  private final Alarm sequenceAlarm;

  /** The posts in the outbox that have no position yet. The last {@link #unsyncedCount} wait. */
  private final ArrayDeque<Post> drafts = new ArrayDeque<>();

  private int unsyncedCount;

  /** At least the number of drafts that the log has from before a restart or damage. */
  private int recoveredCount;

  private long lastSequencedMillis;

  /** Whether the peers have been asked how long the own feed is, pruned messages included. */
  private boolean isLengthChecked;

  private long boundDeadlineMillis = Long.MAX_VALUE;

  FeedWriter(
      Channel channel, ChannelReplication.Host host, Publisher publisher, ArchiveClient archives) {
    this.channel = channel;
    this.context = channel.getContext();
    this.host = host;
    this.publisher = publisher;
    this.ownFeed = new OwnFeed(channel);
    this.watermark = new Watermark(channel);
    this.guard = new ForkGuard(channel, ownFeed, watermark, archives);
    this.sequenceAlarm = context.createAlarm(this::sequencePosts);
    this.encryptor = new DraftEncryptor(channel, host.getStatements(), guard, sequenceAlarm);
    this.saves =
        new SaveTracker(
            channel, host.getStatements(), watermark, host::onSaved, this::onBatchSaved);
    this.savedLengths = new SavedLengths(channel.getId(), context, host.getStatements());
    this.releases = new Releases(channel, host.getStatements(), host::onReleased);
    drafts.addAll(context.getStore().getOutbox().getPendingPosts(channel.getId()));
    for (Post post : drafts) {
      recoveredCount += mayBeInLog(post) ? 1 : 0;
    }
    raiseWatermark();
    context.tryStoreOperation(() -> saves.getCoverage().recoverHolders(recoveredCount));
  }

  /** A read of a damaged record fails until the store has checked it and reported the loss. */
  private boolean mayBeInLog(Post draft) {
    try {
      return channel.getLog().findOwnPost(draft.id()) != null;
    } catch (StoreException e) {
      return true;
    }
  }

  Channel getChannel() {
    return channel;
  }

  SaveTracker getSaves() {
    return saves;
  }

  Releases getReleases() {
    return releases;
  }

  SavedLengths getSavedLengths() {
    return savedLengths;
  }

  long getSavedLength() {
    return watermark.getLength();
  }

  /** Returns whether the drafts may yet get their positions above a floor that is not known. */
  boolean mayFindFloor() {
    return !isLengthChecked
        && !drafts.isEmpty()
        && (ownFeed.getLength() == 0 || channel.hasRetentionPolicy());
  }

  /** Returns the highest known lower bound on the sequence number of an own post. */
  long findBound(Dependency post) {
    FeedPosition position =
        channel.getLog().findMessage(context.getSelf(), post.sequence(), post.tag());
    if (position != null) {
      return position.sequence();
    }
    // A retry may be dropped for its original, and then has no sequence number of its own.
    boolean isDraft = drafts.stream().anyMatch(draft -> draft.getTag() == post.tag());
    return isDraft ? Math.max(post.sequence(), ownFeed.getNextSequence()) : post.sequence();
  }

  Collection<Post> getDrafts() {
    return drafts;
  }

  boolean hasPendingPosts() {
    return !drafts.isEmpty() || saves.getPostCount() > 0;
  }

  /** Returns whether an own post in the outbox, or an own message in the log, lacks holders. */
  boolean hasUnsavedPosts() {
    return hasPendingPosts() || !saves.findUnsavedEnds().isEmpty();
  }

  long countUnsavedPosts() {
    long loggedCount = saves.getCoverage().countUnsavedMessages();
    return drafts.size() + Math.max(saves.getPostCount(), loggedCount - recoveredCount);
  }

  boolean isBelowWatermark() {
    return guard.isBelowWatermark();
  }

  /** Returns whether every own message that a reachable member or the outbox has is in the log. */
  boolean isFeedComplete() {
    return drafts.isEmpty() && channel.isCaughtUp() && host.getMissingOwnSequence() == 0;
  }

  /** Returns whether the feed has, or may turn out to have, {@code post}, pruned or not. */
  boolean mayBeInFeed(Post post) {
    // The log compares an encrypted post by its nonce, which the draft already has.
    Post compared =
        context.getPrivacyPolicy().isPrivate(channel.getId())
            ? post.withHeader(new MessageHeader(0, 0, List.of(), 1, ByteString.EMPTY))
            : post;
    return !channel.isCaughtUp()
        || host.getMissingOwnSequence() > 0
        || channel.getLog().findOwnPost(post.id()) != null
        || channel.getLog().mayBeBelowOwnFloor(compared);
  }

  /** Returns the dependencies by which a post in another channel follows all posts in this one. */
  List<Dependency> getFrontier() {
    if (drafts.isEmpty()) {
      return ownFeed.getFrontier();
    }
    long sequence = ownFeed.getNextSequence() - 1 + drafts.size() - recoveredCount;
    // Until the first post is sequenced, peers may still reveal a floor above that bound.
    MessageHeader header = lastSequencedMillis == 0 ? drafts.getLast().header() : null;
    return List.of(
        new Dependency(
            channel.getId(),
            Math.max(1, sequence),
            drafts.getLast().getTag(),
            header == null ? 0 : header.timestampMillis()));
  }

  /** Returns the clock of a post made now, or 0 if only a comparison with peers can tell it. */
  long getDraftClock(long timestampMillis) {
    return channel.isCaughtUp() && context.getNetworkClock().isSettled()
        ? channel.getClock().computeClock(timestampMillis, findNewestHeader())
        : 0;
  }

  /** Publishes {@code draft}, which has just been added to the outbox, once that is synced. */
  void addDraft(Post draft, boolean mayBeRetry) {
    recoveredCount += mayBeRetry && channel.getLog().findOwnPost(draft.id()) != null ? 1 : 0;
    drafts.add(draft);
    unsyncedCount++;
    context
        .getStore()
        .syncWrites(
            channel.getId(),
            failure -> {
              unsyncedCount--;
              // A post that survives a failed sync is published too, as after a restart.
              if (!context.getStore().getOutbox().isPending(channel.getId(), draft.id())) {
                drafts.remove(draft);
              }
              sequenceAlarm.scheduleWithin(0);
            });
  }

  /** Gives the next drafts their positions, if the own feed is known to be complete. */
  void sequencePosts() {
    raiseWatermark();
    if (!guard.checkFeed(host.getMissingOwnSequence())
        || drafts.size() == unsyncedCount
        || !channel.isWritable()
        || !host.checkOwnFloor()) {
      return;
    }
    isLengthChecked = true;
    if (!context.getNetworkClock().isSettled()) {
      sequenceAlarm.scheduleWithin(COALESCING_MILLIS);
      return;
    } else if (encryptor.needsKey(drafts.getFirst())) {
      encryptor.encryptDrafts(drafts, Math.min(MAX_BATCH_COUNT, drafts.size() - unsyncedCount));
      return;
    } else if (!encryptor.checkKeySpread()) {
      return;
    }
    long waitedMillis = context.getTimeMillis() - lastSequencedMillis;
    if (saves.isWindowFull()
        && waitedMillis < (hasQueuedBatch() ? MAX_PACING_MILLIS : COALESCING_MILLIS)) {
      sequenceAlarm.scheduleWithin(COALESCING_MILLIS - waitedMillis % COALESCING_MILLIS);
      return;
    }
    Map<FeedPosition, List<Post>> batches = new LinkedHashMap<>();
    List<Post> newPosts = new ArrayList<>();
    context.tryStoreOperation(() -> selectDrafts(batches, newPosts));
    publisher.getAuditor().releaseReplacedDrafts(this);
    int postCount = batches.size() + newPosts.size();
    List<ChannelPeer> holders = saves.selectHolders();
    VerifiedRange range =
        newPosts.isEmpty() ? null : ownFeed.appendPosts(newPosts, findNewestHeader());
    boolean isPushed = range == null || !saves.isBursting();
    if (range != null) {
      isPushed &= host.spreadOwnRange(range, isPushed ? holders : List.of());
      batches.put(range.getEnd(), OwnFeed.copyClocks(range.range().posts(), newPosts));
      publisher.onOwnRangeAppended(channel.getId(), range.range());
    }
    if (!batches.isEmpty()) {
      for (int index = 0; index < postCount; index++) {
        drafts.removeFirst();
      }
      recoveredCount =
          Math.min(drafts.size(), Math.max(0, recoveredCount - (range == null ? postCount : 0)));
      lastSequencedMillis = context.getTimeMillis();
      publisher.invalidateFrontier(this);
      if (range == null) {
        // The recorded frontier may name a dropped retry, and pruning would make that final.
        publisher.updateFrontier(this);
      }
      saves.addBatches(batches, holders, isPushed);
      sequenceAlarm.scheduleWithin(0);
    }
  }

  /** A batch takes one coalescing interval on an uplink whose capacity is known. */
  private long getBatchBytes() {
    long capacity = context.getOverlay().getUplinkStatus().capacityBytesPerSecond();
    return capacity == 0
        ? Post.MAX_PAYLOAD_BYTES
        : Math.min(
            Post.MAX_PAYLOAD_BYTES,
            Math.max(MIN_BATCH_BYTES, capacity * COALESCING_MILLIS / 1_000));
  }

  private boolean hasQueuedBatch() {
    return channel.countPeers(
            peer -> peer.isEager() && peer.getLink().getUnsentLiveBytes() > getBatchBytes())
        > 0;
  }

  /** Takes a prefix of the synced drafts: either posts that the log has, or new ones. */
  private void selectDrafts(Map<FeedPosition, List<Post>> knownPosts, List<Post> newPosts) {
    int maxCount = Math.min(MAX_BATCH_COUNT, drafts.size() - unsyncedCount);
    int payloadBytes = 0;
    int headerBytes = 0;
    Iterator<Post> iterator = drafts.iterator();
    while (knownPosts.size() + newPosts.size() < maxCount) {
      Post draft = iterator.next();
      FeedPosition position = channel.getLog().findOwnPost(draft.id());
      Post stored = position == null ? null : channel.getLog().readPost(position);
      // An id that is reused after a restore must not pass another payload off as saved.
      boolean isKnown =
          stored != null
              && context
                  .getPrivacyPolicy()
                  .isSamePayload(channel.getId(), stored.payload(), draft.payload());
      payloadBytes += draft.payload().remaining();
      headerBytes += draft.getHeaderBytes();
      if ((position != null && stored == null) || encryptor.needsKey(draft)) {
        return;
      } else if (isKnown && newPosts.isEmpty()) {
        knownPosts.put(position, List.of(draft));
        if (Objects.requireNonNull(stored).getTag() != draft.getTag()) {
          publisher.getAuditor().recordReplacedDraft(draft, ownFeed.getLength());
        }
      } else if (!isKnown
          && knownPosts.isEmpty()
          && (payloadBytes <= getBatchBytes() || newPosts.isEmpty())
          && (headerBytes <= MAX_BATCH_HEADER_BYTES || newPosts.isEmpty())) {
        Post completed =
            publisher.raiseDraftBounds(draft, context.getTimeMillis() < boundDeadlineMillis);
        if (completed == null) {
          boundDeadlineMillis =
              Math.min(boundDeadlineMillis, context.getTimeMillis() + MAX_BOUND_WAIT_MILLIS);
          sequenceAlarm.scheduleWithin(COALESCING_MILLIS);
          return;
        }
        newPosts.add(completed);
      } else {
        return;
      }
    }
  }

  /**
   * A device that is behind also considers what its peers report. Their reports are unsigned, so it
   * disregards the highest if there are several.
   */
  private @Nullable MessageHeader findNewestHeader() {
    MessageHeader newest = channel.getLog().getNewestHeader();
    List<MessageHeader> reports = new ArrayList<>();
    for (ChannelPeer peer : channel.getPeers()) {
      StatusFrame status = peer.getStatus();
      if (!channel.isCaughtUp() && peer.isCompared() && status != null && status.newest() != null) {
        reports.add(status.newest());
      }
    }
    if (reports.isEmpty()) {
      return newest;
    }
    reports.sort(Comparator.comparingLong(MessageHeader::clock));
    MessageHeader reported = reports.get(Math.max(0, reports.size() - 2));
    return newest == null || reported.clock() > newest.clock() ? reported : newest;
  }

  /** Every own message that is not pending has been saved, or was fetched from a peer. */
  private void raiseWatermark() {
    watermark.raiseLength(ownFeed.getLength() - saves.getPostCount() - recoveredCount);
  }

  private void onBatchSaved() {
    publisher.getAuditor().onSaved(this);
    if (!drafts.isEmpty()) {
      sequenceAlarm.scheduleWithin(0);
    }
  }

  /** Takes a range of the own feed that a peer has supplied, after a restore or damage. */
  void onOwnRangeFetched(MessageRange range) {
    guard.onOwnMessagesFetched();
    // A draft that retries one of these posts needs no further position.
    Set<Long> postIds = new HashSet<>();
    for (Post post : range.posts()) {
      postIds.add(post.id());
      HeaderExtension.getSavedLengths(post.header()).forEach(savedLengths::addLength);
    }
    for (Post draft : drafts) {
      recoveredCount += postIds.contains(draft.id()) ? 1 : 0;
    }
    recoveredCount = Math.min(recoveredCount, drafts.size());
    publisher.invalidateFrontier(this);
    publisher.onOwnRangeFetched(channel.getId(), range);
  }

  void removePeer(ChannelPeer peer) {
    guard.onPeerRemoved();
    encryptor.onPeerRemoved();
    saves.removePeer(peer);
  }

  /** Starts over with the unsaved posts after the log has lost messages, perhaps own ones. */
  void onLogDamaged() {
    List<Post> posts = saves.removePosts();
    Collections.reverse(posts);
    posts.forEach(drafts::addFirst);
    recoveredCount += posts.size();
    ownFeed.onLogDamaged();
    guard.onLogDamaged();
  }

  /** Called once a second. */
  void runMaintenance() {
    watermark.flush();
    // A recovered draft may be a head, which its own batch is about to save.
    if (recoveredCount == 0) {
      saves.saveUnsavedEnds();
    }
  }

  void close() {
    watermark.flush();
    channel.setOwnFeedIncomplete(false);
    sequenceAlarm.cancel();
    savedLengths.close();
    saves.removePosts();
  }
}
