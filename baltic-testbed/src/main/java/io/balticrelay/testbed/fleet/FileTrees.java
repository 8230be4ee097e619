package io.balticrelay.testbed.fleet;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Operations on directory trees. */
public final class FileTrees {
  private FileTrees() {}

  /** Deletes {@code root} and everything below it, if it exists. */
  public static void deleteTree(Path root) throws IOException {
    if (Files.exists(root)) {
      List<Path> paths = listTree(root);
      Collections.reverse(paths);
      for (Path path : paths) {
        Files.deleteIfExists(path);
      }
    }
  }

  /** Makes every file and directory below {@code root} durable. */
  static void syncTree(Path root) throws IOException {
    for (Path path : listTree(root)) {
      syncPath(path);
    }
  }

  static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /**
   * Replaces {@code target} with a copy of a store, whose node may be running. Files are copied in
   * name order, so an index precedes its segment. A file that has several links is immutable, and
   * is linked again.
   */
  static void copyStore(Path source, Path target) throws IOException {
    deleteTree(target);
    if (Files.exists(source)) {
      copyEntry(source, target);
    }
  }

  private static void copyEntry(Path source, Path target) throws IOException {
    try {
      if (Files.isDirectory(source)) {
        Files.createDirectories(target);
        try (Stream<Path> entries = Files.list(source)) {
          for (Path entry : entries.sorted().toList()) {
            copyEntry(entry, target.resolve(entry.getFileName()));
          }
        }
      } else if ((int) Files.getAttribute(source, "unix:nlink") > 1) {
        Files.createLink(target, source);
      } else {
        Files.copy(source, target);
      }
    } catch (NoSuchFileException e) {
      // The node has deleted or renamed the file since the listing, so a backup lacks it too.
    }
  }

  /** Returns {@code root} and its descendants, each directory before its entries. */
  private static List<Path> listTree(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return new ArrayList<>(paths.toList());
    }
  }
}
