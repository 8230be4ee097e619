package io.balticrelay.store.attachment;

import io.balticrelay.protocol.attachment.AttachmentId;
import io.balticrelay.protocol.attachment.AttachmentRole;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.file.Disk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;

/**
 * The directory {@code store/attachments}. Each attachment is one file, named by its id and its
 * role, so a holder needs no other file to serve it. Thread-safe, but the caller orders the
 * operations on one attachment.
 */
final class AttachmentDirectory {
  /** The space that attachments always leave to the logs. */
  static final long MIN_FREE_BYTES = 8 << 20;

  private static final int CLOSE_TIMEOUT_SECONDS = 5;

  private final StoreContext context;
  private final Path path;
  private final Supplier<MessageDigest> digestFactory;
  private final Map<AttachmentId, AttachmentRole> roles = new ConcurrentHashMap<>();
  private final AtomicLong temporaryFileCount = new AtomicLong();

  /**
   * The files that this process has written whole, without a failed sync. After such a failure, the
   * system may keep the unwritten pages in its cache, and report success to each later sync.
   */
  private final Set<AttachmentId> trustedIds = ConcurrentHashMap.newKeySet();

  /** Each operation holds the read lock, so that {@link #close} can wait for it. */
  private final ReadWriteLock closeLock = new ReentrantReadWriteLock();

  private volatile boolean isClosed;

  interface Operation<T> {
    T run() throws IOException;
  }

  AttachmentDirectory(StoreContext context, Supplier<MessageDigest> digestFactory) {
    this.context = context;
    this.digestFactory = digestFactory;
    path = context.getDirectory().resolve("attachments");
  }

  /** Returns the result of {@code operation}, or reports and throws a {@link StoreException}. */
  <T> T runOperation(String description, Operation<T> operation) {
    closeLock.readLock().lock();
    try {
      if (isClosed) {
        throw new StoreException(
            "the store in " + context.getDirectory() + " is closed", false, null);
      }
      return operation.run();
    } catch (IOException e) {
      throw context.reportFailure(description, path, e);
    } finally {
      closeLock.readLock().unlock();
    }
  }

