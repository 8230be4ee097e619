package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.signaling.Refusal;
import io.balticrelay.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** 163,840 archived channels, which exceed the capacity of one member's directory. */
class ShardedDirectoryTest {
  private static final ChannelId SCOPE = Scopes.MEMBERSHIP;
  private static final int CREW_COUNT = 16;

  private final TestNetwork network = new TestNetwork(1);
  private final TestMember contact = network.addMember(PUBLIC, LAPTOP);
  private final List<TestMember> members = network.addMembers(100, CONE, LAPTOP);
  private final List<TestMember> archivers = List.copyOf(members.subList(90, 100));

  /** The members that have answered in {@link #SCOPE}. */
  private final Map<Shard, MemberId> owners = new HashMap<>();

  private final List<SearchReply> delegateReplies = new ArrayList<>();

  @BeforeEach
  void registerArchives() {
    network.runFor(40_000);
    contact.isRunning = false;
    for (TestMember member : archivers) {
      member.membership.setArchivedChannels(
          IntStream.range(0, Search.Archive.MAX_CHANNEL_COUNT)
              .mapToObj(index -> ChannelId.fromName(member.id + "-" + index))
              .toList());
    }
    network.runFor(20_000);
    network.frameFilter =
        (sender, frame) -> {
          if (frame instanceof SearchReply reply
              && reply.isConclusive()
              && reply.directory().equals(SCOPE)
              && reply.path().get(reply.path().size() - 1).equals(sender.id)) {
            owners.put(reply.shard(), sender.id);
            if (reply.shard().index() > 0) {
              delegateReplies.add(reply);
            }
          }
          return true;
        };
    network.runFor(20_000);
  }

  @Test
  @ExpectedFailure(
      bug = "a follower waits for the refresh of a holder's route over a released link",
      failurePattern = "the condition is false after 5000 ms")
  void settlesEachFollowerAfterItVisitsTheArchiveInAnyShard() {
    assertEachFollowerSettles(0);
  }

  /** A route over a released link is stale until the holder's refresh, at most 16.5 s later. */
  @Test
  void settlesEachFollowerAtTheLatestAfterTheRefreshOfAStaleRoute() {
    assertEachFollowerSettles(20_000);
  }

  /** Each follower has 5 s, and {@code refreshTimeoutMillis} from a refusal with NO_ROUTE. */
  private void assertEachFollowerSettles(int refreshTimeoutMillis) {
    Set<MemberId> staleRouteUsers = new HashSet<>();
    network.frameFilter =
        network.frameFilter.and(
            (sender, frame) -> {
              if (frame instanceof Refusal refusal && refusal.reason() == Refusal.Reason.NO_ROUTE) {
                staleRouteUsers.add(refusal.target());
              }
              return true;
            });
    for (int index = 0; index < CREW_COUNT; index++) {
      TestMember follower = members.get(index);
      TestMember holder = archivers.get(index % archivers.size());
      ChannelId channel = ChannelId.fromName(holder.id + "-" + index);
      follower.membership.setCarriedChannels(List.of(channel));

      staleRouteUsers.clear();
      network.runUntil(
          () ->
              follower.membership.isSettled(channel)
                  || (refreshTimeoutMillis > 0 && staleRouteUsers.contains(follower.id)),
          5000);
      network.runUntil(() -> follower.membership.isSettled(channel), refreshTimeoutMillis);

      assertThat(follower.getPeers()).contains(holder.id);
    }
    assertThat(owners.values()).hasSize(4).doesNotHaveDuplicates();
  }

  @Test
  void mostSearchesOfDelegatedShardsAvoidTheRoot() {
    delegateReplies.clear();

    assertCrewsMeet();

    MemberId root = members.get(0).membership.getRoot(SCOPE);
    assertThat(delegateReplies)
        .hasSizeGreaterThan(CREW_COUNT)
        .filteredOn(reply -> reply.path().contains(root))
        .hasSizeLessThan(delegateReplies.size() / 2);
  }

  @Test
  void replacesOnlyTheDelegateThatHasStopped() {
    Map<Shard, MemberId> previousOwners = new HashMap<>(owners);
    Shard lostShard = new Shard(2, 4);
    stopMember(previousOwners.remove(lostShard));
    owners.clear();

    assertCrewsMeet();

    assertThat(owners).containsAllEntriesOf(previousOwners).containsKey(lostShard);
  }

  @Test
  void nextRootKeepsTheShardCount() {
    stopMember(members.get(0).membership.getRoot(SCOPE));
    owners.clear();

    assertCrewsMeet();

    assertThat(owners.keySet()).hasSize(4).allMatch(shard -> shard.count() == 4);
  }

  @Test
  void mergesShardsThatHaveEmptied() {
    archivers.forEach(member -> member.membership.setArchivedChannels(List.of()));
    network.runFor(320_000);
    owners.clear();

    assertCrewsMeet();

    assertThat(owners).containsOnlyKeys(Shard.ALL);
  }

  private void stopMember(MemberId id) {
    network.findMember(id).isRunning = false;
    members.remove(network.findMember(id));
  }

  private void assertCrewsMeet() {
    Map<ChannelId, List<TestMember>> crews = new HashMap<>();
    for (int index = 0; index < CREW_COUNT; index++) {
      ChannelId channel = ChannelId.fromName("crew" + index);
      crews.put(channel, List.of(members.get(index), members.get(40 + index)));
      crews.get(channel).forEach(member -> member.membership.setCarriedChannels(List.of(channel)));
    }
    network.runFor(30_000);
    crews.forEach(
        (channel, crew) -> {
          assertThat(TestNetwork.countComponents(crew)).isEqualTo(1);
          assertThat(crew).allMatch(member -> member.membership.isSettled(channel));
        });
  }
}
