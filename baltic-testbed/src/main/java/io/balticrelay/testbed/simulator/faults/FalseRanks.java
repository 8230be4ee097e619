package io.balticrelay.testbed.simulator.faults;

import io.balticrelay.protocol.membership.Beacon;
import io.balticrelay.protocol.membership.Heartbeat;
import io.balticrelay.protocol.wire.Frame;
import java.util.Random;
import java.util.function.UnaryOperator;

/** Claims to be next to every root, and advances some of the roots' counters by itself. */
final class FalseRanks implements UnaryOperator<Frame> {
  private final Random random;

  FalseRanks(Random random) {
    this.random = random;
  }

  @Override
  public Frame apply(Frame frame) {
    return frame instanceof Heartbeat heartbeat
        ? new Heartbeat(
            heartbeat.kind(),
            heartbeat.requestedIntervalMillis(),
            heartbeat.isCongested(),
            heartbeat.beacons().stream().map(this::falsifyBeacon).toList(),
            heartbeat.exitDistance())
        : frame;
  }

  private Beacon falsifyBeacon(Beacon beacon) {
    int counter = beacon.counter() + (random.nextInt(20) == 0 ? 10 : 0);
    return new Beacon(
        beacon.scope(), beacon.anchor(), counter, beacon.token(), 0, true, beacon.certificate());
  }
}
