package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.StatusFrame;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.retention.EvidenceExpiry;
import io.balticrelay.protocol.retention.FeedBounds;
import io.balticrelay.protocol.retention.FloorNegotiator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Signed messages that the log lacks and that are not on their author's disk alone: another member
 * has served the message, or the author has, and states that it is saved. The offers of two members
 * replace the signature. The positions survive restarts. Only the messages, a floor above them, an
 * operator, {@link EvidenceWitnesses} or {@link EvidenceExpiry} erase them.
 */
final class BacklogEvidence {
  /** Beyond this many positions of one feed, the lowest above its end is dropped. */
  private static final int MAX_FEED_POSITION_COUNT = 16;

  /** A longer list is written once a second, and not after each change. */
  private static final int MAX_PROMPT_WRITE_COUNT = 64;

  private final Channel channel;
  private final MissingFeeds missingFeeds;
  private final FloorNegotiator floors;
  private final FeedBounds bounds;
  private final EvidenceWitnesses witnesses;
  private final DependencyEvidence dependencies;
  private final EvidenceExpiry expiry;
  private final EvidenceStore store;

  /** A position with {@link Hash#ZERO} stands for any message with its sequence number. */
  private final Map<MemberId, List<FeedPosition>> positionsByAuthor = new LinkedHashMap<>();

  private int positionCount;

  /** The position that the last search found missing, which the next one tests first. */
  private @Nullable FeedPosition lastMissing;

  private final ScanPacer scanPacer = new ScanPacer();
  private final Timer writeTimer;
  private boolean isDirty;

  BacklogEvidence(
      Channel channel,
      MissingFeeds missingFeeds,
      FloorNegotiator floors,
      DependencyEvidence dependencies) {
    this.dependencies = dependencies;
    this.floors = floors;
    this.bounds = floors.getBounds();
    this.channel = channel;
    this.missingFeeds = missingFeeds;
    expiry = floors.createEvidenceExpiry();
    writeTimer = channel.getContext().createTimer(this::writeState);
    witnesses = new EvidenceWitnesses(channel, missingFeeds, this::markDirty);
    store = new EvidenceStore(channel, witnesses);
    store.readPositions().forEach(this::insertPosition);
  }

  /** Returns up to which sequence number the verified {@code head} of {@code peer} is evidence. */
  static long getEvidenceSequence(ChannelPeer peer, FeedPosition head) {
    StatusFrame status = peer.getStatus();
    return peer.getId().equals(head.author())
        ? Math.min(head.sequence(), status == null ? 0 : status.savedSequence())
        : head.sequence();
  }

  boolean hasMissingPosition() {
    if (positionCount > 0 && (lastMissing == null || !isMissing(lastMissing))) {
      lastMissing = streamPositions().filter(this::isMissing).findFirst().orElse(null);
    }
    return lastMissing != null || floors.isBackfillRequired();
  }

  /** Also counts what headers in other channels name. */
  boolean hasMissingMessage() {
    return hasMissingPosition() || dependencies.hasMissingMessage(false);
  }

  /** Brings {@link #hasMissingMessage} up to date with the last tick. */
  void finishPostponedScan() {
    dependencies.finishPostponedScan();
  }

  /** Like {@link #hasMissingMessage}, without those that {@code since} may turn out to exclude. */
  boolean hasRequiredMessage() {
    return hasMissingPosition() || dependencies.hasMissingMessage(true);
  }

  /** Returns the highest sequence number of {@code author} that is evidence and missing, or 0. */
  long getMissingSequence(MemberId author) {
    long sequence = 0;
    for (FeedPosition position : positionsByAuthor.getOrDefault(author, List.of())) {
      sequence = isMissing(position) ? Math.max(sequence, position.sequence()) : sequence;
    }
    return sequence;
  }

  /** Returns whether the evidence cannot end before the log has the head of {@code offer}. */
  boolean coversOffer(MissingFeed.AdvertisedHead offer) {
    MemberId author = offer.head.author();
    return offer.getFeed().isSideBranch(offer)
        ? positionsByAuthor.getOrDefault(author, List.of()).contains(offer.head)
        : getMissingSequence(author) >= offer.head.sequence();
  }

  boolean isFull() {
    return positionCount >= EvidenceStore.MAX_POSITION_COUNT;
  }

  private Stream<FeedPosition> streamPositions() {
    return positionsByAuthor.values().stream().flatMap(List::stream);
  }

  private boolean isMissing(FeedPosition position) {
    return position.equals(omitHash(position, position.sequence()))
        ? position.sequence() > channel.getFeedEnd(position.author())
        : missingFeeds.isMissing(position) && !bounds.isFetchedForPeers(position);
  }

  private static FeedPosition omitHash(FeedPosition position, long sequence) {
    return new FeedPosition(position.author(), sequence, Hash.ZERO);
  }

  /** Takes a verified {@code range} that {@code sender} has sent from its log. */
  void addRange(ChannelPeer sender, VerifiedRange range) {
    MessageRange messages = range.range();
    addHead(
        sender,
        range.getEnd(),
        new FeedPosition(messages.author(), messages.firstSequence() - 1, messages.previousHash()));
    if (positionsByAuthor.getOrDefault(messages.author(), List.of()).contains(range.getEnd())) {
      expiry.addRange(range);
    }
  }

  /** Takes a {@code head} of {@code sender} that was verified, or that a second member offers. */
  void addHead(ChannelPeer sender, FeedPosition head) {
    addHead(sender, head, null);
  }

