package io.balticrelay.protocol.port;

import org.jspecify.annotations.Nullable;

/** A write or sync failed. Nothing that it covers may be acknowledged. */
public final class StoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean isDiskFull;
  private final boolean isOutboxFull;

  public StoreException(String message, boolean isDiskFull, @Nullable Throwable cause) {
    super(message, cause);
    this.isDiskFull = isDiskFull;
    this.isOutboxFull = false;
  }

  private StoreException(String message) {
    super(message);
    this.isDiskFull = true;
    this.isOutboxFull = true;
  }

  /** Returns the failure of a post for which the outbox has no space. */
  public static StoreException createOutboxFull(String message) {
    return new StoreException(message);
  }

  /** Returns whether the limit on unsaved posts is the reason for {@link #isDiskFull}. */
  public boolean isOutboxFull() {
    return isOutboxFull;
  }

  public boolean isDiskFull() {
    return isDiskFull;
  }
}
