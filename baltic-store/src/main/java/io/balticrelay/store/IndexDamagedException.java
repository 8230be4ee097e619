package io.balticrelay.store;

import java.io.IOException;

/** A file of the index is missing or invalid. The index can be rebuilt from the record headers. */
final class IndexDamagedException extends IOException {
  private static final long serialVersionUID = 1;

  IndexDamagedException(String message) {
    super(message);
  }
}
