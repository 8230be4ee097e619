package io.balticrelay.protocol.reconciliation;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.reconciliation.DigestFrame.Step;
import io.balticrelay.protocol.sync.Digest;
import io.balticrelay.protocol.wire.Lane;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reconciles an application's {@link Digest} over a channel's tree, as the log is reconciled.
 *
 * <p>After a change, eager peers get the summary at once and lazy ones with the next heartbeat. A
 * lazy summary that the tree does not make obsolete in time is fetched, and its sender is grafted.
 * One request is open at a time, and its answer uses the bulk lane. A member without a digest
 * relays between those that have one, and so does one whose {@link DigestGate} is closed. An
 * on-demand member is outside the tree, and uses one of its links like a tree edge.
 *
 * <p>In a private channel, each body that leaves was sealed by a task of the gate. Queries, their
 * replies and grafts therefore repeat the last pushed summary.
 */
public final class DigestExchange {
  private static final int PUSH_DELAY_MILLIS = 50;
  private static final int MISSING_TIMEOUT_MILLIS = 1_000;
  private static final int RESPONSE_TIMEOUT_MILLIS = 10_000;

  /** How long the catch-up waits for a peer whose state keeps changing. */
  private static final int BUSY_STATE_TIMEOUT_MILLIS = 15_000;

  /** The interval at which changes that the application has not announced are looked for. */
  private static final int POLL_INTERVAL_MILLIS = 5_000;

  /** The interval of the queries that make up for failed steps and changed relays. */
  private static final int QUERY_INTERVAL_MILLIS = 30_000;

  private static final int MAX_OFFER_COUNT = 16;
  private static final int MAX_QUEUED_BYTES = 2 * Digest.MAX_BYTES;

  private final Channel channel;
  private final NodeContext context;
  private final Listener listener;
  private final Timer pushTimer;
  private final Timer fetchTimer;
  private final Timer answerTimer;
  private final Map<RelayPath, ByteString> receivedRequests = new LinkedHashMap<>();
  private final Map<RelayPath, OfferedSummary> offers = new LinkedHashMap<>();
  private final Set<ChannelPeer> queriedPeers = new HashSet<>();

  /** The barrier of the catch-up: each queried peer's first summary, until its state is merged. */
  private final Map<RelayPath, ByteString> awaitedSummaries = new HashMap<>();

  private final Set<ChannelPeer> peersWithoutDigest = new HashSet<>();

  /** The peers that have shown a digest while this member had none. */
  private final Set<ChannelPeer> peersWithDigest = new HashSet<>();

  private final DigestGate gate;
  private final SummaryPacer pacer;
  private final Runnable pushTask = this::pushSummary;
  private final Runnable answerTask = this::answerRequests;
  private final Runnable requestTask = this::sendCheckedRequest;
  private @Nullable Digest attachedDigest;

  /** The attached digest while the gate is open, and otherwise null. */
  private @Nullable Digest digest;

  private @Nullable OfferedSummary requestedOffer;
  private @Nullable ByteString pushedSummary;
  private @Nullable ByteString announcedSummary;
  private long requestDeadlineMillis;
  private long queryDeadlineMillis;
  private long busyStateDeadlineMillis;
  private long nextPollMillis;
  private long nextQueryMillis;
  private boolean isCatchingUp;
  private boolean isAwaitingFirstPush;
  private boolean isRequestUnchecked;
  private boolean hasFailed;

  /** The other parts of the channel. */
  public interface Listener {
    /** Reports state that the tree did not bring and that {@code announcer} has supplied. */
    void onRepaired(ChannelPeer announcer);

    /** Reports that {@link #isCatchingUp} has become false. */
    void onDigestCaughtUp();

    /** Reports the digest's first failure. */
    void onDigestFailed(RuntimeException failure);
  }

  /** The way to a member with a digest: a peer, and the members beyond it. */
  private record RelayPath(ChannelPeer peer, List<Long> remainingMembers) {
    RelayPath(ChannelPeer peer) {
      this(peer, List.of());
    }
  }

