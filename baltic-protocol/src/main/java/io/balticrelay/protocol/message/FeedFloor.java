package io.balticrelay.protocol.message;

import io.balticrelay.protocol.identity.Credential;

/**
 * The last message of a branch that a log does not hold, because it was pruned or excluded. Its
 * successors attach to it.
 *
 * @param clock the message's {@link MessageHeader#clock}, or 0 in message format 1
 */
public record FeedFloor(Credential credential, long sequence, Hash hash, long clock) {
  public FeedPosition getPosition() {
    return new FeedPosition(credential.getMemberId(), sequence, hash);
  }
}
