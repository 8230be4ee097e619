package io.balticrelay.store.file;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.StoreException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a round's short appends to any number of files durable with one sync, of a copy. It exists
 * only while syncs are frequent. When it is full or unused, a <i>flush</i> syncs the files
 * themselves. During a flush, and after any failure, rounds do that too, so a fault still affects
 * only its own file. Confined to the protocol thread, except where noted.
 */
public final class WriteAheadLog {
  public static final String FILE_NAME = "wal";

  /** A longer append costs more to write twice than to sync in its own file. */
  public static final int MAX_ENTRY_BYTES = 64 << 10;

  /** A flush syncs each file once, so a generation grows with their count. */
  private static final int FILES_PER_GENERATION = 16;

  /** Bounds the heap that the entries take. */
  private static final int MAX_GENERATION_FACTOR = 8;

  private static final int IDLE_TICK_COUNT = 2;
  private static final int RETRY_TICK_COUNT = 5;
  private static final int FAILURE_PAUSE_TICK_COUNT = 60;

  /** Bounds the time for which the file can keep the payload of an expired message. */
  private static final int MAX_AGE_TICK_COUNT = 600;

  /**
   * When the log is used.
   *
   * @param minLoad the count of recent file syncs from which it is, where each second forgets a
   *     quarter
   * @param generationBytes the size after which a few files are flushed
   */
  public record Limits(int minLoad, int generationBytes) {
    public static final Limits DEFAULT = new Limits(32, 1 << 20);
    public static final Limits DISABLED = new Limits(Integer.MAX_VALUE, 0);
  }

  private enum State {
    /** The file does not exist. */
    UNUSED,
    ACTIVE,
    /** The file takes no more batches, and is deleted after a flush. */
    ENDING
  }

  private final StoreLock lock;
  private final Limits limits;
  private final FileCache files;
  private final WalFile file;
  private final WalReplay replay;
  private final Consumer<StoreException> failureListener;
  private Consumer<Supplier<Runnable>> backgroundExecutor = task -> {};
  private volatile State state = State.UNUSED;
  private @Nullable Batch runningBatch;
  private boolean isFlushRunning;
  private long load;
  private long tickCount;
  private long lastRoundTick;
  private long creationTick;
  private long nextFlushTick;
  private long nextCreationTick;

  /** Held during a flush, so that no other one writes an entry after the file's deletion. */
  private final Object flushLock = new Object();

  /** Whether the file is that of an earlier process, to which no batch is added. */
  private volatile boolean isInherited;

  private volatile boolean isEndRequested;

  /** Guarded by this. */
  private boolean isClosed;

  /** Reads the entries of an earlier process. If that fails, the store becomes read-only. */
  public WriteAheadLog(
      Disk disk,
      StoreLock lock,
      FileCache files,
      Limits limits,
      Consumer<StoreException> failureListener) {
    this.lock = lock;
    this.files = files;
    this.limits = limits;
    this.failureListener = failureListener;
    Path path = lock.getDirectory().resolve(FILE_NAME);
    file = new WalFile(disk, lock, files, path);
    replay = new WalReplay(disk, lock, files);
    if (!Files.notExists(path)) {
      state = State.ENDING;
      isInherited = true;
      try {
        replay.addInheritedEntries(file.readEntries());
      } catch (IOException e) {
        lock.setReadOnly("its file '" + FILE_NAME + "' is unreadable", e);
      }
    }
  }

  /** Takes the executor of {@link GroupCommitter#runInBackground}. */
  void setBackgroundExecutor(Consumer<Supplier<Runnable>> executor) {
    backgroundExecutor = executor;
  }

  /**
   * Gives the files whose path is or begins with {@code prefix} their durable bytes. It must
   * precede their recovery. If a file cannot be written, {@link FileCache} reads those bytes from
   * memory until a flush or {@link #writeOverlay} succeeds. Thread-safe.
   */
  public void restoreFiles(Path prefix) throws IOException {
    for (String name : listFiles(prefix)) {
      try {
        replay.replayFile(name, false);
      } catch (IOException e) {
        // The entries of this process include those of failed batches, which are not durable.
        if (!isInherited || e instanceof UnreadableFileException) {
          throw e;
        }
        replay.overlayFile(name);
      }
    }
  }

  /** Writes the bytes that the file at {@code path} lacks, before an append. Thread-safe. */
  public void writeOverlay(Path path) throws IOException {
    if (files.hasOverlay(path)) {
      replay.replayFile(getName(path), false);
    }
  }

  /** Returns the ids of the files at {@code path} with entries beyond {@code size}. Thread-safe. */
  public Set<Long> findLongerFiles(Path path, long size) {
    return state == State.UNUSED ? Set.of() : replay.findLongerFiles(getName(path), size);
  }

  /**
   * Flushes and deletes the log. It must precede an append to a file that has become shorter than
   * its entries, which a replay would write over the new bytes. Thread-safe.
   *
   * @throws IOException if the log still exists. It then ends as soon as it can.
   */
  public void discardEntries() throws IOException {
    synchronized (flushLock) {
      if (!(isInherited && flushFiles() && deleteFile())) {
        isEndRequested = true;
        throw new IOException("the file '" + FILE_NAME + "' has yet to be flushed");
      }
    }
  }

  /** Drops the entries of files for which {@link #restoreFiles} keeps failing. Thread-safe. */
  public void abandonFiles(Path prefix) {
    listFiles(prefix).forEach(replay::removeFile);
  }

  private List<String> listFiles(Path prefix) {
    String namePrefix = getName(prefix);
    return replay.listFiles(name -> name.startsWith(namePrefix));
  }