  private record OfferedSummary(
      RelayPath route, ByteString summary, long dueMillis, boolean isLazy) {}

  public DigestExchange(Channel channel, Listener listener) {
    this.channel = channel;
    this.context = channel.getContext();
    this.listener = listener;
    gate = new DigestGate(channel, this::updateDigest);
    pacer = new SummaryPacer(context);
    pushTimer = context.createTimer(this::pushChange);
    answerTimer = context.createTimer(() -> gate.runAfterCheck(answerTask));
    fetchTimer = context.createTimer(this::advanceExchange);
  }

  /** Attaches {@code newDigest}, or detaches the present one if it is null. */
  public void setDigest(@Nullable Digest newDigest) {
    attachedDigest = newDigest;
    hasFailed = false;
    activateDigest(getUsableDigest());
  }

  private @Nullable Digest getUsableDigest() {
    return attachedDigest != null && gate.isOpen() ? attachedDigest : null;
  }

  /** Follows the gate. */
  private void updateDigest() {
    Digest usableDigest = getUsableDigest();
    if ((usableDigest == null) != (digest == null)) {
      activateDigest(usableDigest);
    }
  }

  private void activateDigest(@Nullable Digest newDigest) {
    digest = newDigest;
    pacer.discardFrames();
    offers.clear();
    awaitedSummaries.clear();
    requestedOffer = null;
    pushedSummary = null;
    isAwaitingFirstPush = digest != null && gate.isPrivate();
    restartCatchUp();
    announceChange();
  }

  /** Returns whether the digest has yet to be compared with the peers', or to fetch from them. */
  public boolean isCatchingUp() {
    boolean isWaiting = digest == null && attachedDigest != null && gate.isMember();
    return (isCatchingUp || isWaiting) && !channel.getPeers().isEmpty();
  }

  /** Compares the digest with every peer's, as after a suspension. */
  public void restartCatchUp() {
    isCatchingUp = digest != null;
    channel.getPeers().forEach(this::addPeer);
  }

  /** Sends the summary to the tree soon, because the local state has changed. */
  public void announceChange() {
    pushTimer.scheduleWithin(PUSH_DELAY_MILLIS);
  }

  public void addPeer(ChannelPeer peer) {
    if (digest != null) {
      queriedPeers.add(peer);
      queryDeadlineMillis = context.getRunningMillis() + RESPONSE_TIMEOUT_MILLIS;
      sendStep(new RelayPath(peer), Step.QUERY, summarizeState());
    }
  }

  public void removePeer(ChannelPeer peer) {
    pacer.removePeer(peer);
    queriedPeers.remove(peer);
    peersWithoutDigest.remove(peer);
    peersWithDigest.remove(peer);
    receivedRequests.keySet().removeIf(route -> route.peer == peer);
    offers.keySet().removeIf(route -> route.peer == peer);
    awaitedSummaries.remove(new RelayPath(peer));
    if (digest != null) {
      isCatchingUp |= channel.getPeers().isEmpty();
      fetchTimer.scheduleWithin(0);
    }
  }

  /** Returns the summary that may be sent now, or null if there is none. */
  public @Nullable ByteString summarizeState() {
    if (digest == null || !gate.isPrivate()) {
      return callDigest(Digest::summarize);
    }
    announceChange();
    return pushedSummary;
  }

  /** Exchanges the difference with a peer that has sent {@code summary} in its graft. */
  public void onGraft(ChannelPeer peer, ByteString summary) {
    onStep(new RelayPath(peer), Step.QUERY, summary);
  }

