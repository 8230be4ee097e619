package io.balticrelay.transport.recovery;

import io.balticrelay.transport.packet.Packet;

/**
 * The pacing rate and the window of one path: BBR after draft-ietf-ccwg-bbr. Each deviation is
 * marked with the link that needs it, and journal/decisions/standard-bbr.md has its gain.
 */
final class CongestionController {
  /** Deviation: a post of 60 KB, and from eight sources a phone's downlink, take one round trip. */
  private static final int INITIAL_WINDOW_BYTES = 64 * Packet.BASE_BYTES;

  /** Each burst costs a wake-up at both ends, and queues for its duration at the bottleneck. */
  static final long BURST_MICROS = 8000;

  private static final long MAX_BURST_MICROS = 32_000;

  /** Below the burst allowance of common policers. Only a millisecond of data may exceed it. */
  private static final int MAX_BURST_BYTES = 16 * Packet.MAX_BYTES;

  private static final int RESTART_WINDOW_BYTES = 10 * Packet.BASE_BYTES;
  private static final int MIN_WINDOW_BYTES = 4 * Packet.BASE_BYTES;
  private static final int MAX_WINDOW_BYTES = 8 << 20;
  private static final long MIN_PACING_RATE = 12_000;
  private static final long NO_LIMIT = Long.MAX_VALUE / 1000;
  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  // The draft's constants.
  private static final int LOSS_THRESHOLD_PERCENT = 2;
  private static final int BETA_PERCENT = 70;
  private static final int PLATEAU_ROUND_COUNT = 3;
  private static final int STARTUP_LOSS_COUNT = 6;
  private static final int MAX_CYCLE_ROUND_COUNT = 63;
  private static final long PROBE_WAIT_MICROS = 2_000_000;
  private static final long MIN_ROUND_TRIP_EXPIRY_MICROS = 10_000_000;
  private static final long PROBE_RTT_MICROS = 200_000;

  // Those of the deviations.
  private static final int MIN_CYCLE_ROUND_COUNT = 6;
  private static final int MIN_EXPIRY_ROUND_COUNT = 20;
  private static final long EMPTY_QUEUE_MICROS = 3000;
  private static final long DEEP_QUEUE_MICROS = 25_000;
  private static final long DEEP_QUEUE_MEMORY_MICROS = 1_000_000;
  private static final long STARTUP_QUEUE_MICROS = 30_000;
  private static final long EXCESSIVE_QUEUE_MICROS = 150_000;
  private static final long EXCESS_DURATION_MICROS = 500_000;
  private static final long MAX_AGGREGATION_MICROS = 400_000;
  private static final long MAX_FOREIGN_QUEUE_MICROS = 400_000;
  private static final long LONG_PATH_MICROS = 250_000;
  private static final long LONG_ROUND_MICROS = 1_000_000;
  private static final long IDLE_RESTART_MICROS = 1_000_000;

  private enum State {
    STARTUP(277, 200),
    DRAIN(50, 200),
    PROBE_DOWN(90, 200),
    CRUISE(100, 200),
    REFILL(100, 200),
    PROBE_UP(125, 225),
    PROBE_RTT(100, 50);

    final int pacingPercent;
    final int windowPercent;

    State(int pacingPercent, int windowPercent) {
      this.pacingPercent = pacingPercent;
      this.windowPercent = windowPercent;
    }
  }

  private final RoundTripEstimator roundTrip;
  private final PathModel model = new PathModel();
  private final LossMonitor losses = new LossMonitor();
  private final FairShareLimit fairShare = new FairShareLimit();
  private State state = State.STARTUP;

  /** The capacity of the own uplink, or 0 if that is unknown. */
  long uplinkCapacity;

  private long windowBytes;
  private long pacingRate;
  private int sourceCount = 1;
  private long busyMicros = LONG_AGO;
  private boolean isIdleRestart;

  // The search for the bandwidth.
  private int stateRoundCount;
  private int cycleRoundCount;
  private long probeDeadlineMicros;
  private long probeStartRate;
  private long plateauRate;
  private int plateauRoundCount;
  private boolean isPipeFull;
  private boolean isProbeInFlight;
  private boolean isProbeStopping;