  private void addHead(ChannelPeer sender, FeedPosition end, @Nullable FeedPosition predecessor) {
    long sequence = getEvidenceSequence(sender, end);
    if (sequence < end.sequence()) {
      addSequence(end.author(), sequence);
      return;
    }
    long knownSequence = getMissingSequence(end.author());
    if (addPosition(end)) {
      boolean isSuccessor =
          predecessor != null
              && positionsByAuthor.getOrDefault(end.author(), List.of()).contains(predecessor);
      removePositions(end.author(), position -> position.equals(predecessor));
      if (knownSequence == 0) {
        witnesses.addFeed(end.author());
      } else if (end.sequence() <= knownSequence && !isSuccessor) {
        witnesses.addSideBranch(end);
      }
    }
    if (sender.getId().equals(end.author()) && isMissing(end)) {
      witnesses.recordSaved(end.author());
    }
    witnesses.addWitness(end.author(), sender.getId());
  }

  /** Takes the proof that the feed of {@code author} was saved up to {@code sequence}. */
  void addSequence(MemberId author, long sequence) {
    if (addPosition(new FeedPosition(author, sequence, Hash.ZERO))) {
      witnesses.recordSaved(author);
      removePositions(
          author,
          other -> other.sequence() < sequence && other.equals(omitHash(other, other.sequence())));
    }
  }

  private boolean addPosition(FeedPosition position) {
    MemberId author = position.author();
    if (!isMissing(position)
        || positionsByAuthor.getOrDefault(author, List.of()).contains(position)) {
      return false;
    }
    removePositions(author, other -> !isMissing(other));
    if (isFull()) {
      return false;
    }
    insertPosition(position);
    store.addPosition(position);
    List<FeedPosition> positions = positionsByAuthor.getOrDefault(author, List.of());
    if (positions.size() > MAX_FEED_POSITION_COUNT) {
      long feedEnd = channel.getFeedEnd(author);
      Comparator<FeedPosition> evictionOrder =
          Comparator.<FeedPosition, Boolean>comparing(other -> other.sequence() <= feedEnd)
              .thenComparingLong(FeedPosition::sequence);
      removePositions(author, Collections.min(positions, evictionOrder)::equals);
    }
    markDirty();
    return true;
  }

  private void insertPosition(FeedPosition position) {
    positionsByAuthor
        .computeIfAbsent(position.author(), unused -> new ArrayList<>(1))
        .add(position);
    positionCount++;
  }

  private void removePositions(MemberId author, Predicate<FeedPosition> condition) {
    List<FeedPosition> positions = positionsByAuthor.get(author);
    if (positions != null) {
      for (int index = positions.size() - 1; index >= 0; index--) {
        if (condition.test(positions.get(index))) {
          store.removePosition(positions.remove(index));
          positionCount--;
        }
      }
      positionsByAuthor.remove(author, List.of());
      lastMissing = lastMissing != null && condition.test(lastMissing) ? null : lastMissing;
    }
  }

  /** Erases the evidence of unsaved messages that every known holder has lost. */
  void removeRetractedPositions() {
    witnesses.removeRetracted(this::removePositions);
  }

  /** Erases all evidence, for an operator. */
  void forgetBacklog() {
    floors.clearRequiredBackfill();
    dependencies.clearDependencies();
    clearPositions();
  }

  void clearPositions() {
    if (positionCount > 0 || store.hasChunks()) {
      positionsByAuthor.clear();
      store.erasePositions();
      witnesses.removeFeeds(author -> true);
      positionCount = 0;
      lastMissing = null;
      markDirty();
    }
  }

  private void markDirty() {
    isDirty = true;
    writeTimer.scheduleWithin(positionCount <= MAX_PROMPT_WRITE_COUNT ? 0 : 1_000);
  }

  /** Retries a failed write, and asks whether retention has ended what no peer offers. */
  void runMaintenance() {
    witnesses.removeFeeds(author -> getMissingSequence(author) == 0);
    witnesses.recordOffers();
    dependencies.runMaintenance();
    writeState();
    if (!scanPacer.tryScan(positionsByAuthor.size())) {
      return;
    }
    if (expiry.isEnabled()) {
      expireEvidence();
    }
    for (MemberId author : new ArrayList<>(positionsByAuthor.keySet())) {
      if (isAwaited(positionsByAuthor.getOrDefault(author, List.of()))) {
        continue;
      }
      if (positionCount > MAX_PROMPT_WRITE_COUNT) {
        removePositions(author, position -> !isMissing(position));
      }
      for (FeedPosition position : List.copyOf(positionsByAuthor.getOrDefault(author, List.of()))) {
        if (isMissing(position) && !missingFeeds.isOffered(position)) {
          floors.requestFloor(author, position.sequence());
        }
      }
    }
  }

  private void expireEvidence() {
    Map<MemberId, Long> sequences = new LinkedHashMap<>(0);
    positionsByAuthor.keySet().forEach(author -> sequences.put(author, getMissingSequence(author)));
    sequences.values().removeIf(sequence -> sequence == 0);
    dependencies.collectMissingSequences(sequences);
    expiry.expireEvidence(
        sequences,
        author -> missingFeeds.findFeed(author) != null,
        author -> {
          removePositions(author, position -> true);
          dependencies.expireDependencies(author);
          store.erasePositions();
          markDirty();
        });
  }

  private boolean isAwaited(List<FeedPosition> positions) {
    return positions.size() == 1
        && missingFeeds.isAwaited(positions.get(0).author(), positions.get(0).sequence());
  }

  /** Writes the positions if they have changed. */
  void writeState() {
    if (!isDirty) {
      return;
    }
    NodeContext context = channel.getContext();
    if (context.tryStoreOperation(
        () -> store.writeChanges(() -> streamPositions().collect(Collectors.toList())))) {
      context.requestSync();
      isDirty = false;
    }
  }
}
