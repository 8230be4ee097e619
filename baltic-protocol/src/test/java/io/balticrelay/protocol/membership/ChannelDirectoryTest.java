package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.overlay.ArchiveVersion;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A directory draws no conclusion from a registration or a version that it lacks. */
class ChannelDirectoryTest {
  private static final ChannelId CHANNEL = ChannelId.fromName("rare");

  private final TestNetwork network = new TestNetwork(1);
  private final TestMember contact = network.addMember(PUBLIC, LAPTOP);
  private final List<TestMember> members = network.addMembers(40, CONE, LAPTOP);

  @BeforeEach
  void stopContact() {
    network.runFor(40_000);
    contact.isRunning = false;
    network.runFor(20_000);
  }

  private static List<ChannelId> createChannels(String prefix, int channelCount) {
    return IntStream.range(0, channelCount)
        .mapToObj(index -> ChannelId.fromName(prefix + "-" + index))
        .toList();
  }

  /**
   * Gives {@code channel} the leading byte of {@link #CHANNEL}, so that no split separates them.
   */
  private static ChannelId moveToShardOfChannel(ChannelId channel) {
    return new ChannelId((CHANNEL.value() & (-1L << 56)) | (channel.value() >>> 8));
  }

  private static void registerArchives(TestMember member, List<ChannelId> channels) {
    member.membership.setArchivedChannels(channels);
    member.membership.setArchiveVersions(
        channels.stream().map(channel -> new ArchiveVersion(channel, 1, 1, false)).toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void fullDirectoriesSettleNoFollowerBeforeItVisitsTheArchive(int followerCount) {
    List<TestMember> largeArchivers = members.subList(32, 40);
    for (TestMember member : largeArchivers) {
      member.membership.setArchivedChannels(
          createChannels("c" + member.id, Search.Archive.MAX_CHANNEL_COUNT).stream()
              .map(ChannelDirectoryTest::moveToShardOfChannel)
              .toList());
    }
    network.runFor(15_000);
    TestMember first = members.get(0);
    List<TestMember> followers =
        List.of(first, network.findMember(first.neighbors.get(0).getDescriptor().id()))
            .subList(0, followerCount);
    TestMember holder =
        members.subList(1, 32).stream()
            .filter(member -> followers.stream().noneMatch(f -> f.getPeers().contains(member.id)))
            .findFirst()
            .orElseThrow();
    holder.membership.setArchivedChannels(List.of(CHANNEL));
    network.runFor(3000);

    followers.forEach(follower -> follower.membership.setCarriedChannels(List.of(CHANNEL)));
    for (int seconds = 1; seconds <= 60; seconds++) {
      network.runFor(1000);
      assertThat(first.membership.isSettled(CHANNEL)).as("settled after %d s", seconds).isFalse();
    }

    largeArchivers.forEach(member -> member.membership.setArchivedChannels(List.of()));
    network.runUntil(() -> first.membership.isSettled(CHANNEL), 120_000);
    assertThat(followers).anyMatch(follower -> follower.events.contains("frame " + holder.id));
  }

  @Test
  void archivesWithoutVersionAreNoCopies() {
    members
        .subList(1, 4)
        .forEach(member -> member.membership.setArchivedChannels(List.of(CHANNEL)));
    network.runFor(3000);

    registerArchives(members.get(0), List.of(CHANNEL));
    network.runFor(15_000);

    assertThat(members.get(0).membership.takeScarceArchives()).containsExactly(CHANNEL);
  }

  @Test
  void comparesMoreVersionsThanOneSearchHolds() {
    List<ChannelId> channels = createChannels("c", 2 * Search.Archive.MAX_VERSION_COUNT + 1);
    ChannelId lastChannel = channels.get(channels.size() - 1);
    members.subList(1, 4).forEach(member -> registerArchives(member, channels));
    network.runFor(5000);
    MembershipService holder = members.get(0).membership;

    holder.setArchivedChannels(channels);
    holder.setArchiveVersions(
        channels.stream()
            .map(id -> new ArchiveVersion(id, id.equals(lastChannel) ? 3 : 1, 1, false))
            .toList());
    network.runFor(15_000);

    assertThat(holder.takeScarceArchives()).containsExactly(lastChannel);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40_000, 65_536})
  void settlesFollowerOnlyAfterItVisitsAnArchiveBeyondTheLimitOfOneSearch(int channelIndex) {
    TestMember follower = members.get(0);
    TestMember holder =
        members.subList(1, 40).stream()
            .filter(member -> !follower.getPeers().contains(member.id))
            .findFirst()
            .orElseThrow();
    List<ChannelId> channels = createChannels("c", 4 * Search.Archive.MAX_CHANNEL_COUNT + 1);
    ChannelId channel = channels.stream().sorted().toList().get(channelIndex);
    holder.membership.setArchivedChannels(channels);
    network.runFor(1000);
    follower.events.clear();

    follower.membership.setCarriedChannels(List.of(channel));
    network.runUntil(() -> follower.membership.isSettled(channel), 15_000);

    assertThat(follower.events).contains("frame " + holder.id);
  }
}
