package io.balticrelay.node.internal.privacy;

import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.balticrelay.node.Appointments;
import io.balticrelay.node.AuthorityAttestations;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.ChannelAccess;
import io.balticrelay.node.ChannelMembers;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.internal.DefaultBalticNode;
import io.balticrelay.node.internal.NodeEngine;
import io.balticrelay.node.internal.roster.ChannelRoster;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.message.Post;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Appointments from stale rosters, and changes by an administrator that has been restored. */
final class RosterChangeTest extends OfflineChannelFixture {
  private static final MemberId OTHER_ID = new MemberId(1);
  private static final long FUTURE_VERSION = System.currentTimeMillis() + TimeUnit.DAYS.toMillis(1);

  @Test
  void omittedMemberKeepsItsPostsAndEpochs() throws IOException {
    NodeEngine successor = startMember("successor");
    copyAllStatements(creator, successor);
    NodeEngine omitted = startMember("omitted");
    copyAllStatements(creator, omitted);
    Post post = encryptPost(omitted);
    appointAdministrator(successor, successor);

    copyAllStatements(omitted, successor);
    copyAllStatements(successor, omitted);

    assertThat(isReadable(successor, omitted, post)).isTrue();
    assertThat(isReadable(omitted, omitted, post)).isTrue();
    assertThat(getMembers(successor).formerMembers()).containsExactly(getId(omitted));
    Post laterPost = encryptPost(successor);
    copyAllStatements(successor, omitted);
    assertThat(isReadable(omitted, successor, laterPost)).isFalse();
  }

  @Test
  void missedRemovalStaysInForceUntilAnAddition() throws IOException {
    NodeEngine successor = startMember("successor");
    NodeEngine removed = startMember("removed");
    copyAllStatements(creator, successor);
    setMember(getId(removed), false);
    Post secret = encryptPost(creator);
    appointAdministrator(successor, successor);

    copyStatements(creator, successor, statement -> statement.key() != getId(removed).value());
    encryptPost(successor);
    copyAllStatements(successor, removed);
    assertThat(isReadable(successor, creator, secret)).isTrue();
    assertThat(isReadable(removed, creator, secret)).as("while the removal is missing").isFalse();

    copyAllStatements(creator, successor);
    assertThat(getMembers(successor).formerMembers()).containsExactly(getId(removed));

    awaitResult(new DefaultBalticNode(successor).addChannelMember(channel, getId(removed)));
    waitUntilReadable(successor, removed, creator, secret);
  }

  @Test
  void laterAppointmentKeepsADeviceThatWasAddedAgain() throws IOException {
    NodeEngine second = startMember("second");
    NodeEngine third = startMember("third");
    NodeEngine member = startMember("member");
    copyAllStatements(creator, second);
    addChange(creator, getId(member), FUTURE_VERSION, false);
    Post post = encryptPost(creator);
    appointAdministrator(second, second);
    awaitResult(new DefaultBalticNode(second).addChannelMember(channel, getId(member)));
    copyAllStatements(second, third);
    appointAdministrator(third, third);

    copyAllStatements(creator, third);

    assertThat(getMembers(third).members()).contains(getId(member));
    waitUntilReadable(third, member, creator, post);
  }

  @Test
  void laterAppointmentGivesTheKeysToADeviceThatAnEarlierOneOmitted() throws IOException {
    NodeEngine successor = startMember("successor");
    copyAllStatements(creator, successor);
    NodeEngine member = startMember("member");
    ChannelMembers completeRoster = getMembers(creator);
    appointAdministrator(successor, successor);
    copyAllStatements(creator, successor);
    Post post = encryptPost(successor);

    applyAppointment(
        successor,
        successor,
        new ChannelMembers(
            getId(creator),
            completeRoster.members(),
            List.of(),
            getMembers(successor).version(),
            0,
            List.of(),
            Map.of()));

    waitUntilReadable(successor, member, successor, post);
  }

