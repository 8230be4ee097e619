package io.balticrelay.testbed.histories;

import io.balticrelay.node.Message;
import java.nio.charset.StandardCharsets;

/** Checks what must hold for a message wherever it is read. */
final class MessageCheck {
  private MessageCheck() {}

  /**
   * Returns the post that {@code message} is, or null after a violation.
   *
   * @param channel the channel that was read, or null for any
   */
  static ModelPost identifyMessage(
      World world, Device reader, ModelChannel channel, Message message) {
    String text = new String(message.copyPayload(), StandardCharsets.UTF_8);
    ModelPost post = world.findPost(text);
    if (post == null
        || !post.payloadText.equals(text)
        || !post.author.id.equals(message.id().author())
        || (post.id != null && !post.id.equals(message.id()))
        || !post.channel.name.equals(message.channel())
        || (channel != null && post.channel != channel)
        || (message.isAuthorRevoked() && !post.author.isRevoked)
        || post.isLegacy != (message.timestampMillis() == null)) {
      world.reportViolation("corrupt", "%s reads %s as %s", reader, post, message);
      return null;
    }
    if (post.channel.isPrivate() && reader != post.author) {
      Following following = reader.getFollowing(post.channel);
      AdministratorFaults.checkRead(world, reader, post);
      // A member that is added again reads the whole history.
      boolean isRemoved =
          post.knownFormerMembers.get(reader.index)
              && (post.knownRevocations.get(reader.index) || !following.wasAddedAgain);
      if (!following.wasAdded || isRemoved) {
        world.reportViolation("leak", "%s, which is no member, reads %s", reader, post);
      }
    }
    return post;
  }
}
