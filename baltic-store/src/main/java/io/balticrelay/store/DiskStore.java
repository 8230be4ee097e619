package io.balticrelay.store;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.MessageStore;
import io.balticrelay.protocol.port.Outbox;
import io.balticrelay.protocol.port.StoreException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A device's store in one directory. Except where noted, its methods belong to the protocol thread.
 * It starts no thread. docs/storage.md describes the files.
 */
public final class DiskStore implements MessageStore, Closeable {
  private final StoreLock lock;
  private final StoreContext context;
  private final DiskOutbox outbox;
  private final StateMap state;
  private final Map<ChannelId, DiskChannelLog> logs = new ConcurrentHashMap<>();
  private final ReadWriteLock closeLock = new ReentrantReadWriteLock();
  private boolean isClosed;
  private volatile Consumer<ChannelId> deliveryListener = channel -> {};
  private volatile Consumer<ChannelId> damageListener = channel -> {};

  private DiskStore(
      Disk disk, StoreLock lock, MemberId self, int segmentBytes, GroupCommitter committer)
      throws IOException {
    this.lock = lock;
    context =
        new StoreContext(
            disk,
            lock.getDirectory(),
            self,
            segmentBytes,
            committer,
            channel -> deliveryListener.accept(channel),
            channel -> damageListener.accept(channel));
    outbox = new DiskOutbox(context);
    state = new StateMap(context);
  }

  /**
   * Opens or creates the store in {@code directory}, on any thread. Logs are opened on first use.
   *
   * @param self the device, whose posts {@link ChannelLog#findOwnPost} finds
   * @param protocolExecutor queues a task for the protocol thread
   * @param syncExecutor runs blocking syncs, one at a time for each store; stores may share it
   * @throws IOException also if the directory is in use or has another format version
   */
  public static DiskStore open(
      Path directory, MemberId self, Executor protocolExecutor, Executor syncExecutor)
      throws IOException {
    return open(
        new Disk(),
        directory,
        self,
        LogWriter.DEFAULT_SEGMENT_BYTES,
        new GroupCommitter(protocolExecutor, syncExecutor));
  }

  static DiskStore open(
      Disk disk, Path directory, MemberId self, int segmentBytes, GroupCommitter committer)
      throws IOException {
    StoreLock lock = StoreLock.acquireLock(disk, directory);
    try {
      return new DiskStore(disk, lock, self, segmentBytes, committer);
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  /**
   * Returns the application's view of {@code channel}, and opens its log if necessary. Any thread
   * may call it.
   *
   * @throws StoreException if the log cannot be opened
   */
  public ChannelReader getReader(ChannelId channel) {
    return getLog(channel).getChannelReader();
  }

  /** Sets the receiver, on the protocol thread, of channels that may have more to read. */
  public void setDeliveryListener(Consumer<ChannelId> listener) {
    deliveryListener = listener;
  }

  @Override
  public void setDamageListener(Consumer<ChannelId> listener) {
    damageListener = listener;
  }

  @Override
  public ChannelLog openLog(ChannelId channel) {
    return getLog(channel);
  }

  @Override
  public Outbox getOutbox() {
    return outbox;
  }

  /** Returns the own post {@code postId} if it is in the outbox and not yet saved, or null. */
  public @Nullable Post findPendingPost(ChannelId channel, long postId) {
    return outbox.findPendingPost(channel, postId);
  }

  /** Returns the number of own posts in {@code channel} that are not yet saved. */
  public int countPendingPosts(ChannelId channel) {
    return outbox.countPendingPosts(channel);
  }

  @Override
  public byte @Nullable [] readState(String key) {
    return state.getValue(key);
  }

  @Override
  public void writeState(String key, byte[] value) {
    state.setValue(key, value);
  }

  @Override
  public void syncWrites(SyncCallback callback) {
    context.committer().requestSync(callback);
  }

  /**
   * Releases the files and the lock, without a sync. Pending callbacks never run. Another thread
   * may call it once the protocol thread has stopped using the store.
   */
  @Override
  public void close() throws IOException {
    context.committer().close();
    closeLock.writeLock().lock();
    try (lock;
        outbox;
        state) {
      isClosed = true;
      for (DiskChannelLog log : logs.values()) {
        log.close();
      }
    } finally {
      closeLock.writeLock().unlock();
    }
  }

  private DiskChannelLog getLog(ChannelId channel) {
    DiskChannelLog log = logs.get(channel);
    if (log != null) {
      return log;
    }
    // Recovery writes files, so it must end before the directory's lock is released.
    closeLock.readLock().lock();
    try {
      return logs.computeIfAbsent(channel, this::loadLog);
    } finally {
      closeLock.readLock().unlock();
    }
  }

  private DiskChannelLog loadLog(ChannelId channel) {
    if (isClosed) {
      throw new StoreException("the store in " + context.directory() + " is closed", false, null);
    }
    try {
      return new DiskChannelLog(channel, context);
    } catch (IOException e) {
      throw Disk.createFailure("open the log of channel " + channel, context.directory(), e);
    }
  }
}
