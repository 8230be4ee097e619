package io.balticrelay.node;

import org.jspecify.annotations.Nullable;

/** A node has refused a call. */
public final class BalticException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Reason reason;
  private final transient @Nullable Cursor resumeCursor;

  public BalticException(Reason reason, String message) {
    this(reason, message, null);
  }

  public BalticException(Reason reason, String message, @Nullable Cursor resumeCursor) {
    super(message);
    this.reason = reason;
    this.resumeCursor = resumeCursor;
  }

  /**
   * For {@link Reason#PRUNED} and {@link Reason#UNREADABLE}, returns the cursor that skips those
   * messages and no others. Otherwise returns null.
   */
  public @Nullable Cursor getResumeCursor() {
    return resumeCursor;
  }

  public Reason getReason() {
    return reason;
  }

  /** The cause of a refusal. */
  public enum Reason {
    /** The device does not follow the channel. */
    NOT_FOLLOWED,
    /** The device already follows, or carries for others, as many channels as it can. */
    TOO_MANY_CHANNELS,
    /** The call needs the node to be online. */
    OFFLINE,
    /** Too many posts or invites are in progress. Retry later. */
    OVERLOADED,
    /** An earlier post has the same idempotency key and a different payload. */
    KEY_CONFLICT,
    /** This device has no record of posting the message. */
    UNKNOWN_MESSAGE,
    /** The offset no longer names the same message, because the store was restored or repaired. */
    OFFSET_MISMATCH,
    /** The next message is damaged on the disk. Retry when a peer has supplied it again. */
    DAMAGED,
    /** An invite has given no link. The message says why. */
    UNREACHABLE,
    /** The node or the subscription is closed. */
    CLOSED,
    /** The channel already has another digest. */
    DIGEST_ATTACHED,
    /**
     * Retention or an eviction has removed messages after the cursor. See {@link #getResumeCursor}.
     */
    PRUNED,
    /**
     * Private posts that this device cannot decrypt precede readable ones. See {@link
     * #getResumeCursor}.
     */
    UNREADABLE,
    /** The content exceeds the limit on the size of an attachment. */
    PAYLOAD_TOO_LARGE,
    /** No holder has sent a part of the attachment within the timeout. */
    UNAVAILABLE,
    /** This device is a holder of the attachment, and so must keep it. */
    PINNED,
    /** This device has not put the attachment, or has deleted it. */
    UNKNOWN_ATTACHMENT,
    /** As far as this device knows, it is not a member of the private channel. */
    NOT_A_MEMBER,
    /** Another member administers the private channel. */
    NOT_ADMINISTRATOR,
    /**
     * The device lacks a key of the private channel, or cannot publish one. The message says why.
     */
    KEY_UNAVAILABLE
  }
}
