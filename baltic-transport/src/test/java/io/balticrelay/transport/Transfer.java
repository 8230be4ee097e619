package io.balticrelay.transport;

import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Connections that send bulk frames without end, and a small live frame every 100 ms. */
final class Transfer {
  private static final Frame BULK_FRAME = TestFrame.createRandom(Lane.BULK, 8000, 0);

  final VirtualClock clock;
  final List<VirtualHost> senders = new ArrayList<>();
  final List<VirtualHost> receivers = new ArrayList<>();
  final List<Connection> connections = new ArrayList<>();
  private final List<Long> liveDelaysMillis = new ArrayList<>();
  long receivedBytes;

  Transfer(long seed, int senderCount, int receiverCount, double roundTripMillis) {
    clock = new VirtualClock(seed);
    for (int index = 0; index < senderCount + receiverCount; index++) {
      VirtualHost host = new VirtualHost(clock);
      host.uplink.delayMicros = Math.round(250 * roundTripMillis);
      host.downlink.delayMicros = host.uplink.delayMicros;
      host.writableHandler = Transfer::fillQueue;
      host.frameHandler = (connection, frame) -> recordFrame((TestFrame) frame);
      (index < senderCount ? senders : receivers).add(host);
    }
  }

  VirtualLink getUplink() {
    return senders.get(0).uplink;
  }

  VirtualLink getDownlink() {
    return receivers.get(0).downlink;
  }

  void setLossPercent(double percent) {
    getDownlink().lossPercent = percent;
    receivers.get(0).uplink.lossPercent = percent;
  }

  /** Makes both directions of the receiver's link deliver in batches, as Wi-Fi does. */
  void setBatches(int holdMillis, int periodMillis) {
    for (VirtualLink link : List.of(getDownlink(), receivers.get(0).uplink)) {
      link.holdMillis = holdMillis;
      link.holdPeriodMillis = periodMillis;
    }
  }

  /** Starts a TCP download that shares the receiver's downlink, with the same round trip. */
  CubicDownload startTcpDownload() {
    return new CubicDownload(clock, getDownlink(), 3 * getDownlink().delayMicros);
  }

  void connectHosts() {
    for (VirtualHost sender : senders) {
      receivers.forEach(receiver -> connections.add(sender.dialContact(receiver)));
    }
    clock.runFor(5000);
    clock.repeatTask(
        100,
        () ->
            connections.forEach(
                connection ->
                    connection.sendFrame(
                        new TestFrame(
                            Lane.LIVE,
                            ByteBuffer.allocate(Long.BYTES).putLong(0, clock.nowMicros)))));
  }

  void startTransfer() {
    connectHosts();
    connections.forEach(Transfer::fillQueue);
  }

  static void fillQueue(Connection connection) {
    while (connection.isWritable()) {
      connection.sendFrame(BULK_FRAME);
    }
  }

  private void recordFrame(TestFrame frame) {
    if (frame.lane() == Lane.BULK) {
      receivedBytes += frame.payload().remaining();
    } else if (frame.payload().remaining() == Long.BYTES) {
      liveDelaysMillis.add((clock.nowMicros - frame.payload().getLong()) / 1000);
    }
  }

  /** Starts new statistics, runs for {@code millis}, and returns the goodput in Mbit/s. */
  double measureGoodput(long millis) {
    receivedBytes = 0;
    liveDelaysMillis.clear();
    clock.runFor(millis);
    return 0.008 * (double) receivedBytes / (double) millis;
  }

  long getLiveDelayMillis(int percentile) {
    return liveDelaysMillis.stream()
        .sorted()
        .skip(liveDelaysMillis.size() * (long) percentile / 100)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  double getDropPercent() {
    return 100.0
        * (double) (getUplink().droppedBytes + getDownlink().droppedBytes)
        / (double) Math.max(getUplink().offeredBytes, getDownlink().offeredBytes);
  }
}
