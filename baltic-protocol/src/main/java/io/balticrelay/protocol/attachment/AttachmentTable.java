package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.port.StoreException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The attachments that a device stores, their roles, and the quotas. */
final class AttachmentTable {
  /** Each attachment takes at least this part of a quota, which bounds the size of the table. */
  private static final int MAX_ENTRY_COUNT = 65_536;

  /** Above this, a larger quota also admits more attachments. */
  private static final int MAX_MINIMUM_CHARGE_BYTES = 128 * 1024;

  private final NodeContext context;
  private final AttachmentStore store;
  private final AttachmentQuota quota;
  private final Map<AttachmentId, Entry> durableEntries = new LinkedHashMap<>();

  /** The least recently used first. */
  private final Map<AttachmentId, Entry> cachedEntries = new LinkedHashMap<>();

  /** The number of durable attachments of each holder scope. */
  private final Map<ChannelId, Integer> countsByScope = new TreeMap<>();

  private long pinnedBytes;
  private long cacheBytes;

  /** A deletion ends an entry, so that a late callback cannot change its successor. */
  private static final class Entry {
    AttachmentRole role = AttachmentRole.PARTIAL;

    /** The blocks that take space while the role is {@link AttachmentRole#PARTIAL}. */
    int writtenChunkCount;
  }

  /** Throws {@link StoreException} if the stored attachments cannot be listed. */
  AttachmentTable(NodeContext context, AttachmentStore store, AttachmentQuota quota) {
    this.context = context;
    this.store = store;
    this.quota = quota;
    store.listAttachments().forEach(this::addAttachment);
  }

  /** Returns the scope under which the holders of a channel's attachments register as archives. */
  static ChannelId getHolderScope(AttachmentId id) {
    return id.channel().deriveScope(2);
  }

  /** Returns null if this device stores nothing of {@code id}. */
  @Nullable AttachmentRole findRole(AttachmentId id) {
    Entry entry = findEntry(id);
    return entry == null ? null : entry.role;
  }

  private @Nullable Entry findEntry(AttachmentId id) {
    return durableEntries.getOrDefault(id, cachedEntries.get(id));
  }

  boolean isDurable(AttachmentId id) {
    return durableEntries.containsKey(id);
  }

  boolean isOwn(AttachmentId id) {
    Entry entry = durableEntries.get(id);
    return entry != null && entry.role.isOwn();
  }

  boolean isPinned(AttachmentId id) {
    Entry entry = durableEntries.get(id);
    return entry != null && entry.role.isPinned();
  }

  boolean isComplete(AttachmentId id) {
    AttachmentRole role = findRole(id);
    return role != null && role != AttachmentRole.PARTIAL;
  }

  Set<AttachmentId> getDurableIds() {
    return durableEntries.keySet();
  }

  List<AttachmentId> listIds() {
    List<AttachmentId> ids = new ArrayList<>(durableEntries.keySet());
    ids.addAll(cachedEntries.keySet());
    return ids;
  }

  /** Returns a view of the attachments in the cache, the least recently used first. */
  Set<AttachmentId> getCachedIds() {
    return cachedEntries.keySet();
  }

  /** Returns the number of blocks that have been written, whether or not they are intact. */
  int getWrittenChunkCount(AttachmentId id) {
    Entry entry = findEntry(id);
    return entry == null ? 0 : getWrittenChunkCount(id, entry);
  }

  private static int getWrittenChunkCount(AttachmentId id, Entry entry) {
    return entry.role == AttachmentRole.PARTIAL ? entry.writtenChunkCount : id.getChunkCount();
  }

  void setWrittenChunkCount(AttachmentId id, int chunkCount) {
    Entry entry = cachedEntries.get(id);
    if (entry != null) {
      countEntry(id, entry, -1);
      entry.writtenChunkCount = chunkCount;
      countEntry(id, entry, 1);
    }
  }

  long getWrittenBytes(AttachmentId id) {
    return countBlockBytes(id, getWrittenChunkCount(id));
  }

  /** Returns an upper bound on the size of {@code chunkCount} blocks of {@code id}. */
  static long countBlockBytes(AttachmentId id, int chunkCount) {
    return Math.min(id.getTotalBytes(), (long) chunkCount * id.getBlockBytes(0));
  }

  /** Returns the part of {@link #getCacheBytes} that {@code id} takes. */
  long getChargedCacheBytes(AttachmentId id) {
    return cachedEntries.containsKey(id)
        ? getChargedBytes(getWrittenBytes(id), quota.cacheBytes())
        : 0;
  }

  long getExcessCacheBytes() {
    return cacheBytes - quota.cacheBytes();
  }

  long getPinnedBytes() {
    return pinnedBytes;
  }

