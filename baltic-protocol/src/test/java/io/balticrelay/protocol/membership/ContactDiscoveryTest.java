package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.identity.DeviceClass.PHONE;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.discovery.ContactList;
import io.balticrelay.protocol.discovery.ContactRecord;
import io.balticrelay.protocol.discovery.NetworkProblem;
import io.balticrelay.protocol.discovery.ReachabilityRequest;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.port.Authenticator;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.WireWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Contact records and reachability, with correct and with faulty members. */
class ContactDiscoveryTest {
  private static final long HIGH_SEQUENCE = 1L << 40;

  private final TestNetwork network = new TestNetwork(1);

  /** Returns an address that no member has. */
  private static InetSocketAddress createForeignAddress(int index) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 50_000 + index);
  }

  private static ContactList createList(
      Authenticator signer, long sequence, InetSocketAddress address) {
    ContactRecord record =
        ContactRecord.signRecord(
            signer, sequence, List.of(address), List.of(ChannelId.fromName("alpha")), 0);
    return new ContactList(List.of(new ContactList.Entry(record, 1)));
  }

  private static void sendToNeighbors(TestMember sender, Frame frame) {
    sender.neighbors.forEach(neighbor -> neighbor.sendFrame(frame));
  }

  private List<TestMember> addPhones(int count, TestMember onlyContact) {
    List<TestMember> phones = network.addMembers(count, CONE, PHONE, "alpha");
    for (TestMember phone : phones) {
      phone.setContacts(onlyContact);
      phone.start();
    }
    return phones;
  }

  @Test
  void memberThatSignsForeignAddressesNeitherDisplacesContactsNorCausesDials() {
    List<TestMember> contacts = network.addMembers(9, PUBLIC, LAPTOP);
    List<TestMember> phones = addPhones(20, contacts.get(0));
    TestMember faulty = network.addMember(CONE, LAPTOP, "alpha");
    network.runFor(90_000);

    for (int index = 0; index < 200; index++) {
      sendToNeighbors(
          faulty, createList(faulty, HIGH_SEQUENCE + index, createForeignAddress(index)));
      network.runFor(1000);
    }
    contacts.get(0).isRunning = false;
    phones.forEach(TestMember::start);
    network.runFor(5000);

    for (TestMember phone : phones) {
      assertThat(phone.getPeers()).isNotEmpty();
      assertThat(phone.membership.getKnownContacts())
          .containsExactlyInAnyOrderElementsOf(
              contacts.stream().map(contact -> contact.address).toList());
    }
    assertThat(network.dialedAddresses).allMatch(address -> address.getPort() < 50_000);
  }

  @Test
  void ignoresRecordWithAnotherMembersSignature() {
    TestMember contact = network.addMember(PUBLIC, LAPTOP);
    List<TestMember> phones = addPhones(2, contact);
    network.runFor(10_000);
    ContactRecord genuine =
        createList(contact, HIGH_SEQUENCE, createForeignAddress(0)).entries().get(0).record();
    ByteString unsigned =
        genuine.encoded().substring(0, genuine.encoded().size() - Credential.SIGNATURE_BYTES);
    ByteString own =
        createList(phones.get(0), HIGH_SEQUENCE, createForeignAddress(0))
            .entries()
            .get(0)
            .record()
            .encoded();
    ContactRecord forged =
        new ContactRecord(
            contact.id,
            HIGH_SEQUENCE,
            genuine.addresses(),
            genuine.channels(),
            0,
            unsigned.concat(own.substring(unsigned.size())));

    sendToNeighbors(phones.get(0), new ContactList(List.of(new ContactList.Entry(forged, 1))));
    network.runFor(30_000);
    assertThat(phones.get(1).membership.getKnownContacts()).containsExactly(contact.address);

    sendToNeighbors(phones.get(0), new ContactList(List.of(new ContactList.Entry(genuine, 1))));
    network.runFor(2 * TestNetwork.DELAY_MILLIS - 1);
    assertThat(phones.get(1).membership.getKnownContacts()).contains(createForeignAddress(0));
  }

  @Test
  void replayedRecordsOfFormerContactsEvictNoVerifiedContact() {
    List<TestMember> contacts = network.addMembers(3, PUBLIC, LAPTOP);
    List<TestMember> phones = network.addMembers(2, CONE, PHONE, "alpha");
    network.runFor(10_000);
    List<TestMember> formerContacts = new TestNetwork(2).addMembers(400, CONE, LAPTOP);

    for (int index = 0; index < formerContacts.size(); index++) {
      phones
          .get(0)
          .transport
          .injectFrame(
              phones.get(1), createList(formerContacts.get(index), 1, createForeignAddress(index)));
      network.runFor(200);
    }
    TestMember phone = phones.get(1);
    phone.setContacts();
    phone.start();
    network.runFor(3000);

    assertThat(phone.membership.getKnownContacts())
        .hasSize(128)
        .containsAll(contacts.stream().map(contact -> contact.address).toList());
    assertThat(phone.getPeers()).isNotEmpty();
  }

  @Test
  void recordOfContactWithEmptyDiskAndEarlierClockReplacesItsOldOne() {
    TestMember contact = network.addMember(PUBLIC, LAPTOP);
    TestMember moved = network.addMember(PUBLIC, LAPTOP);
    moved.wallOffsetMillis = 1_000_000_000;
    moved.start();
    List<TestMember> phones = addPhones(30, contact);
    network.runFor(60_000);

    moved.state.clear();
    moved.wallOffsetMillis = 0;
    moved.portOffset = 5000;
    moved.start();
    network.runFor(30_000);

    InetSocketAddress expected =
        new InetSocketAddress(moved.address.getAddress(), moved.address.getPort() + 5000);
    assertThat(phones).allMatch(phone -> phone.membership.getKnownContacts().contains(expected));
  }

  @Test
  void joinsThroughContactThatRelease010Stored() {
    TestMember contact = network.addMember(PUBLIC, LAPTOP);
    TestMember phone = network.addMember(CONE, PHONE);
    phone.state.put(
        "contacts",
        WireWriter.encodeValue(
            writer -> {
              writer.writeBytes(new byte[] {1, 2}); // The format, and the number of entries.
              for (InetSocketAddress address : List.of(contact.address, createForeignAddress(0))) {
                writer.writeAddress(address);
                writer.writeLong(contact.id.value());
                writer.writeBytes(new byte[] {1, 0, 1}); // A laptop, public, with one channel.
                writer.writeLong(7);
                writer.writeVarint(3600);
              }
            }));

    phone.setContacts();
    phone.start();
    network.runFor(2000);

    assertThat(phone.getPeers()).containsExactly(contact.id);
  }

  /** The test network translates no address of a cone member, like a stateful firewall. */
  @Test
  void onlyTheLaptopThatAFreshPortReachesBecomesPublic() {
    TestMember contact = network.addMember(PUBLIC, LAPTOP);
    TestMember firewalled = network.addMember(CONE, LAPTOP);
    TestMember reachable = network.addMember(PUBLIC, LAPTOP);
    network.members.forEach(TestMember::startWithUnknownReachability);

    network.runFor(5000);

    for (int elapsedSeconds = 0; elapsedSeconds < 600; elapsedSeconds++) {
      assertThat(List.of(contact, firewalled, reachable))
          .extracting(member -> member.membership.getNatType())
          .containsExactly(PUBLIC, CONE, PUBLIC);
      network.runFor(1000);
    }
  }

  @Test
  void contactWhoseRequestsForAProofWereLostRepeatsThemWhenItIsDialed() {
    TestMember contact = network.addMember(PUBLIC, LAPTOP);
    network.addMember(CONE, PHONE);
    network.frameFilter = (sender, frame) -> !(frame instanceof ReachabilityRequest);
    contact.startWithUnknownReachability();
    network.runFor(400_000);
    network.frameFilter = (sender, frame) -> true;
    assertThat(contact.membership.getNatType()).isEqualTo(CONE);

    network.addMember(CONE, PHONE);
    network.runFor(2000);

    assertThat(contact.membership.getNatType()).isEqualTo(PUBLIC);
  }

  @Test
  void memberWithdrawsItsRecordWhenItsProofExpires() {
    TestMember contact = network.addMember(PUBLIC, LAPTOP);
    TestMember phone = network.addMember(CONE, PHONE);
    TestMember laptop = network.addMember(PUBLIC, LAPTOP);
    laptop.startWithUnknownReachability();
    network.runFor(30_000);
    assertThat(phone.membership.getKnownContacts()).contains(laptop.address);

    network.frameFilter = (sender, frame) -> !(frame instanceof ReachabilityRequest);
    network.runFor(200_000);

    assertThat(laptop.membership.getNatType()).isEqualTo(CONE);
    assertThat(phone.membership.getKnownContacts()).containsExactly(contact.address);
  }

  @Test
  void reportsSilentContactUntilItResponds() {
    TestMember contact = network.addMember(PUBLIC, LAPTOP);
    contact.isRunning = false;
    TestMember phone = network.addMember(CONE, PHONE);

    network.runFor(5000);
    assertThat(phone.membership.getNetworkProblems())
        .containsExactly(
            new NetworkProblem(NetworkProblem.Cause.NO_RESPONSE, List.of(contact.address), ""));

    contact.start();
    network.runFor(10_000);
    assertThat(phone.membership.getNetworkProblems()).isEmpty();
  }
}
