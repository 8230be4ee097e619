package io.balticrelay.node;

/**
 * The result of {@link BalticNode#removeChannelMember}.
 *
 * @param isKeyDisclosed whether a grant for the removed device has been sent, or may have been. It
 *     may then have read the channel's history, which no removal can undo. False only if the
 *     administrator can rule that out.
 */
public record MemberRemoval(boolean isKeyDisclosed) {}
