package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.identity.DeviceClass.PHONE;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.discovery.ContactList;
import io.balticrelay.protocol.discovery.ContactRecord;
import io.balticrelay.protocol.overlay.LanState;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class LanEntryTest {
  private static final InetSocketAddress SITE_PREFIX_ADDRESS = createLanAddress(200);

  private final TestNetwork network = new TestNetwork(1);

  @Test
  void contactWithOneAddressInTheSitesPrefixIsAwaited() {
    TestMember contact = network.addMember(PUBLIC, LAPTOP);
    List<TestMember> phones = network.addMembers(2, CONE, PHONE, "crew");
    network.runFor(5000);
    ContactRecord record =
        ContactRecord.signRecord(
            contact, Long.MAX_VALUE, List.of(contact.address, SITE_PREFIX_ADDRESS), List.of(), 0);
    ContactList list = new ContactList(List.of(new ContactList.Entry(record, 0b11)));
    phones.forEach(phone -> phone.neighbors.forEach(link -> link.sendFrame(list)));
    network.runFor(1000);
    assertThat(phones)
        .allMatch(phone -> phone.membership.getKnownContacts().contains(SITE_PREFIX_ADDRESS));
    contact.isRunning = false;

    returnAtSite(phones);

    assertThat(getStates(phones)).allMatch(lan -> lan.mayReachFleet() && lan.isEntryPending());
  }

  @Test
  void unresolvedContactIsAwaited() {
    List<TestMember> phones = network.addMembers(2, CONE, PHONE, "crew");
    phones.forEach(phone -> phone.membership.setHasUnresolvedContact(true));

    returnAtSite(phones);

    assertThat(getStates(phones)).allMatch(lan -> lan.mayReachFleet() && lan.isEntryPending());
  }

  @Test
  void membersWithoutAContactAreLanOnlyAtOnce() {
    List<TestMember> phones = network.addMembers(2, CONE, PHONE, "crew");

    returnAtSite(phones);

    assertThat(getStates(phones))
        .allMatch(lan -> lan.isLanOnly() && !lan.mayReachFleet() && !lan.isEntryPending());
  }

  @Test
  void membersWhoseOnlyContactIsOnTheLanAreTheFleet() {
    List<TestMember> phones = network.addMembers(2, CONE, PHONE, "crew");
    phones.forEach(phone -> phone.membership.addContact(SITE_PREFIX_ADDRESS));

    returnAtSite(phones);

    assertThat(getStates(phones)).noneMatch(lan -> lan.isLanOnly() || lan.isEntryPending());
  }

  @Test
  void oneMembersUplinkCountsForItsLanUntilItIsLost() {
    TestMember contact = network.addMember(PUBLIC, LAPTOP);
    List<TestMember> phones = network.addMembers(10, CONE, PHONE, "crew");
    phones.forEach(phone -> phone.partition = 1);
    network.hasExtraRoute =
        (first, second) -> List.of(first, second).containsAll(List.of(contact, phones.get(0)));
    returnAtSite(phones);
    network.runFor(20_000);
    assertThat(getStates(phones)).noneMatch(lan -> lan.isLanOnly() || lan.isEntryPending());

    contact.isRunning = false;
    for (int stepIndex = 0; stepIndex < 3000; stepIndex++) {
      network.runFor(10);
      assertThat(getStates(phones)).noneMatch(lan -> lan.isLanOnly() && lan.mayReachFleet());
    }

    assertThat(getStates(phones)).allMatch(LanState::isLanOnly);
  }

  private void returnAtSite(List<TestMember> phones) {
    phones.forEach(phone -> phone.membership.disconnect());
    network.runFor(1000);
    for (int index = 0; index < phones.size(); index++) {
      phones.get(index).lanAddresses.add(createLanAddress(index + 1));
    }
    for (TestMember phone : phones) {
      phone.membership.connect();
      phones.forEach(other -> phone.membership.addLanContact(other.lanAddresses.get(0)));
    }
    network.runFor(4000);
    assertThat(phones).noneMatch(phone -> phone.getPeers().isEmpty());
  }

  private static List<LanState> getStates(List<TestMember> members) {
    return members.stream().map(member -> member.membership.getLanState()).toList();
  }

  private static InetSocketAddress createLanAddress(int hostIndex) {
    return new InetSocketAddress("192.168.1." + hostIndex, 7000);
  }
}