  public void onHeartbeat() {
    updateDigest();
    gate.advanceCheck();
    if (digest == null) {
      return;
    }
    long nowMillis = context.getRunningMillis();
    if (nowMillis >= nextPollMillis) {
      nextPollMillis = nowMillis + POLL_INTERVAL_MILLIS;
      pushChange();
    }
    boolean isQueryDue = nowMillis >= nextQueryMillis;
    nextQueryMillis = isQueryDue ? nowMillis + QUERY_INTERVAL_MILLIS : nextQueryMillis;
    for (ChannelPeer peer : channel.getPeers()) {
      if (isQueryDue) {
        sendStep(new RelayPath(peer), Step.QUERY, pushedSummary);
      } else if (!isPushTarget(peer)
          && !peersWithoutDigest.contains(peer)
          && !Objects.equals(pushedSummary, announcedSummary)) {
        sendStep(new RelayPath(peer), Step.LAZY_SUMMARY, pushedSummary);
      }
    }
    announcedSummary = pushedSummary;
    advanceExchange();
  }

  private void pushChange() {
    if (!gate.isPrivate()
        || isAwaitingFirstPush
        || !Objects.equals(callDigest(Digest::summarize), pushedSummary)) {
      gate.runAfterCheck(pushTask);
    }
  }

  private void pushSummary() {
    ByteString summary = callDigest(Digest::summarize);
    if (summary != null && !summary.equals(pushedSummary)) {
      pushedSummary = summary;
      sendToEagerPeers(summary);
    }
    if (isAwaitingFirstPush) {
      isAwaitingFirstPush = false;
      restartCatchUp();
    }
  }

  private void sendToEagerPeers(ByteString summary) {
    for (ChannelPeer peer : channel.getPeers()) {
      if (isPushTarget(peer) && peersWithoutDigest.contains(peer)) {
        sendStep(new RelayPath(peer), Step.NOTICE, ByteString.EMPTY);
      } else if (isPushTarget(peer)) {
        sendStep(new RelayPath(peer), Step.SUMMARY, summary);
      }
    }
  }

  private boolean isPushTarget(ChannelPeer peer) {
    return channel.isOnDemand()
        ? channel.getPeers().stream()
            .filter(other -> !other.isOnDemand())
            .limit(1)
            .anyMatch(peer::equals)
        : peer.isEager();
  }

  /** An on-demand peer without a digest gets no notice. */
  private boolean isNoticeTarget(ChannelPeer peer) {
    return peer.isEager() || (peer.isOnDemand() && peersWithDigest.contains(peer));
  }

  public void onFrame(ChannelPeer sender, DigestFrame frame) {
    updateDigest();
    if (!frame.remainingMembers().isEmpty() || (digest == null && frame.step() == Step.NOTICE)) {
      relayFrame(sender, frame);
    } else {
      List<Long> returnPath = new ArrayList<>(frame.passedMembers());
      Collections.reverse(returnPath);
      onStep(new RelayPath(sender, returnPath), frame.step(), frame.body());
    }
  }

  private void relayFrame(ChannelPeer sender, DigestFrame frame) {
    List<Long> passed = new ArrayList<>(frame.passedMembers());
    passed.add(sender.getId().value());
    List<Long> remaining = new ArrayList<>(frame.remainingMembers());
    Long nextMember = remaining.isEmpty() ? null : remaining.remove(0);
    for (ChannelPeer peer : channel.getPeers()) {
      long member = peer.getId().value();
      if (passed.size() <= DigestFrame.MAX_HOP_COUNT
          && !passed.contains(member)
          && (nextMember == null ? isNoticeTarget(peer) : nextMember == member)) {
        sendFrame(
            peer, new DigestFrame(channel.getId(), frame.step(), frame.body(), passed, remaining));
      }
    }
  }

