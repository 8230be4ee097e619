package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.identity.DeviceClass.PHONE;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.protocol.link.Hello;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.signaling.Offer;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An invite's result is true, its lifetime is bounded, and it limits only other invites. */
class InviteOutcomeTest {
  private final TestNetwork network = new TestNetwork(1);
  private final TestMember first = network.addMember(CONE, PHONE);
  private final TestMember second = network.addMember(CONE, PHONE);
  private final List<String> results = new ArrayList<>();

  private static String createAnswer(TestMember offerer, TestMember answerer) {
    return answerer.membership.acceptInvite(offerer.membership.createInvite());
  }

  @ParameterizedTest
  @ValueSource(ints = {-70, -50, -30, -10, 0, 10, 30, 50, 70})
  void crossedInvitesGiveOneLink(int offsetMillis) {
    network.delaysAcceptors = true;
    String firstAnswer = createAnswer(first, second);
    String secondAnswer = createAnswer(second, first);

    network.schedule(100, () -> first.membership.completeInvite(firstAnswer, results::add));
    network.schedule(
        100 + offsetMillis, () -> second.membership.completeInvite(secondAnswer, results::add));
    network.runFor(30_000);

    assertThat(results).containsExactly(null, null);
    assertThat(TestNetwork.countComponents(network.members)).isOne();
    assertThat(network.members)
        .allMatch(member -> member.membership.getPendingHandshakeCount() == 0)
        .allMatch(member -> member.membership.getNetworkProblems().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 30, 50, 70})
  void twoInvitesOfTheHigherIdGiveOneLink(int offsetMillis) {
    network.delaysAcceptors = true;
    TestMember offerer = first.id.compareTo(second.id) > 0 ? first : second;
    TestMember answerer = offerer.equals(first) ? second : first;
    String firstAnswer = createAnswer(offerer, answerer);
    String secondAnswer = createAnswer(offerer, answerer);

    network.schedule(100, () -> offerer.membership.completeInvite(firstAnswer, results::add));
    network.schedule(
        100 + offsetMillis, () -> offerer.membership.completeInvite(secondAnswer, results::add));
    network.runFor(30_000);

    assertThat(results).containsExactly(null, null);
    assertThat(TestNetwork.countComponents(network.members)).isOne();
  }

  @Test
  void inviteFailsUnlessThePeerConfirmsTheLink() {
    network.frameFilter = (sender, frame) -> !(sender.equals(second) && frame instanceof Hello);

    first.membership.completeInvite(createAnswer(first, second), results::add);
    network.runFor(Offer.MAX_TIMEOUT_MILLIS);

    assertThat(results).singleElement().asString().contains("no link");
    assertThat(first.getPeers()).isEmpty();
  }

  @Test
  void inviteExpiresByTheWallClock() {
    String answer = createAnswer(first, second);
    network.runFor(120_000);

    network.members.forEach(member -> member.wallOffsetMillis += 481_000);

    assertThatThrownBy(() -> first.membership.completeInvite(answer, results::add))
        .hasMessageContaining("expired");
    network.runFor(1000);
    assertThat(second.membership.getPendingHandshakeCount()).isZero();
  }

  @Test
  void contactWithAllInvitesOpenAcceptsALink() {
    TestMember contact = network.addMember(PUBLIC, LAPTOP);
    for (int offerCount = 0; offerCount < 64; offerCount++) {
      contact.membership.createInvite();
    }

    TestMember phone = network.addMember(CONE, PHONE);
    network.runFor(5000);

    assertThat(contact.getPeers()).containsExactly(phone.id);
  }

  @Test
  void inviteDialsAPrivateAddressDespiteExternalAddressesOfFormerNetworks() {
    TestMember contact = network.addMember(PUBLIC, LAPTOP);
    second.address = new InetSocketAddress("198.51.100.1", 7000);
    List<TestMember> phones = List.of(first, second);
    phones.forEach(phone -> phone.membership.addContact(contact.address));
    network.runFor(5000);
    contact.isRunning = false;
    phones.forEach(phone -> phone.membership.disconnect());
    first.lanAddresses.add(new InetSocketAddress("10.1.0.2", 7000));
    second.lanAddresses.add(new InetSocketAddress("10.2.0.2", 7000));
    phones.forEach(phone -> phone.membership.connect());
    first.transport.openedTickets.clear();

    first.membership.completeInvite(createAnswer(first, second), results::add);

    assertThat(first.transport.openedTickets.get(0).candidates())
        .contains(Candidate.createDirect(second.lanAddresses.get(0)));
  }
}
