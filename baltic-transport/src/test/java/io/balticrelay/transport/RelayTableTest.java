package io.balticrelay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RelayTableTest implements PacketSender {
  private static final InetSocketAddress DIALER = new InetSocketAddress(1);
  private static final InetSocketAddress ACCEPTOR = new InetSocketAddress(2);
  private static final long DIALER_ID = ConnectionIds.fromNonce(1);
  private static final long ACCEPTOR_ID = ConnectionIds.toPeerId(DIALER_ID);
  private static final int PACKET_BYTES = 1024;

  private final List<InetSocketAddress> recipients = new ArrayList<>();
  private long nowNanos;
  private final RelayTable relays = new RelayTable(this, () -> nowNanos);

  @Override
  public void sendPacket(ByteBuf packet, InetSocketAddress recipient) {
    recipients.add(recipient);
    packet.release();
  }

  @Override
  public void sendPunch(long receiverId, InetSocketAddress recipient) {}

  private boolean forwardPacket(long receiverId, InetSocketAddress source) {
    return relays.forwardPacket(receiverId, Unpooled.wrappedBuffer(new byte[PACKET_BYTES]), source);
  }

  @Test
  void followsEndThatChangesItsAddress() {
    InetSocketAddress rebound = new InetSocketAddress(3);
    relays.openRelay(DIALER_ID, DIALER, ACCEPTOR);

    forwardPacket(ACCEPTOR_ID, rebound);
    forwardPacket(DIALER_ID, ACCEPTOR);

    assertThat(recipients).containsExactly(ACCEPTOR, rebound);
  }

  @Test
  void dropsPacketsBeyondBudgetUntilItRefills() {
    relays.openRelay(DIALER_ID, DIALER, ACCEPTOR);
    int burstCount = RelayTable.BURST_BYTES / PACKET_BYTES;
    for (int index = 0; index < 2 * burstCount; index++) {
      forwardPacket(ACCEPTOR_ID, DIALER);
    }
    assertThat(recipients).hasSize(burstCount);

    nowNanos += PACKET_BYTES * RelayTable.NANOS_PER_BYTE;
    forwardPacket(ACCEPTOR_ID, DIALER);
    forwardPacket(ACCEPTOR_ID, DIALER);

    assertThat(recipients).hasSize(burstCount + 1);
  }

  @Test
  void expiresRelayThatOnlyOneEndUses() {
    relays.openRelay(DIALER_ID, null, null);
    nowNanos += RelayTable.UNUSED_EXPIRY_NANOS;
    assertThat(forwardPacket(ACCEPTOR_ID, DIALER)).isTrue();

    nowNanos++;

    assertThat(forwardPacket(ACCEPTOR_ID, DIALER)).isFalse();
  }

  @Test
  void evictsOldestUnusedRelayWhenFull() {
    relays.openRelay(DIALER_ID, DIALER, ACCEPTOR);
    for (int nonce = 2; nonce <= RelayTable.MAX_RELAY_COUNT + 1; nonce++) {
      nowNanos++;
      assertThat(relays.openRelay(ConnectionIds.fromNonce(nonce), null, null)).isTrue();
    }

    assertThat(forwardPacket(ACCEPTOR_ID, DIALER)).isTrue();
    assertThat(forwardPacket(ConnectionIds.fromNonce(2), ACCEPTOR)).isFalse();
    assertThat(forwardPacket(ConnectionIds.fromNonce(3), ACCEPTOR)).isTrue();
  }

  @Test
  void refusesRelaysBeyondLimitUntilSilentOnesExpire() {
    for (int nonce = 1; nonce <= RelayTable.MAX_RELAY_COUNT; nonce++) {
      assertThat(relays.openRelay(ConnectionIds.fromNonce(nonce), DIALER, ACCEPTOR)).isTrue();
    }
    assertThat(relays.openRelay(ConnectionIds.fromNonce(0), null, null)).isFalse();

    nowNanos += RelayTable.EXPIRY_NANOS + 1;

    assertThat(forwardPacket(ACCEPTOR_ID, DIALER)).isFalse();
    assertThat(relays.openRelay(ConnectionIds.fromNonce(0), null, null)).isTrue();
  }
}
