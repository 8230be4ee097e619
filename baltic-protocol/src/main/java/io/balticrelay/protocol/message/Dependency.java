package io.balticrelay.protocol.message;

import io.balticrelay.protocol.identity.ChannelId;

/**
 * An earlier message of the same author: in another channel, or on another branch of the same feed.
 *
 * @param tag the {@link Post#getTag} of that message. It selects among the author's own branches,
 *     and is no identity: a collision can misorder only that author's messages.
 */
public record Dependency(ChannelId channel, long sequence, int tag) {}
