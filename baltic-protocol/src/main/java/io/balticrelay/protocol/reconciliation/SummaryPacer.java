package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.reconciliation.DigestFrame.Step;
import io.balticrelay.protocol.wire.Lane;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the large summaries of a busy digest from filling the live lane, which precedes the deltas.
 * Only the latest for each route waits. A peer gets one at a time, and the pause after it is as
 * long as it took to leave, up to a limit.
 */
final class SummaryPacer {
  /** A summary of up to one packet is sent at once. */
  private static final int MAX_UNPACED_BYTES = 1_200;

  private static final int POLL_MILLIS = 50;
  private static final int MAX_ROUND_MILLIS = 5_000;
  private static final int MAX_PAUSE_MILLIS = 2_000;

  /** Periodic queries make up for a relayed summary that is dropped at this limit. */
  private static final int MAX_WAITING_COUNT = 32;

  private final NodeContext context;
  private final Timer timer;
  private final Map<Route, DigestFrame> waitingFrames = new LinkedHashMap<>();

  /** The peers whose last summary is leaving, or whose pause is running. */
  private final Map<ChannelPeer, Round> rounds = new LinkedHashMap<>();

  private static final class Round {
    final long startMillis;

    /** The queued live bytes at which the summary has left. */
    final long drainedBytes;

    /** The end of the pause, once the summary has left. */
    long endMillis = Long.MAX_VALUE;

    Round(long startMillis, long drainedBytes) {
      this.startMillis = startMillis;
      this.drainedBytes = drainedBytes;
    }
  }

  private record Route(ChannelPeer peer, List<Long> passedMembers, List<Long> remainingMembers) {}

  SummaryPacer(NodeContext context) {
    this.context = context;
    timer = context.createTimer(this::advanceRounds);
  }

  /** Takes {@code frame} and returns true, unless the caller should send it at once. */
  boolean deferFrame(ChannelPeer peer, DigestFrame frame) {
    if (!List.of(Step.SUMMARY, Step.LAZY_SUMMARY, Step.QUERY).contains(frame.step())) {
      return false;
    }
    Route route = new Route(peer, frame.passedMembers(), frame.remainingMembers());
    DigestFrame previous = waitingFrames.get(route);
    if (previous == null && frame.body().size() <= MAX_UNPACED_BYTES) {
      return false;
    }
    boolean isDirect = route.passedMembers.isEmpty() && route.remainingMembers.isEmpty();
    if (previous != null || isDirect || waitingFrames.size() < MAX_WAITING_COUNT) {
      // The replacement asks at least as much of the receiver.
      Step step =
          previous != null && (previous.step() == Step.QUERY || frame.step() == Step.LAZY_SUMMARY)
              ? previous.step()
              : frame.step();
      waitingFrames.put(
          route,
          new DigestFrame(
              frame.channel(), step, frame.body(), route.passedMembers, route.remainingMembers));
      timer.scheduleWithin(0);
    }
    return true;
  }

  void removePeer(ChannelPeer peer) {
    waitingFrames.keySet().removeIf(route -> route.peer == peer);
    rounds.remove(peer);
  }

  void discardFrames() {
    waitingFrames.clear();
  }

  private void advanceRounds() {
    long nowMillis = context.getTimeMillis();
    rounds.forEach(
        (peer, round) -> {
          long roundMillis = nowMillis - round.startMillis;
          if (roundMillis >= MAX_ROUND_MILLIS || getQueuedBytes(peer) <= round.drainedBytes) {
            round.endMillis =
                Math.min(round.endMillis, nowMillis + Math.min(roundMillis, MAX_PAUSE_MILLIS));
          }
        });
    rounds.values().removeIf(round -> nowMillis >= round.endMillis);
    startRounds(nowMillis);
    if (!rounds.isEmpty() || !waitingFrames.isEmpty()) {
      timer.scheduleWithin(POLL_MILLIS);
    }
  }

  /** Sends one summary to each peer that is reading. Its routes take turns. */
  private void startRounds(long nowMillis) {
    for (Route route : new ArrayList<>(waitingFrames.keySet())) {
      ChannelPeer peer = route.peer;
      if (!rounds.containsKey(peer) && peer.getLink().isLiveLaneWritable()) {
        DigestFrame frame = waitingFrames.remove(route);
        if (frame != null) {
          rounds.put(peer, new Round(nowMillis, getQueuedBytes(peer) + frame.body().size() / 4));
          peer.sendFrame(frame);
        }
      }
    }
  }

  private static long getQueuedBytes(ChannelPeer peer) {
    return peer.getLink().getNeighbor().getQueuedBytes(Lane.LIVE);
  }
}