  // The response to loss.
  private long longTermBytes = NO_LIMIT;
  private long shortTermBytes = NO_LIMIT;
  private long shortTermRate = NO_LIMIT;
  private long lostBytes;
  private long ignoredUntilMicros = LONG_AGO;
  private int refutingCount;
  private long policedMicros = LONG_AGO;
  private long policedBytes;
  private long deepQueueMicros = LONG_AGO;

  // The current round.
  private long roundMaxRate;
  private long roundMaxBytes;
  private long roundMinMicros = NO_LIMIT;
  private int roundLossCount;
  private boolean isRoundPoliced;
  private boolean isRoundWindowLimited;

  // The previous round.
  private boolean hasStandingQueue;
  private boolean isRoundApplicationLimited;

  // The lowest round trip.
  private long minRoundTripMicros;
  private long minRoundTripTimeMicros;
  private long probeWindowBytes;
  private long priorWindowBytes;
  private long probeEndMicros;
  private boolean hasPathChanged;
  private long excessStartMicros = NO_LIMIT;
  private long excessStartBytes;

  CongestionController(RoundTripEstimator roundTrip, long nowMicros) {
    this.roundTrip = roundTrip;
    minRoundTripMicros = roundTrip.getMinMicros();
    minRoundTripTimeMicros = nowMicros;
    enterStartup(INITIAL_WINDOW_BYTES);
  }

  /** Returns bytes per second, like all rates here. */
  long getBandwidth() {
    return Math.min(model.getMaxRate(), shortTermRate);
  }

  long getInFlightBytes() {
    return model.inFlightBytes;
  }

  boolean isInStartup() {
    return state == State.STARTUP;
  }

  /** Tells whether a queue or a policer has lately dropped packets. */
  private boolean isCongested() {
    return fairShare.isActive() || isPoliced();
  }

  /** A short queue or a policer drops the end of a long burst. */
  boolean needsShortBursts() {
    return isPoliced() || (fairShare.isActive() && !isQueueDeep(busyMicros));
  }

  /**
   * One of several sources has a part of the receiver's rate, so its bursts queue for less than
   * their duration.
   */
  long getBurstMicros() {
    long micros = Math.min(MAX_BURST_MICROS, BURST_MICROS * Math.max(2, sourceCount) / 2);
    return needsShortBursts() ? micros / 4 : micros;
  }

  /** A deep queue absorbs longer bursts, which need fewer acknowledgements. */
  int getMaxBurstBytes(long nowMicros) {
    return isQueueDeep(nowMicros) && !isPoliced() ? 2 * MAX_BURST_BYTES : MAX_BURST_BYTES;
  }

  private boolean isQueueDeep(long nowMicros) {
    return nowMicros - deepQueueMicros < DEEP_QUEUE_MEMORY_MICROS;
  }

  private boolean isPoliced() {
    return busyMicros - policedMicros < PROBE_WAIT_MICROS;
  }

  long getWindowBytes() {
    return windowBytes;
  }

  long getPacingRate() {
    return pacingRate;
  }

  private long getPathBytes() {
    return getBandwidth() * minRoundTripMicros / 1_000_000;
  }

  /** Deviation: acknowledgements that share a relay's queue with the data would feed the window. */
  private long getAggregationBytes() {
    return Math.min(model.getExtraBytes(), getBandwidth() * MAX_AGGREGATION_MICROS / 1_000_000);
  }

  /** The wait behind this flow's own burst, which has at least two packets, is no queue. */
  private boolean isQueue(long delayMicros) {
    long linkRate = Math.max(1, model.getMaxRate() * sourceCount);
    // The estimator remembers a shorter path for a minute, and PROBE_RTT only for seconds.
    long growthMicros = minRoundTripMicros - roundTrip.getMinMicros();
    return delayMicros - (growthMicros > DEEP_QUEUE_MICROS ? growthMicros : 0)
        > EMPTY_QUEUE_MICROS
            + Math.max(
                needsShortBursts() ? 0 : BURST_MICROS / Math.max(1, sourceCount / 3),
                2_000_000L * Packet.MAX_BYTES / linkRate);
  }

