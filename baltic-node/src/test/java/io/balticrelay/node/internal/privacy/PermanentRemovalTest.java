package io.balticrelay.node.internal.privacy;

import static io.balticrelay.node.TestDeployment.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.balticrelay.node.Appointments;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.internal.DefaultBalticNode;
import io.balticrelay.node.internal.NodeEngine;
import io.balticrelay.node.internal.roster.ChannelRoster;
import io.balticrelay.node.internal.roster.KeyEpoch;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Post;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A removal holds until an addition names its id. */
final class PermanentRemovalTest extends OfflineChannelFixture {
  private static final MemberId OTHER_ID = new MemberId(1);
  private static final long FUTURE_VERSION = System.currentTimeMillis() + TimeUnit.DAYS.toMillis(1);

  @Test
  void memberKeepsARemovalAgainstAnAdditionWithAHigherVersion() throws IOException {
    NodeEngine author = startMember("author");
    NodeEngine removed = startMember("removed");
    setMember(getId(removed), false);
    copyAllStatements(creator, author);

    addStatements(author, List.of(signAddition(getId(removed))));
    Post secret = encryptPost(author);
    copyAllStatements(author, removed);

    assertThat(isReadable(removed, author, secret)).isFalse();
    assertThat(readStatements(author))
        .as("a lower exclusion lets a member that has only the addition grant the key")
        .filteredOn(statement -> statement.kind().equals(KeyEpoch.KIND))
        .extracting(
            epoch -> KeyEpoch.parseStatement(epoch).scope().exclusions().get(getId(removed)))
        .contains(FUTURE_VERSION);
  }

  @Test
  void administratorReplacesAnOverriddenAdditionForEarlierReleases() throws IOException {
    setMember(OTHER_ID, true);
    setMember(OTHER_ID, false);
    creator.stopNode(false);
    creator = startEngine("creator");

    addStatements(creator, List.of(signAddition(OTHER_ID)));
    encryptPost(creator);

    assertThat(readStatements(creator))
        .filteredOn(statement -> statement.kind().equals(ChannelRoster.MEMBER_KIND))
        .singleElement()
        .matches(change -> !change.body().startsWith(ChannelRoster.ADDITION));
    setMember(OTHER_ID, true);
    assertThat(getMembers(creator).members()).contains(OTHER_ID);
  }

  @Test
  void additionEndsMoreRemovalsThanItLists() throws IOException {
    NodeEngine member = startMember("member");
    setMember(OTHER_ID, true);
    for (int count = 0; count < 70; count++) {
      setMember(OTHER_ID, false);
      setMember(OTHER_ID, true);
    }

    copyAllStatements(creator, member);

    assertThat(getMembers(member).members()).contains(OTHER_ID);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stolenKeyUndoesNoUncopiedRemoval(boolean isRemovalOverwritten) throws IOException {
    NodeEngine successor = startMember("successor");
    NodeEngine member = startMember("member");
    setMember(OTHER_ID, true);
    copyAllStatements(creator, successor);
    setMember(OTHER_ID, false);
    copyAllStatements(creator, member);
    String appointment =
        Appointments.signAppointment(
            Authority.fromSeed(1), channel, getId(successor), getMembers(successor));
    awaitResult(new DefaultBalticNode(successor).applyAppointment(channel, appointment));

    for (Statement statement : readStatements(creator)) {
      boolean isChange = statement.kind().equals(ChannelRoster.MEMBER_KIND);
      if (statement.key() == OTHER_ID.value() && (isChange || isRemovalOverwritten)) {
        // The addition names the removal, and omits the version of the readmission.
        ByteString body =
            isChange
                ? ChannelRoster.ADDITION.concat(statement.body().substring(1))
                : ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(-1).array());
        addStatements(
            member,
            List.of(
                signStatement(creator, statement.kind(), statement.key(), FUTURE_VERSION, body)));
      }
    }
    copyAllStatements(member, successor);

    assertThat(getMembers(successor).formerMembers()).containsExactly(OTHER_ID);
  }

  @Test
  void removalThatRelease020HasStoredIsSigned() throws IOException {
    NodeEngine member = startMember("member");
    addStatements(creator, List.of(signAddition(OTHER_ID)));
    byte[] termAndId = ByteBuffer.allocate(2 * Long.BYTES).putLong(0).putLong(7).array();
    awaitResult(
        creator.calls.runCall(
            () ->
                creator
                    .store
                    .getChannelState(ChannelId.fromName(channel))
                    .writeValue("uncompared-removal-" + OTHER_ID, termAndId)));
    creator.stopNode(false);
    creator = startEngine("creator");
    encryptPost(creator);

    copyStatements(creator, member, statement -> statement.key() != OTHER_ID.value());
    addStatements(member, List.of(signAddition(OTHER_ID)));
    copyStatements(
        creator, member, statement -> !statement.kind().equals(ChannelRoster.MEMBER_KIND));

    assertThat(getMembers(member).formerMembers()).containsExactly(OTHER_ID);
  }

  private Statement signAddition(MemberId member) {
    return signStatement(
        creator, ChannelRoster.MEMBER_KIND, member.value(), FUTURE_VERSION, ChannelRoster.ADDITION);
  }
}
