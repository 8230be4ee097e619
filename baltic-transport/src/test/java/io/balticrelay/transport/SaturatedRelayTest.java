package io.balticrelay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.wire.Lane;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A contact relays twelve transfers over an uplink of 5 Mbit/s with a delay of 150 ms. */
class SaturatedRelayTest {
  private static final int LINK_COUNT = 12;

  private final VirtualClock clock = new VirtualClock(1);
  private final VirtualHost relay = createHost();
  private final List<VirtualHost> senders = new ArrayList<>();

  @BeforeEach
  void startTransfers() {
    relay.uplink.mbitPerSecond = 5;
    relay.uplink.delayMicros = 150_000;
    List<Connection> links = new ArrayList<>();
    Candidate path = new Candidate(Candidate.Kind.RELAY, relay.address);
    for (int index = 0; index < LINK_COUNT; index++) {
      VirtualHost sender = connectHost();
      VirtualHost receiver = connectHost();
      long nonce = clock.random.nextLong();
      relay.transport.openRelay(nonce);
      receiver.openLink(nonce, sender, false, path);
      links.add(sender.openLink(nonce, receiver, true, path));
      senders.add(sender);
    }
    clock.runFor(3000);
    senders.forEach(sender -> sender.writableHandler = Transfer::fillQueue);
    links.forEach(Transfer::fillQueue);
    clock.runFor(5000);
  }

  private VirtualHost createHost() {
    VirtualHost host = new VirtualHost(clock);
    host.address = new InetSocketAddress("192.0.2." + clock.hosts.size(), 1);
    clock.hosts.put(host.address, host);
    host.frameHandler = (connection, frame) -> {};
    return host;
  }

  private VirtualHost connectHost() {
    VirtualHost host = createHost();
    Connection connection =
        host.transport.dialContact(
            List.of(
                Candidate.createDirect(relay.address),
                new Candidate(Candidate.Kind.TCP, relay.address)));
    int connectionCount = relay.connected.size();
    clock.runUntil(() -> relay.connected.size() > connectionCount, 5000);
    for (Connection end : List.of(connection, relay.connected.get(connectionCount))) {
      clock.repeatTask(300, () -> end.sendFrame(TestFrame.createRandom(Lane.CONTROL, 10, 1)));
    }
    return host;
  }

  /** Returns a new host, to which the relay sends bulk frames. */
  private VirtualHost startDownload() {
    VirtualHost device = connectHost();
    relay.writableHandler = Transfer::fillQueue;
    Transfer.fillQueue(relay.connected.get(relay.connected.size() - 1));
    return device;
  }

  @Test
  void rateLimitOutlastsAShortPauseAndThenExpires() {
    UplinkEstimator uplink = relay.transport.uplink;
    clock.runUntil(
        () -> uplink.getRateLimit() > 0 && uplink.getStatus().queueMillis() < 35, 10_000);
    senders.forEach(sender -> sender.uplink.lossPercent = 100);

    clock.runFor(2500);
    assertThat(uplink.getRateLimit()).isPositive();

    clock.runFor(3000);
    assertThat(uplink.getRateLimit()).isZero();
  }

  @Test
  void smallShareOfTheUplinkDoesNotCountAsThrottledUdp() {
    VirtualHost device = startDownload();
    device.downlink.lossPercent = 15;

    clock.runFor(40_000);

    assertThat(device.closed).isEmpty();
  }

  @Test
  void throttledDeviceRepeatsItsTrialAfterTheSaturation() {
    VirtualHost device = startDownload();
    device.downlink.mbitPerSecond = 0.128;
    device.downlink.policerBytes = 8000;
    clock.runFor(15_000);

    senders.forEach(sender -> sender.writableHandler = connection -> {});

    clock.runUntil(device.transport::isUdpThrottled, 40_000);
  }
}
