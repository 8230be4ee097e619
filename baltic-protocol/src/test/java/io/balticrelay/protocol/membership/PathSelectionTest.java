package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.identity.DeviceClass.PHONE;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static io.balticrelay.protocol.overlay.NatType.SYMMETRIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.discovery.NetworkProblem;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Ticket;
import io.balticrelay.protocol.signaling.AddressReport;
import io.balticrelay.protocol.signaling.Answer;
import io.balticrelay.protocol.signaling.Endpoint;
import io.balticrelay.protocol.signaling.Offer;
import io.balticrelay.protocol.signaling.Relay;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Candidates, relays and NAT types. */
class PathSelectionTest {
  private final TestNetwork network = new TestNetwork(1);

  private static InetSocketAddress parseAddress(String host) {
    return new InetSocketAddress(host, 7400);
  }

  private static List<Candidate> getLastCandidates(TestMember member) {
    List<Ticket> tickets = member.transport.openedTickets;
    return tickets.get(tickets.size() - 1).candidates();
  }

  /** Has {@code broker} forward to {@code target} an offer of a member that does not exist. */
  private void forwardOffer(TestMember broker, TestMember target, Endpoint endpoint) {
    PeerDescriptor offerer = new TestNetwork(2).addMember(CONE, PHONE).membership.getDescriptor();
    broker.transport.injectFrame(
        target, new Offer(7, offerer, target.id, Offer.Purpose.HIGH_PRIORITY, 0, 4000, endpoint));
    network.runFor(100);
  }

  @Test
  void relaysBetweenConeMembersLongBeforeTheirPunchTimesOut() {
    network.hasClientIsolation = true;
    network.addMember(PUBLIC, LAPTOP);
    List<TestMember> crew = network.addMembers(4, CONE, LAPTOP, "alpha");

    network.runFor(3000);

    assertThat(TestNetwork.countComponents(crew)).isOne();
    for (TestMember member : crew) {
      assertThat(member.getCounter("handshakes_timed_out")).isZero();
      assertThat(member.membership.getNatType()).isEqualTo(CONE);
      assertThat(member.membership.getNetworkProblems())
          .extracting(NetworkProblem::cause)
          .containsExactly(NetworkProblem.Cause.NO_DIRECT_PATH);
    }
  }

  /** The second hop's direct path and public relay would fail like the first's. */
  @Test
  void tunnelsAtOnceThroughABrokerThatIsItselfTunneled() {
    TestMember contact = network.addMember(PUBLIC, LAPTOP);
    network.addMembers(20, CONE, LAPTOP, "alpha");
    network.runFor(30_000);
    network.hasClientIsolation = true;
    TestMember phone = network.addMember(CONE, PHONE, "alpha");
    network.runFor(5000);
    contact.isRunning = false;
    ChannelId alpha = ChannelId.fromName("alpha");
    network.runFor(4000);
    phone.transport.reportsTunnels = true;
    int linkCount = phone.getPeers().size();

    phone.membership.requestSources(alpha, linkCount + 1);
    network.runFor(8 * TestNetwork.DELAY_MILLIS);

    assertThat(phone.getPeers()).hasSizeGreaterThan(linkCount);
  }

  @Test
  void keepsASurplusLinkUntilTheHandshakeThatItBrokersHasEnded() {
    network.addMember(PUBLIC, LAPTOP);
    network.addMembers(20, CONE, LAPTOP, "alpha");
    TestMember phone = network.addMember(CONE, PHONE, "alpha");
    network.runFor(5000);
    phone.membership.requestSources(ChannelId.fromName("alpha"), 12);
    network.runFor(5000);
    List<TestMember> brokers = phone.getPeers().stream().map(network::findMember).toList();

    for (int index = 0; index < brokers.size(); index++) {
      PeerDescriptor offerer =
          new PeerDescriptor(new MemberId(100 + index), PHONE, CONE, List.of());
      Endpoint endpoint = new Endpoint(List.of(), List.of(), null, false);
      brokers
          .get(index)
          .transport
          .injectFrame(
              phone,
              new Offer(index, offerer, phone.id, Offer.Purpose.TRANSIT, 0, 12_000, endpoint));
    }
    network.runFor(11_000);
    assertThat(phone.getCounter("links_released")).isZero();

    network.runFor(4000);
    assertThat(phone.getCounter("links_released")).isPositive();
  }

