package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.StatusFrame;
import io.balticrelay.protocol.collection.BoundedCollections;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.retention.FloorNegotiator;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Makes the offers of a lasting backlog outlast their peers. A signed head is a whole message,
 * which a slow link may not carry in time, so offers must count without one.
 *
 * <p>A head that two members offer is {@link BacklogEvidence}, since one of them is correct. The
 * head of a single source that has delivered verified ranges is only retained: it prevents {@code
 * current} while that source is absent or slow, and expires.
 */
final class OfferEvidence {
  private static final String STATE_KEY = "retained-offers";
  private static final int MAX_SOURCE_COUNT = 16;
  private static final int MAX_SOURCE_HEAD_COUNT = 256;

  /** The seconds of a backlog between two calls of {@link #recordOffers}. */
  private static final int RECORDING_TICK_COUNT = 5;

  /** The time without a verified range after which a linked source is no longer awaited. */
  private static final int SLOW_SOURCE_TIMEOUT_MILLIS = 180_000;

  /** The seconds online after which the retained heads expire. */
  private static final int EXPIRY_TICK_COUNT = 3_600;

  /** The seconds between two writes of the remaining time. */
  private static final int WRITE_INTERVAL_TICK_COUNT = 20;

  private final Channel channel;
  private final NodeContext context;
  private final MissingFeeds missingFeeds;
  private final FloorNegotiator floors;
  private final BacklogEvidence evidence;
  private final StateStore state;
  private final Map<MemberId, List<FeedPosition>> retainedHeadsBySource = new LinkedHashMap<>(0);
  private int backlogTickCount;
  private int remainingTickCount;
  private boolean isDirty;

  OfferEvidence(
      Channel channel,
      MissingFeeds missingFeeds,
      FloorNegotiator floors,
      BacklogEvidence evidence) {
    this.channel = channel;
    this.context = channel.getContext();
    this.missingFeeds = missingFeeds;
    this.floors = floors;
    this.evidence = evidence;
    state = context.getStore().getChannelState(channel.getId());
    byte[] value = state.readValue(STATE_KEY);
    ByteBuffer buffer = ByteBuffer.wrap(value == null ? new byte[0] : value);
    try {
      for (WireReader reader = new WireReader(buffer); reader.hasRemaining(); ) {
        remainingTickCount = reader.readCount(EXPIRY_TICK_COUNT);
        retainedHeadsBySource.put(
            MemberId.readFrom(reader),
            reader.readList(MAX_SOURCE_HEAD_COUNT, FeedPosition::readFrom));
      }
    } catch (MalformedDataException e) {
      context.incrementCounter(Counter.STORE_FAILURES);
    }
  }

  /** Records the due offers that no evidence covers. On a slow link they may have expired. */
  private void recordOffers(boolean retainsHeads) {
    Map<MemberId, List<FeedPosition>> headsBySource = new LinkedHashMap<>();
    for (MissingFeed feed : missingFeeds.getFeeds()) {
      FeedPosition coveredHead = null;
      for (MissingFeed.AdvertisedHead offer : feed.offers) {
        if (!feed.isDue || offer.isPresumed || offer.head.equals(coveredHead)) {
          continue;
        } else if (evidence.coversOffer(offer)) {
          coveredHead = offer.head;
          continue;
        }
        if (feed.isOfferedByAnotherMember(offer)) {
          evidence.addHead(offer.peer, offer.head);
        } else if (retainsHeads
            && getVerifiedMillis(offer.peer) >= 0
            && !missingFeeds
                .getAnnouncer(offer.peer)
                .hasRepeatedRetractions(context.getTimeMillis())
            && BacklogEvidence.getEvidenceSequence(offer.peer, offer.head)
                == offer.head.sequence()) {
          headsBySource
              .computeIfAbsent(offer.peer.getId(), unused -> new ArrayList<>())
              .add(offer.head);
        }
      }
    }
    headsBySource.forEach(this::retainHeads);
    writeState();
  }

  /**
   * Also counts other channels, since their responses share the link and may precede this one's.
   */
  private long getVerifiedMillis(ChannelPeer source) {
    return Math.max(
        missingFeeds.getAnnouncer(source).verifiedMillis,
        source.getLink().getBacklogDeliveryMillis());
  }

  private void retainHeads(MemberId source, List<FeedPosition> heads) {
    List<FeedPosition> retained =
        List.copyOf(heads.subList(0, Math.min(heads.size(), MAX_SOURCE_HEAD_COUNT)));
    isDirty |= !retained.equals(retainedHeadsBySource.put(source, retained));
    BoundedCollections.evictEldest(retainedHeadsBySource, MAX_SOURCE_COUNT);
    remainingTickCount = EXPIRY_TICK_COUNT;
  }

