package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import java.nio.ByteBuffer;

/**
 * Tokens of which each is the hash of the next. A root signs token 0, the anchor, once, and then
 * reveals one token for each heartbeat. Checking a token costs one hash, and nobody else can
 * advance the counter. A token has 64 bits, since a chain lasts minutes and a forgery only delays
 * an election.
 */
final class HashChain {
  static final int LENGTH = 256;

  private final long[] tokens = new long[LENGTH + 1];

  HashChain(ChannelId scope, long secret) {
    tokens[LENGTH] = secret;
    for (int counter = LENGTH; counter > 0; counter--) {
      tokens[counter - 1] = deriveToken(scope, tokens[counter], counter, counter - 1);
    }
  }

  long getToken(int counter) {
    return tokens[counter];
  }

  /** Returns the token of {@code earlierCounter}, given the {@code token} of {@code counter}. */
  static long deriveToken(ChannelId scope, long token, int counter, int earlierCounter) {
    long derived = token;
    for (int index = counter; index > earlierCounter; index--) {
      derived =
          Identifiers.hashToLong(
              ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES)
                  .putLong(scope.value())
                  .putInt(index)
                  .putLong(derived)
                  .array());
    }
    return derived;
  }
}
