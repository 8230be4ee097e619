package io.balticrelay.transport;

import io.balticrelay.transport.packet.Chunk;
import io.balticrelay.transport.packet.Packet;
import io.balticrelay.transport.recovery.ReliableSender;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;

/**
 * Decides which connection or relayed link sends next: control, then live, then bulk. Urgent lanes
 * use round robin, and the bulk lane weighted fair queueing. While the uplink is saturated it also
 * limits their total rate, so that the queue forms here, where urgent packets can pass it, and not
 * in the modem.
 */
final class UplinkScheduler {
  private static final int IP_UDP_HEADER_BYTES = 28;

  /** How far each lane may run ahead of the rate limit. */
  private static final long[] ALLOWANCE_MICROS = {Long.MAX_VALUE / 2, 60_000, 0};

  /** Control packets beyond this debt have been dropped by the link, and delay nothing. */
  private static final long MAX_DEBT_MICROS = 1_000_000;

  private static final long BURST_MICROS = 8000;

  /** A policer's bucket must hold a burst, and the credit of a pause before it. */
  private static final long POLICED_BURST_MICROS = 2000;

  private static final int MAX_BURST_BYTES = 40 * Packet.MAX_BYTES;

  /** After this time the thread reads its sockets before it sends more. */
  private static final long MAX_TURN_MICROS = 1000;

  /**
   * A member without UDP reaches only public uplinks, and all others can punch. Its bulk packets
   * therefore get this many times their weight.
   */
  private static final int TCP_WEIGHT = 8;

  /** A source of packets. */
  abstract static class Flow {
    private boolean isInTurn;

    /** One bit for each queue that holds the flow. */
    private int queueMask;

    /** The virtual time at which the flow's last bulk burst ends. */
    private long finishTag;

    double bulkWeight = 1;

    /** Returns the most urgent lane that could send now, or {@link ReliableSender#NO_LANE}. */
    abstract int getReadyLane(long nowMicros);

    /** Sends at least one packet, and stops after {@code maxBytes}. */
    abstract void sendBurst(int laneIndex, long maxBytes, long nowMicros);

    /** Runs after the bursts of a turn in which the flow sent or which it requested. */
    void finishTurn(long nowMicros) {}

    /** Handles a failure of one of the methods above. */
    void onException(RuntimeException exception) {
      throw exception;
    }

    /** Returns whether the packets leave over TCP. */
    boolean usesTcp() {
      return false;
    }

    /** Returns false if the packets stay on the LAN. */
    boolean usesUplink() {
      return true;
    }

    final boolean isWaitingForUplink() {
      return queueMask != 0;
    }
  }

  private final Network network;
  private final UplinkEstimator estimator;
  private final List<ArrayDeque<Flow>> queues =
      Arrays.asList(new ArrayDeque<>(), new ArrayDeque<>(), new ArrayDeque<>());
  private final ArrayDeque<Flow> turnFlows = new ArrayDeque<>();
  private final Runnable turnTask = this::runTurn;
  private boolean isTurnScheduled;
  private boolean isRunning;
  private long timerMicros = Long.MAX_VALUE;

  /** When the rate limit has paid for the packets that have been sent. */
  private long busyUntilMicros;

  private long chargedBytes;

  /** The start tag of the last bulk burst. */
  private long virtualTime;

  UplinkScheduler(Network network, UplinkEstimator estimator) {
    this.network = network;
    this.estimator = estimator;
  }

  /** Gives {@code flow} a turn after the current event, so that its frames share packets. */
  void requestTurn(Flow flow) {
    addToTurn(flow);
    scheduleTurn();
  }

  /** Flushes the sockets after the current event. */
  void requestFlush() {
    if (!isRunning) {
      scheduleTurn();
    }
  }

  private void scheduleTurn() {
    if (!isTurnScheduled) {
      isTurnScheduled = true;
      network.deferTask(turnTask);
    }
  }

  private void addToTurn(Flow flow) {
    if (!flow.isInTurn) {
      flow.isInTurn = true;
      turnFlows.add(flow);
    }
  }

  /** Counts a packet against the rate limit. {@code isTracked} if its delivery will be known. */
  void chargePacket(int byteCount, boolean isTracked) {
    estimator.addUntrackedBytes(IP_UDP_HEADER_BYTES + (isTracked ? 0 : byteCount));
    chargedBytes += byteCount;
    long limit = estimator.getRateLimit();
    if (limit > 0) {
      long nowMicros = network.getTimeMicros();
      long costMicros = (byteCount + IP_UDP_HEADER_BYTES) * 1_000_000L / limit;
      busyUntilMicros =
          Math.min(
              nowMicros + MAX_DEBT_MICROS,
              Math.max(busyUntilMicros, nowMicros - getBurstMicros()) + costMicros);
    }
  }

