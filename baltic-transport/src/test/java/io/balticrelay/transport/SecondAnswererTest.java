package io.balticrelay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import org.junit.jupiter.api.Test;

/** Two members have accepted one invite, and punch with its nonce. */
class SecondAnswererTest {
  private final VirtualClock clock = new VirtualClock(1);
  private final VirtualHost offerer = new VirtualHost(clock);
  private final VirtualHost expected = new VirtualHost(clock);
  private final VirtualHost nearer = new VirtualHost(clock);

  @Test
  void offererLinksToTheExpectedAnswererAlthoughTheOtherRepliesFirst() {
    expected.uplink.delayMicros = 100_000;
    expected.openLink(1, offerer, false, Candidate.createDirect(offerer.address));
    clock.runFor(1000);
    nearer.openLink(1, offerer, false, Candidate.createDirect(offerer.address));
    clock.runFor(50);

    offerer.openLink(1, expected, true, Candidate.createDirect(expected.address));
    clock.runFor(3000);

    assertThat(offerer.connected).extracting(Connection::getPeer).containsExactly(expected.id);
    assertThat(expected.connected).hasSize(1);
    assertThat(nearer.connected).isEmpty();
  }
}
