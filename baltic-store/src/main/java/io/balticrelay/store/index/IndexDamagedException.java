package io.balticrelay.store.index;

import java.io.IOException;

/** A file of the index is missing or invalid. The index can be rebuilt from the record headers. */
public final class IndexDamagedException extends IOException {
  private static final long serialVersionUID = 1;

  public IndexDamagedException(String message) {
    super(message);
  }
}
