package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.StoreException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the recovered messages that follow a channel's drafts, which then are from a backup. A
 * saved post has named such a draft, and a later store has posted after that post. The draft must
 * neither extend nor name those messages, or the dependencies form a cycle.
 *
 * <p>The results are values of {@link DraftIndex}: a message follows all drafts up to that index.
 */
final class DraftFollowers {
  /** Bounds the search of one feed. The posts that name a draft come directly after it. */
  private static final int MAX_READ_COUNT = 64;

  private static final int MAX_READ_BYTES = 64 * 1024;

  private final FeedWriter writer;
  private final Publisher publisher;
  private final DraftIndex draftIndex;
  private final ChannelLog log;
  private final MemberId self;

  /** The results of {@link #searchFeed}. */
  private final Map<PostReference, Long> feedIndexes = new HashMap<>(0);

  private @Nullable DraftBranch branch;

  /** The {@link Publisher#getRecoveryVersion} of the cached results, or -1. */
  private long cachedVersion = -1;

  DraftFollowers(FeedWriter writer, Publisher publisher, DraftIndex draftIndex) {
    this.writer = writer;
    this.publisher = publisher;
    this.draftIndex = draftIndex;
    this.log = writer.getChannel().getLog();
    this.self = writer.getChannel().getContext().getSelf();
  }

  void clearCache() {
    cachedVersion = -1;
  }

  /**
   * Returns null if the next draft extends the feed's end.
   *
   * @throws StoreException if a read fails
   */
  @Nullable DraftBranch findBranch() {
    updateCache();
    return branch;
  }

  /** Returns null also if a read fails. */
  @Nullable DraftBranch tryFindBranch() {
    try {
      return findBranch();
    } catch (StoreException e) {
      return null;
    }
  }

  /** Returns whether {@code head}, a message of another channel, follows {@code draft}. */
  boolean followsDraft(FeedWriter headWriter, Dependency head, Post draft) {
    updateCache();
    return Math.max(searchFeed(headWriter, head), findFollowedIndex(headWriter.findHeader(head)))
        >= draftIndex.findIndex(draft.getTag());
  }

  private void updateCache() {
    if (cachedVersion != publisher.getRecoveryVersion()) {
      feedIndexes.clear();
      Post first = draftIndex.findFirstUnlogged();
      branch =
          first != null && writer.isReloaded(first)
              ? selectBranch(draftIndex.findIndex(first.getTag()))
              : null;
      cachedVersion = publisher.getRecoveryVersion();
    }
  }

  private @Nullable DraftBranch selectBranch(long firstIndex) {
    List<FeedPosition> otherHeads = new ArrayList<>();
    List<DraftBranch> candidates = new ArrayList<>();
    long lastIndex = Long.MAX_VALUE;
    for (FeedPosition head : log.getHeads(self)) {
      long index =
          publisher.isRecoveredHead(writer.getChannel().getId(), head)
              ? findFollowedIndex(readHeader(log, head))
              : 0;
      if (index < firstIndex) {
        otherHeads.add(head);
        continue;
      }
      lastIndex = Math.min(lastIndex, index);
      MessageRange follower = findFirstFollower(head, firstIndex);
      if (follower != null) {
        FeedPosition parent =
            new FeedPosition(self, follower.firstSequence() - 1, follower.previousHash());
        candidates.add(new DraftBranch(parent, follower.previousHash(), otherHeads, index));
      }
    }
    if (candidates.isEmpty()) {
      return null;
    }
    // Of equal candidates the first is taken, and a head starts no further branch.
    otherHeads.forEach(
        head -> candidates.add(0, new DraftBranch(head, log.getHeadHash(head), otherHeads, 0)));
    DraftBranch highest =
        Collections.max(candidates, Comparator.comparingLong(DraftBranch::getFirstSequence));
    boolean isHead = otherHeads.remove(highest.parent());
    DraftBranch selected =
        new DraftBranch(highest.parent(), highest.parentHash(), otherHeads, lastIndex);
    return (isHead || log.canAddBranch(self)) && meetsSignedBounds(selected) ? selected : null;
  }

  /** Returns a range from the first message before {@code head} that follows {@code index}. */
  private @Nullable MessageRange findFirstFollower(FeedPosition head, long index) {
    long lowSequence = findFirstSequence(log, head);
    long highSequence = head.sequence();
    while (lowSequence < highSequence) {
      long sequence = (lowSequence + highSequence) / 2;
      MessageRange range = log.readRange(head, sequence, sequence, 0);
      if (range == null) {
        return null;
      } else if (findFollowedIndex(decryptHeader(range.posts().get(0))) >= index) {
        highSequence = sequence;
      } else {
        lowSequence = sequence + 1;
      }
    }
    return log.readRange(head, lowSequence, lowSequence, 0);
  }

