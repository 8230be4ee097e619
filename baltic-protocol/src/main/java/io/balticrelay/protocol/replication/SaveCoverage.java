package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.port.StoreException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Derives from the {@link Watermark} which own messages in a log are saved.
 *
 * <p>Invariant: such a message is unsaved until three unrevoked holders of it or of a successor are
 * recorded. A revocation, a restore or a damaged outbox can therefore make messages unsaved that
 * are not in the outbox. They form a suffix of each branch.
 */
final class SaveCoverage {
  private static final int MAX_READ_BYTES = 64 * 1024;

  private final Channel channel;
  private final NodeContext context;
  private final ChannelLog log;
  private final Watermark watermark;

  /** The unsaved messages on the chain to {@code head} that no earlier suffix includes. */
  private record Suffix(FeedPosition head, long firstSequence) {}

  SaveCoverage(Channel channel, Watermark watermark) {
    this.channel = channel;
    this.context = channel.getContext();
    this.log = channel.getLog();
    this.watermark = watermark;
  }

  /**
   * Takes the holders of the last saved post from the outbox if the watermark lacks them, as after
   * a crash or an upgrade. In a forked feed a post id does not identify one message.
   *
   * @param pendingCount the number of messages at the end of the feed that are in the outbox
   */
  void recoverHolders(int pendingCount) {
    List<FeedPosition> heads = log.getHeads(context.getSelf());
    long sequence = heads.size() == 1 ? heads.get(0).sequence() - pendingCount : 0;
    if (sequence <= 0
        || watermark.getHolders().keySet().stream().anyMatch(end -> end.sequence() >= sequence)) {
      return;
    }
    MessageRange range = log.readRange(heads.get(0), sequence, sequence, 0);
    if (range != null) {
      long postId = range.posts().get(0).id();
      FeedPosition position = log.findOwnPost(postId);
      List<MemberId> holders = context.getStore().getOutbox().getHolders(channel.getId(), postId);
      if (position != null && position.sequence() == sequence && !holders.isEmpty()) {
        watermark.recordSaved(position, holders, recorded -> isOnChain(recorded, position));
      }
    }
  }

  /** Returns whether three unrevoked holders of exactly {@code end} are recorded. */
  boolean isEndSaved(FeedPosition end) {
    List<MemberId> holders = watermark.getHolders().getOrDefault(end, List.of());
    return holders.size() >= Publisher.HOLDER_COUNT
        && holders.stream().noneMatch(context.getOverlay()::isRevoked);
  }

  /** Returns the heads of the own feed that are not saved. It reads no message. */
  List<FeedPosition> findUnsavedHeads() {
    List<FeedPosition> heads = new ArrayList<>(log.getHeads(context.getSelf()));
    heads.removeIf(this::isEndSaved);
    return heads;
  }

  /** Returns whether damage hides own messages that are not known to be saved. */
  boolean hasUncountedMessages() {
    long feedLength = log.getDamagedFeedLength(context.getSelf());
    return feedLength > 0
        && watermark.getHolders().keySet().stream()
            .noneMatch(end -> end.sequence() >= feedLength && isEndSaved(end));
  }

  /** Returns the recorded holders of all heads, whose revocation would make a message unsaved. */
  Set<MemberId> getHeadHolders() {
    Set<MemberId> holders = new TreeSet<>();
    for (FeedPosition head : log.getHeads(context.getSelf())) {
      holders.addAll(watermark.getHolders().getOrDefault(head, List.of()));
    }
    return holders;
  }

  /**
   * Returns the recorded holders of {@code position} and of its successors, revoked or not.
   *
   * @param position null for a saved post that the log lacks, such as a pruned one
   */
  Set<MemberId> findHolders(@Nullable FeedPosition position) {
    Set<MemberId> holders = new LinkedHashSet<>();
    watermark
        .getHolders()
        .forEach(
            (end, endHolders) -> {
              if (position == null
                  ? end.sequence() >= watermark.getLength()
                  : isOnChain(position, end)) {
                holders.addAll(endHolders);
              }
            });
    return holders;
  }

  /** Counts the unsaved own messages in the log, including those that are in the outbox. */
  long countUnsavedMessages() {
    long messageCount = 0;
    for (Suffix suffix : findSuffixes()) {
      messageCount += suffix.head.sequence() - suffix.firstSequence + 1;
    }
    return messageCount;
  }

  /**
   * Passes the unsaved own messages that are not in the outbox to {@code consumer}, oldest first,
   * until it returns false. A branch ends at a message that cannot be read.
   *
   * @param afterPostId the post after which to start, if it is one of them
   * @return false if {@code consumer} has returned false
   */
  boolean readUnsavedPosts(@Nullable Long afterPostId, Predicate<Post> consumer) {
    try {
      return findSuffixesAfter(afterPostId).stream()
          .allMatch(suffix -> readSuffix(suffix, consumer));
    } catch (StoreException e) {
      // The failure of one channel must not hide the posts of the others.
      context.incrementCounter(Counter.STORE_FAILURES);
      return true;
    }
  }

  private List<Suffix> findSuffixesAfter(@Nullable Long afterPostId) {
    List<Suffix> suffixes = findSuffixes();
    FeedPosition after = afterPostId == null ? null : log.findOwnPost(afterPostId);
    for (int index = 0; after != null && index < suffixes.size(); index++) {
      if (isInSuffix(after, suffixes.get(index))) {
        suffixes.set(index, new Suffix(suffixes.get(index).head, after.sequence() + 1));
        suffixes.subList(0, index).clear();
        break;
      }
    }
    return suffixes;
  }

