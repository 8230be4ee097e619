package io.balticrelay.store.segment;

import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.file.FileCache;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One segment's file, which is plain or deflated. Compression replaces it under the same name, so
 * that no listing of the directory, such as a backup's, can miss it. Thread-safe.
 */
public final class StoredSegment implements SegmentFile {
  private final Path path;

  /** Keeps a reader of one form from reading the file of the other. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  /** Null until the file is read. */
  private volatile @Nullable SegmentFile form;

  /** Takes a file whose content tells its form. */
  public StoredSegment(Path path) {
    this.path = path;
  }

  StoredSegment(SegmentFile form) {
    this.path = form.getPath();
    this.form = form;
  }

  @Override
  public Path getPath() {
    return path;
  }

  @Override
  public void fillBuffer(FileCache files, long position, ByteBuffer target) throws IOException {
    lock.readLock().lock();
    try {
      readForm(files).fillBuffer(files, position, target);
    } finally {
      lock.readLock().unlock();
    }
  }

  boolean isDeflated(FileCache files) throws IOException {
    return readForm(files) instanceof DeflatedSegment;
  }

  /** Returns the size before compression. */
  public long readSegmentBytes(FileCache files) throws IOException {
    return readForm(files) instanceof DeflatedSegment deflated
        ? deflated.getSegmentBytes()
        : files.readFileBytes(path);
  }

  /** Deflates a sealed segment of {@code segmentBytes}, unless that would save little. */
  void compressFile(StoreContext context, long segmentBytes, BooleanSupplier isCancelled)
      throws IOException {
    if (isDeflated(context.files())
        || !DeflatedSegment.writeReplacement(context, this, segmentBytes, isCancelled)) {
      return;
    }
    lock.writeLock().lock();
    try {
      form = null;
      context.files().evictFiles(path);
      context.disk().installReplacement(path);
    } finally {
      lock.writeLock().unlock();
    }
  }

  private SegmentFile readForm(FileCache files) throws IOException {
    lock.readLock().lock();
    try {
      SegmentFile result = form;
      if (result == null) {
        DeflatedSegment deflated = DeflatedSegment.readDescriptor(files, path);
        result = deflated != null ? deflated : new SegmentFile.Plain(path);
        form = result;
      }
      return result;
    } finally {
      lock.readLock().unlock();
    }
  }
}
