package io.balticrelay.protocol.port;

import org.jspecify.annotations.Nullable;

/** A write or sync failed. Nothing that it covers may be acknowledged. */
public final class StoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean isDiskFull;

  public StoreException(String message, boolean isDiskFull, @Nullable Throwable cause) {
    super(message, cause);
    this.isDiskFull = isDiskFull;
  }

  public boolean isDiskFull() {
    return isDiskFull;
  }
}
