package io.balticrelay.store;

import io.balticrelay.protocol.port.StoreException;
import java.io.IOException;
import java.nio.file.Path;

/** Durable writes of small files outside a store. */
public final class DurableFiles {
  private DurableFiles() {}

  /**
   * Atomically and durably replaces the contents of {@code file}.
   *
   * @throws StoreException if the write fails
   */
  public static void replaceFile(Path file, byte[] contents) {
    Path path = file.toAbsolutePath();
    try {
      new Disk().replaceFile(path, output -> output.write(contents));
    } catch (IOException e) {
      throw Disk.createFailure("write " + path.getFileName(), Disk.getParent(path), e);
    }
  }
}
