package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.identity.DeviceClass.PHONE;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static io.balticrelay.protocol.overlay.NatType.SYMMETRIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.port.UplinkStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What happens around a public member whose uplink is overloaded. */
class RelayAdmissionTest {
  private final TestNetwork network = new TestNetwork(1);
  private final TestMember overloaded = network.addMember(PUBLIC, LAPTOP);

  @ParameterizedTest
  @CsvSource({"500, 0", "0, 60"})
  void joinersUseTheOtherPublicMember(int queueMillis, int lossPercent) {
    TestMember healthy = network.addMember(PUBLIC, LAPTOP);
    network.addMembers(8, CONE, LAPTOP, "alpha");
    network.runFor(20_000);
    overloaded.transport.uplinkStatus = new UplinkStatus(60_000, 60_000, queueMillis, lossPercent);
    network.runFor(10_000);

    List<TestMember> phones = network.addMembers(10, SYMMETRIC, PHONE, "alpha");
    network.runFor(5000);

    assertThat(phones).allMatch(phone -> phone.getPeers().size() >= 3);
    assertThat(healthy.getCounter("relays_opened")).isPositive();
    assertThat(overloaded.getCounter("relays_opened")).isZero();
  }

  @Test
  void onlyPublicMemberStillAdmitsAndRelaysForAJoinerThatRetries() {
    TestMember laptop = network.addMember(CONE, LAPTOP, "alpha");
    network.runFor(10_000);
    overloaded.transport.uplinkStatus = new UplinkStatus(60_000, 60_000, 500);
    network.runFor(10_000);

    TestMember phone = network.addMember(SYMMETRIC, PHONE, "alpha");
    network.runFor(10_000);

    assertThat(overloaded.getCounter("joins_refused")).isPositive();
    assertThat(phone.getPeers()).contains(laptop.id);
  }
}