  private boolean readSuffix(Suffix suffix, Predicate<Post> consumer) {
    long lastSequence = suffix.head.sequence();
    for (long sequence = suffix.firstSequence; sequence <= lastSequence; ) {
      MessageRange range = log.readRange(suffix.head, sequence, lastSequence, MAX_READ_BYTES);
      if (range == null) {
        break;
      }
      for (Post post : range.posts()) {
        // An id that occurs twice stands for one message, or a page could not be resumed by id.
        FeedPosition position = log.findOwnPost(post.id());
        if (position != null
            && position.sequence() == sequence
            && isInSuffix(position, suffix)
            && !context.getStore().getOutbox().isPending(channel.getId(), post.id())
            && !consumer.test(post)) {
          return false;
        }
        sequence++;
      }
    }
    return true;
  }

  private boolean isInSuffix(FeedPosition position, Suffix suffix) {
    return position.sequence() >= suffix.firstSequence && isOnChain(position, suffix.head);
  }

  private List<Suffix> findSuffixes() {
    List<Suffix> suffixes = new ArrayList<>();
    for (FeedPosition head : findUnsavedHeads()) {
      long excludedSequence = findRecordedSequence(head, findSavedSequence(head));
      for (FeedFloor floor : log.getFloors(context.getSelf())) {
        if (floor.sequence() < head.sequence()) {
          excludedSequence = Math.max(excludedSequence, floor.sequence());
        }
      }
      for (Suffix earlier : suffixes) {
        excludedSequence = Math.max(excludedSequence, findCommonSequence(head, earlier.head));
      }
      suffixes.add(new Suffix(head, excludedSequence + 1));
    }
    return suffixes;
  }

  /** Returns the highest sequence number on the chain to {@code head} that is saved, or 0. */
  private long findSavedSequence(FeedPosition head) {
    Map<MemberId, Long> heldSequences = new HashMap<>();
    watermark
        .getHolders()
        .forEach(
            (end, holders) -> {
              long sequence = findCommonSequence(head, end);
              holders.forEach(holder -> heldSequences.merge(holder, sequence, Math::max));
            });
    heldSequences.keySet().removeIf(context.getOverlay()::isRevoked);
    List<Long> sequences = new ArrayList<>(heldSequences.values());
    sequences.sort(Collections.reverseOrder());
    return sequences.size() < Publisher.HOLDER_COUNT
        ? 0
        : sequences.get(Publisher.HOLDER_COUNT - 1);
  }

  /**
   * Returns a sequence number from {@code savedSequence} up whose holders the outbox has. Damage
   * can hide the messages that the watermark names, and leave their saved predecessors.
   */
  private long findRecordedSequence(FeedPosition head, long savedSequence) {
    boolean isDamaged =
        log.getDamagedFeedLength(context.getSelf()) > 0
            && log.getHeads(context.getSelf()).size() == 1;
    long lowSequence = savedSequence;
    for (long highSequence = isDamaged ? head.sequence() : 0; lowSequence < highSequence; ) {
      long sequence = (lowSequence + highSequence + 1) / 2;
      if (hasRecordedHolders(head, sequence)) {
        lowSequence = sequence;
      } else {
        highSequence = sequence - 1;
      }
    }
    return lowSequence;
  }

  private boolean hasRecordedHolders(FeedPosition head, long sequence) {
    try {
      MessageRange range = log.readRange(head, sequence, sequence, 0);
      List<MemberId> holders =
          range == null
              ? List.of()
              : context
                  .getStore()
                  .getOutbox()
                  .getHolders(channel.getId(), range.posts().get(0).id());
      return holders.size() >= Publisher.HOLDER_COUNT
          && holders.stream().noneMatch(context.getOverlay()::isRevoked);
    } catch (StoreException e) {
      return false;
    }
  }

  /** Returns whether {@code position}, which the log holds, is {@code end} or a predecessor. */
  boolean isOnChain(FeedPosition position, FeedPosition end) {
    return position.sequence() <= end.sequence()
        && log.contains(end)
        && isCommonSequence(position, end, position.sequence());
  }

  /**
   * Returns the last sequence number that the chains to {@code head} and {@code end} share. It is
   * lower if a read fails, and 0 if the log lacks {@code end}.
   */
  private long findCommonSequence(FeedPosition head, FeedPosition end) {
    long lowSequence = 0;
    long highSequence = log.contains(end) ? Math.min(head.sequence(), end.sequence()) : 0;
    for (long sequence = highSequence;
        lowSequence < highSequence;
        sequence = (lowSequence + highSequence + 1) / 2) {
      if (isCommonSequence(head, end, sequence)) {
        lowSequence = sequence;
      } else {
        highSequence = sequence - 1;
      }
    }
    return lowSequence;
  }

  private boolean isCommonSequence(FeedPosition first, FeedPosition second, long sequence) {
    if (log.getHeads(context.getSelf()).size() == 1) {
      return true;
    }
    FeedPosition ancestor = findAncestor(first, sequence);
    return ancestor != null && ancestor.equals(findAncestor(second, sequence));
  }

  private @Nullable FeedPosition findAncestor(FeedPosition end, long sequence) {
    if (sequence == end.sequence()) {
      return end;
    }
    MessageRange range = log.readRange(end, sequence + 1, sequence + 1, 0);
    return range == null ? null : new FeedPosition(end.author(), sequence, range.previousHash());
  }
}