  /** Records that a frame was queued while nothing waited. {@code uplinkRate} is 0 if unknown. */
  void onApplicationLimited(long uplinkRate, long nowMicros) {
    if (model.inFlightBytes < windowBytes) {
      model.markApplicationLimited();
    }
    // Deviation: the share that this flow had among the sources of its last transfer is outdated.
    if (nowMicros - busyMicros > IDLE_RESTART_MICROS + 2 * roundTrip.getSmoothedMicros()
        && model.inFlightBytes <= MIN_WINDOW_BYTES) {
      busyMicros = nowMicros;
      isIdleRestart = true;
      long limitBytes = uplinkRate == 0 ? NO_LIMIT : uplinkRate * minRoundTripMicros / 1_000_000;
      limitBytes = lostBytes == 0 ? limitBytes : Math.min(limitBytes, getPathBytes() * sourceCount);
      enterStartup(Math.max(RESTART_WINDOW_BYTES, Math.min(INITIAL_WINDOW_BYTES, limitBytes)));
    }
  }

  /** Records that this process has not run in time, so that the next samples are too low. */
  void onLocalStall() {
    model.markApplicationLimited();
  }

  /** Records that the packets in flight are lost to an outage or to their size. */
  void onOutageEnded(long nowMicros) {
    ignoredUntilMicros = nowMicros;
    minRoundTripTimeMicros = nowMicros;
  }

  void onSent(SentPacket packet) {
    isIdleRestart |= model.onSent(packet);
    packet.lostBytes = lostBytes;
    isRoundWindowLimited |= model.inFlightBytes >= windowBytes;
  }

  void onDelivered(SentPacket packet, long nowMicros) {
    model.onDelivered(packet, nowMicros);
  }

