package io.balticrelay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.port.Candidate;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The dialer's first HELLO is lost, and its timers then stall beyond the delay of TCP. */
class StalledDialerTest {
  private final VirtualClock clock = new VirtualClock(1);
  private final VirtualHost dialer = new VirtualHost(clock);
  private final VirtualHost contact = new VirtualHost(clock);

  @BeforeEach
  void loseFirstHello() {
    dialer.isDropped = (packet, recipient) -> true;
    dialer.transport.dialContact(
        List.of(
            Candidate.createDirect(contact.address),
            new Candidate(Candidate.Kind.TCP, contact.address)));
    clock.runFor(1);
    dialer.stallTimers(1_000);
  }

  @Test
  void ownStallDoesNotStartTcp() {
    dialer.isDropped = (packet, recipient) -> false;
    clock.runFor(2_000);

    assertThat(dialer.connected).hasSize(1);
    assertThat(dialer.tcpSockets).isEmpty();
  }

  @Test
  void tcpFollowsThreeUnansweredRounds() {
    clock.runFor(3_000);

    assertThat(dialer.connected).singleElement().matches(each -> each.getPath().isTcp());
  }
}
