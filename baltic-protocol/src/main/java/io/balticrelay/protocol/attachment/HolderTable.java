package io.balticrelay.protocol.attachment;

import com.google.protobuf.InvalidProtocolBufferException;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.schema.AttachmentSchema.SavedRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The stored {@link HolderList} of each saved own attachment, and of each pinned one. An own list
 * outlasts the copy. An own attachment without a list is unsaved, so the loss of a record costs
 * only requests.
 */
final class HolderTable {
  private static final String OWN_KEY_PREFIX = "attachment/";
  private static final String PINNED_KEY_PREFIX = "attachment-holders/";
  private static final String REVOCATION_COUNT_KEY = "attachment-revocation-count";
  private static final int SYNC_DELAY_MILLIS = 1_000;

  private final NodeContext context;
  private final BiConsumer<AttachmentId, List<MemberId>> savedListener;
  private final Map<AttachmentId, Entry> entries = new LinkedHashMap<>();

  /** The attachments whose entries name each other member, in the order of their sequences. */
  private final Map<MemberId, Set<AttachmentId>> idsByMember = new LinkedHashMap<>();

  /** The own attachments that are saved once their records are synced. */
  private final Set<AttachmentId> unsyncedIds = new LinkedHashSet<>();

  private final Timer syncRetryTimer;
  private long lastSequence;
  private boolean isSyncRunning;

  /**
   * One record.
   *
   * @param reportedHolders for an own attachment, the other members that the application is told
   * @param sequence orders this device's lists by the time at which it got their versions
   */
  private record Entry(HolderList list, List<MemberId> reportedHolders, long sequence) {
    boolean isSaved() {
      return reportedHolders.size() == Placement.HOLDER_COUNT;
    }

    List<MemberId> listMembers() {
      List<MemberId> members = list.listMembers();
      members.addAll(reportedHolders);
      return members;
    }
  }

  /** Tells {@code savedListener} of each own attachment that is saved, once that is durable. */
  HolderTable(NodeContext context, BiConsumer<AttachmentId, List<MemberId>> savedListener) {
    this.context = context;
    this.savedListener = savedListener;
    syncRetryTimer = context.createTimer(this::syncSavedRecords);
    Map<AttachmentId, Entry> storedEntries = new LinkedHashMap<>();
    context.tryStoreOperation(() -> readEntries(PINNED_KEY_PREFIX, storedEntries));
    context.tryStoreOperation(() -> readEntries(OWN_KEY_PREFIX, storedEntries));
    storedEntries.entrySet().stream()
        .sorted(Comparator.comparingLong(stored -> stored.getValue().sequence()))
        .forEachOrdered(stored -> insertEntry(stored.getKey(), stored.getValue()));
  }

  private void readEntries(String keyPrefix, Map<AttachmentId, Entry> target) {
    for (String key : getState().listKeys(keyPrefix)) {
      AttachmentId id = AttachmentId.parseId(key.substring(keyPrefix.length()));
      Entry entry = parseEntry(Objects.requireNonNull(getState().readValue(key)));
      if (id != null && entry != null) {
        target.put(id, entry);
      }
    }
  }

  /** A record of release 0.2.0 is the author's, and has only the reported holders. */
  private @Nullable Entry parseEntry(byte[] bytes) {
    try {
      SavedRecord record = SavedRecord.parseFrom(bytes);
      List<MemberId> holders =
          record.getHoldersList().stream().map(MemberId::new).collect(Collectors.toList());
      if (record.hasList()) {
        return new Entry(HolderList.fromProto(record.getList()), holders, record.getSequence());
      }
      return holders.size() == Placement.HOLDER_COUNT
          ? new Entry(new HolderList(0, context.getSelf(), holders), holders, 0)
          : null;
    } catch (InvalidProtocolBufferException | MalformedDataException e) {
      return null;
    }
  }

  Set<AttachmentId> getIds() {
    return entries.keySet();
  }

  @Nullable HolderList findList(AttachmentId id) {
    Entry entry = entries.get(id);
    return entry == null ? null : entry.list();
  }

  /** Returns whether this device has put {@code id} and saved it, whatever has happened since. */
  boolean wasSaved(AttachmentId id) {
    HolderList list = findList(id);
    return list != null && isOwn(list);
  }

  private boolean isOwn(HolderList list) {
    return context.getSelf().equals(list.author());
  }

  /** Returns three other members that hold an own attachment, or an empty list. */
  List<MemberId> getReportedHolders(AttachmentId id) {
    Entry entry = entries.get(id);
    return entry != null && entry.isSaved() && !unsyncedIds.contains(id)
        ? entry.reportedHolders()
        : List.of();
  }

  /** Returns the other members that any entry names. */
  List<MemberId> listMembers() {
    return new ArrayList<>(idsByMember.keySet());
  }

  /** Returns the attachments whose entries name {@code member}, the newest version last. */
  List<AttachmentId> listSharedIds(MemberId member) {
    return new ArrayList<>(idsByMember.getOrDefault(member, Set.of()));
  }

  /** Stores a new version. It is an own list if it names this device as the author. */
  void putList(AttachmentId id, HolderList list) {
    Entry previous = entries.get(id);
    Entry entry = new Entry(list, selectReportedHolders(list, previous), ++lastSequence);
    if (previous != null) {
      removeFromIndex(id, previous);
      if (isOwn(previous.list()) != isOwn(list)) {
        removeRecord(id, previous);
      }
    }
    insertEntry(id, entry);
    if (entry.isSaved() && (previous == null || !previous.isSaved())) {
      unsyncedIds.add(id);
      syncSavedRecords();
    } else {
      writeRecord(id);
      context.requestDelayedSync(SYNC_DELAY_MILLIS);
    }
  }