  void onLost(SentPacket packet, long nowMicros) {
    model.inFlightBytes -= packet.byteCount;
    boolean hasQueue = isQueue(packet.queueMicros);
    // Deviation: a receiver's requests keep a deep queue, in which a phone's rare loss is random.
    boolean isQueueDeep = isQueueDeep(nowMicros);
    if (packet.sentMicros <= ignoredUntilMicros) {
      return;
    } else if (!losses.onLost(hasQueue, isQueueDeep)) {
      if (losses.isLossRandom()) {
        fairShare.onRandomLoss(nowMicros);
        longTermBytes = NO_LIMIT;
      }
      return;
    }
    isRoundPoliced = !hasQueue && (isRoundPoliced || roundLossCount == 0);
    refutingCount =
        roundLossCount++ == 0
            ? 1
            : Math.min(refutingCount + 1, LossDetector.MAX_REMEMBERED_LOSS_COUNT);
    lostBytes += packet.byteCount;
    if (state == State.STARTUP) {
      // Deviation: at a policer, the initial window would be lost again in each round trip.
      windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes - packet.byteCount);
    } else if (hasQueue
        && !losses.isLossRandom()
        && !isFillingUplink()
        && minRoundTripMicros < LONG_PATH_MICROS) {
      // The limit grows once in a round trip, which is too slow for a satellite link.
      long usedBytes =
          packet.isApplicationLimited
              ? windowBytes
              : Math.max(getPathBytes() + getAggregationBytes(), packet.inFlightBytes);
      fairShare.onCongestion(packet, Math.min(windowBytes, usedBytes), sourceCount, nowMicros);
    }
    if (isProbeInFlight && isLossTooHigh(packet)) {
      isProbeInFlight = false;
      if (!packet.isApplicationLimited) {
        longTermBytes =
            Math.max(
                packet.inFlightBytes, Math.min(getPathBytes(), windowBytes) * BETA_PERCENT / 100);
      }
      if (state == State.PROBE_UP) {
        startProbeDown(nowMicros);
      }
    }
  }

  /** The queue of a flow that has its whole uplink is there, where no download competes with it. */
  private boolean isFillingUplink() {
    return uplinkCapacity > 0 && 8 * getBandwidth() > 7 * uplinkCapacity;
  }

  private boolean isLossTooHigh(SentPacket packet) {
    return 100 * (lostBytes - packet.lostBytes) > LOSS_THRESHOLD_PERCENT * packet.inFlightBytes;
  }

  /** Undoes the response to a round's losses once half of them have proved to be reordering. */
  void onSpuriousLoss() {
    losses.onSpuriousLoss();
    boolean isRefuted = refutingCount == 1 || refutingCount == 2;
    refutingCount = Math.max(0, refutingCount - 2);
    if (isRefuted) {
      roundLossCount = 0;
      resetPolicer();
      fairShare.removeLimit();
      enterStartup(Math.max(windowBytes, getPathBytes()));
    }
  }

  private void resetPolicer() {
    isRoundPoliced = false;
    policedMicros = LONG_AGO;
  }

  /** Updates the model after an acknowledgement whose highest packet is {@code newest}. */
  void updateModel(SentPacket newest, int newSourceCount, long nowMicros) {
    model.takeSample(newest, isPoliced() ? pacingRate * 5 / 4 : NO_LIMIT, nowMicros);
    losses.onDelivered(
        model.newlyDeliveredCount, isQueue(roundTrip.getLatestOutboundQueueMicros()));
    // Deviation: at the end of a catch-up, the remaining sources must fill the downlink.
    if (newSourceCount < sourceCount) {
      longTermBytes = NO_LIMIT;
      probeDeadlineMicros = nowMicros;
    }
    sourceCount = newSourceCount;
    if (!newest.isApplicationLimited || newest.inFlightBytes > RESTART_WINDOW_BYTES) {
      busyMicros = nowMicros;
    }
    if (roundTrip.getLatestOutboundQueueMicros() > DEEP_QUEUE_MICROS) {
      deepQueueMicros = nowMicros;
    }
    roundMaxRate = Math.max(roundMaxRate, model.sampleRate);
    roundMaxBytes = Math.max(roundMaxBytes, model.sampleBytes);
    roundMinMicros = Math.min(roundMinMicros, roundTrip.getLatestMicros());
    model.updateAggregation(getBandwidth(), windowBytes, nowMicros);
    if (model.isRoundStart) {
      endRound(newest, nowMicros);
    }
    if (longTermBytes != NO_LIMIT && !isLossTooHigh(newest)) {
      longTermBytes = Math.max(longTermBytes, newest.inFlightBytes);
    }
    advanceState(nowMicros);
    detectPathChange(nowMicros);
    updateMinRoundTrip(nowMicros);
    updateLimits();
  }

  private void endRound(SentPacket newest, long nowMicros) {
    stateRoundCount++;
    isRoundApplicationLimited = newest.isApplicationLimited;
    cycleRoundCount++;
    hasStandingQueue =
        isQueue(
            Math.min(
                roundMinMicros - roundTrip.getMinMicros(),
                roundTrip.getLatestOutboundQueueMicros()));
    if (losses.endRound(model.getMaxRate())) {
      resetPolicer();
    }
    boolean isAfterStartup = isPipeFull && newest.sentMicros > ignoredUntilMicros;
    fairShare.endRound(
        hasStandingQueue && isAfterStartup, isRoundWindowLimited, sourceCount, nowMicros);
    detectPlateau(newest);
    respondToLoss(nowMicros);
    if (isProbeStopping) {
      isProbeStopping = false;
      isProbeInFlight = false;
      if (!newest.isApplicationLimited) {
        model.advanceCycle();
      }
    }
    roundMaxRate = model.sampleRate;
    roundMaxBytes = model.sampleBytes;
    roundMinMicros = NO_LIMIT;
    roundLossCount = 0;
    isRoundPoliced = false;
    isRoundWindowLimited = false;
  }

  private void detectPlateau(SentPacket newest) {
    if (!newest.isApplicationLimited) {
      boolean isGrowing = model.sampleRate >= plateauRate * 5 / 4;
      plateauRate = isGrowing ? model.sampleRate : plateauRate;
      plateauRoundCount = isGrowing ? 0 : plateauRoundCount + 1;
    }
    // Deviation: beside TCP, a loss does not end a start-up whose rate still grows.
    boolean hasLossyStartup =
        state == State.STARTUP
            && (plateauRoundCount > 0 || newest.isApplicationLimited)
            && ((roundLossCount >= STARTUP_LOSS_COUNT && isLossTooHigh(newest))
                || (roundLossCount > 0 && hasStandingQueue && newest.isApplicationLimited));
    if (hasLossyStartup) {
      longTermBytes = Math.max(getPathBytes(), roundMaxBytes);
      plateauRoundCount = PLATEAU_ROUND_COUNT;
    } else if (state == State.STARTUP
        && (plateauRoundCount > 0
            ? roundMinMicros > getStartupLimitMicros()
            : isExcessive(roundMinMicros) && newest.inFlightBytes > RESTART_WINDOW_BYTES)) {
      plateauRoundCount = PLATEAU_ROUND_COUNT;
    } else if (state == State.PROBE_UP && isRoundWindowLimited && windowBytes >= longTermBytes) {
      longTermBytes += (long) Packet.MAX_BYTES << Math.min(stateRoundCount - 1, 12);
      plateauRoundCount = 0;
    }
  }

  /**
   * Deviation: eight start-ups would overflow a phone's queue, so each stops at this round trip.
   */
  private long getStartupLimitMicros() {
    return minRoundTripMicros + Math.max(STARTUP_QUEUE_MICROS, minRoundTripMicros / 2);
  }

  private boolean isExcessive(long roundTripMicros) {
    long batchMicros =
        (getAggregationBytes() - MIN_WINDOW_BYTES) * 1_000_000 / Math.max(1, getBandwidth());
    return roundTripMicros
        > 2 * minRoundTripMicros + Math.max(EXCESSIVE_QUEUE_MICROS, 2 * batchMicros);
  }

  private void respondToLoss(long nowMicros) {
    // Deviation: a policer passes bursts at line rate. Between two drops, it passes its own rate.
    if (isRoundPoliced) {
      long rate =
          (model.deliveredBytes - policedBytes)
              * 1_000_000
              / Math.max(1, nowMicros - policedMicros);
      model.limitMaxRate(Math.max(rate, model.getMaxRate() * BETA_PERCENT / 100));
      policedMicros = nowMicros;
      policedBytes = model.deliveredBytes;
      plateauRoundCount = PLATEAU_ROUND_COUNT;
    }
    if (roundLossCount > 0
        && state != State.STARTUP
        && state != State.REFILL
        && state != State.PROBE_UP) {
      shortTermRate = Math.max(roundMaxRate, getBandwidth() * BETA_PERCENT / 100);
      shortTermBytes =
          Math.max(roundMaxBytes, Math.min(shortTermBytes, windowBytes) * BETA_PERCENT / 100);
    }
  }

  private void advanceState(long nowMicros) {
    long ackDelayBytes =
        Math.min(
            model.getExtraBytes(),
            getBandwidth() * ReliableSender.MAX_ACK_INTERVAL_MICROS / 1_000_000);
    boolean isDrained =
        model.inFlightBytes <= Math.max(getPathBytes() + ackDelayBytes, MIN_WINDOW_BYTES);
    boolean hasPlateau = plateauRoundCount >= PLATEAU_ROUND_COUNT;
    switch (state) {
      case STARTUP -> {
        if (hasPlateau) {
          isPipeFull = true;
          ignoredUntilMicros = nowMicros; // The exit has responded to these packets' losses.
          enterState(State.DRAIN);
        }
      }
      case DRAIN -> {
        if (isDrained || stateRoundCount > PLATEAU_ROUND_COUNT) {
          startProbeDown(nowMicros);
        }
      }
      case PROBE_DOWN, CRUISE -> {
        if (isTimeToProbe(nowMicros)) {
          resetShortTermModel();
          isProbeStopping = false;
          enterState(State.REFILL);
        } else if (isDrained) {
          state = State.CRUISE;
        }
      }
      case REFILL -> {
        if (stateRoundCount > 0) {
          isProbeInFlight = true;
          plateauRate = model.sampleRate;
          plateauRoundCount = 0;
          probeStartRate = model.getMaxRate();
          enterState(State.PROBE_UP);
        }
      }
      case PROBE_UP -> {
        // Deviation: live frames wait in a deep queue, so a probe ends once it has caused one.
        long probeBytes = getPathBytes() * 5 / 4 + ackDelayBytes;
        if (hasPlateau || (stateRoundCount > 0 && model.inFlightBytes > probeBytes)) {
          startProbeDown(nowMicros);
        } else if (model.getMaxRate() > probeStartRate * 7 / 5 && !isPoliced()) {
          // Deviation: a mobile link has regained a multiple of its rate.
          enterStartup(windowBytes);
        }
      }
      case PROBE_RTT -> advanceProbeRtt(nowMicros);
    }
  }

  private boolean isTimeToProbe(long nowMicros) {
    long renoRoundCount = Math.min(getPathBytes(), windowBytes) / Packet.MAX_BYTES;
    // Deviation: without a queue or loss, no TCP flow needs the time. A mobile link's rate varies.
    boolean isUncontended = state == State.CRUISE && !hasStandingQueue && !isCongested();
    // The draft stays in PROBE_UP while the rate grows, which shows here only after the probe.
    // Several sources would take the growth from each other.
    boolean hasGrown =
        probeStartRate > 0 && model.getMaxRate() > probeStartRate * 9 / 8 && lostBytes == 0;
    return nowMicros >= probeDeadlineMicros
        || (hasGrown && !isProbeStopping && sourceCount == 1)
        || (cycleRoundCount >= MIN_CYCLE_ROUND_COUNT
            && (isUncontended
                || cycleRoundCount >= Math.min(renoRoundCount, MAX_CYCLE_ROUND_COUNT)));
  }

  /**
   * Deviation: a mobile link loses most of its rate, or a handover lengthens the path. PROBE_RTT
   * tells the two apart. A stalled peer delays one batch of packets, and so does not count.
   */
  private void detectPathChange(long nowMicros) {
    if (!isExcessive(roundTrip.getLatestMicros())
        || state == State.PROBE_RTT
        || isIdleRestart
        || model.inFlightBytes <= RESTART_WINDOW_BYTES) {
      excessStartMicros = NO_LIMIT;
    } else if (excessStartMicros == NO_LIMIT) {
      excessStartMicros = nowMicros;
      excessStartBytes = model.deliveredBytes;
    } else if (nowMicros - excessStartMicros > EXCESS_DURATION_MICROS) {
      model.limitMaxRate(
          (model.deliveredBytes - excessStartBytes) * 1_000_000 / (nowMicros - excessStartMicros));
      model.resetAggregation();
      isPipeFull = true;
      minRoundTripTimeMicros = LONG_AGO;
      hasPathChanged = true;
    }
  }

  private void updateMinRoundTrip(long nowMicros) {
    long sampleMicros = roundTrip.getLatestMicros();
    // Deviation: a transfer that begins behind another program's deep queue must cover it.
    if (isIdleRestart && sampleMicros > 2 * minRoundTripMicros + STARTUP_QUEUE_MICROS) {
      minRoundTripMicros =
          Math.min(
              sampleMicros,
              Math.min(minRoundTripMicros, roundTrip.getMinMicros()) + MAX_FOREIGN_QUEUE_MICROS);
    }
    // Deviation: PROBE_RTT costs over two rounds, and behind a saturated uplink 10 s are only four.
    boolean isExpired =
        nowMicros - minRoundTripTimeMicros
            > Math.max(MIN_ROUND_TRIP_EXPIRY_MICROS, MIN_EXPIRY_ROUND_COUNT * minRoundTripMicros);
    if (isExpired && state != State.PROBE_RTT && !isIdleRestart) {
      probeWindowBytes = getPathBytes() / 2;
      priorWindowBytes = windowBytes;
      probeEndMicros = 0;
      isProbeStopping = true;
      enterState(State.PROBE_RTT);
    }
    // Deviation: a sample near the minimum confirms it. PROBE_RTT costs a satellite link a second.
    if (isExpired || isIdleRestart || sampleMicros < minRoundTripMicros + EMPTY_QUEUE_MICROS) {
      minRoundTripMicros = isExpired ? sampleMicros : Math.min(minRoundTripMicros, sampleMicros);
      minRoundTripTimeMicros = nowMicros;
    }
    isIdleRestart = false;
  }

  private void advanceProbeRtt(long nowMicros) {
    model.markApplicationLimited();
    if (probeEndMicros == 0 && model.inFlightBytes <= windowBytes) {
      // Only now does a sample lie wholly after the change.
      model.limitMaxRate(hasPathChanged ? model.sampleRate : NO_LIMIT);
      probeEndMicros = nowMicros + PROBE_RTT_MICROS;
      enterState(State.PROBE_RTT);
    } else if (probeEndMicros != 0 && stateRoundCount > 0 && nowMicros > probeEndMicros) {
      minRoundTripTimeMicros = nowMicros;
      windowBytes = Math.max(windowBytes, priorWindowBytes);
      resetShortTermModel();
      if (hasPathChanged && minRoundTripMicros > 2 * roundTrip.getMinMicros()) {
        fairShare.removeLimit(); // The losses that set it met a longer path, and no queue.
        isPipeFull = false;
      }
      hasPathChanged = false;
      if (isPipeFull) {
        startProbeDown(nowMicros);
        state = State.CRUISE;
      } else {
        enterStartup(windowBytes);
      }
    }
  }

  private void updateLimits() {
    // Deviation: the delivery rate lacks the random losses, so sending at it would lower it.
    double lossGain = hasStandingQueue ? 0.99 : 1.01 / (1 - losses.getBackgroundLoss());
    // Deviation: the sources of a catch-up take turns, and each must use what the others leave.
    boolean isGainRaised =
        isRoundApplicationLimited && !isCongested() && model.inFlightBytes < getPathBytes() * 3 / 2;
    int percent = Math.max(state.pacingPercent, isGainRaised ? State.PROBE_UP.pacingPercent : 0);
    long rate = (long) (0.01 * lossGain * (double) (getBandwidth() * percent));
    pacingRate = Math.max(isPipeFull ? MIN_PACING_RATE : pacingRate, rate);
    long targetBytes =
        (long) (0.01 * lossGain * (double) (getPathBytes() * state.windowPercent))
            + getAggregationBytes()
            + (state == State.PROBE_UP ? 2 * Packet.MAX_BYTES : 0);
    targetBytes = Math.max(targetBytes, getBandwidth() * BURST_MICROS / 1_000_000);
    if (isPipeFull) {
      windowBytes = Math.min(windowBytes + model.newlyDeliveredBytes, targetBytes);
    } else if (roundTrip.getLatestMicros() < getStartupLimitMicros()) {
      growStartupWindow(targetBytes);
    }
    // Deviation: FairShareLimit replaces the headroom, which leaves a short queue's link idle.
    long limitBytes =
        state == State.PROBE_RTT ? Math.min(probeWindowBytes, getPathBytes() / 2) : longTermBytes;
    limitBytes =
        Math.min(Math.min(limitBytes, shortTermBytes), fairShare.getWindowBytes(sourceCount));
    windowBytes =
        Math.max(MIN_WINDOW_BYTES, Math.min(MAX_WINDOW_BYTES, Math.min(windowBytes, limitBytes)));
  }

  /**
   * Deviation: the rate samples lag the window, which therefore grows by only 60% in a round. Where
   * a round takes seconds, it doubles, and the pacing follows it.
   */
  private void growStartupWindow(long targetBytes) {
    boolean isRoundLong = minRoundTripMicros >= LONG_ROUND_MICROS;
    long maxBytes = isRoundLong ? 2 * Math.max(targetBytes, INITIAL_WINDOW_BYTES) : targetBytes;
    windowBytes += windowBytes < maxBytes ? model.newlyDeliveredBytes : 0;
    if (isRoundLong) {
      pacingRate = Math.max(pacingRate, 2_000_000 * windowBytes / minRoundTripMicros);
    }
  }

  private void resetShortTermModel() {
    shortTermRate = NO_LIMIT;
    shortTermBytes = NO_LIMIT;
  }

  private void enterStartup(long initialBytes) {
    state = State.STARTUP;
    isPipeFull = false;
    isProbeInFlight = false;
    plateauRate = 0;
    plateauRoundCount = 0;
    longTermBytes = NO_LIMIT;
    resetShortTermModel();
    windowBytes = initialBytes;
    pacingRate =
        Math.max(MIN_PACING_RATE, 2_000_000 * initialBytes / Math.max(10_000, minRoundTripMicros));
  }

  private void startProbeDown(long nowMicros) {
    roundLossCount = 0;
    isProbeStopping = true;
    // The low digits of the clock are the draft's random numbers.
    cycleRoundCount = (int) (nowMicros & 1);
    probeDeadlineMicros = nowMicros + PROBE_WAIT_MICROS + nowMicros % 1000 * 1000;
    enterState(State.PROBE_DOWN);
  }

  private void enterState(State nextState) {
    state = nextState;
    stateRoundCount = 0;
    model.startRound();
  }
}
