package io.balticrelay.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.balticrelay.protocol.wire.Lane;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The capacity of an idle uplink, and the loss of a downlink. */
class AccessLinkMeasurementTest {
  private static final long BYTES_PER_MBIT = 125_000;

  private static Transfer connectHosts(double uplinkMbitPerSecond) {
    Transfer transfer = new Transfer(1, 1, 3, 40);
    transfer.getUplink().mbitPerSecond = uplinkMbitPerSecond;
    transfer.connectHosts();
    return transfer;
  }

  private static long probeUplink(Transfer transfer, int durationSeconds) {
    long bytesPerSecond = 0;
    for (int seconds = 0; seconds < durationSeconds; seconds++) {
      bytesPerSecond = transfer.senders.get(0).transport.probeUplink();
      transfer.clock.runFor(1_000);
    }
    return bytesPerSecond;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 20})
  void probeMeasuresIdleUplinkAlthoughOnePeerHasASlowerDownlink(int mbitPerSecond) {
    Transfer transfer = connectHosts(mbitPerSecond);
    transfer.getDownlink().mbitPerSecond = 0.5;

    assertThat(probeUplink(transfer, 10))
        .isCloseTo(mbitPerSecond * BYTES_PER_MBIT, withinPercentage(20));
  }

  @Test
  void probeReportsAFastUplinkAsAtLeast100MbitPerSecond() {
    assertThat(probeUplink(connectHosts(10_000), 10)).isGreaterThan(100 * BYTES_PER_MBIT);
  }

  @Test
  void probeFollowsAChangeForAFewKilobytesAMinute() {
    Transfer transfer = connectHosts(20);
    Transfer control = connectHosts(20);
    probeUplink(transfer, 10);
    transfer.getUplink().mbitPerSecond = 5;

    assertThat(probeUplink(transfer, 1_190)).isCloseTo(5 * BYTES_PER_MBIT, withinPercentage(20));

    control.clock.runFor(1_200_000);
    assertThat(transfer.getUplink().offeredBytes - control.getUplink().offeredBytes)
        .isBetween(20 * 3_000L, 20 * 8_000L);
  }

  @Test
  void capacityThatWasProbedTooLowDoublesWithTheSustainedRate() {
    Transfer transfer = connectHosts(1);
    probeUplink(transfer, 10);
    transfer.getUplink().mbitPerSecond = 100;
    PacedTransport sender = transfer.senders.get(0).transport;

    for (int millis = 0; millis < 4_000; millis += 10) {
      transfer.connections.get(0).sendFrame(new TestFrame(Lane.LIVE, ByteBuffer.allocate(1_200)));
      transfer.clock.runFor(10);
      long capacity = sender.getUplinkStatus().capacityBytesPerSecond();
      if (millis == 1_000) {
        assertThat(capacity).isCloseTo(BYTES_PER_MBIT, withinPercentage(20));
      }
    }

    assertThat(sender.getUplinkStatus().capacityBytesPerSecond())
        .isCloseTo(2 * BYTES_PER_MBIT, withinPercentage(20));
  }

  @ParameterizedTest
  @CsvSource({
    // the downlink's loss, the number of the 6 senders that lose 60%, the expected range
    "0, 0, 0, 0",
    "30, 0, 20, 40",
    "0, 2, 0, 0"
  })
  void inboundLossCountsOnlyIfSeveralPeersShareIt(
      double lossPercent, int lossySenderCount, int minPercent, int maxPercent) {
    Transfer transfer = new Transfer(1, 6, 1, 40);
    transfer.connectHosts();
    transfer.getDownlink().lossPercent = lossPercent;
    List<VirtualHost> lossySenders = transfer.senders.subList(0, lossySenderCount);
    lossySenders.forEach(sender -> sender.uplink.lossPercent = 60);
    PacedTransport receiver = transfer.receivers.get(0).transport;
    receiver.takeInboundLossPercent();

    transfer.clock.runFor(3_000);

    assertThat(receiver.takeInboundLossPercent()).isBetween(minPercent, maxPercent);
    assertThat(receiver.takeInboundLossPercent()).isZero();
  }
}