  private void onStep(RelayPath route, Step step, ByteString body) {
    boolean isDirect = route.remainingMembers.isEmpty();
    if (digest == null) {
      if (step == Step.QUERY || step == Step.REQUEST || step == Step.SUMMARY) {
        sendStep(route, Step.ABSENT, ByteString.EMPTY);
        if (isDirect) {
          peersWithDigest.add(route.peer);
        }
      }
      return;
    }
    if (isDirect) {
      peersWithoutDigest.remove(route.peer);
    }
    switch (step) {
      case SUMMARY, LAZY_SUMMARY -> addOffer(route, body, step == Step.LAZY_SUMMARY);
      case QUERY -> {
        addOffer(route, body, false);
        sendStep(route, Step.SUMMARY, summarizeState());
      }
      case REQUEST -> {
        if (receivedRequests.size() < MAX_OFFER_COUNT || hasCapacity(route.peer, Lane.BULK)) {
          receivedRequests.put(route, body);
        }
        gate.runAfterCheck(answerTask);
      }
      case DELTA -> mergeDelta(route, body);
      case ABSENT -> {
        completeRequest(route);
        awaitedSummaries.remove(route);
        if (isDirect) {
          queriedPeers.remove(route.peer);
          peersWithoutDigest.add(route.peer);
          sendStep(route, Step.NOTICE, isPushTarget(route.peer) ? ByteString.EMPTY : null);
        }
      }
      case REJECTED -> {
        completeRequest(route);
        awaitedSummaries.remove(route);
      }
      case NOTICE -> sendStep(route, Step.QUERY, summarizeState());
      case UNKNOWN -> {}
    }
    advanceExchange();
  }

  private void answerRequests() {
    for (RelayPath route : new ArrayList<>(receivedRequests.keySet())) {
      if (hasCapacity(route.peer, Lane.BULK)) {
        byte[] request = Objects.requireNonNull(receivedRequests.remove(route)).toByteArray();
        ByteString delta = callDigest(state -> state.fetch(request));
        sendStep(
            route,
            delta == null ? Step.REJECTED : Step.DELTA,
            delta == null ? ByteString.EMPTY : delta);
      } else {
        answerTimer.scheduleWithin(PUSH_DELAY_MILLIS);
      }
    }
  }

  private void addOffer(RelayPath route, ByteString summary, boolean isLazy) {
    boolean isFirst = route.remainingMembers.isEmpty() && queriedPeers.remove(route.peer);
    if (isFirst && isCatchingUp) {
      if (awaitedSummaries.isEmpty()) {
        busyStateDeadlineMillis = context.getRunningMillis() + BUSY_STATE_TIMEOUT_MILLIS;
      }
      awaitedSummaries.put(route, summary);
    }
    long dueMillis = context.getRunningMillis() + (isLazy ? MISSING_TIMEOUT_MILLIS : 0);
    OfferedSummary previous = offers.get(route);
    if (previous != null || isFirst || offers.size() < MAX_OFFER_COUNT) {
      offers.put(
          route,
          new OfferedSummary(
              route,
              summary,
              previous == null ? dueMillis : Math.min(dueMillis, previous.dueMillis),
              isLazy));
    }
  }

  private void mergeDelta(RelayPath route, ByteString delta) {
    OfferedSummary offer = completeRequest(route);
    boolean isChanged =
        callDigest(state -> state.merge(delta.toByteArray()) ? new byte[0] : null) != null;
    OfferedSummary latest = offers.getOrDefault(route, offer);
    // A state that keeps changing always yields a delta, so only a large one counts as partial.
    if (latest != null
        && delta.size() < Digest.MAX_BYTES / 2
        && !latest.summary.equals(awaitedSummaries.get(route))) {
      awaitedSummaries.remove(route);
    }
    if (!isChanged) {
      awaitedSummaries.remove(route);
    } else {
      announceChange();
      if (offer != null && offer.isLazy) {
        listener.onRepaired(route.peer);
      }
      // The delta may be partial.
      if (offer != null) {
        offers.putIfAbsent(route, new OfferedSummary(route, offer.summary, offer.dueMillis, false));
      } else {
        sendStep(route, Step.QUERY, summarizeState());
      }
    }
  }

  /** Ends the open request if it went along {@code route}, and returns its offer. */
  private @Nullable OfferedSummary completeRequest(RelayPath route) {
    OfferedSummary offer = requestedOffer;
    if (offer == null || !offer.route.equals(route)) {
      return null;
    }
    requestedOffer = null;
    return offer;
  }