  private long getBurstMicros() {
    return estimator.policer.getRateLimit() > 0 ? POLICED_BURST_MICROS : BURST_MICROS;
  }

  void chargeRelayedPacket(int byteCount) {
    estimator.recordRelayedPacket();
    chargePacket(byteCount, false);
  }

  /** Returns how long live frames wait for the control packets that have exceeded the limit. */
  long getLiveWaitMicros(long nowMicros) {
    return Math.max(0, busyUntilMicros - ALLOWANCE_MICROS[Chunk.LIVE_LANE] - nowMicros);
  }

  /** Gives {@code flow} a turn now. Only for an event that has not called the protocol. */
  void runTurn(Flow flow) {
    addToTurn(flow);
    if (!isTurnScheduled) {
      runTurn();
    }
  }

  void runTurn() {
    isTurnScheduled = false;
    isRunning = true;
    try {
      long nowMicros = network.getTimeMicros();
      estimator.updateEstimate(nowMicros, this);
      if (estimator.getRateLimit() == 0) {
        busyUntilMicros = 0;
      }
      for (Flow flow : turnFlows) {
        enqueueFlow(flow, nowMicros);
      }
      sendBursts(nowMicros);
      for (int count = turnFlows.size(); count > 0; count--) {
        Flow flow = turnFlows.remove();
        flow.isInTurn = false;
        try {
          flow.finishTurn(network.getTimeMicros());
        } catch (RuntimeException e) {
          flow.onException(e);
        }
      }
    } finally {
      isRunning = false;
      network.flushSockets();
    }
  }

  private void enqueueFlow(Flow flow, long nowMicros) {
    int queueIndex = getQueueIndex(flow, flow.getReadyLane(nowMicros));
    if (queueIndex != ReliableSender.NO_LANE && (flow.queueMask & (1 << queueIndex)) == 0) {
      flow.queueMask |= 1 << queueIndex;
      queues.get(queueIndex).add(flow);
    }
  }

  /** Traffic on the LAN uses the control queue, which has no rate limit. */
  private static int getQueueIndex(Flow flow, int laneIndex) {
    return flow.usesUplink() ? laneIndex : Math.min(laneIndex, Chunk.CONTROL_LANE);
  }

  private void sendBursts(long startMicros) {
    long limit = estimator.getRateLimit();
    long burstBytes =
        limit == 0
            ? MAX_BURST_BYTES
            : Math.min(MAX_BURST_BYTES, limit * getBurstMicros() / 1_000_000);
    long nowMicros = startMicros;
    int queueIndex = 0;
    while (queueIndex < Chunk.LANE_COUNT) {
      if (queues.get(queueIndex).isEmpty()) {
        queueIndex++;
        continue;
      }
      long readyMicros = busyUntilMicros - ALLOWANCE_MICROS[queueIndex];
      if (readyMicros > nowMicros || nowMicros - startMicros > MAX_TURN_MICROS) {
        startTimer(Math.max(readyMicros, nowMicros + 1), nowMicros);
        return;
      }
      Flow flow = removeNextFlow(queueIndex);
      flow.queueMask &= ~(1 << queueIndex);
      addToTurn(flow);
      int laneIndex = flow.getReadyLane(nowMicros);
      if (laneIndex != ReliableSender.NO_LANE && getQueueIndex(flow, laneIndex) <= queueIndex) {
        long startBytes = chargedBytes;
        try {
          flow.sendBurst(laneIndex, flow.usesUplink() ? burstBytes : MAX_BURST_BYTES, nowMicros);
        } catch (RuntimeException e) {
          flow.onException(e);
        }
        if (queueIndex == Chunk.BULK_LANE) {
          virtualTime = Math.max(virtualTime, flow.finishTag);
          double weight = flow.bulkWeight * (flow.usesTcp() ? TCP_WEIGHT : 1);
          flow.finishTag = virtualTime + (long) ((double) (chargedBytes - startBytes) / weight);
        }
        nowMicros = network.getTimeMicros();
        estimator.policer.onBurstSent(chargedBytes - startBytes, nowMicros);
      }
      enqueueFlow(flow, nowMicros);
      queueIndex = 0;
    }
  }

  private Flow removeNextFlow(int queueIndex) {
    ArrayDeque<Flow> queue = queues.get(queueIndex);
    Flow next = queue.element();
    if (queueIndex == Chunk.BULK_LANE) {
      for (Flow flow : queue) {
        next = flow.finishTag < next.finishTag ? flow : next;
      }
    }
    queue.remove(next);
    return next;
  }

  private void startTimer(long deadlineMicros, long nowMicros) {
    if (deadlineMicros < timerMicros) {
      timerMicros = deadlineMicros;
      network.scheduleTask(
          deadlineMicros - nowMicros,
          () -> {
            if (timerMicros == deadlineMicros) {
              timerMicros = Long.MAX_VALUE;
              runTurn();
            }
          });
    }
  }
}
