package io.balticrelay.node.internal.privacy;

import static io.balticrelay.node.TestDeployment.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.Appointments;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.internal.DefaultBalticNode;
import io.balticrelay.node.internal.NodeEngine;
import io.balticrelay.node.internal.roster.ChannelRoster;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Post;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replaced administrator's readmission counts only if the appointment has copied it. */
final class CopiedReadmissionTest extends OfflineChannelFixture {
  private static final MemberId REMOVED_ID = new MemberId(1);
  private static final MemberId OTHER_ID = new MemberId(2);

  private static boolean isChange(Statement statement) {
    return statement.kind().equals(ChannelRoster.MEMBER_KIND);
  }

  private void appointAdministrator(NodeEngine successor) {
    String appointment =
        Appointments.signAppointment(
            Authority.fromSeed(1), channel, getId(successor), getMembers(successor));
    awaitResult(new DefaultBalticNode(successor).applyAppointment(channel, appointment));
  }

  private void readmitMember(MemberId member) {
    setMember(member, false);
    setMember(member, true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedAppointmentAcceptsNoUncopiedReadmission(boolean hasEarlierReadmission)
      throws IOException {
    NodeEngine successor = startMember("successor");
    setMember(REMOVED_ID, true);
    if (hasEarlierReadmission) {
      readmitMember(REMOVED_ID);
    }
    copyAllStatements(creator, successor);
    readmitMember(REMOVED_ID);

    appointAdministrator(successor);
    appointAdministrator(successor);
    copyAllStatements(creator, successor);

    assertThat(getMembers(successor).formerMembers()).containsExactly(REMOVED_ID);
  }

  @Test
  void readmissionThatArrivesBetweenAppointmentsIsNotCopied() throws IOException {
    NodeEngine successor = startMember("successor");
    setMember(REMOVED_ID, true);
    copyAllStatements(creator, successor);
    appointAdministrator(successor);
    readmitMember(REMOVED_ID);

    copyStatements(creator, successor, CopiedReadmissionTest::isChange);
    appointAdministrator(successor);
    copyAllStatements(creator, successor);

    assertThat(getMembers(successor).formerMembers()).containsExactly(REMOVED_ID);
  }

  @Test
  void laterChangeOfAnotherMemberIsNoEvidenceOfAReadmission() throws IOException {
    NodeEngine successor = startMember("successor");
    setMember(REMOVED_ID, true);
    copyAllStatements(creator, successor);
    readmitMember(REMOVED_ID);
    setMember(OTHER_ID, true);
    copyStatements(creator, successor, statement -> statement.key() == OTHER_ID.value());

    appointAdministrator(successor);
    copyAllStatements(creator, successor);

    assertThat(getMembers(successor).formerMembers()).containsExactly(REMOVED_ID);
  }

  @Test
  void epochKeepsARemovalThatOnlyAChangeHad() throws IOException {
    NodeEngine successor = startMember("successor");
    NodeEngine removed = startMember("removed");
    copyAllStatements(creator, successor);
    setMember(getId(removed), false);
    appointAdministrator(successor);
    appointAdministrator(successor);
    copyStatements(creator, successor, CopiedReadmissionTest::isChange);
    Post secret = encryptPost(successor);
    setMember(getId(removed), true);

    copyStatements(creator, successor, CopiedReadmissionTest::isChange);
    encryptPost(successor);
    copyAllStatements(successor, removed);

    assertThat(getMembers(successor).formerMembers()).containsExactly(getId(removed));
    assertThat(isReadable(removed, successor, secret)).isFalse();
  }

  @Test
  void copiedReadmissionSurvivesRepeatedAppointments() throws IOException {
    NodeEngine successor = startMember("successor");
    NodeEngine other = startMember("other");
    setMember(REMOVED_ID, true);
    readmitMember(REMOVED_ID);
    copyAllStatements(creator, successor);

    appointAdministrator(successor);
    appointAdministrator(successor);
    copyAllStatements(successor, other);
    appointAdministrator(other);
    copyAllStatements(other, successor);
    appointAdministrator(successor);

    assertThat(getMembers(successor).members()).contains(REMOVED_ID);
  }

  /** The first administrator removes a member, which it or its successor readmits. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reappointmentRevivesNoEndedRemoval(boolean isSuccessorRemoved) throws IOException {
    NodeEngine first = startMember("first");
    NodeEngine second = startMember("second");
    MemberId member = isSuccessorRemoved ? getId(second) : REMOVED_ID;
    setMember(member, true);
    copyAllStatements(creator, first);
    appointAdministrator(first);
    setMember(first, member, false);
    if (isSuccessorRemoved) {
      setMember(first, member, true);
    }
    copyAllStatements(first, second);
    appointAdministrator(second);
    if (!isSuccessorRemoved) {
      setMember(second, member, true);
    }
    copyAllStatements(second, first);

    appointAdministrator(first);

    assertThat(getMembers(first).members()).contains(member);
  }

  @Test
  void reappointmentKeepsARemovalThatNoAdditionHasEnded() throws IOException {
    NodeEngine first = startMember("first");
    NodeEngine second = startMember("second");
    setMember(REMOVED_ID, true);
    copyAllStatements(creator, first);
    appointAdministrator(first);
    copyAllStatements(first, second);
    setMember(first, REMOVED_ID, false);
    appointAdministrator(second);
    String appointment =
        Appointments.signAppointment(
            Authority.fromSeed(1), channel, getId(first), getMembers(second));
    awaitResult(new DefaultBalticNode(second).applyAppointment(channel, appointment));

    copyAllStatements(first, second);

    assertThat(getMembers(second).formerMembers()).containsExactly(REMOVED_ID);
  }
}
