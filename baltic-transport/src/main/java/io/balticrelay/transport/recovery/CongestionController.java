package io.balticrelay.transport.recovery;

import io.balticrelay.transport.packet.Packet;

/**
 * The pacing rate and the window of one path, after BBR: both follow from the highest recent
 * delivery rate and the lowest recent round trip. Rates are in bytes per second.
 * journal/paced-transport.md has the gain of each deviation from BBR.
 */
final class CongestionController {
  private static final int INITIAL_WINDOW_BYTES = 64 * Packet.BASE_BYTES;
  private static final int RESTART_WINDOW_BYTES = 10 * Packet.BASE_BYTES;
  private static final int MIN_WINDOW_BYTES = 4 * Packet.BASE_BYTES;
  private static final int MAX_WINDOW_BYTES = 8 << 20;
  private static final long MIN_PACING_RATE = 12_000;

  private static final int BANDWIDTH_ROUND_COUNT = 10;
  private static final int CRUISE_ROUND_COUNT = 6;
  private static final int PLATEAU_ROUND_COUNT = 3;
  private static final double POLICED_LOSS = 0.08;
  private static final long MIN_ROUND_MICROS = 10_000;
  private static final long EMPTY_QUEUE_MICROS = 10_000;
  private static final long STANDING_QUEUE_MICROS = 30_000;
  private static final long EXCESSIVE_QUEUE_MICROS = 150_000;
  private static final long IDLE_RESTART_MICROS = 1_000_000;
  private static final long LOSS_MEMORY_MICROS = 5_000_000;
  private static final long MIN_ROUND_TRIP_EXPIRY_MICROS = 10_000_000;

  /** How much of other flows' standing queue the window covers, to compete with them. */
  private static final long MAX_FOREIGN_QUEUE_MICROS = 250_000;

  /** A longer round trip is a queue, also if it persists while this flow slows down. */
  private static final long MAX_PATH_ROUND_TRIP_MICROS = 1_500_000;

  private enum State {
    STARTUP,
    PROBE_UP,
    DRAIN,
    CRUISE,
    /** Refreshes the lowest round trip, at half the rate. */
    PROBE_ROUND_TRIP,
    /** Empties this flow's queue, to tell a lower rate from a longer path. */
    PROBE_PATH
  }

  private final RoundTripEstimator roundTrip;
  private final LossMonitor losses = new LossMonitor();
  private State state = State.STARTUP;
  private int stateRoundCount;
  private int startupWindowBytes = INITIAL_WINDOW_BYTES;
  private long lossMemoryEndMicros = Long.MIN_VALUE;
  private long busyMicros;

  private long inFlightBytes;
  private long deliveredBytes;
  private long deliveredMicros;
  private long intervalStartMicros;

  /** Packets are application-limited until {@link #deliveredBytes} exceeds this. */
  private long applicationLimitBytes;

  private final long[] roundBandwidths = new long[BANDWIDTH_ROUND_COUNT];
  private int roundIndex;
  private long bandwidth;

  /** The bandwidth that the current probe, or round of start-up, has to exceed. */
  private long probedBandwidth;

  private boolean hasProbeSucceeded;

  private long plateauBandwidth;
  private int plateauRoundCount;

  private long roundEndBytes;
  private long roundStartMicros;
  private long roundQueueMicros = Long.MAX_VALUE;
  private boolean isRoundPathLimited;
  private long standingQueueMicros;

  private long minRoundTripMicros;
  private long minRoundTripTimeMicros;
  private long probedRoundTripMicros;
  private long probeStartRoundTripMicros;
  private long probeStartBytes;

  /** Whether the next sample is the first after an idle time, and so contains no own queue. */
  private boolean isFirstFlight;

  /** The highest bandwidth since the lowest round trip was last confirmed. */
  private long peakBandwidth;

  /** The lowest round trip since this flow last had too little in flight to cause a queue. */
  private long baseRoundTripMicros;

  CongestionController(RoundTripEstimator roundTrip) {
    this.roundTrip = roundTrip;
    minRoundTripMicros = roundTrip.getMinMicros();
    baseRoundTripMicros = minRoundTripMicros;
  }

  long getBandwidth() {
    return bandwidth;
  }

  long getInFlightBytes() {
    return inFlightBytes;
  }

  boolean isInStartup() {
    return state == State.STARTUP;
  }

