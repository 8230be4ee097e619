package io.balticrelay.store;

import io.balticrelay.store.UnsyncedWrites.WriteFault;
import io.balticrelay.store.file.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.FileSystemException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Predicate;

/**
 * Real files that report their writes and syncs, and whose reads fail while {@code isUnreadable}
 * accepts their path.
 */
final class ObservedDisk extends Disk {
  private final Predicate<Path> isUnreadable;

  private final UnsyncedWrites unsyncedWrites;

  ObservedDisk(Predicate<Path> isUnreadable, UnsyncedWrites unsyncedWrites) {
    this.unsyncedWrites = unsyncedWrites;
    this.isUnreadable = isUnreadable;
  }

  @Override
  public FileChannel openFile(Path path, OpenOption... options) throws IOException {
    if (unsyncedWrites.getWriteFault() == WriteFault.READ_ONLY
        && List.of(options).contains(StandardOpenOption.WRITE)) {
      throw new FileSystemException(path.toString(), null, "Read-only file system");
    }
    return new ObservedChannel(path, super.openFile(path, options));
  }

  @Override
  public long readUsableBytes(Path directory) {
    long usableBytes =
        unsyncedWrites.getWriteFault() == WriteFault.FULL ? 0 : unsyncedWrites.measureUsableBytes();
    return usableBytes < 0 ? super.readUsableBytes(directory) : usableBytes;
  }

  @Override
  public void moveFile(Path source, Path target) throws IOException {
    super.moveFile(source, target);
    unsyncedWrites.recordMove(source, target);
  }

  private final class ObservedChannel extends FileChannel {
    private final Path path;
    private final FileChannel file;

    ObservedChannel(Path path, FileChannel file) {
      this.path = path;
      this.file = file;
    }

    @Override
    public int read(ByteBuffer target, long position) throws IOException {
      if (isUnreadable.test(path)) {
        throw new IOException("Input/output error");
      }
      return file.read(target, position);
    }

    @Override
    public int read(ByteBuffer target) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long read(ByteBuffer[] targets, int offset, int length) {
      throw new UnsupportedOperationException();
    }

    @Override
    public int write(ByteBuffer source, long position) throws IOException {
      requireSpace();
      unsyncedWrites.recordWrite(path, file.size());
      return file.write(source, position);
    }

    @Override
    public int write(ByteBuffer source) throws IOException {
      requireSpace();
      unsyncedWrites.recordWrite(path, file.size());
      return file.write(source);
    }

    private void requireSpace() throws IOException {
      if (unsyncedWrites.getWriteFault() == WriteFault.FULL) {
        throw new IOException("No space left on device");
      }
    }

    @Override
    public long write(ByteBuffer[] sources, int offset, int length) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void force(boolean includesMetadata) throws IOException {
      file.force(includesMetadata);
      unsyncedWrites.recordSync(path);
    }

    @Override
    public long size() throws IOException {
      return file.size();
    }

    @Override
    public FileChannel truncate(long size) throws IOException {
      unsyncedWrites.recordWrite(path, file.size());
      file.truncate(size);
      return this;
    }

    @Override
    public FileLock tryLock(long position, long size, boolean isShared) throws IOException {
      return file.tryLock(position, size, isShared);
    }

    @Override
    protected void implCloseChannel() throws IOException {
      file.close();
    }

    @Override
    public long position() {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileChannel position(long position) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long transferTo(long position, long count, WritableByteChannel target) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long transferFrom(ReadableByteChannel source, long position, long count) {
      throw new UnsupportedOperationException();
    }

    @Override
    public MappedByteBuffer map(MapMode mode, long position, long size) {
      throw new UnsupportedOperationException();
    }

    @Override
    public FileLock lock(long position, long size, boolean isShared) {
      throw new UnsupportedOperationException();
    }
  }
}
