package io.balticrelay.store.file;

import io.balticrelay.protocol.identity.Identifiers;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A file whose deletion makes room on a full disk for what must not wait: small state, and the
 * files that a pruning writes before it frees more. New messages wait until it exists again.
 * Thread-safe.
 */
public final class SpaceReserve {
  public static final String FILE_NAME = "reserve";

  private static final int CHUNK_BYTES = 8192;

  private final Disk disk;
  private final StoreLock lock;
  private final Path path;
  private final int reserveBytes;
  private volatile boolean isMissing;

  /** Whether a power loss could leave the file empty. */
  private final AtomicBoolean isUnsynced = new AtomicBoolean();

  /** What {@link #requireHeadroom} grants before it measures the disk again. */
  private final AtomicLong grantedBytes = new AtomicLong();

  /** Creates the file if the disk allows it. */
  public SpaceReserve(Disk disk, StoreLock lock, int reserveBytes) {
    this.disk = disk;
    this.lock = lock;
    this.reserveBytes = reserveBytes;
    path = lock.getDirectory().resolve(FILE_NAME);
    try {
      isMissing = Disk.readFileBytes(path) < reserveBytes;
      requireReserve();
    } catch (IOException expected) {
      // The store serves without it, and the next append tries again.
    }
  }

  /** Runs {@code write}, and on a full disk once more in the space of the reserve. */
  public void writeWithReserve(Write write) throws IOException {
    try {
      write.run();
    } catch (IOException e) {
      if (!releaseAfter(e)) {
        throw e;
      }
      write.run();
    }
  }

  /** Deletes the file if {@code failure} shows a full disk, and returns whether it has. */
  public synchronized boolean releaseAfter(IOException failure) throws IOException {
    if (isMissing || !Disk.isDiskFull(lock.getDirectory(), failure)) {
      return false;
    }
    lock.requireIntactStore();
    isMissing = true;
    return Files.deleteIfExists(path);
  }

  /** Creates the file if it is missing, and throws if the disk is too full for that. */
  public void requireReserve() throws IOException {
    if (isMissing) {
      createFile();
    }
  }

  /** Throws unless {@code byteCount} of another author leave {@code headroomBytes} free. */
  public void requireHeadroom(long byteCount, long headroomBytes) throws IOException {
    if (grantedBytes.addAndGet(-byteCount) < 0) {
      long spareBytes = disk.readUsableBytes(lock.getDirectory()) - headroomBytes - byteCount;
      grantedBytes.set(Math.max(0, Math.min(spareBytes, reserveBytes) / 2));
      if (spareBytes < 0) {
        throw new IOException("No space left on device, apart from that for own posts");
      }
    }
  }

  private synchronized void createFile() throws IOException {
    if (!isMissing) {
      return;
    }
    lock.requireIntactStore();
    // The margin keeps the space that has just been released for its purpose.
    if (disk.readUsableBytes(lock.getDirectory()) < 2L * reserveBytes) {
      throw new IOException("No space left on device for " + FILE_NAME);
    }
    try (OutputStream output = Files.newOutputStream(path)) {
      ByteBuffer chunk = ByteBuffer.allocate(CHUNK_BYTES);
      for (int position = 0; position < reserveBytes; position += CHUNK_BYTES) {
        // A file system could compress zeros.
        for (int index = 0; index < CHUNK_BYTES; index += Long.BYTES) {
          chunk.putLong(index, Identifiers.mixBits(position + (long) index));
        }
        output.write(chunk.array(), 0, Math.min(CHUNK_BYTES, reserveBytes - position));
      }
    } catch (IOException e) {
      // Another failure of this file is no reason to refuse messages.
      isMissing = Disk.isDiskFull(lock.getDirectory(), e);
      Files.deleteIfExists(path);
      if (isMissing) {
        throw e;
      }
    }
    isMissing = false;
    isUnsynced.set(true);
  }

  /** Called once a second. Syncs a new file in the background. */
  public void runMaintenance(GroupCommitter committer) {
    grantedBytes.set(0); // Another program may fill the disk.
    if (isUnsynced.getAndSet(false)) {
      committer.runInBackground(
          () -> {
            try (FileChannel file = disk.openFile(path, StandardOpenOption.WRITE)) {
              file.force(false);
            } catch (IOException expected) {
              // The file has been released, or a start that finds it short creates it again.
            }
            return () -> {};
          });
    }
  }

  /** A write that changes nothing if it fails. */
  public interface Write {
    void run() throws IOException;
  }
}