  long getWindowBytes() {
    long ackDelayBytes = getBytesIn(RoundTripEstimator.MAX_ACK_DELAY_MICROS);
    long pathBytes = getBytesIn(minRoundTripMicros);
    long windowBytes =
        switch (state) {
          case STARTUP -> Math.max(startupWindowBytes, pathBytes * 5 / 2 + ackDelayBytes);
          case PROBE_ROUND_TRIP -> pathBytes / 2;
          case PROBE_PATH -> MIN_WINDOW_BYTES;
          default -> pathBytes * 3 / 2 + ackDelayBytes + 2 * Packet.BASE_BYTES;
        };
    return Math.max(MIN_WINDOW_BYTES, Math.min(MAX_WINDOW_BYTES, addRandomLoss(windowBytes)));
  }

  long getPacingRate() {
    int cruisePercent = standingQueueMicros < EMPTY_QUEUE_MICROS && !hasRecentLoss() ? 104 : 99;
    long rate =
        switch (state) {
          case STARTUP ->
              Math.max(
                  bandwidth * 277 / 100,
                  2_000_000L * startupWindowBytes / Math.max(MIN_ROUND_MICROS, minRoundTripMicros));
          case PROBE_UP -> bandwidth * 5 / 4;
          case DRAIN ->
              inFlightBytes
                      > getBytesIn(minRoundTripMicros + RoundTripEstimator.MAX_ACK_DELAY_MICROS)
                  ? bandwidth * 3 / 4
                  : bandwidth;
          default -> bandwidth * cruisePercent / 100;
        };
    return Math.max(MIN_PACING_RATE, addRandomLoss(rate));
  }

  /** The delivery rate lacks the random losses, so sending at that rate would lower it further. */
  private long addRandomLoss(long byteCount) {
    return standingQueueMicros < EMPTY_QUEUE_MICROS
        ? (long) ((double) byteCount / (1 - losses.getBackgroundLoss()))
        : byteCount;
  }

  private long getBytesIn(long micros) {
    return bandwidth * micros / 1_000_000;
  }

  private boolean hasRecentLoss() {
    return deliveredMicros < lossMemoryEndMicros;
  }

  /** Records that a frame was queued while nothing waited. {@code uplinkRate} is 0 if unknown. */
  void onApplicationLimited(long uplinkRate, long nowMicros) {
    if (inFlightBytes < getWindowBytes()) {
      applicationLimitBytes = deliveredBytes + inFlightBytes;
    }
    // The share of the path that this flow had during its last transfer is out of date.
    if (nowMicros - busyMicros > IDLE_RESTART_MICROS + 2 * roundTrip.getSmoothedMicros()
        && inFlightBytes <= MIN_WINDOW_BYTES) {
      busyMicros = nowMicros;
      enterStartup(nowMicros < lossMemoryEndMicros ? RESTART_WINDOW_BYTES : INITIAL_WINDOW_BYTES);
    }
    if (uplinkRate > 0) {
      startupWindowBytes =
          (int)
              Math.min(
                  startupWindowBytes,
                  Math.max(RESTART_WINDOW_BYTES, uplinkRate * minRoundTripMicros / 1_000_000));
    }
  }

  /** Records that the path delivers again after several probe timeouts. */
  void onOutageEnded(long nowMicros) {
    losses.ignoreSentPackets(nowMicros);
    limitBandwidth(bandwidth / 2);
    if (!hasRecentLoss()) {
      enterStartup(RESTART_WINDOW_BYTES);
    }
  }

  /** Records that the recent losses were due to the packet size. */
  void onBlackHole(long nowMicros) {
    lossMemoryEndMicros = Long.MIN_VALUE;
    onOutageEnded(nowMicros);
  }

  void onSent(SentPacket packet) {
    packet.isApplicationLimited = deliveredBytes <= applicationLimitBytes;
    if (inFlightBytes == 0 && packet.isApplicationLimited) {
      isFirstFlight = true;
      intervalStartMicros = packet.sentMicros;
      deliveredMicros = packet.sentMicros;
    }
    packet.deliveredBytes = deliveredBytes;
    packet.deliveredMicros = deliveredMicros;
    packet.intervalStartMicros = intervalStartMicros;
    packet.inFlightBytes = inFlightBytes;
    packet.pacingRate = getPacingRate();
    inFlightBytes += packet.byteCount;
  }

  void onDelivered(SentPacket packet, long nowMicros) {
    inFlightBytes -= packet.byteCount;
    deliveredBytes += packet.byteCount;
    deliveredMicros = nowMicros;
    losses.onDelivered(packet, nowMicros);
  }

  void onLost(SentPacket packet) {
    inFlightBytes -= packet.byteCount;
    losses.onLost(packet);
  }

  void onSpuriousLoss() {
    if (losses.onSpuriousLoss()) {
      lossMemoryEndMicros = Long.MIN_VALUE;
      enterStartup(RESTART_WINDOW_BYTES);
    }
  }

