package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.Authenticator;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.port.StoreException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** This device's feed in one channel: completes the headers of posts, signs and appends them. */
final class OwnFeed {
  private final Channel channel;
  private final ChannelLog log;
  private final MemberId self;
  private final UnmergedBranches unmergedBranches;

  /** What later posts need to know of each head, so that its message is read at most once. */
  private final Map<FeedPosition, Head> heads = new HashMap<>();

  private @Nullable FeedPosition lastAppended;

  /** The header of {@link #lastAppended}, which retention may since have pruned. */
  private @Nullable MessageHeader lastHeader;

  private static final class Head {
    final Dependency dependency;
    final long clock;
    final @Nullable MessageHeader header;

    /** Whether a later message on another branch depends on this head. */
    boolean isMerged;

    Head(ChannelId channel, long sequence, Post post) {
      this.header = post.header();
      this.dependency =
          new Dependency(channel, sequence, post.getTag())
              .withTimestamp(header == null ? 0 : header.timestampMillis());
      this.clock = header == null ? 0 : header.clock();
    }
  }

  OwnFeed(Channel channel) {
    this.channel = channel;
    this.log = channel.getLog();
    this.self = channel.getContext().getSelf();
    this.unmergedBranches = new UnmergedBranches(channel);
  }

  /** Takes an appended {@code range} from a peer, so that no later post has to read its end. */
  void addFetchedRange(VerifiedRange range) {
    List<FeedPosition> positions = log.getHeads(self);
    heads.keySet().retainAll(positions);
    if (positions.contains(range.getEnd())) {
      Post last = range.range().posts().get(range.hashes().size() - 1);
      heads.putIfAbsent(range.getEnd(), new Head(channel.getId(), range.getEnd().sequence(), last));
    }
  }

  /** Returns whether the last {@link #getFrontier} has omitted a head that it could not read. */
  boolean hasUnreadHead() {
    return !heads.keySet().containsAll(log.getHeads(self));
  }

  /** Stores the heads of a fork that no post has merged. */
  void recordUnmergedHeads() {
    if (log.getHeads(self).size() > 1 || !unmergedBranches.isEmpty()) {
      unmergedBranches.updateHeads(findUnmergedHeads(null));
    }
    unmergedBranches.flush();
  }

  /** Returns the length of the longest branch, pruned messages included. */
  long getLength() {
    return channel.getFeedEnd(self);
  }

  boolean isStoredOrPruned(FeedPosition position) {
    FeedFloor floor = channel.findHighestFloor(self);
    return (floor != null && position.sequence() <= floor.sequence()) || log.contains(position);
  }

  /** Returns the sequence number that a post would get now. */
  long getNextSequence() {
    FeedPosition head = selectHead();
    return (head == null ? getLength() : head.sequence()) + 1;
  }

  /** Returns the dependencies by which a post in another channel follows this whole feed. */
  List<Dependency> getFrontier() {
    return getUnmergedHeads(null);
  }

  /** Returns the chain that the next posts continue. */
  FrontierChain createFrontierChain() {
    FeedPosition extended = selectHead();
    getUnmergedHeads(extended);
    List<@Nullable MessageHeader> headers = new ArrayList<>();
    for (FeedPosition position : log.getHeads(self)) {
      Head head = heads.get(position);
      if (head == null || !head.isMerged || position.equals(extended)) {
        headers.add(head == null ? null : head.header);
      }
    }
    if (extended == null) {
      headers.add(lastAppended != null && channel.isFloor(lastAppended) ? lastHeader : null);
    }
    return new FrontierChain(
        channel.getId(), channel.getContext().getPrivacyPolicy(), self, headers);
  }

  /** Returns the chain that the first drafts continue on {@code branch}. */
  FrontierChain createFrontierChain(DraftBranch branch) {
    List<@Nullable MessageHeader> headers = new ArrayList<>();
    headers.add(readParentHeader(branch));
    branch.mergedHeads().forEach(head -> headers.add(readHeader(head)));
    return new FrontierChain(
        channel.getId(), channel.getContext().getPrivacyPolicy(), self, headers);
  }

  private @Nullable MessageHeader readParentHeader(DraftBranch branch) {
    return log.contains(branch.parent()) ? readHeader(branch.parent()) : null;
  }

  private @Nullable MessageHeader readHeader(FeedPosition position) {
    Post post = log.readPost(position);
    return post == null ? null : post.header();
  }

  void onLogDamaged() {
    heads.clear();
  }

