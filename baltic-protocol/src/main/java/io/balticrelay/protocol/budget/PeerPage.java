package io.balticrelay.protocol.budget;

import io.balticrelay.protocol.message.ConversationPosition;
import io.balticrelay.protocol.message.VerifiedRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The verified messages that a peer has sent for one page of history.
 *
 * @param ranges they may also contain messages after the page
 * @param oldest the first message of the page, or null if the peer has no earlier ones
 * @param isComplete whether the peer was a current holder of the whole history
 */
public record PeerPage(
    List<VerifiedRange> ranges, @Nullable ConversationPosition oldest, boolean isComplete) {}