  private void advanceExchange() {
    long nowMillis = context.getRunningMillis();
    OfferedSummary requested = requestedOffer;
    if (requested != null
        && (!requested.route.peer.isOpen()
            || (!isRequestUnchecked && nowMillis >= requestDeadlineMillis))) {
      requestedOffer = null;
      awaitedSummaries.remove(requested.route);
    }
    if (nowMillis >= busyStateDeadlineMillis) {
      for (OfferedSummary offer : offers.values()) {
        if (!offer.summary.equals(awaitedSummaries.get(offer.route))) {
          awaitedSummaries.remove(offer.route);
        }
      }
    }
    if (requestedOffer == null) {
      requestNextOffer(nowMillis);
    }
    if (isCatchingUp
        && !isAwaitingFirstPush
        && !channel.getPeers().isEmpty()
        && awaitedSummaries.isEmpty()
        && (queriedPeers.isEmpty() || nowMillis >= queryDeadlineMillis)) {
      isCatchingUp = false;
      listener.onDigestCaughtUp();
    }
  }

  private void requestNextOffer(long nowMillis) {
    for (OfferedSummary offer : new ArrayList<>(offers.values())) {
      if (offer.dueMillis > nowMillis) {
        fetchTimer.scheduleWithin(offer.dueMillis - nowMillis);
        continue;
      }
      offers.remove(offer.route);
      ByteString request = createRequest(offer);
      if (request != null) {
        requestedOffer = offer;
        isRequestUnchecked = gate.isPrivate();
        if (isRequestUnchecked) {
          gate.runAfterCheck(requestTask);
        } else {
          sendRequest(offer, request);
        }
        return;
      }
      awaitedSummaries.remove(offer.route);
    }
  }

  /** Seals the request again, since the check may have brought a removal. */
  private void sendCheckedRequest() {
    OfferedSummary offer = requestedOffer;
    if (offer == null || !isRequestUnchecked) {
      return;
    }
    isRequestUnchecked = false;
    ByteString request = createRequest(offer);
    if (request == null) {
      requestedOffer = null;
      awaitedSummaries.remove(offer.route);
      advanceExchange();
    } else {
      sendRequest(offer, request);
    }
  }

  private @Nullable ByteString createRequest(OfferedSummary offer) {
    return callDigest(state -> state.compare(offer.summary.toByteArray()));
  }

  private void sendRequest(OfferedSummary offer, ByteString request) {
    requestDeadlineMillis = context.getRunningMillis() + RESPONSE_TIMEOUT_MILLIS;
    sendStep(offer.route, Step.REQUEST, request);
  }

  /** A call into the application. */
  private interface Call {
    byte @Nullable [] computeBody(Digest state);
  }

  private @Nullable ByteString callDigest(Call call) {
    try {
      byte[] body = digest == null || !gate.isOpen() ? null : call.computeBody(digest);
      int overheadBytes = context.getPrivacyPolicy().getOverheadBytes(channel.getId());
      if (body != null && body.length > Digest.MAX_BYTES + overheadBytes) {
        throw new IllegalStateException(
            "a digest may return at most " + Digest.MAX_BYTES + " bytes, got " + body.length);
      }
      return body == null ? null : ByteString.copyFrom(body);
    } catch (Throwable e) {
      context.incrementCounter(Counter.APPLICATION_DIGEST_FAILURES);
      if (!hasFailed) {
        hasFailed = true;
        listener.onDigestFailed(
            e instanceof RuntimeException failure ? failure : new IllegalStateException(e));
      }
      return null;
    }
  }

  /** Sends nothing if {@code body} is null. */
  private void sendStep(RelayPath route, Step step, @Nullable ByteString body) {
    if (body != null) {
      sendFrame(
          route.peer,
          new DigestFrame(channel.getId(), step, body, List.of(), route.remainingMembers));
    }
  }

  private void sendFrame(ChannelPeer peer, DigestFrame frame) {
    if (!pacer.deferFrame(peer, frame) && hasCapacity(peer, frame.getLane())) {
      peer.sendFrame(frame);
    }
  }

  private static boolean hasCapacity(ChannelPeer peer, Lane lane) {
    return peer.getLink().getNeighbor().getQueuedBytes(lane) <= MAX_QUEUED_BYTES;
  }
}
