package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.identity.DeviceClass.PHONE;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LanLinkTest {
  private final TestNetwork network = new TestNetwork(1);

  @Test
  void sitesWithEnoughLanLinksMergeOverASecondLan() {
    network.hasExtraRoute = (first, second) -> first.transport.findLanAddress(second) != null;
    List<TestMember> east = addSite(1);
    List<TestMember> west = addSite(2);
    network.runFor(40_000);
    assertThat(TestNetwork.countComponents(network.members)).isEqualTo(2);

    connectLan(3, List.of(east.get(0), west.get(0)));
    network.runFor(30_000);

    assertThat(TestNetwork.countComponents(network.members)).isEqualTo(1);
  }

  @Test
  void segmentsWithEnoughLanLinksMergeWhenTheirLanIsJoined() {
    List<TestMember> phones = new ArrayList<>(addSiteMembers(1, 5, "crew"));
    phones.addAll(addSiteMembers(2, 5, "crew"));

    assertMergeAfterLanOutage(phones);
  }

  @Test
  void sitesMergeOverLanMembersWithoutACommonChannel() {
    List<TestMember> gateways =
        List.of(addSiteMembers(1, 3, "east").get(0), addSiteMembers(2, 3, "west").get(0));

    assertMergeAfterLanOutage(gateways);
  }

  @Test
  void leavesTheLinksBeyondALanToOnePhone() {
    network.addMembers(2, PUBLIC, LAPTOP);
    network.addMembers(12, CONE, LAPTOP, "crew");
    network.runFor(10_000);
    List<TestMember> phones = network.addMembers(6, CONE, PHONE, "crew");
    connectLan(1, phones);
    network.runFor(30_000);
    TestMember returning = network.addMember(CONE, PHONE, "crew");
    network.runFor(2000);

    returning.membership.requestSources(ChannelId.fromName("crew"), 18);
    network.runFor(2000);

    assertThat(phones)
        .as("the phones with over two links beyond the LAN")
        .filteredOn(
            phone ->
                phone.getPeers().stream()
                        .filter(peer -> phones.stream().noneMatch(other -> other.id.equals(peer)))
                        .count()
                    > 2)
        .hasSize(1);
  }

  private void assertMergeAfterLanOutage(List<TestMember> lanMembers) {
    connectLan(3, lanMembers);
    for (int outageIndex = 0; outageIndex < 2; outageIndex++) {
      network.hasExtraRoute = (first, second) -> false;
      network.runFor(90_000);
      assertThat(TestNetwork.countComponents(network.members)).isEqualTo(2);

      network.hasExtraRoute = (first, second) -> first.transport.findLanAddress(second) != null;
      network.runFor(30_000);
      assertThat(TestNetwork.countComponents(network.members)).isEqualTo(1);
    }
  }

  /** Adds a public laptop, which becomes the root, and returns five phones on one LAN. */
  private List<TestMember> addSite(int siteIndex) {
    List<TestMember> phones = addSiteMembers(siteIndex, 5, "crew");
    connectLan(siteIndex, phones);
    return phones;
  }

  private List<TestMember> addSiteMembers(int siteIndex, int phoneCount, String channel) {
    network.addMember(PUBLIC, LAPTOP, channel).partition = siteIndex;
    List<TestMember> phones = network.addMembers(phoneCount, CONE, PHONE, channel);
    phones.forEach(phone -> phone.partition = siteIndex);
    return phones;
  }

  private static void connectLan(int lanIndex, List<TestMember> members) {
    for (int index = 0; index < members.size(); index++) {
      members.get(index).lanAddresses.add(createAddress(lanIndex, index));
    }
    for (TestMember member : members) {
      for (int index = 0; index < members.size(); index++) {
        member.membership.addLanContact(createAddress(lanIndex, index));
      }
    }
  }

  private static InetSocketAddress createAddress(int lanIndex, int hostIndex) {
    return new InetSocketAddress("192.168." + lanIndex + "." + (hostIndex + 1), 7000);
  }
}
