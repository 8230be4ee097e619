package io.balticrelay.store.segment;

import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.file.Disk;
import io.balticrelay.store.file.FileCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a last segment whose first record is unreadable under another name, so that a new segment
 * can start at its position. The renamed files of one position are numbered from 0.
 */
public final class UnreadableSegments {
  private static final int READ_CHUNK_BYTES = 1 << 16;
  private static final Pattern RENAMED_FILE_NAME =
      Pattern.compile("\\p{XDigit}+\\.segment-unreadable-\\d+");

  private UnreadableSegments() {}

  /** Durably renames {@code segment}, and leaves an empty file at its path. */
  public static void renameSegment(StoreContext context, Path segment) throws IOException {
    moveFile(context, segment, getRenamedPath(segment, countRenamedFiles(segment)));
    Files.createFile(segment);
  }

  /** Replaces the empty {@code segment} with its last renamed file, if that is readable again. */
  public static void restoreSegment(StoreContext context, Path segment) throws IOException {
    Path renamed = findLastRenamedFile(segment);
    if (renamed != null && isReadable(context.files(), renamed)) {
      moveFile(context, renamed, segment);
    }
  }

  public static @Nullable Path findLastRenamedFile(Path segment) throws IOException {
    int fileCount = countRenamedFiles(segment);
    return fileCount == 0 ? null : getRenamedPath(segment, fileCount - 1);
  }

  /** Deletes the renamed files before {@code firstSegment}, whose payloads have expired. */
  static void deleteFilesBefore(FileCache files, Path firstSegment) {
    try {
      for (Path path : listRenamedFiles(Disk.getParent(firstSegment))) {
        if (path.compareTo(firstSegment) < 0) {
          files.deleteFile(path);
        }
      }
    } catch (IOException expected) {
      // As after a failed deletion, the files only take space.
    }
  }

  private static void moveFile(StoreContext context, Path source, Path target) throws IOException {
    context.lock().requireIntactStore();
    try {
      context.disk().renameFile(source, target);
    } finally {
      context.files().evictFiles(source);
      context.files().evictFiles(target);
    }
  }

  private static boolean isReadable(FileCache files, Path path) {
    try {
      long fileBytes = Disk.readFileBytes(path);
      for (long position = 0; position < fileBytes; position += READ_CHUNK_BYTES) {
        files.readBytes(path, position, READ_CHUNK_BYTES);
      }
      return true;
    } catch (IOException e) {
      return false;
    } finally {
      files.evictFiles(path);
    }
  }

  /** Returns the renamed files in {@code directory}, by position. */
  public static List<Path> listRenamedFiles(Path directory) throws IOException {
    List<Path> paths = new ArrayList<>();
    for (String name : Disk.listFileNames(directory)) {
      if (RENAMED_FILE_NAME.matcher(name).matches()) {
        paths.add(directory.resolve(name));
      }
    }
    Collections.sort(paths);
    return paths;
  }

  private static int countRenamedFiles(Path segment) throws IOException {
    int fileCount = 0;
    while (Disk.readFileBytes(getRenamedPath(segment, fileCount)) > 0) {
      fileCount++;
    }
    return fileCount;
  }

  private static Path getRenamedPath(Path segment, int index) {
    return segment.resolveSibling(segment.getFileName() + "-unreadable-" + index);
  }
}