  @Test
  void replacedAdministratorAddsNobody() throws IOException {
    NodeEngine successor = startMember("successor");
    setMember(OTHER_ID, true);
    copyAllStatements(creator, successor);
    appointAdministrator(successor, successor);
    awaitResult(new DefaultBalticNode(successor).removeChannelMember(channel, OTHER_ID));
    ChannelMembers staleRoster = getMembers(creator);
    addChange(creator, OTHER_ID, FUTURE_VERSION, true);
    addChange(creator, new MemberId(2), FUTURE_VERSION, true);
    copyAllStatements(creator, successor);
    assertThat(getMembers(successor).members())
        .containsExactlyInAnyOrder(getId(creator), getId(successor));

    NodeEngine third = startEngine("third");
    awaitResult(new DefaultBalticNode(third).followChannel(channel));
    applyAppointment(
        third,
        third,
        new ChannelMembers(
            getId(creator),
            staleRoster.members(),
            List.of(),
            getMembers(successor).version(),
            0,
            List.of(),
            Map.of()));
    copyAllStatements(successor, third);

    assertThat(getMembers(third).members())
        .containsExactlyInAnyOrder(getId(creator), getId(successor), getId(third));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void replacedAdministratorEndsNoRemovalThatTheCopyLacks(int additionCount) throws IOException {
    NodeEngine successor = startMember("successor");
    setMember(OTHER_ID, true);
    copyAllStatements(creator, successor);
    setMember(OTHER_ID, false);
    appointAdministrator(successor, successor);
    copyAllStatements(creator, successor);

    for (int index = 0; index < additionCount; index++) {
      setMember(OTHER_ID, true);
    }
    copyAllStatements(creator, successor);

    assertThat(getMembers(successor).formerMembers()).containsExactly(OTHER_ID);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listedMemberWhoseRemovalAndReadmissionTheCopyLacksAwaitsTheSuccessor(boolean isKeyRotated)
      throws IOException {
    NodeEngine successor = startMember("successor");
    NodeEngine member = startMember("member");
    copyAllStatements(creator, successor);
    setMember(getId(member), false);
    if (isKeyRotated) {
      encryptPost(creator);
    }
    setMember(getId(member), true);
    appointAdministrator(successor, successor);

    copyAllStatements(creator, successor);

    Post post = encryptPost(successor);
    copyAllStatements(successor, member);
    assertThat(isReadable(member, successor, post)).isFalse();
    assertThat(getAccess(new DefaultBalticNode(member)))
        .isEqualTo(ChannelAccess.AWAITING_ADMINISTRATOR);
    setMember(successor, getId(member), true);
    waitUntilReadable(successor, member, successor, post);
  }

  @Test
  void anyMemberKeepsAnUncopiedRemovalInForceWhileTheSuccessorIsAbsent() throws IOException {
    NodeEngine successor = startMember("successor");
    NodeEngine member = startMember("member");
    setMember(OTHER_ID, true);
    copyAllStatements(creator, successor);
    setMember(OTHER_ID, false);
    copyAllStatements(creator, member);
    appointAdministrator(successor, successor);
    copyAllStatements(successor, member);
    awaitRequiredStatements(member);

    setMember(OTHER_ID, true);
    copyAllStatements(creator, member);
    copyAllStatements(member, successor);

    assertThat(getMembers(successor).formerMembers()).containsExactly(OTHER_ID);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revokedAdministratorAddsNobody(boolean isFormerMember) throws IOException {
    NodeEngine member = startMember("member");
    NodeEngine intruder = isFormerMember ? startMember("intruder") : startFollower("intruder");
    if (isFormerMember) {
      setMember(getId(intruder), false);
    }
    copyAllStatements(creator, member);
    revokeCreator(member);
    setMember(getId(intruder), true);
    copyAllStatements(creator, intruder);
    revokeCreator(intruder);

    copyAllStatements(intruder, member);
    Post secret = encryptPost(member);
    awaitRequiredStatements(member);
    copyAllStatements(member, intruder);

    assertThat(getMembers(member).members()).containsExactly(getId(member));
    assertThat(isReadable(intruder, member, secret)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void authorityAttestationCoversNoLaterAddition(boolean isFormerMember) throws IOException {
    NodeEngine member = startMember("member");
    NodeEngine intruder = isFormerMember ? startMember("intruder") : startFollower("intruder");
    copyAllStatements(creator, member);
    BalticNode node = new DefaultBalticNode(member);
    Revocation revocation = Authority.fromSeed(1).signRevocation(getId(creator));
    awaitResult(node.applyAttestation(signAttestation(node, revocation)));
    awaitResult(node.applyRevocation(revocation));
    if (isFormerMember) {
      setMember(getId(intruder), false);
    }
    setMember(getId(intruder), true);
    copyAllStatements(creator, intruder);
    revokeCreator(intruder);

    copyAllStatements(intruder, member);

    assertThat(getMembers(member).members()).containsExactly(getId(member));
    assertThat(awaitResult(node.createAttestationRequests(getId(creator)))).isEmpty();
  }

  @Test
  void laterAuthorityAttestationDoesNotReplaceTheFirst() throws IOException {
    NodeEngine member = startMember("member");
    copyAllStatements(creator, member);
    BalticNode node = new DefaultBalticNode(member);
    Revocation revocation = Authority.fromSeed(1).signRevocation(getId(creator));
    awaitResult(node.applyAttestation(signAttestation(node, revocation)));
    awaitResult(node.applyRevocation(revocation));
    setMember(OTHER_ID, true);

    awaitResult(
        node.applyAttestation(
            signAttestation(new DefaultBalticNode(creator), Authority.fromSeed(1))));
    copyAllStatements(creator, member);

    assertThat(getMembers(member).members()).containsExactly(getId(member));
  }

  @Test
  void attestationAfterAnUnrecordedRevocationAddsNobody() throws IOException {
    NodeEngine member = startMember("member");
    copyAllStatements(creator, member);
    revokeCreator(member);
    assertThat(getMembers(member).members()).containsExactly(getId(member));
    setMember(OTHER_ID, true);

    awaitResult(
        new DefaultBalticNode(member)
            .applyAttestation(
                signAttestation(new DefaultBalticNode(creator), Authority.fromSeed(1))));
    copyAllStatements(creator, member);

    assertThat(getMembers(member).members()).containsExactly(getId(member));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void authorityAttestationCountsOnlyIfItPrecedesThatOfAMember(boolean isSameRevocation)
      throws IOException {
    NodeEngine member = startMember("member");
    copyAllStatements(creator, member);
    BalticNode node = new DefaultBalticNode(member);
    Revocation received = Authority.fromSeed(1).signRevocation(getId(creator));
    Revocation attested =
        isSameRevocation ? received : Authority.fromSeed(1).signRevocation(getId(creator));
    setMember(OTHER_ID, true);
    // In each case, the order of the wall times implies the opposite result.
    String attestation = signAttestation(new DefaultBalticNode(creator), attested);
    awaitResult(node.applyRevocation(received));
    assertThat(getMembers(member).members()).containsExactly(getId(member));
    if (isSameRevocation) {
      attestation = signAttestation(new DefaultBalticNode(creator), attested);
    }

    awaitResult(node.applyAttestation(attestation));
    copyAllStatements(creator, member);

    assertThat(getMembers(member).members().contains(OTHER_ID)).isEqualTo(isSameRevocation);
  }

  @Test
  void memberNamesItsFirstRevocationAfterASecondOneAndARestart() throws IOException {
    NodeEngine member = startMember("member");
    copyAllStatements(creator, member);
    revokeCreator(member);
    setMember(OTHER_ID, true);
    Revocation second = Authority.fromSeed(1).signRevocation(getId(creator));
    BalticNode node = new DefaultBalticNode(member);
    awaitResult(node.applyAttestation(signAttestation(new DefaultBalticNode(creator), second)));
    awaitResult(node.applyRevocation(second));
    member.stopNode(true);
    member = startEngine("member");

    copyAllStatements(creator, member);

    assertThat(getMembers(member).members()).containsExactly(getId(member));
  }

  @Test
  void devicesThatOnlyAttestEachOtherAwaitAnAdministrator() throws IOException {
    NodeEngine stale = startMember("stale");
    copyAllStatements(creator, stale);
    NodeEngine first = startMember("first");
    NodeEngine second = startMember("second");
    copyAllStatements(creator, first);
    copyAllStatements(creator, second);
    List.of(stale, first, second).forEach(this::revokeCreator);
    copyAllStatements(second, first);
    copyAllStatements(first, stale);
    Post post = encryptPost(stale);

    copyAllStatements(stale, first);

    assertThat(isReadable(first, stale, post)).isFalse();
    assertThat(getAccess(new DefaultBalticNode(first)))
        .isEqualTo(ChannelAccess.AWAITING_ADMINISTRATOR);
    appointAdministrator(first, first);
    copyAllStatements(first, stale);
    waitUntilReadable(stale, first, stale, post);
    assertThat(getAccess(new DefaultBalticNode(first))).isEqualTo(ChannelAccess.READABLE);
  }

  @Test
  void attestationOfAnotherAuthorityIsRefused() {
    setMember(OTHER_ID, true);
    BalticNode node = new DefaultBalticNode(creator);
    String attestation = signAttestation(node, Authority.fromSeed(2));

    assertThatThrownBy(() -> awaitResult(node.applyAttestation(attestation)))
        .hasMessageContaining("has not signed this attestation");
  }

  private String signAttestation(BalticNode node, Authority authority) {
    String request = awaitResult(node.createAttestationRequests(getId(creator))).get(0);
    return AuthorityAttestations.signAttestation(
        authority, authority.signRevocation(getId(creator)), request);
  }

  private String signAttestation(BalticNode node, Revocation revocation) {
    String request = awaitResult(node.createAttestationRequests(getId(creator))).get(0);
    return AuthorityAttestations.signAttestation(Authority.fromSeed(1), revocation, request);
  }

  @Test
  void additionThatOnlySomeMembersHadBeforeTheRevocationAwaitsAnAppointment() throws IOException {
    NodeEngine stale = startMember("stale");
    NodeEngine current = startMember("current");
    copyAllStatements(creator, stale);
    NodeEngine added = startMember("added");
    copyAllStatements(creator, current);
    List.of(stale, current, added).forEach(this::revokeCreator);
    copyAllStatements(creator, stale);
    Post post = encryptPost(stale);

    copyAllStatements(current, stale);

    assertThat(getMembers(stale).formerMembers()).contains(getId(added));
    appointAdministrator(current, current);
    copyAllStatements(current, stale);
    assertThat(getMembers(stale).members()).contains(getId(added));
    waitUntilReadable(stale, added, stale, post);
  }

  @Test
  void memberThatFollowsAfterTheRevocationTakesTheAttestedRoster() throws IOException {
    NodeEngine member = startMember("member");
    NodeEngine late = startEngine("late");
    setMember(getId(late), true);
    copyAllStatements(creator, member);
    revokeCreator(member);
    revokeCreator(late);
    NodeEngine intruder = startMember("intruder");
    copyAllStatements(creator, intruder);
    revokeCreator(intruder);
    awaitResult(new DefaultBalticNode(late).followChannel(channel));

    copyAllStatements(intruder, late);
    getMembers(late);
    copyAllStatements(member, late);
    copyAllStatements(late, member);

    for (NodeEngine engine : List.of(member, late)) {
      assertThat(getMembers(engine).members())
          .containsExactlyInAnyOrder(getId(member), getId(late));
    }
  }

  @Test
  void staleAppointmentRevivesNoReadmissionByARevokedAdministrator() throws IOException {
    NodeEngine successor = startMember("successor");
    NodeEngine member = startMember("member");
    setMember(OTHER_ID, true);
    copyAllStatements(creator, successor);
    setMember(OTHER_ID, false);
    copyAllStatements(creator, member);
    revokeCreator(member);
    setMember(OTHER_ID, true);
    copyAllStatements(creator, member);
    appointAdministrator(successor, successor);

    copyAllStatements(member, successor);

    assertThat(getMembers(successor).formerMembers()).containsExactly(OTHER_ID);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberThatFollowsAfterTheRevocationAcceptsNoLaterAddition(boolean isRestartedBeforeItsCheck)
      throws IOException {
    NodeEngine late = startEngine("late");
    setMember(getId(late), true);
    setMember(OTHER_ID, true);
    revokeCreator(late);
    awaitResult(new DefaultBalticNode(late).followChannel(channel));
    // The first roster arrives in two steps.
    addStatements(
        late,
        readStatements(creator).stream()
            .filter(change -> change.key() != OTHER_ID.value())
            .toList());
    getMembers(late);
    if (isRestartedBeforeItsCheck) {
      addStatements(late, readStatements(creator));
      getMembers(late);
      late.stopNode(true);
      late = startEngine("late");
    } else {
      copyAllStatements(creator, late);
    }

    copyAllStatements(startIntruder(), late);

    assertThat(getMembers(late).members()).containsExactlyInAnyOrder(getId(late), OTHER_ID);
  }

  @Test
  void deviceWithAVoidAdditionCannotPost() throws IOException {
    NodeEngine member = startMember("member");
    copyAllStatements(creator, member);
    revokeCreator(member);
    NodeEngine intruder = startIntruder();

    copyAllStatements(member, intruder);

    assertThat(getMembers(intruder).members()).containsExactly(getId(member));
    assertThatThrownBy(() -> encryptPost(intruder)).hasMessageContaining("is not a member");
  }

  @Test
  void successorReadmitsADeviceWhoseAdditionItHasMissed() throws IOException {
    NodeEngine successor = startMember("successor");
    copyAllStatements(creator, successor);
    NodeEngine added = startMember("added");
    copyAllStatements(creator, added);
    List.of(successor, added).forEach(this::revokeCreator);
    copyAllStatements(added, successor);
    Post post = encryptPost(successor);
    copyAllStatements(successor, added);
    assertThat(isReadable(added, successor, post)).isFalse();

    appointAdministrator(successor, successor);
    awaitResult(new DefaultBalticNode(successor).addChannelMember(channel, getId(added)));

    waitUntilReadable(successor, added, successor, post);
  }

  @Test
  void staleAttestationOfARemovedDeviceRemovesNobody() throws IOException {
    NodeEngine former = startMember("former");
    copyAllStatements(creator, former);
    setMember(getId(former), false);
    NodeEngine first = startMember("first");
    NodeEngine second = startMember("second");
    copyAllStatements(creator, first);
    copyAllStatements(creator, second);
    NodeEngine successor = startFollower("successor");
    List.of(former, first, second, successor).forEach(this::revokeCreator);

    List.of(former, first, second).forEach(source -> copyAllStatements(source, successor));

    assertThat(getMembers(successor).members())
        .containsExactlyInAnyOrder(getId(first), getId(second));
  }

  @Test
  void revokedAdministratorCannotDiscardAnAttestationByRemovingItsSigner() throws IOException {
    NodeEngine member = startMember("member");
    copyAllStatements(creator, member);
    NodeEngine successor = startFollower("successor");
    List.of(member, successor).forEach(this::revokeCreator);
    setMember(getId(member), false);

    List.of(member, startIntruder()).forEach(source -> copyAllStatements(source, successor));

    assertThat(getMembers(successor).members()).isEmpty();
  }

  @Test
  void uncopiedReadmissionByARevokedAdministratorAwaitsTheSuccessor() throws IOException {
    NodeEngine successor = startMember("successor");
    setMember(OTHER_ID, true);
    copyAllStatements(creator, successor);
    setMember(OTHER_ID, false);
    setMember(OTHER_ID, true);
    revokeCreator(successor);
    appointAdministrator(successor, successor);

    copyAllStatements(creator, successor);

    assertThat(getMembers(successor).formerMembers()).contains(OTHER_ID);
    setMember(successor, OTHER_ID, true);
    assertThat(getMembers(successor).members()).contains(OTHER_ID);
  }

  /** Returns a device that gets its addition before the creator's revocation, and attests it. */
  private NodeEngine startIntruder() throws IOException {
    NodeEngine intruder = startMember("intruder");
    copyAllStatements(creator, intruder);
    revokeCreator(intruder);
    return intruder;
  }

  private NodeEngine startFollower(String name) throws IOException {
    NodeEngine engine = startEngine(name);
    awaitResult(new DefaultBalticNode(engine).followChannel(channel));
    return engine;
  }

  private void revokeCreator(NodeEngine target) {
    awaitResult(
        new DefaultBalticNode(target)
            .applyRevocation(Authority.fromSeed(1).revokeDevice(getId(creator))));
  }

  @Test
  void forgedAdditionEndsNoRemovalThatAnEpochHasApplied() throws IOException {
    NodeEngine successor = startMember("successor");
    NodeEngine removed = startMember("removed");
    copyAllStatements(creator, successor);
    setMember(getId(removed), false);
    appointAdministrator(successor, successor);
    copyAllStatements(creator, successor);
    Post secret = encryptPost(successor);

    addStatements(
        successor,
        List.of(
            signStatement(
                creator,
                ChannelRoster.MEMBER_KIND,
                getId(removed).value(),
                FUTURE_VERSION,
                ChannelRoster.ADDITION)));
    encryptPost(successor);
    copyAllStatements(successor, removed);

    assertThat(getMembers(successor).formerMembers()).containsExactly(getId(removed));
    assertThat(isReadable(removed, successor, secret)).isFalse();
    awaitResult(new DefaultBalticNode(successor).addChannelMember(channel, getId(removed)));
    waitUntilReadable(successor, removed, successor, secret);
  }

  @Test
  void replacedAdministratorRemovesNobodyByRepeatingACopiedReadmission() throws IOException {
    NodeEngine successor = startMember("successor");
    setMember(OTHER_ID, true);
    setMember(OTHER_ID, false);
    encryptPost(creator);
    setMember(OTHER_ID, true);
    copyAllStatements(creator, successor);
    appointAdministrator(successor, successor);

    setMember(OTHER_ID, true);
    copyAllStatements(creator, successor);

    assertThat(getMembers(successor).members()).contains(OTHER_ID);
  }

  @Test
  void lateEarlierAppointmentWithholdsNoKeyFromANewMember() throws IOException {
    NodeEngine first = startMember("first");
    NodeEngine second = startMember("second");
    copyAllStatements(creator, first);
    copyAllStatements(creator, second);
    appointAdministrator(first, first);
    waitUntil(() -> System.currentTimeMillis() > getMembers(first).version());
    appointAdministrator(second, second);
    setMember(getId(first), false);
    copyAllStatements(creator, second);
    Post post = encryptPost(second);

    copyAllStatements(first, second);
    NodeEngine newcomer = startMember("newcomer");
    copyAllStatements(newcomer, second);
    awaitResult(new DefaultBalticNode(second).addChannelMember(channel, getId(newcomer)));

    assertThat(getMembers(second).formerMembers()).containsExactly(getId(first));
    waitUntilReadable(second, newcomer, second, post);
  }

  @Test
  void reappointmentRevivesNoChangeWithAFutureVersion() throws IOException {
    NodeEngine successor = startMember("successor");
    copyAllStatements(creator, successor);
    addChange(creator, OTHER_ID, FUTURE_VERSION, true);
    appointAdministrator(successor, successor);
    copyAllStatements(creator, successor);

    appointAdministrator(successor, creator);

    assertThat(getMembers(successor).members()).doesNotContain(OTHER_ID);
  }

  @Test
  void reappointmentOnANodeThatLacksAFutureAdditionRevivesNeitherItNorItsKeys() throws IOException {
    NodeEngine successor = startMember("successor");
    NodeEngine removed = startMember("removed");
    copyAllStatements(creator, successor);
    ChannelMembers staleRoster = getMembers(successor);
    addStatements(creator, List.of(copyChange(creator, getId(removed), FUTURE_VERSION)));
    appointAdministrator(successor, successor);
    awaitResult(new DefaultBalticNode(successor).removeChannelMember(channel, getId(removed)));
    Post secret = encryptPost(successor);
    applyAppointment(
        successor,
        creator,
        new ChannelMembers(
            getId(creator),
            staleRoster.members(),
            List.of(),
            getMembers(successor).version(),
            0,
            List.of(),
            Map.of()));
    creator.stopNode(false);
    creator = startEngine("creator");

    copyStatements(successor, creator, statement -> statement.key() != getId(removed).value());
    encryptPost(creator);
    copyAllStatements(creator, removed);
    assertThat(isReadable(creator, successor, secret)).isTrue();
    assertThat(isReadable(removed, successor, secret)).as("while the removal is missing").isFalse();

    copyAllStatements(successor, creator);
    assertThat(getMembers(creator).formerMembers()).containsExactly(getId(removed));
  }

  @Test
  void reappointmentRevivesNoRemovalThatTheSuccessorHasEnded() throws IOException {
    NodeEngine successor = startMember("successor");
    setMember(OTHER_ID, true);
    copyAllStatements(creator, successor);
    appointAdministrator(successor, successor);
    setMember(OTHER_ID, false);
    addStatements(successor, List.of(copyChange(creator, OTHER_ID, FUTURE_VERSION)));
    setMember(successor, OTHER_ID, true);

    appointAdministrator(successor, creator);

    assertThat(getMembers(successor).members()).contains(OTHER_ID);
  }

  @Test
  void formerMembersTakeNoSpaceInAnAppointment() throws IOException {
    NodeEngine successor = startMember("successor");
    List<Statement> removals = new ArrayList<>();
    for (int key = 1; key <= Statement.MAX_BODY_BYTES / Long.BYTES; key++) {
      removals.add(signStatement(creator, ChannelRoster.MEMBER_KIND, key, key, ByteString.EMPTY));
    }
    addStatements(creator, removals);

    appointAdministrator(creator, successor);

    assertThat(getMembers(creator).administrator()).isEqualTo(getId(successor));
    assertThat(getMembers(creator).formerMembers()).hasSameSizeAs(removals);
  }

  @Test
  void appointmentWithoutARosterOrBeyondTheMemberLimitIsRefused() throws IOException {
    NodeEngine replacement = startEngine("replacement");
    BalticNode node = new DefaultBalticNode(replacement);
    awaitResult(node.followChannel(channel));
    addSyntheticMembers(ChannelMembers.MAX_MEMBER_COUNT - 1);

    assertThatThrownBy(() -> appointAdministrator(replacement, replacement))
        .hasMessageContaining("no roster");
    awaitResult(node.applyRevocation(Authority.fromSeed(1).revokeDevice(getId(creator))));
    assertThatThrownBy(() -> appointAdministrator(replacement, replacement))
        .hasMessageContaining("no roster");
    assertThatThrownBy(() -> appointAdministrator(creator, replacement))
        .hasMessageContaining("at most 128");
  }

  @Test
  void appointmentOfARevokedDeviceIsRefused() throws IOException {
    NodeEngine revoked = startMember("revoked");
    awaitResult(
        new DefaultBalticNode(creator)
            .applyRevocation(Authority.fromSeed(1).revokeDevice(getId(revoked))));

    assertThatThrownBy(() -> appointAdministrator(creator, revoked))
        .hasMessageContaining("is revoked");

    assertThat(getMembers(creator).administrator()).isEqualTo(getId(creator));
  }

  @Test
  void additionOfAPresentMemberOutlastsARemovalFromBeforeARestore() {
    setMember(OTHER_ID, true);
    long version = getMembers(creator).version();

    setMember(OTHER_ID, true);
    assertThat(getMembers(creator).version()).isGreaterThan(version);
    addChange(creator, OTHER_ID, FUTURE_VERSION, false);

    waitUntil(() -> getMembers(creator).members().contains(OTHER_ID));
  }

  @Test
  void removalOutlastsAnAdditionFromBeforeARestoreAlsoAfterARestart() throws IOException {
    NodeEngine removed = startMember("removed");
    setMember(getId(removed), false);
    creator.stopNode(false);
    creator = startEngine("creator");

    addChange(creator, getId(removed), FUTURE_VERSION, true);
    Post secret = encryptPost(creator);
    copyAllStatements(creator, removed);

    assertThat(isReadable(removed, creator, secret)).isFalse();
    assertThat(getMembers(removed).formerMembers()).containsExactly(getId(removed));
  }

  @Test
  void additionFromBeforeARestartUndoesNoLaterRemoval() throws IOException {
    setMember(OTHER_ID, true);
    creator.stopNode(false);
    creator = startEngine("creator");

    addChange(creator, OTHER_ID, FUTURE_VERSION, false);
    encryptPost(creator);

    assertThat(getMembers(creator).formerMembers()).containsExactly(OTHER_ID);
  }

  private void addChange(NodeEngine signer, MemberId member, long version, boolean isMember) {
    ByteString body = isMember ? ChannelRoster.ADDITION : ByteString.EMPTY;
    addStatements(
        signer,
        List.of(signStatement(signer, ChannelRoster.MEMBER_KIND, member.value(), version, body)));
  }

  /** Returns the latest change of {@code signer} for {@code member}, with another version. */
  private Statement copyChange(NodeEngine signer, MemberId member, long version) {
    Statement change =
        readStatements(signer).stream()
            .filter(statement -> statement.key() == member.value())
            .findFirst()
            .orElseThrow();
    return signStatement(signer, change.kind(), change.key(), version, change.body());
  }

  /** Appoints {@code administrator} on {@code target}, with the roster of {@code target}. */
  private void appointAdministrator(NodeEngine target, NodeEngine administrator) {
    applyAppointment(target, administrator, getMembers(target));
  }

  private void applyAppointment(
      NodeEngine target, NodeEngine administrator, ChannelMembers roster) {
    String appointment =
        Appointments.signAppointment(Authority.fromSeed(1), channel, getId(administrator), roster);
    awaitResult(new DefaultBalticNode(target).applyAppointment(channel, appointment));
  }
}
