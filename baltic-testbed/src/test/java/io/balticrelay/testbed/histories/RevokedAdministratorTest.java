package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.node.AuthorityAttestations;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.ChannelAccess;
import io.balticrelay.protocol.identity.Revocation;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which additions of a revoked administrator stay valid. Runs in virtual time. */
class RevokedAdministratorTest extends PrivateChannelFixture {
  @Test
  void formerFollowerWithoutItsStoreAttestsTheRosterOfItsFile() throws IOException {
    addMember(member);
    followChannel(member);
    followChannel(newcomer);
    world.awaitResult(member.getNode().unfollowChannel(channel));
    member.closeProcess();
    member.replaceStore(false);
    member.startProcess(true);
    world.awaitResult(member.getNode().applyRevocation(world.authority.revokeDevice(creator.id)));
    addMember(newcomer);
    followChannel(member);
    member.bringOnline();
    saveText(member, "secret");

    assertThat(readTexts(newcomer)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returningMemberAcceptsAnAdditionThatTheRevokingNodeHad(boolean isRevokedAtAMember) {
    Device carrier = isRevokedAtAMember ? newcomer : world.devices.get(0);
    followChannel(carrier);
    addNewcomerWhileMemberIsOffline();

    revokeCreator(carrier);

    assertReturningMemberAcceptsNewcomer();
  }

  @Test
  void returningMemberWithASlowClockAcceptsAnAttestedAddition() {
    addNewcomerWhileMemberIsOffline();
    member.setClockError(-3_600_000);

    revokeCreator(newcomer);

    assertReturningMemberAcceptsNewcomer();
  }

  @Test
  void returningMemberAcceptsAnAdditionThatTheRevokingNodeLacked() throws IOException {
    addNewcomerWhileMemberIsOffline();
    Device outsider = enrollOfflineDevice();
    outsider.bringOnline();

    revokeCreator(outsider);

    member.setDisconnected(false);
    saveText(member, "second");
    assertThat(getAccess(newcomer)).isEqualTo(ChannelAccess.AWAITING_ADMINISTRATOR);
    assertThatThrownBy(() -> world.awaitResult(postText(newcomer, "refused").stored()))
        .hasMessageContaining("revoked administrator");

    appointAdministrator(member);
    world.awaitResult(member.getNode().addChannelMember(channel, newcomer.id));
    world.runFor(SETTLE_MILLIS);
    assertThat(getAccess(newcomer)).isEqualTo(ChannelAccess.READABLE);
    assertThat(readTexts(newcomer)).containsExactly("first", "second");
    saveText(newcomer, "third");
    assertThat(readTexts(member)).containsExactly("first", "second", "third");
  }

  private ChannelAccess getAccess(Device device) {
    return world.awaitResult(device.getNode().getStatus()).channels().get(channel).access();
  }

  private void addNewcomerWhileMemberIsOffline() {
    addMember(member);
    followChannel(member);
    member.setDisconnected(true);
    addMember(newcomer);
    followChannel(newcomer);
    saveText(creator, "first");
    creator.closeProcess();
  }

  private void assertReturningMemberAcceptsNewcomer() {
    member.setDisconnected(false);
    saveText(member, "second");
    assertThat(readTexts(newcomer)).containsExactly("first", "second");
    saveText(newcomer, "third");
    assertThat(readTexts(member)).containsExactly("first", "second", "third");
  }

  /** Makes the calls of {@code baltic device revoke} on {@code device}. */
  private void revokeCreator(Device device) {
    BalticNode node = device.getNode();
    Revocation revocation = world.authority.revokeDevice(creator.id);
    for (String request : world.awaitResult(node.createAttestationRequests(creator.id))) {
      world.awaitResult(
          node.applyAttestation(
              AuthorityAttestations.signAttestation(world.authority, revocation, request)));
    }
    world.awaitResult(node.applyRevocation(revocation));
    world.runFor(SETTLE_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerAdministratorGrantsKeysOnlyUntilThePartitionEnds(boolean isRevoked) {
    saveSecretAfterARemoval();
    member.setDisconnected(true);
    if (isRevoked) {
      revokeCreator(member);
    } else {
      appointAdministrator(member);
    }

    addMember(newcomer);

    assertThat(readTexts(newcomer)).containsExactly("secret");
    member.setDisconnected(false);
    saveText(member, "later");
    assertThat(getAccess(newcomer))
        .isEqualTo(isRevoked ? ChannelAccess.AWAITING_ADMINISTRATOR : ChannelAccess.REMOVED);
    assertThat(readTexts(newcomer)).containsExactly("secret");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void additionInAPartitionWithAMemberEndsWithThePartition(boolean isAttestedByAuthority) {
    Device partitionedMember = world.devices.get(5);
    for (Device device : List.of(member, partitionedMember)) {
      addMember(device);
      followChannel(device);
    }
    member.setDisconnected(true);
    if (isAttestedByAuthority) {
      revokeCreator(member);
    } else {
      world.awaitResult(member.getNode().applyRevocation(world.authority.revokeDevice(creator.id)));
    }
    addMember(newcomer);
    followChannel(newcomer);

    member.setDisconnected(false);
    world.runFor(SETTLE_MILLIS);
    saveText(member, "first");
    saveText(partitionedMember, "second");

    assertThat(readTexts(newcomer)).isEmpty();
    assertThat(getAccess(newcomer)).isEqualTo(ChannelAccess.AWAITING_ADMINISTRATOR);
    assertThat(readTexts(member)).containsExactly("first", "second");
    assertThat(readTexts(partitionedMember)).containsExactly("first", "second");
  }

  /**
   * The online devices get the same input as in {@link
   * #formerAdministratorGrantsKeysOnlyUntilThePartitionEnds}.
   */
  @Test
  void administratorGrantsTheKeyInAPartition() {
    saveSecretAfterARemoval();
    member.setDisconnected(true);

    addMember(newcomer);

    assertThat(readTexts(newcomer)).containsExactly("secret");
  }
}
