package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.identity.DeviceClass.PHONE;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.discovery.ContactList;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.signaling.Answer;
import io.balticrelay.protocol.signaling.Offer;
import io.balticrelay.testing.ExpectedFailure;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 4 where a member has had a reply from a contact, or has left its probes to others. */
class ContactComparisonTest {
  private static final int ISOLATION_TIMEOUT_MILLIS = 30_000;
  private static final InetSocketAddress FLOATING_ADDRESS =
      new InetSocketAddress("198.51.100.10", 7400);

  private final TestNetwork network = new TestNetwork(1);

  private void assertComponentCountAfter(int durationMillis, int expectedCount) {
    network.runFor(durationMillis);
    assertThat(TestNetwork.countComponents(network.members)).isEqualTo(expectedCount);
  }

  /** Returns a public laptop, and members that are configured with it alone. */
  private List<TestMember> addGroup(int partition, int laptopCount, int phoneCount) {
    List<TestMember> group = new ArrayList<>(List.of(network.addMember(PUBLIC, LAPTOP, "crew")));
    group.addAll(network.addMembers(laptopCount, CONE, LAPTOP, "crew"));
    group.addAll(network.addMembers(phoneCount, CONE, PHONE, "crew"));
    for (TestMember member : group) {
      member.partition = partition;
      member.setContacts(group.get(0));
      member.start();
    }
    return group;
  }

  private static void connectLan(List<TestMember> members) {
    for (int index = 0; index < members.size(); index++) {
      members.get(index).lanAddresses.add(new InetSocketAddress("192.168.1." + (index + 1), 7000));
    }
  }

  private static void announceAddresses(List<TestMember> members) {
    for (TestMember member : members) {
      members.forEach(other -> member.membership.addLanContact(other.lanAddresses.get(0)));
    }
  }

  @Test
  void joinerMergesTheGroupsOfItsTwoContacts() {
    addGroup(0, 60, 0);
    TestMember second = addGroup(0, 1, 0).get(0);
    assertComponentCountAfter(20_000, 2);
    // The second contact replies with its roots, and its group gets no link from the join.
    long startMillis = network.getTimeMillis();
    second.queueMillis = 300;
    network.frameFilter =
        (sender, frame) ->
            !(frame instanceof ContactList)
                && !(sender.equals(second)
                    && network.getTimeMillis() < startMillis + 5000
                    && (frame instanceof Offer
                        || frame instanceof Answer
                        || (frame instanceof RootList
                            && network.getTimeMillis() > startMillis + 1000)));

    network.addMember(CONE, PHONE, "crew");

    assertComponentCountAfter(ISOLATION_TIMEOUT_MILLIS, 1);
  }

  @Test
  void phoneRedialsAContactThatTheRootsOfItsSiteDoNotKnow() {
    List<TestMember> office = addGroup(1, 0, 1);
    List<TestMember> site = addGroup(2, 1, 1);
    TestMember phone = site.get(2);
    network.frameFilter = (sender, frame) -> !(frame instanceof ContactList);
    network.hasExtraRoute = (first, second) -> first.equals(phone);
    phone.membership.addContact(office.get(0).address);
    assertComponentCountAfter(60_000, 1);
    network.hasExtraRoute = (first, second) -> false;
    assertComponentCountAfter(60_000, 2);

    network.hasExtraRoute = (first, second) -> first.equals(phone);

    assertComponentCountAfter(ISOLATION_TIMEOUT_MILLIS, 1);
  }

  @Test
  void outageEndsTheBackoffOfAContactThatARootReports() {
    // A public phone is no root, so the roots can be moved to a site without it.
    network.addMember(PUBLIC, PHONE, "crew");
    network.addMembers(10, CONE, LAPTOP, "crew");
    TestMember server = network.addMember(PUBLIC, PHONE, "crew");
    TestMember phone = network.addMember(CONE, PHONE, "crew");
    network.runFor(20_000);
    Scopes.DIRECTORIES.forEach(
        scope -> network.findMember(phone.membership.getRoot(scope)).partition = 2);
    server.partition = 2;
    phone.partition = 2;
    network.hasExtraRoute = (first, second) -> first.equals(phone);
    assertComponentCountAfter(400_000, 1);
    network.hasExtraRoute = (first, second) -> false;
    assertComponentCountAfter(40_000, 2);

    network.hasExtraRoute = (first, second) -> first.equals(phone);

    assertComponentCountAfter(ISOLATION_TIMEOUT_MILLIS, 1);
  }

