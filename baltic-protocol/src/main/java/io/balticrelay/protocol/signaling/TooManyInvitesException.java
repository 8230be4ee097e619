package io.balticrelay.protocol.signaling;

/** A device has its limit of pending invites. The message says when the first one expires. */
public final class TooManyInvitesException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  TooManyInvitesException(String message) {
    super(message);
  }
}