  /** Returns whether the next round may need a copy of an append. Thread-safe. */
  public boolean isActive() {
    return state == State.ACTIVE;
  }

  /** Returns the name by which entries refer to the file at {@code path}. Thread-safe. */
  public String getName(Path path) {
    return lock.getDirectory().relativize(path).toString().replace(File.separatorChar, '/');
  }

  /**
   * Returns the batch of a round that has {@code commits}, or null if they must sync their files.
   */
  @Nullable Batch beginBatch(List<Syncable.Commit> commits) {
    load += commits.size();
    lastRoundTick = tickCount;
    if (state == State.UNUSED && load >= limits.minLoad && tickCount >= nextCreationTick) {
      state = State.ACTIVE;
      creationTick = tickCount;
    }
    if (state != State.ACTIVE || isFlushRunning || runningBatch != null) {
      return null;
    }
    runningBatch = new Batch(commits);
    return runningBatch;
  }

  /** Called once a second. */
  void runMaintenance() {
    tickCount++;
    load = load * 3 / 4;
    if (state == State.ACTIVE
        && (isEndRequested
            || tickCount - lastRoundTick > IDLE_TICK_COUNT
            || load < limits.minLoad / 4
            || tickCount - creationTick > MAX_AGE_TICK_COUNT)) {
      state = State.ENDING;
    }
    flushIfDue();
  }

  /** Waits for a running deletion, which must not hit the file of the store's next user. */
  synchronized void close() {
    isClosed = true;
  }

  private void flushIfDue() {
    if (state == State.UNUSED
        || isFlushRunning
        || runningBatch != null
        || tickCount < nextFlushTick
        || lock.isReadOnly()) {
      return;
    }
    boolean isLast = state == State.ENDING;
    long factor = Math.min(MAX_GENERATION_FACTOR, 1 + replay.getFileCount() / FILES_PER_GENERATION);
    if (isLast || file.getGenerationBytes() >= factor * limits.generationBytes) {
      isFlushRunning = true;
      backgroundExecutor.accept(
          () -> {
            synchronized (flushLock) {
              boolean isFlushed = flushFiles() && (!isLast || deleteFile());
              return () -> finishFlush(isFlushed, isLast);
            }
          });
    }
  }

  private boolean flushFiles() {
    for (String name : replay.listFiles(name -> true)) {
      try {
        replay.replayFile(name, true);
        replay.removeFile(name);
      } catch (IOException e) {
        reportFailure(lock.getDirectory().resolve(name), e);
      }
    }
    return replay.getFileCount() == 0;
  }

  private synchronized boolean deleteFile() {
    try {
      if (!isClosed) {
        lock.requireIntactStore();
        file.deleteFile();
        replay.clearEndPositions();
        isInherited = false;
        isEndRequested = false;
      }
      return true;
    } catch (IOException e) {
      reportFailure(getPath(), e);
      return false;
    }
  }

  private void finishFlush(boolean isFlushed, boolean isLast) {
    isFlushRunning = false;
    if (!isFlushed) {
      state = State.ENDING;
      nextFlushTick = tickCount + RETRY_TICK_COUNT;
    } else if (isLast) {
      state = State.UNUSED;
    } else {
      file.startGeneration();
    }
  }

  private Path getPath() {
    return lock.getDirectory().resolve(FILE_NAME);
  }

  private void reportFailure(Path path, IOException cause) {
    failureListener.accept(
        Disk.createFailure("sync " + path.getFileName(), Disk.getParent(path), cause));
  }

  /** The appends of one round. Its sync precedes the files' own, and makes those unnecessary. */
  public final class Batch implements Syncable, Syncable.Commit {
    private final List<Syncable.Commit> commits;
    private final List<WalEntry> entries = new ArrayList<>();
    private final List<Runnable> durableCallbacks = new ArrayList<>();
    private int coveredCount;
    private boolean hasFailed;

    private Batch(List<Syncable.Commit> commits) {
      this.commits = new ArrayList<>(commits);
    }

    /**
     * Adds the {@code bytes} at {@code position} of the file {@code name}. The file's first 8 bytes
     * are {@code fileId}; they and all others before {@code position} must be durable.
     */
    public void addEntry(
        String name, long fileId, long position, byte[] bytes, Runnable onDurable) {
      entries.add(new WalEntry(name, fileId, position, bytes));
      durableCallbacks.add(onDurable);
    }

    /** Returns how many commits need no sync of their own. */
    int getCoveredCount() {
      return hasFailed ? 0 : coveredCount;
    }

    @Override
    public Commit prepareCommit() {
      return this;
    }

    @Override
    public Path getDirectory() {
      return lock.getDirectory();
    }

    @Override
    public @Nullable ChannelId getChannel() {
      return null;
    }

    /** A failure leaves the appends to their own commits. A repeated call does nothing. */
    @Override
    public void syncWrites() {
      for (Commit commit : commits) {
        coveredCount += commit.addWrites(this) ? 1 : 0;
      }
      commits.clear();
      // Even after a failure, the entries may be on the disk, so a recovery must apply them.
      replay.addEntries(entries);
      try {
        if (!entries.isEmpty()) {
          file.appendBatch(entries);
          lock.recordSync();
          durableCallbacks.forEach(Runnable::run);
        }
      } catch (IOException e) {
        hasFailed = true;
        reportFailure(getPath(), e);
      }
      entries.clear();
    }

    @Override
    public void finishCommit(boolean isDurable) {
      if (runningBatch == this) {
        runningBatch = null;
        if (hasFailed) {
          state = State.ENDING;
          nextCreationTick = tickCount + FAILURE_PAUSE_TICK_COUNT;
        }
        flushIfDue();
      }
    }
  }
}
