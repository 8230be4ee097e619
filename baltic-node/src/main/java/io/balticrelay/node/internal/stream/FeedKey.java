package io.balticrelay.node.internal.stream;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;

/** Identifies the messages of {@code author} in {@code channel}. */
record FeedKey(ChannelId channel, MemberId author) {}
