package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.PHONE;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** A new invite is refused at the limit, and never ends an earlier one. */
class InviteLimitTest {
  private final TestNetwork network = new TestNetwork(1);
  private final TestMember offerer = network.addMember(CONE, PHONE);
  private final TestMember answerer = network.addMember(CONE, PHONE);

  @Test
  void firstOfferWorksAfterTheLimitOfOpenOffersIsReached() {
    String answer = answerer.membership.acceptInvite(offerer.membership.createInvite());
    for (int offerCount = 1; offerCount < 64; offerCount++) {
      offerer.membership.createInvite();
    }
    network.runFor(100_000);
    assertThatThrownBy(offerer.membership::createInvite)
        .hasMessageContaining("64 open offers")
        .hasMessageContaining("retry in 501 s");

    offerer.membership.completeInvite(answer, failure -> {});
    network.runFor(1000);

    assertThat(offerer.getPeers()).containsExactly(answerer.id);
    assertThat(offerer.membership.createInvite()).isNotEmpty();
  }

  @Test
  void offerThatTheAnswererRefusedAtItsLimitWorksLater() {
    String answer = answerer.membership.acceptInvite(offerer.membership.createInvite());
    for (TestMember other : network.addMembers(7, CONE, PHONE)) {
      answerer.membership.acceptInvite(other.membership.createInvite());
    }
    TestMember last = network.addMember(CONE, PHONE);
    String offer = last.membership.createInvite();
    assertThatThrownBy(() -> answerer.membership.acceptInvite(offer))
        .hasMessageContaining("8 accepted offers");

    offerer.membership.completeInvite(answer, failure -> {});
    network.runFor(1000);
    last.membership.completeInvite(answerer.membership.acceptInvite(offer), failure -> {});
    network.runFor(1000);

    assertThat(answerer.getPeers()).containsExactlyInAnyOrder(offerer.id, last.id);
  }
}
