package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.AuthorityAttestations;
import io.balticrelay.node.BalticNode;
import io.balticrelay.testing.ExpectedFailure;
import java.io.IOException;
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
  @ExpectedFailure(
      "a node that does not carry the channel has no roster for the authority to attest")
  void returningMemberAcceptsAnAdditionThatTheRevokingNodeLacked() throws IOException {
    addNewcomerWhileMemberIsOffline();
    Device outsider = enrollOfflineDevice();
    outsider.bringOnline();

    revokeCreator(outsider);

    assertReturningMemberAcceptsNewcomer();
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
    for (String request : world.awaitResult(node.createAttestationRequests(creator.id))) {
      world.awaitResult(
          node.applyAttestation(
              AuthorityAttestations.signAttestation(
                  world.authority, creator.id, request, world.getTimeMillis())));
    }
    world.awaitResult(node.applyRevocation(world.authority.revokeDevice(creator.id)));
    world.runFor(SETTLE_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @ExpectedFailure(
      "a revoked or replaced administrator grants keys among devices that have missed that")
  void formerAdministratorGrantsNoKeyInAPartition(boolean isRevoked) {
    saveSecretAfterARemoval();
    member.setDisconnected(true);
    if (isRevoked) {
      revokeCreator(member);
    } else {
      appointAdministrator(member);
    }

    addMember(newcomer);

    assertThat(readTexts(newcomer)).isEmpty();
  }

  /**
   * The online devices get the same input as in {@link
   * #formerAdministratorGrantsNoKeyInAPartition}.
   */
  @Test
  void administratorGrantsTheKeyInAPartition() {
    saveSecretAfterARemoval();
    member.setDisconnected(true);

    addMember(newcomer);

    assertThat(readTexts(newcomer)).containsExactly("secret");
  }
}