  /** Updates the model after an acknowledgement whose highest packet is {@code newest}. */
  void updateModel(SentPacket newest, long nowMicros) {
    updateMinRoundTrip(newest, nowMicros);
    isFirstFlight = false;
    long queueMicros =
        Math.min(
            roundTrip.getLatestOutboundQueueMicros(),
            roundTrip.getLatestMicros() - minRoundTripMicros);
    roundQueueMicros = Math.min(roundQueueMicros, queueMicros);
    if (!newest.isApplicationLimited
        || (queueMicros > STANDING_QUEUE_MICROS && newest.inFlightBytes > 2 * MIN_WINDOW_BYTES)) {
      isRoundPathLimited = true;
      busyMicros = nowMicros;
    }

    intervalStartMicros = newest.sentMicros;
    long intervalMicros =
        Math.max(
            newest.sentMicros - newest.intervalStartMicros, nowMicros - newest.deliveredMicros);
    long rate =
        (deliveredBytes - newest.deliveredBytes) * 1_000_000 / Math.max(100, intervalMicros);
    // One burst passes a policer at line rate, which says nothing about the sustained rate.
    rate = Math.min(rate, newest.pacingRate);
    roundBandwidths[roundIndex] = Math.max(roundBandwidths[roundIndex], rate);
    bandwidth = Math.max(bandwidth, rate);

    if (newest.deliveredBytes >= roundEndBytes
        && nowMicros - roundStartMicros >= MIN_ROUND_MICROS) {
      endRound(nowMicros);
      roundEndBytes = deliveredBytes;
      roundStartMicros = nowMicros;
      roundQueueMicros = Long.MAX_VALUE;
      isRoundPathLimited = false;
    }
  }

  private void endRound(long nowMicros) {
    standingQueueMicros = roundQueueMicros;
    // Under random loss, the bandwidth grows until a queue forms. Behind a policer it does not.
    if (losses.getBackgroundLoss() < POLICED_LOSS
        || bandwidth > plateauBandwidth * 5 / 4
        || roundTrip.getOutboundQueueMicros() > EMPTY_QUEUE_MICROS / 2) {
      plateauBandwidth = bandwidth;
      plateauRoundCount = 0;
    } else if (isRoundPathLimited && ++plateauRoundCount > BANDWIDTH_ROUND_COUNT) {
      losses.suspendBackground(nowMicros);
    }
    long sustainedRate = losses.evaluateSample(bandwidth, nowMicros);
    if (sustainedRate > 0) {
      // Where a queue announces the loss, it also ends the next start-up in time.
      if (roundTrip.getOutboundQueueMicros() < EXCESSIVE_QUEUE_MICROS) {
        lossMemoryEndMicros = nowMicros + LOSS_MEMORY_MICROS;
      }
      limitBandwidth(sustainedRate);
      peakBandwidth = bandwidth;
      if (!isProbingRoundTrip()) {
        endProbing();
      }
    } else if (isRoundPathLimited) {
      // A deep queue makes rounds long, so the filter would keep an outdated rate for too long.
      if (standingQueueMicros > Math.max(EXCESSIVE_QUEUE_MICROS, minRoundTripMicros)) {
        limitBandwidth(roundBandwidths[roundIndex]);
      }
      advanceState();
      roundIndex = (roundIndex + 1) % BANDWIDTH_ROUND_COUNT;
      roundBandwidths[roundIndex] = 0;
      limitBandwidth(bandwidth);
    }
  }

  private void advanceState() {
    stateRoundCount++;
    boolean hasQueue = standingQueueMicros > STANDING_QUEUE_MICROS;
    switch (state) {
      case STARTUP -> {
        if (bandwidth >= probedBandwidth * 5 / 4) {
          probedBandwidth = bandwidth;
          stateRoundCount = 0;
        } else if (hasQueue || stateRoundCount >= PLATEAU_ROUND_COUNT) {
          endProbing();
        }
      }
      case PROBE_UP -> enterState(State.DRAIN);
      case DRAIN -> {
        // This round has acknowledged the packets of the probe.
        if (hasQueue || bandwidth < probedBandwidth * 11 / 10) {
          enterState(State.CRUISE);
          probedBandwidth = bandwidth;
        } else if (hasProbeSucceeded && !hasRecentLoss()) {
          enterStartup(RESTART_WINDOW_BYTES);
        } else {
          startProbe(true);
        }
      }
      case CRUISE -> {
        boolean isGrowing =
            bandwidth > probedBandwidth * 103 / 100 && standingQueueMicros < EMPTY_QUEUE_MICROS / 2;
        if (isGrowing || stateRoundCount >= CRUISE_ROUND_COUNT) {
          startProbe(isGrowing);
        }
      }
      case PROBE_ROUND_TRIP, PROBE_PATH -> {}
    }
  }