  void close() throws InterruptedException {
    isClosed = true;
    if (closeLock.writeLock().tryLock(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      closeLock.writeLock().unlock();
    }
  }

  /**
   * Also deletes unfinished puts, and the file with the lower role where a restore has left two.
   */
  Map<AttachmentId, AttachmentRole> listAttachments() throws IOException {
    List<Path> obsoleteFiles = new ArrayList<>();
    Set<String> names = new TreeSet<>(Disk.listFileNames(path));
    roles.clear();
    for (String name : names) {
      if (name.endsWith(Disk.TEMPORARY_SUFFIX)) {
        obsoleteFiles.add(path.resolve(name));
      }
      AttachmentId id = AttachmentId.parseId(name.substring(0, Math.max(0, name.indexOf('.'))));
      for (AttachmentRole role : AttachmentRole.values()) {
        if (id != null && name.equals(getFileName(id, role))) {
          AttachmentRole other = roles.getOrDefault(id, role);
          roles.put(id, Collections.max(List.of(role, other)));
          if (other != role) {
            obsoleteFiles.add(getFile(id, Collections.min(List.of(role, other))));
          }
        }
      }
    }
    if (!context.lock().isReadOnly()) {
      obsoleteFiles.forEach(file -> file.toFile().delete());
    }
    Map<AttachmentId, Long> useTimes = new HashMap<>();
    roles.forEach(
        (id, role) ->
            useTimes.put(id, role.isDurable() ? 0 : getFile(id, role).toFile().lastModified()));
    Map<AttachmentId, AttachmentRole> attachments = new LinkedHashMap<>();
    useTimes.entrySet().stream()
        .sorted(
            Map.Entry.<AttachmentId, Long>comparingByValue()
                .thenComparing(entry -> entry.getKey().hash().word0()))
        .forEach(entry -> attachments.put(entry.getKey(), roles.get(entry.getKey())));
    return attachments;
  }

  private static String getFileName(AttachmentId id, AttachmentRole role) {
    return id + "." + role.name().toLowerCase(Locale.ROOT);
  }

  private Path getFile(AttachmentId id, AttachmentRole role) {
    return path.resolve(getFileName(id, role));
  }

  AttachmentRole getRole(AttachmentId id) {
    return roles.getOrDefault(id, AttachmentRole.PARTIAL);
  }

  Path getFile(AttachmentId id) {
    return getFile(id, getRole(id));
  }

  HashTree createTree() {
    return new HashTree(digestFactory.get());
  }

  BlockFile openFile(AttachmentId id, OpenOption... options) throws IOException {
    if (Arrays.asList(options).contains(StandardOpenOption.WRITE)) {
      context.lock().requireIntactStore();
    }
    return new BlockFile(id, context.disk().openFile(getFile(id), options), createTree());
  }

  /** Opens {@code file} for writing, and creates it and this directory if they are missing. */
  FileChannel createFile(Path file) throws IOException {
    context.lock().requireIntactStore();
    if (!Files.isDirectory(path)) {
      Files.createDirectories(path);
    }
    return context.disk().openFile(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  /** Creates the file of {@code id}, unless it exists. */
  void createSparseFile(AttachmentId id) throws IOException {
    context.lock().requireIntactStore();
    if (!Files.isDirectory(path)) {
      Files.createDirectories(path);
    }
    try {
      // Windows allocates holes without SPARSE, which takes effect only with CREATE_NEW.
      openFile(
              id,
              StandardOpenOption.CREATE_NEW,
              StandardOpenOption.SPARSE,
              StandardOpenOption.WRITE)
          .close();
      markTrusted(id);
    } catch (FileAlreadyExistsException expected) {
      // The download resumes.
    }
  }

  void markTrusted(AttachmentId id) {
    trustedIds.add(id);
  }

  /** Makes all blocks of {@code id} durable. */
  void syncFile(AttachmentId id) throws IOException {
    try (BlockFile file = openFile(id, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      if (!trustedIds.remove(id)) {
        file.rewriteBlocks();
      }
      file.syncBlocks();
    }
    markTrusted(id);
  }

  Path selectTemporaryFile() {
    return path.resolve(temporaryFileCount.incrementAndGet() + Disk.TEMPORARY_SUFFIX);
  }

  /** Makes {@code source} the file of {@code id}. For a durable role, the name is synced. */
  void installFile(Path source, AttachmentId id, AttachmentRole role) throws IOException {
    context.lock().requireIntactStore();
    Path target = getFile(id, role);
    try {
      if (role.isDurable()) {
        context.disk().renameFile(source, target);
        context.disk().syncDirectory(context.getDirectory());
      } else {
        context.disk().moveFile(source, target);
      }
    } finally {
      if (Files.exists(target)) {
        roles.put(id, role);
      }
    }
  }

  /** The deletion of a durable attachment is synced, so that a cancelled one does not return. */
  void deleteFile(AttachmentId id) throws IOException {
    context.lock().requireIntactStore();
    if (Files.deleteIfExists(getFile(id)) && getRole(id).isDurable()) {
      context.disk().syncDirectory(path);
    }
    roles.remove(id);
    trustedIds.remove(id);
  }

  long getUsableBytes() {
    return context.disk().readUsableBytes(context.getDirectory());
  }

  /** Returns the space that pinned attachments leave: a sixteenth of the volume, up to 1 GiB. */
  long getHolderMarginBytes() {
    return Math.max(
        MIN_FREE_BYTES, Math.min(1L << 30, context.getDirectory().toFile().getTotalSpace() / 16));
  }

  /** Throws unless the disk has {@code requiredBytes} beyond {@code marginBytes}. */
  void requireSpace(long requiredBytes, long marginBytes) {
    long usableBytes = getUsableBytes();
    if (usableBytes - marginBytes < requiredBytes) {
      throw new StoreException(
          "the disk is too full for the attachment: "
              + path
              + " has "
              + usableBytes
              + " free bytes, of which messages keep "
              + marginBytes,
          true,
          null);
    }
  }
}