  /**
   * Appends {@code drafts} as one range, which costs each receiver one signature check. The first
   * depends on the heads of all other branches.
   *
   * @param newest the header with the highest clock that the device knows in the channel
   * @param branch null to extend the feed's end
   * @return null if the store has failed
   */
  @Nullable VerifiedRange appendPosts(
      List<Post> drafts, @Nullable MessageHeader newest, @Nullable DraftBranch branch) {
    if (branch != null) {
      try {
        return appendBranch(drafts, branch);
      } catch (StoreException e) {
        channel.getContext().incrementCounter(Counter.STORE_FAILURES);
        return null;
      }
    }
    if (drafts.get(0).header() == null && lastAppended == null) {
      lastAppended = findUntimedHead();
    }
    FeedPosition head = selectHead();
    List<Dependency> branches = getUnmergedHeads(head);
    if (heads.size() < log.getHeads(self).size()) {
      return null;
    }
    FeedFloor floor = channel.findHighestFloor(self);
    FeedPosition previous = head != null || floor == null ? head : floor.getPosition();
    // A cache may have evicted its heads. A peer's floor has an unsigned clock, hence the bound.
    long clock = floor == null || newest == null ? 0 : Math.min(floor.clock(), newest.clock());
    for (Head known : heads.values()) {
      clock = Math.max(clock, known.clock);
    }
    List<Post> posts;
    try {
      addPrunedBranches(head, branches);
      posts = completePosts(drafts, previous, clock, branches);
    } catch (StoreException e) {
      channel.getContext().incrementCounter(Counter.STORE_FAILURES);
      return null;
    }
    VerifiedRange range = signPosts(head, posts);
    if (range == null || channel.appendRange(range) != ChannelLog.AppendResult.APPENDED) {
      return null;
    }
    heads.values().forEach(merged -> merged.isMerged |= posts.get(0).header() != null);
    if (posts.get(0).header() != null) {
      unmergedBranches.clearHeads();
    }
    lastAppended = range.getEnd();
    lastHeader = posts.get(posts.size() - 1).header();
    heads.put(
        lastAppended,
        new Head(channel.getId(), lastAppended.sequence(), posts.get(posts.size() - 1)));
    return range;
  }

  /** The next post outside {@code branch} extends the longest branch, and merges the others. */
  private @Nullable VerifiedRange appendBranch(List<Post> drafts, DraftBranch branch) {
    Map<FeedPosition, Dependency> merged = findUnmergedHeads(null);
    merged.keySet().retainAll(branch.mergedHeads());
    MessageHeader parentHeader = readParentHeader(branch);
    long clock = parentHeader == null ? 0 : parentHeader.clock();
    for (FeedPosition head : merged.keySet()) {
      clock = Math.max(clock, Objects.requireNonNull(heads.get(head)).clock);
    }
    boolean isParentHeld = log.contains(branch.parent());
    FeedPosition head = heads.containsKey(branch.parent()) ? branch.parent() : null;
    VerifiedRange range =
        signPosts(
            branch.getFirstSequence(),
            branch.parentHash(),
            !isParentHeld,
            completePosts(drafts, head, clock, new ArrayList<>(merged.values())));
    if (channel.appendRange(range) != ChannelLog.AppendResult.APPENDED) {
      return null;
    }
    lastAppended = null;
    return range;
  }

  private List<Post> completePosts(
      List<Post> drafts,
      @Nullable FeedPosition head,
      long previousClock,
      List<Dependency> branches) {
    List<Post> posts = new ArrayList<>();
    long clock = previousClock;
    for (Post draft : drafts) {
      MessageHeader header =
          completeHeader(draft, head, clock, posts.isEmpty() ? branches : List.of());
      clock = header == null ? clock : header.clock();
      posts.add(draft.withHeader(header));
    }
    return posts;
  }

  /**
   * The clock of the draft is kept, so that signing it again after a power loss gives the same
   * message. For the same reason a post from the outbox of release 0.1.0 gets no header.
   */
  private @Nullable MessageHeader completeHeader(
      Post post, @Nullable FeedPosition head, long previousClock, List<Dependency> branches) {
    MessageHeader draft = post.header();
    if (draft == null) {
      return null;
    }
    MessageHeader header =
        new MessageHeader(
            draft.timestampMillis(),
            Math.min(MessageHeader.MAX_CLOCK, Math.max(draft.clock(), previousClock + 1)),
            draft.dependencies(),
            draft.keyEpoch(),
            draft.extension().concat(log.findRepeatMarks(post, head)));
    if (branches.isEmpty()) {
      return header;
    }
    List<Dependency> dependencies = new ArrayList<>(branches);
    dependencies.addAll(HeaderExtension.getDependencies(draft));
    return HeaderExtension.setFrontier(
        header,
        dependencies,
        HeaderExtension.getInheritedDependencies(draft),
        HeaderExtension.isFrontierComplete(draft));
  }

  /** Returns {@code drafts} with the clocks that they got, so that damage cannot change them. */
  static List<Post> copyClocks(List<Post> signedPosts, List<Post> drafts) {
    List<Post> posts = new ArrayList<>(drafts.size());
    for (Post draft : drafts) {
      MessageHeader header = draft.header();
      MessageHeader signed = signedPosts.get(posts.size()).header();
      posts.add(
          header == null || signed == null
              ? draft
              : draft.withHeader(DraftHeaders.setClock(header, signed.clock())));
    }
    return posts;
  }

