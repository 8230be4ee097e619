package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.readMessages;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.internal.DefaultBalticNode;
import io.balticrelay.node.internal.NodeEngine;
import io.balticrelay.node.internal.privacy.KeyGrant;
import io.balticrelay.node.internal.privacy.OfflineChannelFixture;
import io.balticrelay.node.internal.roster.ChannelRoster;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.testing.ExpectedFailure;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The creator has a post under a key that its author has not granted to it, and then a readable
 * post of its own. Both tests begin in this state, so the creator cannot tell a withheld key from a
 * late one.
 */
final class WithheldKeyTest extends OfflineChannelFixture {
  private NodeEngine keyOwner;
  private Post unreadablePost;
  private Subscription stream;

  @BeforeEach
  void deliverPosts() throws IOException {
    keyOwner = startMember("owner");
    NodeEngine absent = startMember("absent");
    // Without the creator's epoch and public key, the owner creates an epoch and grants it only to
    // the creator's credential. It withholds that grant.
    copyStatements(
        creator,
        keyOwner,
        statement ->
            statement.kind().equals(ChannelRoster.MEMBER_KIND)
                || getId(absent).equals(statement.getSignerId()));
    unreadablePost = encryptPost(keyOwner);
    copyStatements(keyOwner, creator, statement -> !KeyGrant.isForCredential(statement));
    assertThat(isReadable(creator, keyOwner, unreadablePost)).isFalse();
    appendPost(creator, keyOwner, channel, unreadablePost);

    Post readablePost = encryptPost(creator);
    appendPost(creator, creator, channel, readablePost);
    awaitResult(new DefaultBalticNode(creator).awaitMessageCount(channel, 2));
    stream = new DefaultBalticNode(creator).subscribe(channel, Cursor.START);
  }

  @Test
  @ExpectedFailure(
      bug = "a member that withholds a key stops the streams of a private channel",
      failurePattern = "Expecting actual: .. to contain exactly")
  void streamDeliversOtherAuthorsWhileAKeyIsWithheld() {
    assertThat(awaitResult(stream.readAvailable()))
        .extracting(message -> message.id().author())
        .containsExactly(getId(creator));
  }

  /** A stream that skips the first post after a timeout would lose it in this case. */
  @Test
  void streamDeliversBothPostsOnceALateKeyArrives() {
    copyAllStatements(creator, keyOwner);
    waitUntilReadable(keyOwner, creator, keyOwner, unreadablePost);

    assertThat(readMessages(stream, 2))
        .extracting(message -> message.id().author())
        .containsExactlyInAnyOrder(getId(keyOwner), getId(creator));
  }
}
