package io.balticrelay.node;

import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;

/**
 * Identifies a message within its channel, on every device.
 *
 * @param postId unique among the author's posts in the channel
 */
public record MessageId(MemberId author, long postId) {
  private static final int TEXT_LENGTH = 32;

  /**
   * Parses the text that {@link #toString} returns.
   *
   * @throws IllegalArgumentException unless {@code text} has 32 hexadecimal digits
   */
  public static MessageId parse(String text) {
    if (text.length() != TEXT_LENGTH || !text.matches("\\p{XDigit}*")) {
      throw new IllegalArgumentException("a message id must consist of 32 hexadecimal digits");
    }
    return new MessageId(
        MemberId.parse(text.substring(0, TEXT_LENGTH / 2)),
        Identifiers.parseHex(text.substring(TEXT_LENGTH / 2)));
  }

  // The generated methods bootstrap method handles, which costs start-up time.
  @Override
  public boolean equals(Object other) {
    return other instanceof MessageId id && id.postId == postId && id.author.equals(author);
  }

  @Override
  public int hashCode() {
    return 31 * author.hashCode() + Long.hashCode(postId);
  }

  /** Returns the author's id followed by the post id, as 32 hexadecimal digits. */
  @Override
  public String toString() {
    return author + Identifiers.formatHex(postId);
  }
}