  private TestMember moveFloatingAddress(TestMember oldContact) {
    oldContact.address = new InetSocketAddress("198.51.100.11", 7400);
    TestMember newContact = network.addMember(PUBLIC, LAPTOP, "crew");
    newContact.address = FLOATING_ADDRESS;
    newContact.setContacts();
    newContact.start();
    return newContact;
  }

  @Test
  void replacedContactDialsItsFormerAddress() {
    TestMember oldContact = network.addMember(PUBLIC, LAPTOP, "crew");
    oldContact.address = FLOATING_ADDRESS;
    oldContact.setContacts(oldContact);
    oldContact.start();
    network.runFor(20_000);
    assertThat(oldContact.membership.getKnownContacts()).isEmpty();

    moveFloatingAddress(oldContact);

    assertComponentCountAfter(ISOLATION_TIMEOUT_MILLIS, 1);
  }

  @Test
  void neighborsOfAReplacedContactDialTheAddressThatItHasWithdrawn() {
    TestMember oldContact = network.addMember(PUBLIC, LAPTOP, "crew");
    oldContact.address = FLOATING_ADDRESS;
    oldContact.start();
    network.addMember(CONE, PHONE, "crew");
    assertComponentCountAfter(20_000, 1);
    // The neighbor's link is on the LAN from now on, and survives the move.
    connectLan(network.members);
    oldContact.lanAddresses.add(FLOATING_ADDRESS);
    network.runFor(20_000);

    oldContact.lanAddresses.remove(FLOATING_ADDRESS);
    moveFloatingAddress(oldContact);

    assertComponentCountAfter(ISOLATION_TIMEOUT_MILLIS, 1);
  }

  @Test
  void smallComponentMergesThroughALearnedContactWhileOthersReply() {
    assertMergeThroughLearnedContact(0);
  }

  @Test
  @ExpectedFailure(
      bug = "the roots of a large component do not report a silent contact that is only learned",
      failurePattern = "expected: 1 but was: 2")
  void largeComponentMergesThroughALearnedContactWhileOthersReply() {
    assertMergeThroughLearnedContact(100);
  }

