package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.identity.DeviceClass.PHONE;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static io.balticrelay.protocol.overlay.NatType.SYMMETRIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.discovery.NetworkProblem;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Ticket;
import io.balticrelay.protocol.signaling.AddressReport;
import io.balticrelay.protocol.signaling.Answer;
import io.balticrelay.protocol.signaling.Endpoint;
import io.balticrelay.protocol.signaling.Offer;
import io.balticrelay.protocol.signaling.PunchRequest;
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

  @Test
  void probesPortsForAPendingTicketThatGetsNoRelay() {
    network.allowsPortProbes = true;
    network.addMembers(2, PUBLIC, LAPTOP).forEach(contact -> contact.transport.isRelayFull = true);
    TestMember laptop = network.addMember(CONE, LAPTOP, "alpha");
    network.runFor(5000);

    TestMember phone = network.addMember(SYMMETRIC, PHONE, "alpha");
    network.runFor(2000);

    assertThat(laptop.transport.probedHosts).containsExactly(phone.address.getAddress());
  }

  @ParameterizedTest
  @CsvSource({"true, true, 1", "true, false, 0", "false, true, 0"})
  void punchesForAPendingTicketOnlyIfBothEndsHaveCapacity(
      boolean hasConeCapacity, boolean hasSymmetricCapacity, int expectedPunchCount) {
    network.allowsPortProbes = true;
    network.addMembers(2, PUBLIC, LAPTOP).forEach(contact -> contact.transport.isRelayFull = true);
    TestMember laptop = network.addMember(CONE, LAPTOP, "alpha");
    laptop.transport.hasPunchCapacity = hasConeCapacity;
    network.runFor(5000);
    TestMember phone = network.addMember(SYMMETRIC, PHONE, "alpha");
    phone.transport.hasPunchCapacity = hasSymmetricCapacity;

    network.runFor(2000);

    assertThat(phone.transport.socketPunchCount).isEqualTo(expectedPunchCount);
    assertThat(laptop.transport.probedHosts).hasSize(expectedPunchCount);
  }

  @Test
  void probesPortsAtABoundedRateHoweverOftenThePeerAsks() {
    network.allowsPortProbes = true;
    network.addMembers(2, PUBLIC, LAPTOP);
    TestMember laptop = network.addMember(CONE, LAPTOP, "alpha");
    network.runFor(5000);
    TestMember phone = network.addMember(SYMMETRIC, PHONE, "alpha");
    network.runFor(2000);
    assertThat(laptop.transport.probedHosts).containsExactly(phone.address.getAddress());

    for (int index = 0; index < 100; index++) {
      phone.transport.injectFrame(laptop, new PunchRequest(PunchRequest.Step.PROBE));
      network.runFor(100);
    }

    assertThat(laptop.transport.probedHosts).hasSizeLessThanOrEqualTo(2);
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
}