  @Test
  void opensAlmostNoRelayWhilePunchesSucceed() {
    TestMember contact = network.addMember(PUBLIC, LAPTOP);
    network.addMembers(20, CONE, LAPTOP, "alpha");

    network.runFor(60_000);

    // An answer that is lost with a transit connection looks like a failed punch.
    long handshakeCount =
        network.members.stream()
            .mapToLong(member -> member.getCounter("handshakes_completed"))
            .sum();
    assertThat(contact.getCounter("relays_opened")).isLessThanOrEqualTo(handshakeCount / 50);
  }

  @Test
  void usesItsOwnAddressOfTheRelayThatAnOfferNames() {
    TestMember contact = network.addMember(PUBLIC, LAPTOP);
    TestMember target = network.addMember(CONE, PHONE);
    network.runFor(5000);
    Relay relay = new Relay(contact.id, List.of(parseAddress("2001:db8::1")));

    forwardOffer(contact, target, new Endpoint(List.of(), List.of(), relay, false));

    assertThat(getLastCandidates(target))
        .containsExactly(new Candidate(Candidate.Kind.RELAY, contact.address));
  }

  @Test
  void leavesOutAddressesThatCannotBeThePeers() {
    TestMember contact = network.addMember(PUBLIC, LAPTOP);
    TestMember target = network.addMember(CONE, PHONE);
    network.runFor(5000);
    List<InetSocketAddress> local =
        List.of(
            parseAddress("169.254.0.9"),
            parseAddress("224.0.0.9"),
            parseAddress("0.0.0.0"),
            parseAddress("192.168.1.2"),
            parseAddress("2001:db8::2"));

    forwardOffer(
        contact, target, new Endpoint(List.of(parseAddress("198.51.100.1")), local, null, false));

    assertThat(getLastCandidates(target))
        .extracting(Candidate::address)
        .containsExactly(parseAddress("198.51.100.1"), parseAddress("2001:db8::2"));
  }

  /** The contact stays alive and proposes members, but passes no answer on. */
  @ParameterizedTest
  @CsvSource({"3, 60", "6, 300"})
  void pausesWhileItsBrokerCompletesNoHandshake(int contactCount, int laptopCount) {
    network.addMembers(contactCount, PUBLIC, LAPTOP);
    network.addMembers(laptopCount, CONE, LAPTOP, "alpha");
    network.runFor(30_000);
    TestMember phone = network.addMember(SYMMETRIC, PHONE, "alpha");
    network.frameFilter =
        (sender, frame) -> !(frame instanceof Answer answer && answer.target().equals(phone.id));

    int pendingSeconds = 0;
    for (int elapsedSeconds = 0; elapsedSeconds < 180; elapsedSeconds++) {
      network.runFor(1000);
      pendingSeconds = phone.membership.getPendingHandshakeCount() == 0 ? 0 : pendingSeconds + 1;
      assertThat(pendingSeconds).isLessThan(45);
    }
    network.frameFilter = (sender, frame) -> true;
    network.runFor(20_000);

    assertThat(phone.membership.getLinks()).anyMatch(link -> !link.channels().isEmpty());
  }

  /** Members on the other side of a partial partition keep offering links that cannot open. */
  @Test
  void pausesWhileTheOffersThatItAnswersOpenNoLink() {
    TestMember contact = network.addMember(PUBLIC, LAPTOP);
    TestMember target = network.addMember(CONE, LAPTOP);
    network.runFor(5000);

    int pendingSeconds = 0;
    for (int index = 0; index < 180; index++) {
      PeerDescriptor offerer =
          new PeerDescriptor(new MemberId(100 + index), PHONE, CONE, List.of());
      Endpoint endpoint = new Endpoint(List.of(), List.of(), null, false);
      contact.transport.injectFrame(
          target,
          new Offer(index, offerer, target.id, Offer.Purpose.HIGH_PRIORITY, 0, 12_000, endpoint));
      network.runFor(1000);
      pendingSeconds = target.membership.getPendingHandshakeCount() == 0 ? 0 : pendingSeconds + 1;
      assertThat(pendingSeconds).isLessThan(50);
    }

    assertThat(target.transport.openedTickets).hasSizeGreaterThan(120);
  }

