package io.balticrelay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.testing.ExpectedFailure;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Stalled peers read their packets late, as if a queue in the sender's uplink had delayed them. The
 * uplink is never full, so the capacity that the sender measures is too low.
 */
class StalledUplinkTest {
  private static final int PEER_COUNT = 8;
  private static final int SEND_INTERVAL_MILLIS = 200;

  private final Transfer transfer = new Transfer(1, 1, PEER_COUNT, 40);
  private final VirtualHost sender = transfer.senders.get(0);

  /** Stalls every peer until the sender has measured a capacity. */
  private void stallPeers() {
    transfer.receivers.forEach(peer -> transfer.connections.add(sender.dialContact(peer)));
    transfer.clock.runFor(5_000);
    sendFrames(2_000, 1);
    for (int index = 0; index < PEER_COUNT; index++) {
      VirtualHost peer = transfer.receivers.get(index);
      peer.stallPeriodMillis = 310 + 13 * index;
      peer.stallMillis = peer.stallPeriodMillis - 5;
    }
    for (int count = 0; count < 100 && getCapacity() == 0; count++) {
      sendFrames(SEND_INTERVAL_MILLIS, 1);
    }
    assertThat(getCapacity()).isBetween(1L, 250_000L);
    transfer.receivers.forEach(peer -> peer.stallMillis = 0);
  }

  /** Every packet has been acknowledged before the stall, so no connection's timer is late. */
  @ParameterizedTest
  @ValueSource(ints = {200, 4_000})
  void capacityExpiresAfterAStallThatNoConnectionNotices(int stallMillis) {
    stallPeers();
    transfer.clock.runFor(600);
    sender.stallTimers(stallMillis);
    transfer.clock.runFor(stallMillis);

    sendFrames(5_000, 1);

    assertThat(getCapacity()).isZero();
  }

  @Test
  void capacityExpiresOnceTheUplinkCarriesFarMoreWithoutAQueue() {
    stallPeers();
    sendFrames(1_000, 1);
    sendFrames(5_000, 4);

    assertThat(getCapacity()).isZero();
  }

  /** A peer that sends has timers, whose lateness it reports in its acknowledgements. */
  @Test
  void capacityExpiresAfterStallsThatThePeersReport() {
    TestFrame reply = new TestFrame(Lane.LIVE, ByteBuffer.allocate(20));
    transfer.receivers.forEach(
        peer -> peer.frameHandler = (connection, frame) -> connection.sendFrame(reply));
    stallPeers();

    sendFrames(5_000, 1);

    assertThat(getCapacity()).isZero();
  }

  @Test
  @ExpectedFailure(
      bug = "A sender takes the stalls of peers that have no timer running for its own queue",
      failurePattern = "expected: 0L")
  void capacityExpiresAfterStallsOfThePeersAlone() {
    stallPeers();
    sendFrames(5_000, 1);

    assertThat(getCapacity()).isZero();
  }

  /** Sends {@code frameCount} full packets to each peer in each interval. */
  private void sendFrames(int durationMillis, int frameCount) {
    TestFrame frame = new TestFrame(Lane.LIVE, ByteBuffer.allocate(1_000));
    for (int millis = 0; millis < durationMillis; millis += SEND_INTERVAL_MILLIS) {
      for (int count = 0; count < frameCount; count++) {
        transfer.connections.forEach(connection -> connection.sendFrame(frame));
      }
      transfer.clock.runFor(SEND_INTERVAL_MILLIS);
    }
  }

  private long getCapacity() {
    return sender.transport.getUplinkCapacity();
  }
}
