package io.balticrelay.testbed.firewall;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class NatTableTest {
  private static final InetSocketAddress FIRST =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
  private static final InetSocketAddress SECOND =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 2);
  private static final InetSocketAddress THIRD =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 3);

  @Test
  void coneKeepsOnePortAndFiltersByRemotePortUntilExpiry() {
    NatTable nat = new NatTable(NatBehavior.CONE, 2);

    assertThat(nat.mapOutbound(FIRST, 0)).isEqualTo(nat.mapOutbound(SECOND, 0));
    assertThat(nat.acceptsInbound(FIRST, 0, NatTable.MAPPING_TIMEOUT_NANOS)).isTrue();
    assertThat(nat.acceptsInbound(THIRD, 0, 0)).isFalse();
    assertThat(nat.acceptsInbound(FIRST, 0, NatTable.MAPPING_TIMEOUT_NANOS + 1)).isFalse();
  }

  @Test
  void symmetricUsesAnotherPortPerDestinationWithinItsBlock() {
    NatTable nat = new NatTable(NatBehavior.SYMMETRIC, 3);

    assertThat(
            List.of(FIRST, SECOND, FIRST, THIRD).stream().map(remote -> nat.mapOutbound(remote, 0)))
        .containsExactly(1, 2, 1, 1);
    assertThat(nat.acceptsInbound(SECOND, 1, 0)).isFalse();
  }
}
