package io.balticrelay.node;

/**
 * The result of {@link BalticNode#removeChannelMember}.
 *
 * @param isKeyDisclosed whether the device may have read the channel's history, which no removal
 *     can undo. Always true: the administrator's store may be a backup that lacks an earlier grant.
 */
public record MemberRemoval(boolean isKeyDisclosed) {}