  private void assertMergeThroughLearnedContact(int laptopCount) {
    TestMember remote = network.addMember(PUBLIC, LAPTOP, "crew");
    network.addMembers(12, PUBLIC, LAPTOP, "crew");
    network.addMembers(laptopCount, CONE, LAPTOP, "crew");
    List<TestMember> phones = network.addMembers(6, CONE, PHONE, "crew");
    network.runFor(60_000);
    network.members.forEach(member -> member.membership.removeContact(remote.address));
    remote.partition = 1;
    network.runFor(100_000);
    // The public members dial all contacts, so only a phone that is no backup prober gets a route.
    List<MemberId> roots =
        Scopes.DIRECTORIES.stream().map(phones.get(0).membership::getRoot).toList();
    TestMember phone =
        phones.stream()
            .filter(
                each ->
                    each.getPeers().stream().noneMatch(roots::contains)
                        || each.getPeers().stream()
                            .anyMatch(peer -> network.findMember(peer).natType == PUBLIC))
            .findFirst()
            .orElseThrow();

    network.hasExtraRoute = (first, second) -> first.equals(phone);

    assertComponentCountAfter(ISOLATION_TIMEOUT_MILLIS, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void groupsOnOneLanMergeThroughTheirMembersWithTheHighestIds(boolean hasMetBefore) {
    List<List<TestMember>> groups =
        List.of(addGroup(1, 0, 5).subList(1, 6), addGroup(2, 0, 5).subList(1, 6));
    connectLan(groups.stream().flatMap(List::stream).toList());
    groups.forEach(ContactComparisonTest::announceAddresses);
    assertComponentCountAfter(60_000, 2);
    List<TestMember> pair =
        groups.stream()
            .map(group -> group.stream().max(Comparator.comparing(each -> each.id)).orElseThrow())
            .toList();
    if (hasMetBefore) {
      network.hasExtraRoute = (first, second) -> pair.containsAll(List.of(first, second));
      announceAddresses(pair);
      assertComponentCountAfter(60_000, 1);
      network.hasExtraRoute = (first, second) -> false;
      assertComponentCountAfter(40_000, 2);
    } else {
      announceAddresses(pair);
    }

    network.hasExtraRoute = (first, second) -> pair.containsAll(List.of(first, second));

    assertComponentCountAfter(ISOLATION_TIMEOUT_MILLIS, 1);
  }

  @Test
  void proberDialsFortyLanContactsWithinTheIsolationTimeout() {
    List<TestMember> phones = addGroup(1, 0, 5).subList(1, 6);
    connectLan(phones);
    announceAddresses(phones);
    network.runFor(20_000);
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      addresses.add(new InetSocketAddress("192.168.1." + (100 + index), 7000));
    }
    phones.forEach(phone -> addresses.forEach(phone.membership::addLanContact));
    network.runFor(600_000);
    network.dialedAddresses.clear();

    network.runFor(25_000);

    assertThat(network.dialedAddresses).containsAll(addresses);
  }

  @Test
  void returnAddsNoDialOfContactsInTheSameComponent() {
    network.addMembers(8, PUBLIC, LAPTOP, "crew");
    network.addMembers(30, CONE, LAPTOP, "crew");
    network.runFor(60_000);
    List<TestMember> phones = network.addMembers(10, CONE, PHONE, "crew");

    network.runFor(120_000);

    assertThat(phones)
        .as("the phones that dial only in the first round; a root's neighbor also probes")
        .filteredOn(phone -> phone.getCounter("contact_dials") == 4)
        .hasSizeGreaterThan(5);
  }

  @Test
  void firstDialOfAReportedContactSendsNoHandshake() {
    TestMember dead = network.addMember(PUBLIC, LAPTOP);
    network.addMembers(20, CONE, LAPTOP);
    network.runFor(20_000);
    List<TestMember> phones = network.addMembers(30, CONE, PHONE);
    network.runFor(60_000);
    List<Long> dialCounts = phones.stream().map(each -> each.getCounter("contact_dials")).toList();

    dead.isRunning = false;
    network.runFor(60_000);

    assertThat(phones)
        .allMatch(phone -> phone.transport.silentDialCount > 0)
        .as("the phones with only small dials; the roots' neighbors dial before the report")
        .filteredOn(
            phone ->
                phone.getCounter("contact_dials") - dialCounts.get(phones.indexOf(phone))
                    == phone.transport.silentDialCount)
        .hasSizeGreaterThan(phones.size() / 3);
  }

  @Test
  void isolatedMemberSendsFewHandshakesAndStillFindsTheOnlyLiveContact() {
    List<TestMember> contacts = network.addMembers(60, PUBLIC, LAPTOP);
    TestMember phone = network.addMember(CONE, PHONE);
    network.runFor(20_000);
    contacts.forEach(contact -> contact.isRunning = false);
    network.runFor(60_000);
    long fullCount = phone.getCounter("contact_dials") - phone.transport.silentDialCount;

    network.runFor(60_000);

    assertThat(phone.getCounter("contact_dials") - phone.transport.silentDialCount - fullCount)
        .isBetween(20L, 50L);
    contacts.get(30).start();
    network.runFor(ISOLATION_TIMEOUT_MILLIS);
    assertThat(phone.getPeers()).isNotEmpty();
  }

  @Test
  void largeComponentDialsADeadContactAtHalfTheRate() {
    TestMember dead = network.addMembers(2, PUBLIC, LAPTOP).get(0);
    network.addMembers(40, CONE, LAPTOP);
    List<TestMember> phones = network.addMembers(100, CONE, PHONE);
    network.runFor(60_000);
    dead.isRunning = false;
    network.runFor(60_000);
    long[] dialCounts =
        phones.stream().mapToLong(phone -> phone.getCounter("contact_dials")).toArray();

    network.runFor(60_000);

    Arrays.setAll(
        dialCounts, index -> phones.get(index).getCounter("contact_dials") - dialCounts[index]);
    Arrays.sort(dialCounts);
    assertThat(dialCounts[0]).as("the fewest dials in a minute").isGreaterThanOrEqualTo(3);
    assertThat(dialCounts[50])
        .as("the median; the roots' neighbors also probe")
        .isLessThanOrEqualTo(4);
  }
}
