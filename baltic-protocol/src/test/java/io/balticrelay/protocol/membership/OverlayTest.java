package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.identity.DeviceClass.PHONE;
import static io.balticrelay.protocol.membership.TestNetwork.countComponents;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static io.balticrelay.protocol.overlay.NatType.SYMMETRIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.overlay.Neighbor;
import io.balticrelay.protocol.signaling.Offer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OverlayTest {
  private static final int ISOLATION_LIMIT_MILLIS = 30_000;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void connectsSimultaneousJoinersOfOneContact(long seed) {
    TestNetwork network = new TestNetwork(seed);
    network.addMember(PUBLIC, LAPTOP);
    List<TestMember> followers = network.addMembers(200, CONE, PHONE, "alpha");
    network.runFor(ISOLATION_LIMIT_MILLIS);
    assertThat(countComponents(network.members)).isOne();
    assertThat(countComponents(followers)).isOne();
    assertThat(followers).allMatch(member -> member.getPeers().size() >= 3);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void mergesHalvesAfterPartitionAndThenStopsChangingLinks(long seed) {
    TestNetwork network = new TestNetwork(seed);
    network.addMembers(2, PUBLIC, LAPTOP);
    List<TestMember> alpha = network.addMembers(20, CONE, PHONE, "alpha");
    List<TestMember> bravo = network.addMembers(20, CONE, PHONE, "bravo");
    network.runFor(60_000);
    network.members.forEach(member -> member.partition = member.address.getPort() % 2);
    network.runFor(300_000);
    network.members.forEach(member -> member.partition = 0);
    network.runFor(ISOLATION_LIMIT_MILLIS);
    assertThat(List.of(network.members, alpha, bravo))
        .allMatch(group -> countComponents(group) == 1);

    network.runFor(600_000);
    long offerCount = network.sumCounter("offers_sent");
    network.runFor(60_000);
    assertThat(network.sumCounter("offers_sent") - offerCount).isLessThan(network.members.size());
    assertThat(List.of(network.members, alpha, bravo))
        .allMatch(group -> countComponents(group) == 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void findsRareChannelWithEveryContactDead(long seed) {
    TestNetwork network = new TestNetwork(seed);
    TestMember contact = network.addMember(PUBLIC, LAPTOP);
    List<TestMember> members = network.addMembers(300, CONE, LAPTOP);
    network.runFor(60_000);
    contact.isRunning = false;
    List<TestMember> crew = List.of(members.get(3), members.get(150), members.get(290));
    crew.forEach(
        member -> member.membership.setCarriedChannels(List.of(ChannelId.fromName("rare"))));
    network.runFor(ISOLATION_LIMIT_MILLIS);
    assertThat(countComponents(crew)).isOne();
  }

  /** Each half of the channel is large enough to meet its targets, and only one has a contact. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void mergesAChannelThroughItsContactsWhenSearchesAreLost(long seed) {
    TestNetwork network = new TestNetwork(seed);
    network.addMembers(20, PUBLIC, LAPTOP);
    List<TestMember> alpha = new ArrayList<>(network.addMembers(1, PUBLIC, LAPTOP, "alpha"));
    alpha.addAll(network.addMembers(16, CONE, PHONE, "alpha"));
    network.runFor(60_000);
    network.members.forEach(member -> member.partition = member.address.getPort() % 2);
    network.runFor(120_000);
    assertThat(countComponents(alpha)).isEqualTo(2);

    network.frameFilter = (sender, frame) -> !(frame instanceof Search);
    network.members.forEach(member -> member.partition = 0);
    network.runFor(10_000);

    assertThat(countComponents(alpha)).isOne();
  }

  /**
   * The proposed laptops leave while the join is on its way, and offers to the contact are lost.
   */
  @Test
  void stopsOfferingToProposalsThatTheContactCanNoLongerReach() {
    TestNetwork network = new TestNetwork(1);
    network.addMember(PUBLIC, LAPTOP);
    List<TestMember> laptops = network.addMembers(6, CONE, LAPTOP, "alpha");
    network.runFor(20_000);
    network.frameFilter =
        (sender, frame) ->
            !(frame instanceof Offer offer && offer.target().equals(network.members.get(0).id));
    TestMember joiner = network.addMember(CONE, PHONE, "alpha");
    network.runFor(5 * TestNetwork.DELAY_MILLIS / 2);
    laptops.forEach(laptop -> laptop.membership.disconnect());

    network.runFor(60_000);

    assertThat(joiner.getCounter("handshakes_refused")).isBetween(1L, (long) laptops.size());
  }

  /** Their neighbors list them for 12 s more. */
  @ParameterizedTest
  @CsvSource({"20, 20, 100", "3, 9, 150"})
  void sendsFewOffersToMembersThatHaveDied(int survivorCount, int deadCount, int maxRefusalCount) {
    TestNetwork network = new TestNetwork(1);
    network.addMember(PUBLIC, LAPTOP);
    List<TestMember> laptops = network.addMembers(deadCount + survivorCount, CONE, LAPTOP, "alpha");
    network.runFor(60_000);
    long refusalCount = network.sumCounter("offers_refused_as_broker");

    laptops.subList(0, deadCount).forEach(laptop -> laptop.isRunning = false);
    network.runFor(30_000);

    assertThat(network.sumCounter("offers_refused_as_broker") - refusalCount)
        .isLessThan(maxRefusalCount);
    assertThat(countComponents(laptops.subList(deadCount, laptops.size()))).isOne();
  }

  @Test
  void repeatsTheSearchesOfManyChannelsInSharedFrames() {
    TestNetwork network = new TestNetwork(1);
    network.addMember(PUBLIC, LAPTOP);
    network.addMembers(10, CONE, LAPTOP);
    TestMember phone = network.addMember(CONE, PHONE);
    network.runFor(20_000);
    network.frameFilter = (sender, frame) -> !(frame instanceof SearchReply);
    List<ChannelId> channels = new ArrayList<>();

    for (int index = 0; index < 50; index++) {
      channels.add(ChannelId.fromName("crew" + index));
      phone.membership.setCarriedChannels(channels);
      network.runFor(100);
    }

    // At each of the two directories: one search for each new channel, and two retries a second.
    assertThat(phone.getCounter("searches_sent")).isBetween(100L, 2L * (50 + 10));
  }

  @Test
  void releasesNoLinkWhileItCarriesATunnel() {
    TestNetwork network = new TestNetwork(1);
    network.addMember(PUBLIC, LAPTOP);
    network.addMembers(20, CONE, LAPTOP, "alpha");
    TestMember phone = network.addMember(CONE, PHONE, "alpha");
    network.runFor(5000);
    phone.transport.isCarryingTunnels = true;
    phone.membership.requestSources(ChannelId.fromName("alpha"), 12);

    network.runFor(30_000);
    assertThat(phone.getCounter("links_released")).isZero();

    phone.transport.isCarryingTunnels = false;
    network.runFor(3000);
    assertThat(phone.getCounter("links_released")).isPositive();
  }

  @Test
  void connectsManyCrewsOfTwoWithAFewFramesForEachSearch() {
    TestNetwork network = new TestNetwork(1);
    network.addMembers(2, PUBLIC, LAPTOP);
    List<List<TestMember>> crews = new ArrayList<>();
    while (crews.size() < 150) {
      crews.add(network.addMembers(2, CONE, LAPTOP, "crew" + crews.size()));
    }
    network.runFor(ISOLATION_LIMIT_MILLIS);
    assertThat(crews).allMatch(crew -> countComponents(crew) == 1);
    assertThat(network.sumCounter("searches_forwarded"))
        .isLessThan(10 * network.sumCounter("searches_sent"));
  }

  @Test
  void brokersALinkWhileAnInviteBetweenTheSameTwoIsStillOpen() {
    TestNetwork network = new TestNetwork(1);
    TestMember contact = network.addMember(PUBLIC, LAPTOP);
    contact.isRunning = false;
    List<TestMember> crew = network.addMembers(2, SYMMETRIC, PHONE, "alpha");
    Membership inviter = crew.get(0).membership;
    inviter.completeInvite(
        crew.get(1).membership.acceptInvite(inviter.createInvite()), failure -> {});
    network.runFor(10_000);
    assertThat(countComponents(crew)).isEqualTo(2);
    contact.start();
    network.runFor(ISOLATION_LIMIT_MILLIS);
    assertThat(countComponents(crew)).isOne();
  }

  @Test
  void discoversSymmetricNatAndRelaysToFirewalledFollowers() {
    TestNetwork network = new TestNetwork(1);
    network.addMembers(2, PUBLIC, LAPTOP);
    TestMember cone = network.addMember(CONE, LAPTOP, "alpha");
    List<TestMember> symmetric = network.addMembers(2, SYMMETRIC, PHONE, "alpha");
    network.runFor(ISOLATION_LIMIT_MILLIS);
    assertThat(cone.membership.getNatType()).isEqualTo(CONE);
    for (TestMember member : symmetric) {
      assertThat(member.membership.getNatType()).isEqualTo(SYMMETRIC);
      assertThat(member.membership.getLinks())
          .filteredOn(link -> !link.channels().isEmpty())
          .hasSize(2)
          .allMatch(Membership.LinkStatus::isRelayed);
    }
  }

  @Test
  void relaysAfterFailedPunchWhenOneContactCannotRevealTheNatType() {
    TestNetwork network = new TestNetwork(1);
    network.addMember(PUBLIC, LAPTOP);
    List<TestMember> crew =
        List.of(
            network.addMember(CONE, LAPTOP, "alpha"), network.addMember(SYMMETRIC, PHONE, "alpha"));
    network.runFor(ISOLATION_LIMIT_MILLIS);
    assertThat(countComponents(crew)).isOne();
  }

  @Test
  void staysConeWhenANewLinkOpensJustAfterARebind() {
    for (int rebindMillis = 0; rebindMillis < 1000; rebindMillis += 100) {
      TestNetwork network = new TestNetwork(rebindMillis);
      network.addMember(PUBLIC, LAPTOP);
      TestMember member = network.addMember(CONE, PHONE);
      network.runFor(10_000 + rebindMillis);
      member.portOffset = 5000;
      network.addMember(PUBLIC, LAPTOP);
      network.runFor(5000);
      assertThat(member.getPeers()).hasSize(2);
      assertThat(member.membership.getNatType()).isEqualTo(CONE);
    }
  }

  @Test
  void admitsEveryJoinerOfACrowdAboveTheContactsLimits() {
    TestNetwork network = new TestNetwork(1);
    TestMember contact = network.addMember(PUBLIC, LAPTOP);
    List<TestMember> crowd = network.addMembers(1200, CONE, PHONE);
    network.runFor(ISOLATION_LIMIT_MILLIS);
    assertThat(contact.getCounter("joins_refused")).isPositive();
    assertThat(crowd).allMatch(member -> !member.getPeers().isEmpty());
  }

  @Test
  void readmitsRestartedMemberBeforeItsOldLeasesExpire() {
    TestNetwork network = new TestNetwork(1);
    network.addMember(PUBLIC, LAPTOP, "alpha");
    TestMember member = network.addMembers(4, CONE, LAPTOP, "alpha").get(0);
    network.runFor(20_000);
    member.start();
    network.runFor(2000);
    assertThat(member.getPeers()).hasSize(4);
    List<Neighbor> newLinks = List.copyOf(member.neighbors);
    network.runFor(7000);
    assertThat(member.neighbors).containsExactlyElementsOf(newLinks);
  }

  @Test
  void rejoinsThroughPersistedContactWhenConfiguredOneIsDead() {
    TestNetwork network = new TestNetwork(1);
    List<TestMember> contacts = network.addMembers(2, PUBLIC, LAPTOP);
    TestMember phone = network.addMember(CONE, PHONE);
    phone.setContacts(contacts.get(0));
    phone.start();
    network.runFor(90_000);
    contacts.get(0).isRunning = false;
    phone.start();
    network.runFor(5000);
    assertThat(phone.getPeers()).containsExactly(contacts.get(1).id);
  }

  @Test
  void spreadsRevocationToPresentAndLaterMembers() {
    TestNetwork network = new TestNetwork(1);
    network.addMember(PUBLIC, LAPTOP, "alpha");
    List<TestMember> members = network.addMembers(8, CONE, PHONE, "alpha");
    network.runFor(10_000);
    TestMember revoked = members.get(0);
    byte[] forged = new byte[Credential.SIGNATURE_BYTES];
    forged[0] = 1;
    assertThatThrownBy(
            () -> members.get(1).membership.applyRevocation(new Revocation(revoked.id, forged)))
        .hasMessageContaining("not signed");
    members
        .get(1)
        .membership
        .applyRevocation(new Revocation(revoked.id, TestMember.AUTHORITY_SIGNATURE));
    network.runFor(1000);
    TestMember laterContact = network.addMember(PUBLIC, LAPTOP, "alpha");
    network.runFor(5000);
    revoked.setContacts(laterContact);
    revoked.start();
    network.runFor(ISOLATION_LIMIT_MILLIS);
    assertThat(network.members).noneMatch(member -> member.getPeers().contains(revoked.id));
  }

  @Test
  void deputiesMergeAChannelWhoseRootsNeverSearchAndKeepTheOnlyLink() {
    TestNetwork network = new TestNetwork(1);
    network.addMembers(2, PUBLIC, LAPTOP);
    network.addMembers(40, CONE, LAPTOP);
    List<TestMember> alpha = network.addMembers(20, CONE, PHONE, "alpha");
    network.members.forEach(member -> member.partition = member.address.getPort() % 2);
    network.frameFilter =
        (sender, frame) ->
            !(frame instanceof Walk)
                && !(frame instanceof Search search
                    && search.origin().id().equals(sender.id)
                    && sender.membership.getRoot(ChannelId.fromName("alpha")).equals(sender.id));
    network.runFor(120_000);
    assertThat(countComponents(alpha)).isEqualTo(2);

    network.members.forEach(member -> member.partition = 0);
    network.runUntil(() -> countComponents(alpha) == 1, ISOLATION_LIMIT_MILLIS);

    for (int second = 0; second < 400; second++) {
      network.runFor(1000);
      assertThat(countComponents(alpha)).isOne();
    }
  }

  @Test
  void requestedSourcesArriveInParallelAvoidACongestedLaptopAndAreReleased() {
    TestNetwork network = new TestNetwork(1);
    network.addMember(PUBLIC, LAPTOP);
    TestMember congested = network.addMembers(30, CONE, LAPTOP, "alpha").get(0);
    ChannelId alpha = ChannelId.fromName("alpha");
    network.runFor(30_000);
    congested.queueMillis = 300;
    for (int second = 0; second < 10; second++) {
      congested.membership.requestSources(alpha, 29);
      congested.neighbors.forEach(congested.membership::retainLink);
      network.runFor(1000);
    }
    TestMember joiner = network.addMember(CONE, LAPTOP, "alpha");
    network.runFor(1000);

    joiner.membership.requestSources(alpha, 30);
    network.runFor(20 * TestNetwork.DELAY_MILLIS);
    assertThat(joiner.getPeers()).hasSizeGreaterThan(24);
    network.runFor(2000);
    assertThat(joiner.getPeers()).doesNotContain(congested.id);

    network.runFor(60_000);
    assertThat(joiner.getPeers()).hasSizeLessThan(12);
  }
}
