package io.balticrelay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.wire.Lane;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Goodput in Mbit/s and live delay, in virtual time. */
class CongestionTest {
  @ParameterizedTest
  @CsvSource({
    // senders, Mbit/s, round trip, loss, queue, policer, seconds, least goodput, most drops
    "8, 50, 70, 0.1, 100, 0, 3, 45, 4",
    "1, 50, 60, 3, 100, 0, 5, 44, 2",
    "1, 50, 60, 0, 10, 0, 5, 45, 6",
    "1, 10, 60, 20, 100, 0, 10, 1.5, 2",
    "1, 10, 60, 25, 100, 0, 30, 6, 2",
    "1, 10, 600, 1, 100, 0, 12, 6.8, 12",
    "4, 2, 150, 4, 200, 0, 20, 1.65, 10",
    "4, 4, 100, 2, 20, 0, 20, 3.3, 15",
    "4, 4, 60, 0, 0, 32000, 9, 3.7, 30",
    "4, 4, 0.5, 0, 0, 32000, 9, 3.7, 35",
  })
  void fillsDownlink(
      int senderCount,
      int mbitPerSecond,
      double roundTripMillis,
      double lossPercent,
      int queueMillis,
      int policerBytes,
      long seconds,
      double minGoodput,
      double maxDropPercent) {
    Transfer transfer = new Transfer(1, senderCount, 1, roundTripMillis);
    transfer.getDownlink().mbitPerSecond = mbitPerSecond;
    transfer.getDownlink().queueMillis = queueMillis;
    transfer.getDownlink().policerBytes = policerBytes;
    transfer.setLossPercent(lossPercent);
    transfer.startTransfer();

    assertThat(transfer.measureGoodput(1000 * seconds)).isGreaterThan(minGoodput);
    assertThat(transfer.getDropPercent()).isLessThan(maxDropPercent);
  }

  @ParameterizedTest
  @CsvSource({"40, 650", "100, 470"})
  void acknowledgesLongBurstsBehindDeepQueue(int queueMillis, int maxPacketsPerSecond) {
    Transfer transfer = new Transfer(1, 8, 1, 70);
    transfer.getDownlink().mbitPerSecond = 50;
    transfer.getDownlink().queueMillis = queueMillis;
    transfer.setLossPercent(0.1);
    transfer.startTransfer();
    VirtualHost receiver = transfer.receivers.get(0);
    receiver.sentPacketCount = 0;

    assertThat(transfer.measureGoodput(7000)).isGreaterThan(47);
    assertThat(receiver.sentPacketCount / 7).isLessThan(maxPacketsPerSecond);
  }

  private static Transfer startTransfer(int senderCount, int receiverCount, double mbitPerSecond) {
    Transfer transfer = new Transfer(1, senderCount, receiverCount, 60);
    VirtualLink bottleneck = receiverCount > 1 ? transfer.getUplink() : transfer.getDownlink();
    bottleneck.mbitPerSecond = mbitPerSecond;
    bottleneck.queueMillis = 8000;
    transfer.startTransfer();
    return transfer;
  }

  @Test
  void flowsThatShareDeepQueueDoNotFillIt() {
    Transfer transfer = startTransfer(8, 1, 1);
    transfer.clock.runFor(100_000);

    assertThat(transfer.measureGoodput(30_000)).isGreaterThan(0.85);
    assertThat(transfer.getLiveDelayMillis(99)).isLessThan(2000);
  }

  @ParameterizedTest
  @CsvSource({
    // senders, Mbit/s, queue, whether CoDel manages it
    "1, 20, 20, false",
    "1, 20, 1000, true",
    "4, 20, 20, false",
    "4, 20, 100, false",
    "4, 20, 1000, true",
    "8, 20, 20, false",
    "8, 20, 500, false",
    "8, 20, 1000, true",
  })
  void sharesDownlinkWithTcpDownload(
      int senderCount, int mbitPerSecond, int queueMillis, boolean isManaged) {
    Transfer transfer = new Transfer(1, senderCount, 1, 60);
    transfer.getDownlink().mbitPerSecond = mbitPerSecond;
    transfer.getDownlink().queueMillis = queueMillis;
    transfer.getDownlink().isManaged = isManaged;
    transfer.connectHosts();
    CubicDownload download = transfer.startTcpDownload();
    transfer.clock.runFor(5000);
    download.receivedBytes = 0;
    transfer.connections.forEach(Transfer::fillQueue);

    assertThat(transfer.measureGoodput(20_000)).isGreaterThan(0.2 * mbitPerSecond);
    assertThat(8e-6 * (double) download.receivedBytes / 20).isGreaterThan(0.25 * mbitPerSecond);
  }

