package io.balticrelay.store.file;

import java.io.IOException;
import java.nio.file.Path;

/** A read of an open file has failed. That shows neither damage nor the end of the file. */
public final class UnreadableFileException extends IOException {
  private static final long serialVersionUID = 1;

  UnreadableFileException(Path path, IOException cause) {
    super(path + ": " + cause.getMessage(), cause);
  }
}
