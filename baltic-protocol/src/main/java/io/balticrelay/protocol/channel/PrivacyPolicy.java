package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.Post;
import java.nio.ByteBuffer;

/** What the protocol must know of the private channels in which this device posts. */
public interface PrivacyPolicy {
  /** The policy of a device without private channels. */
  PrivacyPolicy NONE = channel -> channel;

  /** Returns the id by which this device's messages in other channels name {@code channel}. */
  ChannelId getAlias(ChannelId channel);

  default boolean isPrivate(ChannelId channel) {
    return false;
  }

  /** Returns the bytes by which payloads and digest steps may exceed their limits. */
  default int getOverheadBytes(ChannelId channel) {
    return isPrivate(channel) ? Post.MAX_ENVELOPE_OVERHEAD_BYTES : 0;
  }

  /** Returns whether two payloads of one own post id have the same plaintext. */
  default boolean isSamePayload(ChannelId channel, ByteBuffer first, ByteBuffer second) {
    return first.equals(second);
  }
}
