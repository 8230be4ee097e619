package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.Post;

/**
 * An own post that is stored on this device and not yet saved.
 *
 * @param holderCount the other members that have acknowledged it so far
 */
public record UnsavedPost(ChannelId channel, Post post, int holderCount) {}
