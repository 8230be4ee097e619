package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.identity.DeviceClass.PHONE;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.MemberId;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 4 where a route appears without any local event. */
class ContactSearchTest {
  private static final int ISOLATION_TIMEOUT_MILLIS = 30_000;

  private final TestNetwork network = new TestNetwork(1);
  private final TestMember contact = network.addMember(PUBLIC, LAPTOP);

  private void waitUntilConnected(List<TestMember> members) {
    for (int elapsedMillis = 0;
        elapsedMillis < ISOLATION_TIMEOUT_MILLIS && TestNetwork.countComponents(members) > 1;
        elapsedMillis += 100) {
      network.runFor(100);
    }
    assertThat(TestNetwork.countComponents(members)).as("components after 30 s").isOne();
  }

  /** Returns one of {@code phones} that is neither a root nor the neighbor of one. */
  private static TestMember findDistantPhone(List<TestMember> phones) {
    Set<MemberId> roots =
        Scopes.DIRECTORIES.stream()
            .map(phones.get(0).membership::getRoot)
            .collect(Collectors.toSet());
    return phones.stream()
        .filter(
            phone ->
                !roots.contains(phone.id) && phone.getPeers().stream().noneMatch(roots::contains))
        .findFirst()
        .orElseThrow();
  }

  private void addRouteToContact(TestMember phone) {
    network.hasExtraRoute = (first, second) -> first.equals(phone) && second.equals(contact);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void islandMergesThroughAnyMemberThatGetsARoute(int publicMemberCount) {
    network.addMembers(publicMemberCount, PUBLIC, LAPTOP);
    List<TestMember> phones = network.addMembers(60, CONE, PHONE);
    network.runFor(60_000);
    contact.partition = 1;
    network.runFor(100_000);

    addRouteToContact(findDistantPhone(phones));

    waitUntilConnected(network.members);
  }

  @Test
  void islandMergesThroughAContactThatIsOnlyLearned() {
    List<TestMember> phones = network.addMembers(60, CONE, PHONE);
    network.runFor(60_000);
    phones.forEach(phone -> phone.membership.removeContact(contact.address));
    contact.partition = 1;
    network.runFor(100_000);

    addRouteToContact(findDistantPhone(phones));

    waitUntilConnected(network.members);
  }

  @Test
  void memberWithLinksDialsAnAddressThatOnlyItHasResolved() {
    List<TestMember> phones = network.addMembers(60, CONE, PHONE);
    network.runFor(60_000);
    TestMember moved = network.addMember(PUBLIC, LAPTOP);
    moved.setContacts();
    moved.start();
    network.runFor(10_000);
    assertThat(moved.getPeers()).isEmpty();

    findDistantPhone(phones).membership.addContact(moved.address);

    waitUntilConnected(network.members);
  }

  @Test
  void phonesStopDialingOnceTheContactReplies() {
    List<TestMember> phones = network.addMembers(60, CONE, PHONE);
    network.runFor(60_000);
    contact.partition = 1;
    network.runFor(60_000);
    contact.partition = 0;
    network.runFor(60_000);
    TestMember phone = findDistantPhone(phones);
    long dialCount = phone.getCounter("contact_dials");

    network.runFor(60_000);

    assertThat(phone.getCounter("contact_dials")).isEqualTo(dialCount);
    assertThat(phone.membership.getNetworkProblems()).isEmpty();
  }

  @Test
  void phonesBackOffFromAContactThatOnlyTheRootsCannotReach() {
    List<TestMember> laptops = network.addMembers(3, CONE, LAPTOP);
    List<TestMember> phones = network.addMembers(60, CONE, PHONE);
    network.runFor(60_000);
    network.dropsHandshakes = (first, second) -> laptops.contains(first) && second.equals(contact);
    contact.start();
    network.runFor(600_000);
    TestMember phone = findDistantPhone(phones);
    long dialCount = phone.getCounter("contact_dials");

    network.runFor(600_000);

    assertThat(phone.getCounter("contact_dials") - dialCount).isBetween(1L, 2L);
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 55, 70, 85})
  void phoneWithManyDeadContactsEntersAfterAnOutage(int outageSeconds) {
    TestMember phone = network.addMember(CONE, PHONE);
    for (int index = 0; index < 127; index++) {
      phone.membership.addContact(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), 50_000 + index));
    }
    // The live contact has never replied, so only the cycle through all contacts finds it.
    phone.partition = 1;
    network.runFor(1000L * outageSeconds);

    phone.partition = 0;

    waitUntilConnected(network.members);
  }

  @ParameterizedTest
  @ValueSource(ints = {145, 170, 195, 220})
  void followersLinkAfterALongLossOfHandshakes(int faultSeconds) {
    List<TestMember> followers = network.addMembers(2, CONE, PHONE, "alpha");
    network.dropsHandshakes = (first, second) -> followers.containsAll(List.of(first, second));
    network.runFor(1000L * faultSeconds);
    assertThat(TestNetwork.countComponents(followers)).isEqualTo(2);

    network.dropsHandshakes = (first, second) -> false;

    waitUntilConnected(followers);
  }
}
