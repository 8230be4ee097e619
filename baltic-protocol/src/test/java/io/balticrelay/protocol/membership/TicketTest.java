package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.identity.DeviceClass.PHONE;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static io.balticrelay.protocol.overlay.NatType.SYMMETRIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.signaling.Answer;
import io.balticrelay.protocol.signaling.Offer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TicketTest {
  private final TestNetwork network = new TestNetwork(1);
  private final List<Answer> answers = new ArrayList<>();
  private final List<Offer> offers = new ArrayList<>();
  private final TestMember broker = network.addMember(PUBLIC, LAPTOP);
  private final List<TestMember> ends = network.addMembers(2, CONE, LAPTOP);

  /** Records what the broker forwards, and withholds the answers unless {@code passesAnswers}. */
  private void interceptBroker(boolean passesAnswers) {
    network.frameFilter =
        (sender, frame) -> {
          if (sender.equals(broker)
              && frame instanceof Offer offer
              && !offer.offerer().id().equals(broker.id)) {
            offers.add(offer);
          }
          if (sender.equals(broker)
              && frame instanceof Answer answer
              && !answer.answerer().id().equals(broker.id)) {
            answers.add(answer);
            return passesAnswers;
          }
          return true;
        };
  }

  private TestMember findEnd(MemberId id) {
    return ends.get(ends.get(0).id.equals(id) ? 0 : 1);
  }

  private long countOpenedTickets(MemberId member, long nonce) {
    return findEnd(member).transport.openedTickets.stream()
        .filter(ticket -> ticket.nonce() == nonce)
        .count();
  }

  private Answer withholdFirstAnswer() {
    interceptBroker(false);
    network.runFor(1500);
    interceptBroker(true);
    return answers.get(0);
  }

  private void forwardAnswer(Answer answer) {
    broker.transport.injectFrame(findEnd(answer.target()), answer);
    network.runFor(100);
  }

  @Test
  void opensOneLinkWhenBothEndsOfferAtOnce() {
    interceptBroker(true);
    network.runFor(10_000);
    assertThat(answers).filteredOn(answer -> !answer.target().equals(broker.id)).hasSize(1);
    for (TestMember end : ends) {
      assertThat(end.membership.getLinks())
          .filteredOn(link -> !link.peer().equals(broker.id))
          .extracting(Membership.LinkStatus::broker)
          .containsExactly(broker.id.toString());
      assertThat(end.membership.getPendingHandshakeCount()).isZero();
    }
  }

  @Test
  void usesDelayedAnswerExactlyOnce() {
    Answer answer = withholdFirstAnswer();
    assertThat(countOpenedTickets(answer.target(), answer.nonce())).isZero();
    forwardAnswer(answer);
    forwardAnswer(answer);
    assertThat(countOpenedTickets(answer.target(), answer.nonce())).isOne();
  }

  @Test
  void repeatsOfferAfterAnAnswerOnASecondConnectionOfItsBroker() {
    TestNetwork trial = new TestNetwork(1);
    trial.addMembers(4, PUBLIC, LAPTOP, "crew");
    trial.runFor(10_000);
    TestMember phone = trial.addMember(PUBLIC, PHONE, "crew");
    trial.frameFilter =
        (sender, frame) -> {
          if (frame instanceof Answer answer
              && answer.target().equals(phone.id)
              && phone.getPeers().contains(sender.id)) {
            answers.add(answer);
            return false;
          }
          return true;
        };
    for (int step = 0; step < 100 && answers.isEmpty(); step++) {
      trial.runFor(100);
    }
    assertThat(phone.getPeers()).hasSize(1);
    TestMember neighbor = trial.findMember(phone.getPeers().iterator().next());
    trial.frameFilter = (sender, frame) -> true;
    neighbor.transport.dialContact(List.of(Candidate.createDirect(phone.address)));
    trial.runFor(4 * TestNetwork.DELAY_MILLIS);

    Answer answer = answers.get(0);
    trial.findMember(answer.answerer().id()).transport.injectFrame(neighbor, answer);
    trial.runFor(3000);

    assertThat(phone.getPeers()).contains(answer.answerer().id());
  }

  @Test
  void refusesReplayedOffer() {
    interceptBroker(true);
    network.runFor(5000);
    Answer answer = answers.get(0);
    Offer offer =
        offers.stream().filter(sent -> sent.nonce() == answer.nonce()).findAny().orElseThrow();
    broker.transport.injectFrame(findEnd(offer.target()), offer);
    network.runFor(100);
    assertThat(countOpenedTickets(offer.target(), offer.nonce())).isOne();
  }

  @Test
  void refusesExpiredAnswer() {
    Answer answer = withholdFirstAnswer();
    network.runFor(5000);
    forwardAnswer(answer);
    assertThat(countOpenedTickets(answer.target(), answer.nonce())).isZero();
  }

  @Test
  void refusesAnswerAfterRestart() {
    Answer answer = withholdFirstAnswer();
    findEnd(answer.target()).start();
    network.runFor(1500);
    assertThat(broker.getPeers()).contains(answer.target());
    forwardAnswer(answer);
    assertThat(countOpenedTickets(answer.target(), answer.nonce())).isZero();
  }

  @Test
  void refusesAnswerOfAnotherDevice() {
    Answer answer = withholdFirstAnswer();
    forwardAnswer(
        new Answer(
            answer.nonce(), broker.membership.getDescriptor(), answer.target(), answer.endpoint()));
    assertThat(countOpenedTickets(answer.target(), answer.nonce())).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void leavesNothingHalfDoneWheneverAMemberDies(int crashIndex) {
    for (int deathMillis = 0; deathMillis < 1200; deathMillis += TestNetwork.DELAY_MILLIS / 2) {
      TestNetwork trial = new TestNetwork(deathMillis);
      trial.addMember(PUBLIC, LAPTOP);
      trial.addMembers(2, CONE, LAPTOP);
      trial.runFor(deathMillis);
      TestMember crashedMember = trial.members.get(crashIndex);
      crashedMember.isRunning = false;
      trial.runFor(20_000);
      List<TestMember> survivors =
          trial.members.stream().filter(member -> member.isRunning).toList();
      assertThat(survivors)
          .as("death at %d ms", deathMillis)
          .allMatch(
              member ->
                  member.membership.getPendingHandshakeCount() == 0
                      && !member.getPeers().contains(crashedMember.id));
      assertThat(survivors.get(0).getPeers()).hasSameSizeAs(survivors.get(1).getPeers());
    }
  }

  @Test
  void targetsKeepNoTicketThatAFullRelayHasRefused() {
    TestMember target = network.addMember(SYMMETRIC, LAPTOP);
    network.runFor(20_000);
    broker.transport.isRelayFull = true;
    TestMember joiner = network.addMember(SYMMETRIC, LAPTOP);
    network.runFor(30_000);

    int pendingSampleCount = 0;
    for (int index = 0; index < 300; index++) {
      network.runFor(100);
      pendingSampleCount += target.membership.getPendingHandshakeCount() > 0 ? 1 : 0;
    }

    assertThat(joiner.getCounter("handshakes_refused")).isPositive();
    assertThat(pendingSampleCount).isLessThan(30);
  }

  @Test
  void linksByInviteOnceWithoutAnyContact() {
    broker.isRunning = false;
    Membership inviter = ends.get(0).membership;
    Membership invitee = ends.get(1).membership;
    String offer = inviter.createInvite();
    String answer = invitee.acceptInvite("\uFEFF" + offer + "\r\n");
    network.runFor(60_000);
    inviter.completeInvite(answer, failure -> {});
    network.runFor(1000);
    assertThat(invitee.getLinks())
        .extracting(Membership.LinkStatus::broker)
        .containsExactly("invite");
    assertThatThrownBy(() -> invitee.acceptInvite(offer)).hasMessageContaining("used already");
    assertThatThrownBy(() -> inviter.completeInvite(answer, failure -> {}))
        .hasMessageContaining("no open offer");
    assertThatThrownBy(() -> invitee.acceptInvite(offer.substring(0, 30)))
        .hasMessageContaining("malformed");
  }
}