  @ParameterizedTest
  @CsvSource({"0", "20", "1000"})
  void inviteSucceedsAsSoonAsAnotherTicketLinksItsEnds(int completionDelayMillis) {
    TestMember contact = network.addMember(PUBLIC, LAPTOP);
    TestMember inviter = network.addMember(CONE, PHONE, "alpha");
    TestMember invitee = network.addMember(CONE, PHONE, "alpha");
    String answer = invitee.membership.acceptInvite(inviter.membership.createInvite());
    network.runUntil(() -> contact.getCounter("offers_brokered") > 0, 1000);
    network.runFor(TestNetwork.DELAY_MILLIS + completionDelayMillis);
    List<String> results = new ArrayList<>();

    inviter.membership.completeInvite(answer, results::add);
    network.runFor(500);

    assertThat(results).singleElement().isNull();
    assertThat(inviter.getPeers()).contains(invitee.id);
  }

  @Test
  void inviteThatCannotLinkReportsWhy() {
    List<TestMember> contacts = network.addMembers(2, PUBLIC, LAPTOP);
    List<TestMember> phones = network.addMembers(2, SYMMETRIC, PHONE);
    network.runFor(5000);
    contacts.forEach(contact -> contact.isRunning = false);
    phones.forEach(phone -> phone.membership.disconnect());
    phones.forEach(phone -> phone.membership.connect());
    Membership inviter = phones.get(0).membership;
    List<String> results = new ArrayList<>();

    inviter.completeInvite(
        phones.get(1).membership.acceptInvite(inviter.createInvite()), results::add);
    network.runFor(Offer.MAX_TIMEOUT_MILLIS);

    assertThat(results).singleElement().asString().contains("symmetric NAT");
    assertThat(inviter.getPendingHandshakeCount()).isZero();
    assertThat(inviter.getNetworkProblems())
        .contains(
            new NetworkProblem(NetworkProblem.Cause.INVITE_FAILED, List.of(), results.get(0)));
  }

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
    String[] ports = observedPorts.split(" ", -1);
    network.frameFilter = (sender, frame) -> !(frame instanceof AddressReport);
    List<TestMember> observers = network.addMembers(ports.length, PUBLIC, LAPTOP);
    TestMember member = network.addMember(CONE, LAPTOP);
    network.runFor(10_000);
    assertThat(member.getPeers()).hasSameSizeAs(observers);

    network.frameFilter = (sender, frame) -> true;
    for (int index = 0; index < ports.length; index++) {
      InetSocketAddress observed =
          new InetSocketAddress(member.address.getAddress(), Integer.parseInt(ports[index]));
      observers.get(index).transport.injectFrame(member, new AddressReport(observed));
      network.runFor(100);
    }

    assertThat(member.membership.getNatType()).isEqualTo(expectedType);
  }

  /** A joiner that has assumed a direct path reports the address that the ticket has named. */
  @Test
  void takesNoRelayedPeerForAnObserver() {
    TestMember contact = network.addMember(PUBLIC, LAPTOP);
    TestMember laptop = network.addMember(CONE, LAPTOP);
    TestMember phone = network.addMember(SYMMETRIC, PHONE);
    network.runFor(20_000);
    assertThat(phone.membership.getNatType()).isEqualTo(SYMMETRIC);

    AddressReport report = new AddressReport(new InetSocketAddress(phone.address.getAddress(), 9));
    contact.transport.injectFrame(phone, report);
    laptop.transport.injectFrame(phone, report);
    network.runFor(100);

    assertThat(phone.membership.getNatType()).isEqualTo(SYMMETRIC);
  }
}
