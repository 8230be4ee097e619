package io.balticrelay.node;

import io.balticrelay.protocol.identity.MemberId;
import java.util.List;

/**
 * A followed channel's catch-up progress and broadcast tree.
 *
 * @param messageCount the durable messages, which is the last offset that a subscription can read
 * @param missingCount the messages that are known to exist and are not yet durable here
 * @param unsavedCount the own posts that are not yet saved, and that a loss of this disk may lose
 * @param eagerPeers the neighbors on the broadcast tree
 * @param lazyPeers the neighbors that exchange only announcements
 */
public record ChannelProgress(
    long messageCount,
    long missingCount,
    long unsavedCount,
    boolean isCaughtUp,
    List<MemberId> eagerPeers,
    List<MemberId> lazyPeers) {}