  /** Returns whether the log lacks a retained head whose source is absent or may be sending it. */
  boolean isAwaitingSource() {
    return !retainedHeadsBySource.isEmpty()
        && retainedHeadsBySource.entrySet().stream()
            .anyMatch(
                entry ->
                    !isCompared(entry.getKey(), peer -> !mayBeSending(peer))
                        && entry.getValue().stream().anyMatch(missingFeeds::isMissing));
  }

  /**
   * Returns whether a second member's status implies an offered head, and its comparison is
   * overdue. One of the two is correct, and will deliver the head or refute it.
   */
  boolean isAwaitingComparison() {
    return channel.countPeers(peer -> !peer.isCompared() && missingFeeds.isPenalized(peer)) > 0
        && missingFeeds.getFeeds().stream()
            .anyMatch(
                feed ->
                    feed.offers.stream()
                        .anyMatch(
                            offer ->
                                offer.isPresumed
                                    && !offer.peer.isCompared()
                                    && feed.isOfferedByAnotherMember(offer)));
  }

  /** A large message may take longer than an offer's lifetime. A current peer overrides that. */
  private boolean mayBeSending(ChannelPeer source) {
    Announcer announcer = missingFeeds.getAnnouncer(source);
    long progressMillis = Math.max(getVerifiedMillis(source), announcer.lastDeliveryMillis);
    return announcer.expiredCount > 0
        && context.getTimeMillis() - progressMillis < SLOW_SOURCE_TIMEOUT_MILLIS
        && channel.countPeers(
                peer ->
                    peer.isCompared() && channel.isSeed(peer) && !missingFeeds.isPenalized(peer))
            == 0;
  }

  private boolean isCompared(MemberId source, Predicate<ChannelPeer> condition) {
    return channel.countPeers(
            peer -> peer.getId().equals(source) && peer.isCompared() && condition.test(peer))
        > 0;
  }

  void clearRetainedHeads() {
    isDirty |= !retainedHeadsBySource.isEmpty();
    retainedHeadsBySource.clear();
    writeState();
  }

  /** Called once a second while online. */
  void runMaintenance(boolean isFetching) {
    boolean hasBacklog =
        isFetching && !missingFeeds.isEmpty() && channel.getPriority() != FetchPriority.PAUSED;
    backlogTickCount = hasBacklog ? backlogTickCount + 1 : 0;
    // From the second tick on, signed heads are fetched for the feeds that lack evidence.
    if (hasBacklog && (backlogTickCount == 2 || backlogTickCount % RECORDING_TICK_COUNT == 0)) {
      recordOffers(backlogTickCount > 2);
    }
    if (retainedHeadsBySource.isEmpty() || channel.isCaughtUp() || --remainingTickCount <= 0) {
      clearRetainedHeads();
      return;
    }
    isDirty |= remainingTickCount % WRITE_INTERVAL_TICK_COUNT == 0;
    isDirty |=
        retainedHeadsBySource
            .entrySet()
            .removeIf(entry -> isObsolete(entry.getKey(), entry.getValue()));
    for (List<FeedPosition> heads : List.copyOf(retainedHeadsBySource.values())) {
      for (FeedPosition head : heads) {
        if (missingFeeds.isMissing(head) && !missingFeeds.isOffered(head)) {
          floors.requestFloor(head.author(), head.sequence());
        }
      }
    }
    writeState();
  }

  private boolean isObsolete(MemberId source, List<FeedPosition> heads) {
    return context.getOverlay().isBlocked(source)
        || heads.stream().noneMatch(missingFeeds::isMissing)
        || isCompared(source, this::hasSameHeads);
  }

  private boolean hasSameHeads(ChannelPeer peer) {
    StatusFrame status = peer.getStatus();
    return status != null && status.vectorHash() == channel.getLog().getVectorHash();
  }

  private void writeState() {
    if (!isDirty) {
      return;
    }
    byte[] value =
        WireWriter.encodeValue(
            writer ->
                retainedHeadsBySource.forEach(
                    (source, heads) -> {
                      writer.writeVarint(remainingTickCount);
                      source.writeTo(writer);
                      writer.writeList(heads, FeedPosition::writeTo);
                    }));
    isDirty = !context.tryStoreOperation(() -> state.writeValue(STATE_KEY, value));
    context.requestSync();
  }
}
