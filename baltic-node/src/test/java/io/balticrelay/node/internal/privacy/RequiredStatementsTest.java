package io.balticrelay.node.internal.privacy;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.balticrelay.node.internal.NodeEngine;
import io.balticrelay.node.internal.roster.ChannelRoster;
import io.balticrelay.node.internal.roster.Removal;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.replication.ReplicateRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The statements that a holder must have suffice for a member to read the post and its history. */
final class RequiredStatementsTest extends OfflineChannelFixture {
  @Test
  void laterMemberReadsThePostsOfAncestorEpochs() throws IOException {
    Post firstPost = encryptPost(creator);
    for (int index = 1; index <= 3; index++) {
      setMember(new MemberId(index), true);
      setMember(new MemberId(index), false);
      encryptPost(creator);
    }
    NodeEngine reader = startMember("reader");

    copyRequiredStatements(reader);

    assertThat(isReadable(reader, creator, firstPost)).isTrue();
    assertThat(getMembers(reader).members()).contains(getId(reader));
  }

  @Test
  void memberReadsAfterMoreRemovalsThanOneRequestNames() throws IOException {
    NodeEngine reader = startMember("reader");
    List<Statement> removals = new ArrayList<>();
    ByteString body = Removal.encodeBody(0, Set.of());
    for (int index = 1; index <= ReplicateRequest.MAX_STATEMENT_COUNT; index++) {
      removals.add(signStatement(creator, Removal.formatKind(index), index, 1, body));
      removals.add(signStatement(creator, ChannelRoster.MEMBER_KIND, index, 1, ByteString.EMPTY));
    }
    addStatements(creator, removals);
    Post post = encryptPost(creator);

    copyRequiredStatements(reader);

    assertThat(isReadable(reader, creator, post)).isTrue();
  }

  private void copyRequiredStatements(NodeEngine reader) {
    Set<Long> required = Set.copyOf(awaitRequiredStatements(creator));
    copyStatements(creator, reader, statement -> required.contains(statement.computeFingerprint()));
  }
}
