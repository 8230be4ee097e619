package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.identity.DeviceClass.PHONE;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A directory names a holder to which no link comes about. */
class StaleRouteTest {
  private static final ChannelId RARE = ChannelId.fromName("rare");

  private final TestNetwork network = new TestNetwork(1);
  private TestMember holder;
  private TestMember follower;

  @BeforeEach
  void selectDistantMembers() {
    network.addMember(PUBLIC, LAPTOP);
    List<TestMember> phones = network.addMembers(100, CONE, PHONE);
    network.runFor(40_000);
    phones.removeIf(
        phone ->
            Scopes.DIRECTORIES.stream()
                .map(phone.membership::getRoot)
                .anyMatch(root -> root.equals(phone.id) || phone.getPeers().contains(root)));
    holder = phones.remove(0);
    phones.removeIf(
        phone ->
            holder.getPeers().contains(phone.id)
                || !Collections.disjoint(phone.getPeers(), holder.getPeers()));
    follower = phones.get(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void followerIsNotSettledBeforeTheRouteIsRefreshed(boolean isArchive) {
    Set<MemberId> brokers = new HashSet<>();
    network.frameFilter =
        (sender, frame) -> {
          if (frame instanceof Search search
              && search.path().size() == 2
              && search.origin().id().equals(holder.id)) {
            brokers.add(sender.id);
          }
          return true;
        };
    if (isArchive) {
      holder.membership.setArchivedChannels(List.of(RARE));
    } else {
      holder.membership.setCarriedChannels(List.of(RARE));
    }
    network.runFor(3000);
    assertThat(brokers).hasSizeBetween(1, holder.getPeers().size() - 1);
    brokers.forEach(broker -> network.findMember(broker).membership.disconnect());
    network.runFor(100);

    follower.membership.setCarriedChannels(List.of(RARE));
    network.runUntil(() -> follower.membership.isSettled(RARE), 25_000);

    assertThat(follower.getPeers()).contains(holder.id);
  }

  @Test
  void soleCarrierThatDisconnectsDelaysNoSearch() {
    holder.membership.setCarriedChannels(List.of(RARE));
    network.runFor(3000);
    holder.membership.disconnect();
    network.runFor(1000);

    follower.membership.setCarriedChannels(List.of(RARE));
    network.runFor(2000);

    assertThat(follower.membership.isSettled(RARE)).isTrue();
  }
}
