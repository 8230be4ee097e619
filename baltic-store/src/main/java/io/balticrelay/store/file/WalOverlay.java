package io.balticrelay.store.file;

import java.io.IOException;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;

/**
 * The durable bytes of one file that only the {@link WriteAheadLog} has, because the file cannot be
 * written. {@link FileCache} applies them to each read.
 *
 * @param runs the entries in the order of their replay. Each continues the file or an earlier run.
 */
record WalOverlay(long fileId, List<WalEntry> runs) {
  long getEndPosition() {
    return runs.stream().mapToLong(WalEntry::getEndPosition).max().orElse(0);
  }

  /** Like {@link Disk#readFully}. A file that has replaced the original is read unchanged. */
  void readFully(Path path, FileChannel file, ByteBuffer target, long position) throws IOException {
    int maxBytes = target.limit();
    Disk.readFully(path, file, target, position);
    if (WalEntry.readFileId(path, file) != fileId) {
      return;
    }
    for (WalEntry run : runs) {
      long start = Math.max(position, run.position());
      long end = Math.min(position + maxBytes, run.getEndPosition());
      if (start < end && start - position <= target.limit()) {
        ((Buffer) target).limit(Math.max(target.limit(), (int) (end - position)));
        ((Buffer) target).position((int) (start - position));
        target.put(run.bytes(), (int) (start - run.position()), (int) (end - start));
      }
    }
    ((Buffer) target).position(0);
  }
}