  /** No reader would find a draft below the sequence number by which a message names it. */
  private boolean meetsSignedBounds(DraftBranch candidate) {
    Map<Integer, Long> sequences = new HashMap<>();
    long sequence = candidate.parent().sequence();
    for (Post draft : draftIndex.getUnloggedDrafts()) {
      if (draftIndex.findIndex(draft.getTag()) > candidate.lastIndex()) {
        sequence = Math.max(sequence, writer.getChannel().getFeedEnd(self));
      }
      sequences.put(draft.getTag(), ++sequence);
    }
    for (FeedWriter other : publisher.getWriters()) {
      ChannelLog otherLog = other.getChannel().getLog();
      for (FeedPosition head : otherLog.getHeads(self)) {
        for (Dependency named : getDependencies(readHeader(otherLog, head))) {
          if (publisher.findWriter(named.channel()) == writer
              && named.sequence() > sequences.getOrDefault(named.tag(), Long.MAX_VALUE)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  /** Returns the last draft that a message follows through the other channels, or 0. */
  private long findFollowedIndex(@Nullable MessageHeader header) {
    long index = 0;
    for (Dependency dependency : getDependencies(header)) {
      FeedWriter named = publisher.findWriter(dependency.channel());
      if (named != null && named != writer) {
        index = Math.max(index, searchFeed(named, dependency));
      }
    }
    return index;
  }

  /** Returns the last draft that {@code end} or a predecessor in its feed names, or 0. */
  private long searchFeed(FeedWriter source, Dependency end) {
    return feedIndexes.computeIfAbsent(
        new PostReference(source.getChannel().getId(), end.tag()),
        unused -> {
          long startSequence = findPrecedingSequence(source) + 1;
          FeedPosition position = end.sequence() < startSequence ? null : source.findPosition(end);
          return position == null
              ? 0
              : searchChain(source.getChannel().getLog(), position, startSequence);
        });
  }

  private long searchChain(ChannelLog source, FeedPosition end, long startSequence) {
    long index = findNamedIndex(readHeader(source, end));
    long sequence = Math.max(startSequence, findFirstSequence(source, end));
    for (int count = 0; count < MAX_READ_COUNT && sequence < end.sequence(); count++) {
      MessageRange range = source.readRange(end, sequence, end.sequence(), MAX_READ_BYTES);
      if (range == null) {
        break;
      }
      for (Post post : range.posts()) {
        if (sequence++ < end.sequence()) {
          index = Math.max(index, findNamedIndex(decryptHeader(post)));
        }
      }
    }
    return index;
  }

  /** Returns a sequence number up to which the feed of {@code source} precedes the next draft. */
  private long findPrecedingSequence(FeedWriter source) {
    Post first = draftIndex.findFirstUnlogged();
    MessageHeader header =
        first == null ? null : decryptHeader(publisher.getDraftStore().expandDraft(first));
    return getDependencies(header).stream()
        .filter(dependency -> publisher.findWriter(dependency.channel()) == source)
        .mapToLong(Dependency::sequence)
        .min()
        .orElse(0);
  }

  private long findNamedIndex(@Nullable MessageHeader header) {
    ChannelId channel = writer.getChannel().getId();
    ChannelId alias = writer.getChannel().getContext().getPrivacyPolicy().getAlias(channel);
    return getDependencies(header).stream()
        .filter(dependency -> dependency.channel().equals(alias))
        .mapToLong(dependency -> draftIndex.findIndex(dependency.tag()))
        .max()
        .orElse(0);
  }

  private static long findFirstSequence(ChannelLog source, FeedPosition end) {
    FeedFloor floor = source.findChainFloor(end);
    return floor == null ? 1 : floor.sequence() + 1;
  }

  private @Nullable MessageHeader readHeader(ChannelLog source, FeedPosition position) {
    Post post = source.readPost(position);
    return post == null ? null : decryptHeader(post);
  }

  private @Nullable MessageHeader decryptHeader(Post post) {
    return publisher.decryptHeader(post).header();
  }

  private static List<Dependency> getDependencies(@Nullable MessageHeader header) {
    return header == null ? List.of() : HeaderExtension.getAllDependencies(header);
  }
}
