package io.balticrelay.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.transport.packet.DataPacket;
import io.balticrelay.transport.packet.Packet;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionTest {
  private final VirtualClock clock = new VirtualClock(1);
  private final VirtualHost sender = new VirtualHost(clock);
  private final VirtualHost receiver = new VirtualHost(clock);
  private final Connection connection = sender.dialContact(receiver);
  private final List<Frame> sentFrames = new ArrayList<>();

  @BeforeEach
  void connectHosts() {
    clock.runFor(1000);
  }

  private void sendFrames(Lane lane, int frameCount, int frameBytes) {
    for (int index = 0; index < frameCount; index++) {
      sentFrames.add(TestFrame.createRandom(lane, frameBytes, sentFrames.size()));
      connection.sendFrame(sentFrames.get(sentFrames.size() - 1));
    }
  }

  private void assertDeliveredWithin(long timeoutMillis) {
    clock.runFor(timeoutMillis);
    assertThat(receiver.frames.size()).isEqualTo(sentFrames.size());
    for (Lane lane : Lane.values()) {
      assertThat(receiver.frames.stream().filter(frame -> frame.getLane() == lane).toList())
          .isEqualTo(sentFrames.stream().filter(frame -> frame.getLane() == lane).toList());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void keepsEachLaneInOrderUnderLossReorderingAndDuplication(int seed) {
    clock.random.setSeed(seed);
    for (VirtualLink link : List.of(sender.uplink, sender.downlink)) {
      link.lossPercent = 6 * seed;
      link.jitterMicros = 30_000;
    }
    sender.isDropped =
        (packet, recipient) -> {
          byte[] bytes = VirtualHost.encodePacket(packet);
          if (clock.random.nextInt(10) == 0) {
            clock.scheduleTask(
                clock.random.nextInt(500_000), () -> receiver.receiveBytes(bytes, sender.address));
          }
          return false;
        };

    for (int index = 0; index < 400; index++) {
      sendFrames(
          List.of(Lane.values()).get(clock.random.nextInt(3)),
          1,
          1 + clock.random.nextInt(1 << clock.random.nextInt(16)));
      clock.runFor(clock.random.nextInt(20));
    }

    assertDeliveredWithin(50_000);
  }

  @Test
  void controlFrameOvertakesQueuedBulkFrames() {
    sendFrames(Lane.BULK, 20, 200_000);
    clock.runFor(15);
    sendFrames(Lane.CONTROL, 1, 10);
    clock.runFor(11);

    assertThat(receiver.frames).containsExactly(sentFrames.get(20));
  }

  @Test
  void redundantFramesOnBusyConnectionCauseNoOtherPackets() {
    sendFrames(Lane.LIVE, 1, 1);
    clock.runFor(500);
    long previousCount = sender.sentPacketCount + receiver.sentPacketCount;
    for (int index = 0; index < 10; index++) {
      sendFrames(Lane.LIVE, 1, 0);
      receiver.connected.get(0).sendFrame(sentFrames.get(1));
      clock.runFor(500);
    }

    assertThat(sender.sentPacketCount + receiver.sentPacketCount)
        .isBetween(previousCount + 20, previousCount + 21);
    assertThat(connection.getRoundTripMillis()).isEqualTo(21);
  }

  @ParameterizedTest
  @CsvSource({"1, 31", "0, 2531"})
  void repeatsLostRedundantFrameAfterNextFrameOrTimeout(int laterCount, int timeoutMillis) {
    sendFrames(Lane.LIVE, 1, 1);
    clock.runFor(500);
    sender.uplink.lossPercent = 100;
    sendFrames(Lane.LIVE, 1, 0);
    clock.runFor(50);
    sender.uplink.lossPercent = 0;
    sendFrames(Lane.LIVE, laterCount, 0);
    assertDeliveredWithin(timeoutMillis);

    // After a loss, each frame is acknowledged at once again.
    clock.runFor(100);
    long previousCount = receiver.sentPacketCount;
    sendFrames(Lane.LIVE, 1, 0);
    clock.runFor(100);
    assertThat(receiver.sentPacketCount).isEqualTo(previousCount + 1);
  }

  private void exchangeHeartbeats(int roundCount) {
    for (int index = 0; index < roundCount; index++) {
      sendFrames(Lane.CONTROL, 1, 0);
      sendFrames(Lane.LIVE, 1, 50);
      clock.runFor(1300);
      receiver.connected.get(0).sendFrame(sentFrames.get(0));
      clock.runFor(700);
    }
  }

  @Test
  void heartbeatsAndTheFramesInTheirPacketsAcknowledgeEachOther() {
    exchangeHeartbeats(2);
    long previousCount = sender.sentPacketCount + receiver.sentPacketCount;

    exchangeHeartbeats(10);

    assertThat(sender.sentPacketCount + receiver.sentPacketCount).isEqualTo(previousCount + 20);
  }

  @Test
  void repeatsLostHeartbeatAtNextPacketOfPeer() {
    exchangeHeartbeats(2);
    sender.uplink.lossPercent = 100;
    sendFrames(Lane.CONTROL, 1, 0);
    clock.runFor(200);
    sender.uplink.lossPercent = 0;

    receiver.connected.get(0).sendPing();

    assertDeliveredWithin(25);
  }

  @Test
  void heartbeatRevealsLossOnAnotherLane() {
    exchangeHeartbeats(2);
    sender.uplink.lossPercent = 100;
    sendFrames(Lane.LIVE, 1, 0);
    clock.runFor(200);
    sender.uplink.lossPercent = 0;

    sendFrames(Lane.CONTROL, 1, 0);

    assertDeliveredWithin(35);
  }

  @ParameterizedTest
  @CsvSource({"1472, 1472", "1460, 1452", "1252, 1232", "1200, 1200"})
  void followsPathMtuThatShrinksSilently(int limitBytes, int expectedBytes) {
    sendFrames(Lane.BULK, 10, 100_000);
    assertDeliveredWithin(1000);
    int[] largestBytes = {0};
    sender.isDropped =
        (packet, recipient) -> {
          boolean isTooLarge = packet.getByteCount() > limitBytes;
          largestBytes[0] = Math.max(largestBytes[0], isTooLarge ? 0 : packet.getByteCount());
          return isTooLarge;
        };
    sender.uplink.mbitPerSecond = 20;

    sendFrames(Lane.BULK, 30, 100_000);

    assertDeliveredWithin(4000);
    assertThat(largestBytes[0]).isEqualTo(expectedBytes);
  }

  @Test
  void deliversAfterPathMtuFallsBelowBaseSize() {
    sendFrames(Lane.BULK, 10, 100_000);
    assertDeliveredWithin(1000);
    sender.isDropped = (packet, recipient) -> packet.getByteCount() > 1172;

    sendFrames(Lane.LIVE, 5, 2000);
    for (int heartbeatCount = 0; heartbeatCount < 7; heartbeatCount++) {
      clock.runFor(2000);
      sendFrames(Lane.CONTROL, 1, 10);
    }

    assertDeliveredWithin(1000);
  }

  @Test
  void closesConnectionWhenSendQueueOverflows() {
    sendFrames(Lane.CONTROL, 22, 200_000);
    assertThat(sender.closed).isEmpty();
    clock.runFor(1000);

    assertThat(sender.closed).containsExactly(connection);
    assertThat(receiver.closed).hasSize(1);
  }

  @Test
  void rejectsOversizedFrame() {
    assertThatThrownBy(() -> sendFrames(Lane.BULK, 1, Frame.MAX_BYTES))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("at most " + Frame.MAX_BYTES);
  }

  @Test
  void closesConnectionOnMalformedFrame() {
    connection.sendFrame(
        new Frame() {
          @Override
          public int getType() {
            return 0;
          }

          @Override
          public Lane getLane() {
            return Lane.CONTROL;
          }

          @Override
          public void writeTo(WireWriter writer) {
            writer.writeVarint(100);
          }
        });
    sendFrames(Lane.CONTROL, 1, 10);
    clock.runFor(100);

    assertThat(receiver.frames).isEmpty();
    assertThat(receiver.closed).hasSize(1);
    assertThat(sender.closed).hasSize(1);
  }

  @Test
  void sendsQueuedControlFramesBeforeClosing() {
    sendFrames(Lane.CONTROL, 5, 1000);
    connection.close();

    assertDeliveredWithin(100);
    assertThat(receiver.closed).hasSize(1);
    assertThat(sender.closed).isEmpty();
  }

  @Test
  void repeatsLostCloseWhenPeerSends() {
    sender.uplink.lossPercent = 100;
    connection.close();
    clock.runFor(100);
    sender.uplink.lossPercent = 0;

    receiver.connected.get(0).sendFrame(TestFrame.createRandom(Lane.LIVE, 10, 1));
    clock.runFor(21);

    assertThat(receiver.closed).hasSize(1);
  }

  @Test
  void closesSilentConnectionAfterOneMinute() {
    clock.runFor(55_000);
    assertThat(sender.closed).isEmpty();
    clock.runFor(15_000);

    assertThat(sender.closed).containsExactly(connection);
  }

  @Test
  void closesConnectionWhosePeerSendsButAcknowledgesNothing() {
    sender.uplink.lossPercent = 100;
    sendFrames(Lane.LIVE, 1, 10);
    long receiverId = ((PacedConnection) connection).localId;
    for (int number = 1000; number < 1027; number++) {
      assertThat(number > 1021 || sender.closed.isEmpty()).isTrue();
      Packet packet = receiver.lastSession.sealPacket(new DataPacket(receiverId, number));
      sender.receiveBytes(VirtualHost.encodePacket(packet), receiver.address);
      clock.runFor(1000);
    }

    assertThat(sender.closed).containsExactly(connection);
  }

  @Test
  void closesConnectionWhosePeerAcknowledgesOnlyPacketsWithoutTheControlFrame() {
    sender.isDropped = (packet, recipient) -> packet.getByteCount() > 200;
    sendFrames(Lane.CONTROL, 1, 400);
    for (int second = 0; second < 27; second++) {
      assertThat(second > 21 || sender.closed.isEmpty()).isTrue();
      for (int index = 0; index < 50; index++) {
        sendFrames(Lane.BULK, 1, 10);
        clock.runFor(20);
      }
    }

    assertThat(receiver.frames).isNotEmpty().allMatch(frame -> frame.getLane() == Lane.BULK);
    assertThat(sender.closed).containsExactly(connection);
  }

  @Test
  void releasesEverythingAfterClosesInEveryStateUnderLoss() {
    sender.uplink.lossPercent = 30;
    sender.downlink.lossPercent = 30;
    for (int index = 0; index < 200; index++) {
      Connection attempt = sender.dialContact(receiver);
      attempt.sendFrame(TestFrame.createRandom(Lane.CONTROL, 3000, index));
      clock.runFor(clock.random.nextInt(80));
      attempt.close();
    }
    clock.runFor(70_000);
    long packetCount = sender.sentPacketCount + receiver.sentPacketCount;
    clock.runFor(70_000);

    assertThat(sender.transport.getConnections(0)).isEmpty();
    assertThat(receiver.transport.getConnections(0)).isEmpty();
    assertThat(receiver.closed).containsExactlyInAnyOrderElementsOf(receiver.connected);
    assertThat(sender.sentPacketCount + receiver.sentPacketCount)
        .isEqualTo(packetCount)
        .isLessThan(3000);
  }
}
