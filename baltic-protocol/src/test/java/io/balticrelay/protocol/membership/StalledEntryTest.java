package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.PHONE;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Silent contacts cost no handshake, so a CPU-limited process dials them at the full rate. */
class StalledEntryTest {
  private final TestNetwork network = new TestNetwork(1);
  private final TestMember phone = network.addMember(CONE, PHONE);

  @Test
  void stallingMemberDialsEachSilentContactWithinTheIsolationTimeout() {
    List<InetSocketAddress> contacts =
        IntStream.rangeClosed(1, 80)
            .mapToObj(index -> new InetSocketAddress("198.19.0." + index, 7400))
            .toList();
    contacts.forEach(phone.membership::addContact);

    for (int periodIndex = 0; periodIndex < 4; periodIndex++) {
      network.dialedAddresses.clear();
      // Seven cycles last 28.7 s.
      for (int cycleIndex = 0; cycleIndex < 7; cycleIndex++) {
        network.runFor(2900);
        phone.pausedUntilMillis = network.getTimeMillis() + 1200;
        network.runFor(1200);
      }

      assertThat(network.dialedAddresses).hasSameElementsAs(contacts);
    }
  }
}