  /**
   * A post of release 0.1.0 can name no other branch, so it must extend that of its predecessors.
   */
  private @Nullable FeedPosition findUntimedHead() {
    FeedPosition highest = null;
    for (FeedPosition head : log.getHeads(self)) {
      Post post = log.readPost(head);
      if (post != null
          && post.header() == null
          && (highest == null || head.sequence() > highest.sequence())) {
        highest = head;
      }
    }
    return highest;
  }

  private void addPrunedBranches(@Nullable FeedPosition head, List<Dependency> branches) {
    FeedFloor floor = unmergedBranches.isEmpty() ? null : channel.findHighestFloor(self);
    if (floor != null) {
      unmergedBranches.getPrunedHeads(head != null ? head : floor.getPosition()).stream()
          .limit(Math.max(0, ChannelLog.MAX_BRANCH_COUNT - branches.size()))
          .forEach(branches::add);
    }
  }

  private List<Dependency> getUnmergedHeads(@Nullable FeedPosition excluded) {
    return new ArrayList<>(findUnmergedHeads(excluded).values());
  }

  private Map<FeedPosition, Dependency> findUnmergedHeads(@Nullable FeedPosition excluded) {
    List<FeedPosition> positions = log.getHeads(self);
    heads.keySet().retainAll(positions);
    Map<FeedPosition, Dependency> dependencies = new LinkedHashMap<>();
    for (FeedPosition position : positions) {
      Head head = heads.get(position);
      Post post = head == null ? log.readPost(position) : null;
      if (post != null) {
        head = new Head(channel.getId(), position.sequence(), post);
        heads.put(position, head);
      }
      if (head != null
          && !head.isMerged
          && !position.equals(excluded)
          && !precedesPrunedDamage(position)
          && !precedesFloorFromPeers(position, head)) {
        dependencies.put(position, head.dependency);
      }
    }
    return dependencies;
  }

  /**
   * Such a head is presumed to lead to that floor, as the log presumes of one that it held before
   * the floor. A member that has pruned it as an ancestor would take its merge for a gap.
   */
  private boolean precedesFloorFromPeers(FeedPosition position, Head head) {
    try {
      return log.isBelowFloor(position)
          && log.getOpenFloors().stream()
              .filter(floor -> floor.isPruned() && floor.credential().getMemberId().equals(self))
              .filter(floor -> floor.sequence() > position.sequence())
              .anyMatch(floor -> floor.coversTimes(head.clock, head.dependency.timestampMillis()));
    } catch (StoreException e) {
      return false; // The store has reported it.
    }
  }

  /**
   * Such a head is no fork: only the loss of its successor, which peers have pruned, exposes it.
   */
  private boolean precedesPrunedDamage(FeedPosition head) {
    long nextSequence = head.sequence() + 1;
    if (log.getDamagedFeedLength(self) < nextSequence
        || !log.isBelowFloor(new FeedPosition(self, nextSequence, Hash.ZERO))) {
      return false;
    }
    try {
      return log.getDamagedSpans().stream()
          .anyMatch(span -> span.author().equals(self) && span.firstSequence() == nextSequence);
    } catch (StoreException e) {
      return false; // The store has reported it.
    }
  }

  /**
   * Returns the head to extend: the one that this process has appended, or else the highest. Null
   * stands for the start of the feed, or for its floor.
   */
  private @Nullable FeedPosition selectHead() {
    FeedPosition highest = null;
    for (FeedPosition head : log.getHeads(self)) {
      if (head.equals(lastAppended)) {
        return head;
      } else if (highest == null || head.sequence() > highest.sequence()) {
        highest = head;
      }
    }
    return highest != null && highest.sequence() == getLength() ? highest : null;
  }

  private @Nullable VerifiedRange signPosts(@Nullable FeedPosition head, List<Post> posts) {
    FeedFloor floor = channel.findHighestFloor(self);
    Hash previousHash;
    try {
      previousHash =
          head != null ? log.getHeadHash(head) : floor != null ? floor.hash() : Hash.ZERO;
    } catch (StoreException e) {
      channel.getContext().incrementCounter(Counter.STORE_FAILURES);
      return null;
    }
    return signPosts(getNextSequence(), previousHash, head == null, posts);
  }

  private VerifiedRange signPosts(
      long firstSequence, Hash previousHash, boolean needsCredential, List<Post> posts) {
    Authenticator authenticator = channel.getContext().getAuthenticator();
    VerifiedRange signed =
        authenticator.signPosts(channel.getId(), firstSequence, previousHash, posts);
    byte[] signature = signed.range().signature();
    Credential credential = needsCredential ? authenticator.getCredential() : null;
    return new VerifiedRange(
        new MessageRange(self, firstSequence, previousHash, credential, posts, signature)
            .encodeRange(),
        signed.hashes());
  }
}
