package io.balticrelay.store;

import java.io.IOException;

/** A file of the index is missing or invalid. The index can be rebuilt from the record headers. */
final class IndexDamagedException extends IOException {
  private static final long serialVersionUID = 1;

  /** Whether the log is being opened, so that no message need be damaged. */
  final boolean isOpening;

  IndexDamagedException(String message) {
    this(message, false);
  }

  IndexDamagedException(String message, boolean isOpening) {
    super(message);
    this.isOpening = isOpening;
  }
}