  /**
   * A handover to the author loses no pinned copy, so the attachment stays saved. The receipt of
   * the holder that has left is reported until the author has found another member.
   */
  private List<MemberId> selectReportedHolders(HolderList list, @Nullable Entry previous) {
    if (!isOwn(list)) {
      return List.of();
    }
    List<MemberId> holders = new ArrayList<>(list.holders());
    if (holders.remove(context.getSelf()) && previous != null) {
      previous.reportedHolders().stream()
          .filter(holder -> !list.holders().contains(holder))
          .findFirst()
          .ifPresent(holders::add);
    }
    return List.copyOf(holders);
  }

  /**
   * Gives each of {@code pinnedIds} without a list a placeholder, if {@code revocationCount} has
   * risen. The revoked member may have been a holder, and release 0.2.0 sends no list.
   */
  void addPlaceholders(List<AttachmentId> pinnedIds, long revocationCount) {
    byte[] bytes = getState().readValue(REVOCATION_COUNT_KEY);
    long storedCount =
        bytes == null || bytes.length != Long.BYTES ? 0 : ByteBuffer.wrap(bytes).getLong();
    // A read-only store may have unread lists.
    if (revocationCount > storedCount && context.getStore().getReadOnlyReason() == null) {
      pinnedIds.stream()
          .filter(id -> !entries.containsKey(id))
          .forEach(id -> putList(id, HolderList.createPlaceholder(context.getSelf())));
      getState()
          .writeValue(
              REVOCATION_COUNT_KEY,
              ByteBuffer.allocate(Long.BYTES).putLong(revocationCount).array());
      context.requestDelayedSync(SYNC_DELAY_MILLIS);
    }
  }

  /** Removes a {@code member} that is revoked, or has lost {@code id}. */
  void removeMember(AttachmentId id, MemberId member) {
    Entry entry = Objects.requireNonNull(entries.get(id));
    List<MemberId> reportedHolders = new ArrayList<>(entry.reportedHolders());
    reportedHolders.remove(member);
    entries.put(
        id,
        new Entry(
            entry.list().removeMembers(member::equals),
            List.copyOf(reportedHolders),
            entry.sequence()));
    removeFromIndex(id, member);
    writeRecord(id);
    context.requestDelayedSync(SYNC_DELAY_MILLIS);
  }

  void removeList(AttachmentId id) {
    Entry entry = entries.remove(id);
    if (entry != null) {
      unsyncedIds.remove(id);
      removeFromIndex(id, entry);
      removeRecord(id, entry);
    }
  }

  private void insertEntry(AttachmentId id, Entry entry) {
    entries.put(id, entry);
    lastSequence = Math.max(lastSequence, entry.sequence());
    for (MemberId member : entry.listMembers()) {
      if (!member.equals(context.getSelf())) {
        idsByMember.computeIfAbsent(member, unused -> new LinkedHashSet<>()).add(id);
      }
    }
  }

  private void removeFromIndex(AttachmentId id, Entry entry) {
    entry.listMembers().forEach(member -> removeFromIndex(id, member));
  }

  private void removeFromIndex(AttachmentId id, MemberId member) {
    Set<AttachmentId> ids = idsByMember.get(member);
    if (ids != null && ids.remove(id) && ids.isEmpty()) {
      idsByMember.remove(member);
    }
  }

  /** Writes the records again in each attempt, since a failed sync may have dropped them. */
  private void syncSavedRecords() {
    if (isSyncRunning || unsyncedIds.isEmpty()) {
      return;
    }
    Map<AttachmentId, Entry> writtenEntries = new LinkedHashMap<>();
    for (AttachmentId id : unsyncedIds) {
      if (!writeRecord(id)) {
        syncRetryTimer.scheduleWithin(SYNC_DELAY_MILLIS);
        return;
      }
      writtenEntries.put(id, entries.get(id));
    }
    isSyncRunning = true;
    context
        .getStore()
        .syncDeviceWrites(
            failure -> {
              isSyncRunning = false;
              if (failure == null) {
                writtenEntries.forEach(this::onRecordSynced);
                syncSavedRecords();
              } else {
                syncRetryTimer.scheduleWithin(SYNC_DELAY_MILLIS);
              }
            });
  }

  private void onRecordSynced(AttachmentId id, Entry entry) {
    if (entry.equals(entries.get(id)) && unsyncedIds.remove(id) && entry.isSaved()) {
      context.incrementCounter(Counter.ATTACHMENTS_SAVED);
      savedListener.accept(id, entry.reportedHolders());
    }
  }

  private boolean writeRecord(AttachmentId id) {
    Entry entry = Objects.requireNonNull(entries.get(id));
    SavedRecord.Builder record =
        SavedRecord.newBuilder().setList(entry.list().toProto()).setSequence(entry.sequence());
    entry.reportedHolders().forEach(holder -> record.addHolders(holder.value()));
    return context.tryStoreOperation(
        () -> getState().writeValue(getKey(id, entry), record.build().toByteArray()));
  }

  private void removeRecord(AttachmentId id, Entry entry) {
    context.tryStoreOperation(() -> getState().removeValue(getKey(id, entry)));
  }

  private String getKey(AttachmentId id, Entry entry) {
    return (isOwn(entry.list()) ? OWN_KEY_PREFIX : PINNED_KEY_PREFIX) + id;
  }

  private StateStore getState() {
    return context.getStore().getState();
  }
}