  @ParameterizedTest
  @CsvSource({
    // senders, Mbit/s, hold, period, loss
    "1, 8, 130, 170, 0",
    "4, 8, 130, 170, 0",
    "1, 8, 40, 100, 2",
    "1, 50, 20, 30, 0",
  })
  void fillsLinkThatDeliversInBatches(
      int senderCount, int mbitPerSecond, int holdMillis, int periodMillis, double lossPercent) {
    Transfer transfer = new Transfer(1, senderCount, 1, 20);
    transfer.getDownlink().mbitPerSecond = mbitPerSecond;
    transfer.getDownlink().queueMillis = 300;
    transfer.setBatches(holdMillis, periodMillis);
    transfer.setLossPercent(lossPercent);
    transfer.startTransfer();

    assertThat(transfer.measureGoodput(10_000)).isGreaterThan(0.87 * mbitPerSecond);
  }

  @ParameterizedTest
  @CsvSource({"true, 4, 14", "false, 1, 17"})
  void takesNoStallOfProcessForSlowPath(boolean isSenderStalled, int senderCount, int minGoodput) {
    Transfer transfer = new Transfer(1, senderCount, 1, 60);
    transfer.getDownlink().mbitPerSecond = 20;
    for (VirtualHost host : isSenderStalled ? transfer.senders : transfer.receivers) {
      host.stallMillis = 85;
      host.stallPeriodMillis = 100;
    }
    transfer.startTransfer();

    assertThat(transfer.measureGoodput(10_000)).isGreaterThan(minGoodput);
  }

  @Test
  void reportsNoQueueForStallsOfReceiver() {
    Transfer transfer = new Transfer(1, 1, 1, 60);
    transfer.receivers.get(0).stallMillis = 70;
    transfer.receivers.get(0).stallPeriodMillis = 100;
    transfer.connectHosts();
    Connection connection = transfer.connections.get(0);
    transfer.clock.repeatTask(
        7, () -> connection.sendFrame(TestFrame.createRandom(Lane.LIVE, 1, 1)));
    transfer.clock.runFor(1000);

    for (int index = 0; index < 20; index++) {
      transfer.clock.runFor(37);
      assertThat(connection.getPathStatistics().outboundQueueMillis()).isLessThan(10);
    }
  }

  @Test
  void lastSourceFillsDownlinkAfterOthersHaveEnded() {
    Transfer transfer = new Transfer(1, 8, 1, 70);
    transfer.getDownlink().mbitPerSecond = 50;
    transfer.startTransfer();
    transfer.clock.runFor(3000);
    transfer.connections.subList(1, 8).forEach(Connection::close);
    transfer.clock.runFor(1200);

    assertThat(transfer.measureGoodput(1000)).isGreaterThan(42);
  }

  @Test
  void toleratesReordering() {
    Transfer transfer = startTransfer(1, 1, 20);
    transfer.getDownlink().jitterMicros = 20_000;

    assertThat(transfer.measureGoodput(5000)).isGreaterThan(18);
  }

  @Test
  void undoesReductionThatReorderingCaused() {
    Transfer transfer = startTransfer(1, 1, 50);
    transfer.clock.runFor(70);
    transfer.getDownlink().jitterMicros = 30_000;

    assertThat(transfer.measureGoodput(2000)).isGreaterThan(40);
  }