  private void updateMinRoundTrip(SentPacket newest, long nowMicros) {
    long sampleMicros = roundTrip.getLatestMicros();
    long ageMicros = nowMicros - minRoundTripTimeMicros;
    baseRoundTripMicros = Math.min(baseRoundTripMicros, sampleMicros);
    if (isProbingRoundTrip()) {
      probedRoundTripMicros = Math.min(probedRoundTripMicros, sampleMicros);
      if (newest.sentMicros > minRoundTripTimeMicros && newest.inFlightBytes <= getWindowBytes()) {
        endRoundTripProbe(nowMicros);
      }
    } else if (sampleMicros <= minRoundTripMicros + EMPTY_QUEUE_MICROS) {
      setMinRoundTrip(Math.min(minRoundTripMicros, sampleMicros), nowMicros);
    } else if (state == State.STARTUP) {
      boolean isOutdated =
          ageMicros > MIN_ROUND_TRIP_EXPIRY_MICROS
              || sampleMicros > 2 * minRoundTripMicros + STANDING_QUEUE_MICROS;
      if (isFirstFlight && isOutdated && sampleMicros < MAX_PATH_ROUND_TRIP_MICROS) {
        baseRoundTripMicros = sampleMicros;
        setMinRoundTrip(sampleMicros, nowMicros);
      }
    } else {
      peakBandwidth = Math.max(peakBandwidth, bandwidth);
      // A window that is too small for a longer round trip lowers the bandwidth in every round.
      boolean hasPathChanged =
          bandwidth < peakBandwidth / 2
              || (state == State.CRUISE
                  && roundTrip.getSmoothedMicros() > 2 * minRoundTripMicros + EXCESSIVE_QUEUE_MICROS
                  && sampleMicros > roundTrip.getSmoothedMicros());
      if (hasPathChanged || ageMicros > MIN_ROUND_TRIP_EXPIRY_MICROS) {
        enterState(hasPathChanged ? State.PROBE_PATH : State.PROBE_ROUND_TRIP);
        probedRoundTripMicros = sampleMicros;
        probeStartRoundTripMicros = sampleMicros;
        probeStartBytes = deliveredBytes;
        minRoundTripTimeMicros = nowMicros;
      }
    }
  }

  private boolean isProbingRoundTrip() {
    return state == State.PROBE_ROUND_TRIP || state == State.PROBE_PATH;
  }

  private void endRoundTripProbe(long nowMicros) {
    if (state == State.PROBE_PATH) {
      limitBandwidth(
          (deliveredBytes - probeStartBytes)
              * 1_000_000
              / Math.max(
                  MIN_ROUND_MICROS, nowMicros - minRoundTripTimeMicros - probedRoundTripMicros));
    }
    boolean isLonger =
        probedRoundTripMicros > 2 * minRoundTripMicros
            && probedRoundTripMicros > probeStartRoundTripMicros * 3 / 4
            && probedRoundTripMicros < MAX_PATH_ROUND_TRIP_MICROS;
    if (state == State.PROBE_PATH && isLonger) {
      baseRoundTripMicros =
          Math.max(baseRoundTripMicros, probedRoundTripMicros - MAX_FOREIGN_QUEUE_MICROS);
      enterStartup(MIN_WINDOW_BYTES);
    } else {
      startProbe(true);
    }
    setMinRoundTrip(probedRoundTripMicros, nowMicros);
  }

  /** The bound keeps flows that share a deep queue from raising each other's windows for ever. */
  private void setMinRoundTrip(long micros, long nowMicros) {
    minRoundTripMicros = Math.min(micros, baseRoundTripMicros + MAX_FOREIGN_QUEUE_MICROS);
    minRoundTripTimeMicros = nowMicros;
    peakBandwidth = bandwidth;
  }

  /** Caps the filter's samples at {@code maxRate}, and takes their maximum. */
  private void limitBandwidth(long maxRate) {
    bandwidth = 0;
    for (int index = 0; index < BANDWIDTH_ROUND_COUNT; index++) {
      roundBandwidths[index] = Math.min(roundBandwidths[index], maxRate);
      bandwidth = Math.max(bandwidth, roundBandwidths[index]);
    }
  }

  private void enterStartup(int windowBytes) {
    enterState(State.STARTUP);
    startupWindowBytes = windowBytes;
    probedBandwidth = 0;
  }

  private void startProbe(boolean followsSuccess) {
    enterState(State.PROBE_UP);
    hasProbeSucceeded = followsSuccess;
    probedBandwidth = bandwidth;
  }

  private void endProbing() {
    enterState(State.DRAIN);
    hasProbeSucceeded = false;
    probedBandwidth = 2 * bandwidth;
  }

  private void enterState(State nextState) {
    state = nextState;
    stateRoundCount = 0;
  }
}
