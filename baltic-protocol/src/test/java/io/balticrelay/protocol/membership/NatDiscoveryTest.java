package io.balticrelay.protocol.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.NatType;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NatDiscoveryTest {
  @ParameterizedTest
  @CsvSource({
    "1 1, CONE",
    "1 2, SYMMETRIC",
    "1 1 2, CONE",
    "1 2 2, SYMMETRIC",
    "1 2 3 3 3, SYMMETRIC"
  })
  void changesItsNatTypeOnlyIfAllObservedPortsAgreeOrDiffer(
      String observedPorts, NatType expectedType) {
    TestMember member = new TestNetwork(1).addMember(NatType.CONE, DeviceClass.PHONE);
    LocalMember self = new LocalMember(member.ports, DeviceClass.PHONE);
    SessionTable sessions = new SessionTable(self, session -> {});
    NatDiscovery discovery =
        new NatDiscovery(self, sessions, MembershipConfig.Reachability.FIREWALLED);

    String[] ports = observedPorts.split(" ", -1);
    for (int index = 0; index < ports.length; index++) {
      Session observer =
          sessions.openSession(
              new SilentConnection(new MemberId(index)), Session.Role.LINK, true, true);
      discovery.onObservation(
          observer,
          new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(ports[index])));
    }

    assertThat(discovery.getNatType()).isEqualTo(expectedType);
  }
}
