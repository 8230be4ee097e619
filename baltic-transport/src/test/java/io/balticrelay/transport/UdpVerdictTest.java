package io.balticrelay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.wire.Lane;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The conclusion that UDP is throttled must not isolate a member that has only UDP. */
class UdpVerdictTest {
  private final VirtualClock clock = new VirtualClock(1);
  private final VirtualHost device = createHost("192.0.2.1");
  private final VirtualHost contact = createHost("192.0.2.2");
  private final VirtualHost bystander = createHost("192.0.2.3");

  private VirtualHost createHost(String host) {
    VirtualHost created = new VirtualHost(clock);
    created.address = new InetSocketAddress(host, 1);
    clock.hosts.put(created.address, created);
    created.tcpDownlink.mbitPerSecond = 20;
    created.tcpUplink.mbitPerSecond = 20;
    return created;
  }

  private Connection dialContact() {
    Connection connection =
        device.transport.dialContact(
            List.of(
                Candidate.createDirect(contact.address),
                new Candidate(Candidate.Kind.TCP, contact.address)));
    clock.runFor(1000);
    clock.repeatTask(300, () -> connection.sendFrame(TestFrame.createRandom(Lane.CONTROL, 10, 1)));
    return connection;
  }

  /** Reaches a true verdict, which a connection over TCP then keeps in force. */
  private void throttleUdp() {
    dialContact();
    device.downlink.mbitPerSecond = 0.256;
    device.downlink.policerBytes = 8000;
    contact.writableHandler = Transfer::fillQueue;
    Transfer.fillQueue(contact.connected.get(0));
    clock.runUntil(device.transport::isUdpThrottled, 15_000);
    contact.writableHandler = connection -> {};
    assertThat(dialContact().getPath().isTcp()).isTrue();
  }

  @Test
  void contactThatServesTwoLossyPhonesKeepsUdp() {
    dialContact();
    device.writableHandler = Transfer::fillQueue;
    for (VirtualHost phone : List.of(createHost("192.0.2.4"), createHost("192.0.2.5"))) {
      phone.dialContact(device);
      clock.runFor(200);
      phone.downlink.mbitPerSecond = 1;
      phone.downlink.lossPercent = 25;
      Transfer.fillQueue(device.connected.get(device.connected.size() - 1));
    }

    clock.runFor(30_000);

    assertThat(device.closed).isEmpty();
  }

  /** A process without a core reads its packets late, as if they had waited in a shaper. */
  @Test
  void deviceThatLacksCpuTimeKeepsUdp() {
    dialContact();
    device.stallMillis = 580;
    device.stallPeriodMillis = 600;
    Connection source = contact.connected.get(0);
    clock.repeatTask(600, () -> source.sendFrame(TestFrame.createRandom(Lane.BULK, 30_000, 1)));

    clock.runFor(30_000);

    assertThat(device.closed).isEmpty();
  }

  @Test
  void throttledDeviceAnswersADialOverUdp() {
    throttleUdp();

    bystander.dialContact(device);
    clock.runFor(1000);

    assertThat(bystander.connected).hasSize(1);
    assertThat(device.transport.isUdpThrottled()).isTrue();
  }

  @Test
  void throttledDeviceLinksOverUdpIfNothingElseWorks() {
    throttleUdp();

    bystander.openLink(1, device, false, Candidate.createDirect(device.address));
    Connection link =
        device.openLink(1, bystander, true, Candidate.createDirect(bystander.address));
    clock.runFor(4000);
    link.sendFrame(TestFrame.createRandom(Lane.CONTROL, 10, 1));
    clock.runFor(1000);

    assertThat(bystander.frames).hasSize(1);
    assertThat(device.transport.isUdpThrottled()).isTrue();
  }
}
