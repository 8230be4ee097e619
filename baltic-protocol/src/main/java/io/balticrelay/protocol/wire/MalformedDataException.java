package io.balticrelay.protocol.wire;

/** Bytes from a peer, an invite or a file do not follow the wire format or exceed a limit. */
public final class MalformedDataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedDataException(String message) {
    super(message);
  }
}
