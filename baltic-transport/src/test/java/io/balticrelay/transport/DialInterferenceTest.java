package io.balticrelay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.transport.packet.HandshakePacket;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A member reaches a working contact within promise 4's 30 s, whatever one other host does. */
class DialInterferenceTest {
  private static final int ISOLATION_LIMIT_MILLIS = 30_000;
  private static final int DIAL_TIMEOUT_MILLIS = 6000;

  private final VirtualClock clock = new VirtualClock(1);
  private final VirtualHost dialer = new VirtualHost(clock);
  private final VirtualHost contact = new VirtualHost(clock);

  /** Replaces each dial that has timed out, as the membership does. */
  private void assertDialSucceeds(Supplier<Connection> dial) {
    for (int elapsedMillis = 0;
        elapsedMillis < ISOLATION_LIMIT_MILLIS && dialer.connected.isEmpty();
        elapsedMillis += DIAL_TIMEOUT_MILLIS) {
      Connection connection = dial.get();
      clock.runFor(DIAL_TIMEOUT_MILLIS);
      connection.close();
    }
    assertThat(dialer.connected).as("connections to the contact in 30 s").isNotEmpty();
  }

  /** Dials the contact, and a stale LAN address of it at which {@code nearbyHost} answers first. */
  private void assertDialSucceedsBeside(VirtualHost nearbyHost) {
    contact.uplink.delayMicros = 50_000;
    assertDialSucceeds(
        () -> {
          Connection connection = dialer.dialContact(contact);
          connection.addCandidates(List.of(Candidate.createDirect(nearbyHost.address)));
          return connection;
        });
  }

  @Test
  void dialSucceedsBesideASilentHost() {
    VirtualHost silent = new VirtualHost(clock);
    silent.isDropped = (packet, recipient) -> true;
    assertDialSucceedsBeside(silent);
  }

  @Test
  void dialSucceedsBesideANodeOfAnotherDeployment() {
    assertDialSucceedsBeside(new VirtualHost(clock, TestEndpoint.createKeys(2)));
  }

  @Test
  void dialSucceedsBesideAHostThatSendsAnInvalidReply() {
    DeviceKeys keys = TestEndpoint.createKeys(2);
    byte[] secret = TestEndpoint.createKeys(1).deploymentSecret();
    assertDialSucceedsBeside(
        new VirtualHost(
            clock, new DeviceKeys(keys.privateKey(), keys.credential(), secret, peer -> true)));
  }

  @Test
  void dialSucceedsWhileOneAddressStallsFewHandshakes() {
    assertDialSucceedsWhileOneAddressStalls(8);
  }

  @Test
  void dialSucceedsWhileOneAddressStallsManyHandshakes() {
    assertDialSucceedsWhileOneAddressStalls(ConnectionTable.MAX_INBOUND_HANDSHAKE_COUNT);
  }

  private void assertDialSucceedsWhileOneAddressStalls(int dialsPerSecond) {
    VirtualHost faulty = new VirtualHost(clock);
    faulty.address = new InetSocketAddress("192.0.2.1", 1);
    clock.hosts.put(faulty.address, faulty);
    faulty.isDropped =
        (packet, recipient) ->
            !(packet instanceof HandshakePacket flight
                && flight.step() == HandshakePacket.Step.HELLO);
    for (int index = 0; index < 35 * dialsPerSecond; index++) {
      clock.scheduleTask(
          1_000_000L * index / dialsPerSecond,
          () -> clock.scheduleTask(2_000_000, faulty.dialContact(contact)::close));
    }
    clock.runFor(5000);

    assertDialSucceeds(() -> dialer.dialContact(contact));
  }
}