  @Test
  void followsRateDownAndUp() {
    Transfer transfer = startTransfer(1, 1, 20);
    transfer.clock.runFor(2000);
    transfer.getDownlink().mbitPerSecond = 2;
    transfer.clock.runFor(4000);
    assertThat(transfer.measureGoodput(2000)).isGreaterThan(1.7);
    assertThat(transfer.getLiveDelayMillis(99)).isLessThan(150);

    transfer.getDownlink().mbitPerSecond = 20;
    transfer.clock.runFor(1200);

    assertThat(transfer.measureGoodput(1000)).isGreaterThan(18);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void recoversWhenPathGetsLonger(int receiverCount) {
    Transfer transfer = startTransfer(1, receiverCount, 5);
    transfer.clock.runFor(3000);
    transfer.getUplink().delayMicros = 600_000;
    transfer.clock.runFor(25_000);

    assertThat(transfer.measureGoodput(5000)).isGreaterThan(3.5);
  }

  @Test
  void liveStreamKeepsUpWhenPathGetsLongerAndLossy() {
    Transfer transfer = new Transfer(1, 1, 1, 20);
    transfer.getDownlink().mbitPerSecond = 20;
    transfer.connectHosts();
    Connection connection = transfer.connections.get(0);
    transfer.clock.repeatTask(
        20, () -> connection.sendFrame(TestFrame.createRandom(Lane.LIVE, 5000, 1)));
    transfer.clock.runFor(5000);
    transfer.getDownlink().delayMicros = 200_000;
    transfer.receivers.get(0).uplink.delayMicros = 200_000;
    transfer.setLossPercent(5);
    transfer.clock.runFor(12_000);

    assertThat(connection.getQueuedBytes(Lane.LIVE)).isLessThan(50_000);
  }

  @Test
  void recoversAfterOutage() {
    Transfer transfer = startTransfer(1, 1, 10);
    transfer.clock.runFor(2000);
    transfer.setLossPercent(100);
    transfer.clock.runFor(20_000);
    transfer.setLossPercent(0);
    transfer.clock.runFor(1500);

    assertThat(transfer.measureGoodput(1000)).isGreaterThan(9);
  }

  @Test
  void keepsSharedUplinkQueueShortAndReportsCapacity() {
    Transfer transfer = startTransfer(1, 8, 4);
    transfer.clock.runFor(10_000);

    assertThat(transfer.measureGoodput(20_000)).isGreaterThan(3.6);
    assertThat(transfer.getLiveDelayMillis(90)).isLessThan(110);
    assertThat(transfer.senders.get(0).transport.getUplinkStatus().capacityBytesPerSecond())
        .isBetween(450_000L, 550_000L);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void attributesQueueToItsDirectionAndNotToUplink(boolean hasTcpDownload) {
    Transfer transfer = new Transfer(1, 4, 4, 60);
    transfer.getDownlink().mbitPerSecond = 2;
    transfer.getDownlink().queueMillis = 2000;
    transfer.connectHosts();
    for (int index = 0; index < 4; index++) {
      Transfer.fillQueue(transfer.connections.get(4 * index));
    }
    if (hasTcpDownload) {
      transfer.startTcpDownload();
    }
    Connection reverse = transfer.receivers.get(0).connected.get(0);
    reverse.sendFrame(TestFrame.createRandom(Lane.LIVE, 1, 1));
    transfer.clock.repeatTask(
        200, () -> reverse.sendFrame(TestFrame.createRandom(Lane.LIVE, 1, 1)));
    transfer.clock.runFor(5000);

    assertThat(transfer.senders.get(0).transport.getUplinkStatus().capacityBytesPerSecond())
        .isZero();
    assertThat(transfer.connections.get(0).getPathStatistics().outboundQueueMillis())
        .isGreaterThan(50);
    assertThat(transfer.connections.get(0).getPathStatistics().inboundQueueMillis()).isLessThan(5);
    assertThat(reverse.getPathStatistics().inboundQueueMillis()).isGreaterThan(50);
    assertThat(reverse.getPathStatistics().outboundQueueMillis()).isLessThan(5);
  }

  /** Each new connection takes the queue that it finds for a part of its path. */
  @Test
  void keepsUplinkQueueShortWhileConnectionsOpenBehindIt() {
    Transfer transfer = startTransfer(1, 4, 10);
    for (int count = 0; count < 20; count++) {
      VirtualHost receiver = new VirtualHost(transfer.clock);
      receiver.downlink.delayMicros = transfer.getDownlink().delayMicros;
      Connection connection = transfer.senders.get(0).dialContact(receiver);
      transfer.clock.runFor(500);
      Transfer.fillQueue(connection);
    }
    transfer.measureGoodput(5000);

    assertThat(transfer.getLiveDelayMillis(90)).isLessThan(200);
  }

  @Test
  void sharesSaturatedUplinkByWeight() {
    Transfer transfer = startTransfer(1, 5, 20);
    transfer.connections.get(0).setBulkWeight(4);
    transfer.clock.runFor(5000);
    VirtualLink favored = transfer.receivers.get(0).downlink;
    long favoredBytes = favored.offeredBytes;
    long totalBytes = transfer.getUplink().offeredBytes;

    transfer.clock.runFor(10_000);

    assertThat(
            (double) (favored.offeredBytes - favoredBytes)
                / (double) (transfer.getUplink().offeredBytes - totalBytes))
        .isBetween(0.35, 0.55);
  }
}
