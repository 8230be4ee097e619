package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.Alarm;
import io.balticrelay.protocol.reconciliation.DigestFrame.Step;
import io.balticrelay.protocol.wire.Lane;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the large summaries of a busy digest from filling the live lane, which precedes the deltas.
 * Only the latest for each route waits. They leave in rounds, and the pause after a round is as
 * long as the round took, up to a limit.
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
  private final Alarm timer;
  private final Map<Route, DigestFrame> waitingFrames = new LinkedHashMap<>();

  /** For each peer of the present round, the queued live bytes at which its summaries have left. */
  private final Map<ChannelPeer, Long> drainedBytesByPeer = new LinkedHashMap<>();

  private long roundStartMillis;
  private long nextRoundMillis;

  private record Route(ChannelPeer peer, List<Long> passedMembers, List<Long> remainingMembers) {}

  SummaryPacer(NodeContext context) {
    this.context = context;
    timer = context.createAlarm(this::advanceRounds);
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
    drainedBytesByPeer.remove(peer);
  }

  void discardFrames() {
    waitingFrames.clear();
  }

  private void advanceRounds() {
    long nowMillis = context.getTimeMillis();
    if (!drainedBytesByPeer.isEmpty()) {
      long roundMillis = nowMillis - roundStartMillis;
      drainedBytesByPeer
          .entrySet()
          .removeIf(
              entry ->
                  roundMillis >= MAX_ROUND_MILLIS
                      || getQueuedBytes(entry.getKey()) <= entry.getValue());
      nextRoundMillis = nowMillis + Math.min(roundMillis, MAX_PAUSE_MILLIS);
    }
    if (drainedBytesByPeer.isEmpty() && nowMillis >= nextRoundMillis) {
      startRound(nowMillis);
    }
    if (!drainedBytesByPeer.isEmpty() || !waitingFrames.isEmpty()) {
      timer.scheduleWithin(POLL_MILLIS);
    }
  }

  /** Sends one summary to each peer that is reading. Its routes take turns. */
  private void startRound(long nowMillis) {
    roundStartMillis = nowMillis;
    for (Route route : new ArrayList<>(waitingFrames.keySet())) {
      ChannelPeer peer = route.peer;
      if (!drainedBytesByPeer.containsKey(peer) && peer.getLink().isLiveLaneWritable()) {
        DigestFrame frame = waitingFrames.remove(route);
        if (frame != null) {
          drainedBytesByPeer.put(peer, getQueuedBytes(peer) + frame.body().size() / 4);
          peer.sendFrame(frame);
        }
      }
    }
  }

  private static long getQueuedBytes(ChannelPeer peer) {
    return peer.getLink().getNeighbor().getQueuedBytes(Lane.LIVE);
  }
}