  long getCacheBytes() {
    return cacheBytes;
  }

  /** Adds an attachment that the store has, or is about to create, unless it is known. */
  void addAttachment(AttachmentId id, AttachmentRole role) {
    if (findEntry(id) == null) {
      Entry entry = new Entry();
      entry.role = role;
      insertEntry(id, entry);
    }
  }

  /** Moves a cached attachment to the end of the order of eviction. */
  void recordUse(AttachmentId id) {
    Entry entry = cachedEntries.remove(id);
    if (entry != null) {
      cachedEntries.put(id, entry);
    }
  }

  /** Calls neither callback if the attachment is deleted meanwhile. */
  void raiseRole(
      AttachmentId id, AttachmentRole role, Runnable onRaised, Consumer<StoreException> onFailure) {
    Entry entry = Objects.requireNonNull(findEntry(id));
    store.raiseRole(
        id,
        role,
        () -> {
          if (entry.equals(findEntry(id))) {
            if (role.compareTo(entry.role) > 0) {
              removeEntry(id, entry);
              entry.role = role;
              insertEntry(id, entry);
            }
            onRaised.run();
          }
        },
        failure -> {
          if (entry.equals(findEntry(id))) {
            onFailure.accept(failure);
          }
        });
  }

  /** Ends the pin of {@code id}. Only the application deletes an own copy. */
  void unpinAttachment(AttachmentId id) {
    if (isOwn(id)) {
      removeEntry(id, Objects.requireNonNull(findEntry(id)));
      addAttachment(id, AttachmentRole.OWN);
      store.lowerRole(id, AttachmentRole.OWN_PINNED, AttachmentRole.OWN, this::countFailure);
    } else {
      deleteAttachment(id);
    }
  }

  /** Makes a complete cached attachment partial, so that its next reader scans it. */
  void markIncomplete(AttachmentId id) {
    Entry entry = cachedEntries.get(id);
    if (entry != null && entry.role == AttachmentRole.CACHED) {
      entry.role = AttachmentRole.PARTIAL;
      entry.writtenChunkCount = id.getChunkCount();
      store.lowerRole(id, AttachmentRole.CACHED, AttachmentRole.PARTIAL, this::countFailure);
    }
  }

  private void countFailure(StoreException unused) {
    context.incrementCounter(Counter.STORE_FAILURES);
  }

  void deleteAttachment(AttachmentId id, Runnable onDeleted, Consumer<StoreException> onFailure) {
    Entry entry = findEntry(id);
    if (entry != null) {
      removeEntry(id, entry);
    }
    store.deleteAttachment(id, onDeleted, onFailure);
  }

  void deleteAttachment(AttachmentId id) {
    deleteAttachment(id, () -> {}, this::countFailure);
  }

  /** Returns whether the quota admits all of {@code ids}, beside those that are pinned. */
  boolean canPin(Set<AttachmentId> ids) {
    return ids.stream()
            .filter(id -> !isDurable(id))
            .mapToLong(id -> getChargedBytes(id.getTotalBytes(), quota.pinnedBytes()))
            .sum()
        <= Math.max(0, quota.pinnedBytes() - pinnedBytes);
  }

  /** Returns whether so many bytes leave half of the cache to this device's own readers. */
  boolean canCache(long byteCount) {
    return byteCount <= quota.cacheBytes() / 2;
  }

  private static long getChargedBytes(long byteCount, long quotaBytes) {
    return Math.max(byteCount, Math.min(quotaBytes / MAX_ENTRY_COUNT, MAX_MINIMUM_CHARGE_BYTES));
  }

  private void insertEntry(AttachmentId id, Entry entry) {
    (entry.role.isDurable() ? durableEntries : cachedEntries).put(id, entry);
    countEntry(id, entry, 1);
  }

  private void removeEntry(AttachmentId id, Entry entry) {
    (entry.role.isDurable() ? durableEntries : cachedEntries).remove(id);
    countEntry(id, entry, -1);
  }

  private void countEntry(AttachmentId id, Entry entry, int change) {
    long byteCount = countBlockBytes(id, getWrittenChunkCount(id, entry));
    if (!entry.role.isDurable()) {
      cacheBytes += change * getChargedBytes(byteCount, quota.cacheBytes());
      return;
    }
    if (entry.role.isPinned()) {
      pinnedBytes += change * getChargedBytes(byteCount, quota.pinnedBytes());
    }
    int scopeCount = countsByScope.size();
    countsByScope.merge(
        getHolderScope(id), change, (count, added) -> count + added == 0 ? null : count + added);
    if (countsByScope.size() != scopeCount) {
      context.getOverlay().setHolderScopes(countsByScope.keySet());
    }
  }
}
