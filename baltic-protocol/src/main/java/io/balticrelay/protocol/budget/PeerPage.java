package io.balticrelay.protocol.budget;

import io.balticrelay.protocol.message.ConversationPosition;
import io.balticrelay.protocol.message.VerifiedRange;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The verified messages that a peer has sent for one page of history.
 *
 * @param ranges they may also contain newer messages, and later copies of posts that were signed
 *     again
 * @param positions the messages of {@code ranges} that belong to the page
 * @param oldest the first message of the page, or null if the peer has no earlier ones
 * @param isComplete whether the peer was a current holder of the whole history
 */
public record PeerPage(
    List<VerifiedRange> ranges,
    Set<ConversationPosition> positions,
    @Nullable ConversationPosition oldest,
    boolean isComplete) {}
