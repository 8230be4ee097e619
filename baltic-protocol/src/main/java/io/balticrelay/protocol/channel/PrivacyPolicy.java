package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Post;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the protocol must know of the private channels that this device posts in or holds. */
public interface PrivacyPolicy {
  /** The policy of a device without private channels. */
  PrivacyPolicy NONE = channel -> channel;

  /** Lets a post that is made at the first link be saved within the default timeout of 10 s. */
  int REQUIRED_ONLINE_MILLIS = 8_000;

  /**
   * Returns the id by which this device's drafts in other channels name {@code channel}. A signed
   * header has an alias only if an earlier release wrote it; see {@link DependencyCipher}.
   */
  ChannelId getAlias(ChannelId channel);

  /** Returns the id for which {@link #resolveAlias} returns {@code channel}. */
  default ChannelId getAlias(ChannelId channel, MemberId author) {
    return getAlias(channel);
  }

  /** Returns the private channels whose names this device knows. */
  default Set<ChannelId> getPrivateChannels() {
    return Set.of();
  }

  /** Returns 32 pseudorandom bytes under the name of one of {@link #getPrivateChannels}. */
  default byte[] computeKeystream(ChannelId channel, byte[] input) {
    throw new IllegalArgumentException("channel " + channel + " is not private");
  }

  /** Returns the channel that {@code author} names by {@code alias}, or else {@code alias}. */
  default ChannelId resolveAlias(MemberId author, ChannelId alias) {
    return alias;
  }

  default boolean isPrivate(ChannelId channel) {
    return false;
  }

  /** Returns false if {@code channel} is private, and this device is not known to be a member. */
  default boolean isMember(ChannelId channel) {
    return true;
  }

  /**
   * Returns whether the only current key of {@code channel} is in a grant that is still delayed.
   */
  default boolean isKeyDelayed(ChannelId channel) {
    return false;
  }

  /** Returns whether this device has yet to sign a grant in the open {@code channel}. */
  default boolean hasUnsignedGrant(ChannelId channel) {
    return false;
  }

  /** Returns how long the device looks for carriers after connecting, before it encrypts. */
  default int getRequiredOnlineMillis() {
    return REQUIRED_ONLINE_MILLIS;
  }

  /** Returns the bytes by which payloads and digest steps may exceed their limits. */
  default int getOverheadBytes(ChannelId channel) {
    return isPrivate(channel) ? Post.MAX_ENVELOPE_OVERHEAD_BYTES : 0;
  }

  /** Returns whether {@code draft} is readable only by this device, and so must not be sent. */
  default boolean needsKey(ChannelId channel, Post draft) {
    return false;
  }

  /** Returns {@code draft} under the channel's current key, or null if it must be retried later. */
  default @Nullable Post encryptDraft(ChannelId channel, StatementSet statements, Post draft) {
    return draft;
  }

  /**
   * Returns the fingerprints of the statements without which members could not read the unsaved
   * posts, or null until these are signed and durable. A holder must have them before it
   * acknowledges. The list may exceed the limit of a request.
   */
  default @Nullable List<Long> findRequiredStatements(ChannelId channel, StatementSet statements) {
    return List.of();
  }

  /**
   * Returns whether each member of {@code channel} can get this device's keys without it: from a
   * grant, or from one of {@code holders}.
   */
  default boolean areKeysShared(ChannelId channel, StatementSet statements, Set<MemberId> holders) {
    return true;
  }

  /** Returns false while {@code channel} has other members, and none of them can get a key. */
  default boolean hasKeyRecipient(ChannelId channel, StatementSet statements) {
    return true;
  }

  /**
   * Reports each channel that the device starts to carry or serve, whether or not it is private.
   */
  default void onChannelOpened(ChannelId channel, StatementSet statements) {}

  default void onChannelClosed(ChannelId channel) {}

  /**
   * Returns whether the statements with {@code fingerprints} would survive the loss of the store's
   * state files. Otherwise it starts to copy them, and {@code onCopied} may run afterwards.
   */
  default boolean checkStatementCopy(
      ChannelId channel, List<Long> fingerprints, Runnable onCopied) {
    return true;
  }

  /** Returns whether two payloads of one own post id have the same plaintext. */
  default boolean isSamePayload(ChannelId channel, ByteBuffer first, ByteBuffer second) {
    return first.equals(second);
  }
}
