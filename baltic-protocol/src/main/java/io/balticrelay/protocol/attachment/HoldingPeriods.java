package io.balticrelay.protocol.attachment;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.PruningRun;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.port.MessageStore.SyncCallback;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.wire.schema.AttachmentSchema.HoldingRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Since when a device has held each attachment of a channel with a retention period. Each pruning
 * run records the attachments that have no record, and each receipt removes its attachment from the
 * records. A period thus starts no earlier than the policy and the last receipt, and the loss of a
 * record only starts it again. An expiry leaves a <i>tombstone</i>, which distinguishes it from a
 * loss.
 */
final class HoldingPeriods {
  private static final String KEY_PREFIX = "attachment-holding/";
  private static final String TOMBSTONE_KEY_PREFIX = "attachment-expired/";

  /** A tombstone outlasts the other holders' periods, which may have started later. */
  private static final int TOMBSTONE_PERIOD_COUNT = 3;

  /** A receipt rewrites one record, and a state value has at most 1 MiB. */
  private static final int MAX_RECORD_ID_COUNT = 1_024;

  /** Twice the interval of the pruning runs. */
  private static final int MAX_CHECK_AGE_MILLIS = 7_200_000;

  private final NodeContext context;
  private final Predicate<AttachmentId> isPinned;

  /** The wall time at which a run has last applied each channel's policy. */
  private final Map<ChannelId, Long> checkTimesByChannel = new HashMap<>();

  /** The record key of each hash prefix, for the channels that were used since their last run. */
  private final Map<ChannelId, Map<Long, String>> recordKeysByChannel = new HashMap<>();

  /** The attachments with a receipt since the start of the last run. */
  private final Set<AttachmentId> restartedIds = new HashSet<>();

  /** The hash prefixes in the tombstones, for the channels that were used since their last run. */
  private final Map<ChannelId, Set<Long>> expiredPrefixesByChannel = new HashMap<>();

  private long removalCount;
  private long syncedRemovalCount;

  HoldingPeriods(NodeContext context, Predicate<AttachmentId> isPinned) {
    this.context = context;
    this.isPinned = isPinned;
  }

  /** Precedes the {@link #expireAttachments} calls of a run, which may follow seconds later. */
  void startRun() {
    restartedIds.clear();
  }

  /** Returns whether {@link #expireAttachments} may delete anything. */
  boolean hasExpiredRecord(PruningRun run, ChannelId channel, long periodMillis) {
    return getState().listKeys(getKeyPrefix(channel)).stream()
        .map(this::readRecord)
        .filter(record -> record.getHashPrefixesCount() > 0)
        .anyMatch(record -> run.getMillisSince(record.getTime()) >= periodMillis);
  }

  /** Passes each of {@code ids} that has been held for {@code periodMillis} to {@code deleter}. */
  void expireAttachments(
      PruningRun run,
      ChannelId channel,
      long periodMillis,
      Collection<AttachmentId> ids,
      Consumer<AttachmentId> deleter) {
    recordKeysByChannel.remove(channel);
    expiredPrefixesByChannel.remove(channel);
    Map<Long, AttachmentId> unrecordedIds = new LinkedHashMap<>();
    ids.stream()
        .filter(id -> !restartedIds.contains(id))
        .forEach(id -> unrecordedIds.put(id.hash().word0(), id));
    for (String key : getState().listKeys(getKeyPrefix(channel))) {
      HoldingRecord record = readRecord(key);
      List<AttachmentId> heldIds =
          record.getHashPrefixesList().stream()
              .map(unrecordedIds::get)
              .filter(Objects::nonNull)
              // The time in a record of release 0.2.0 may precede a receipt.
              .filter(id -> record.getFollowsReceipts() || !isPinned.test(id))
              .collect(Collectors.toList());
      List<Long> heldPrefixes =
          heldIds.stream().map(id -> id.hash().word0()).collect(Collectors.toList());
      heldPrefixes.forEach(unrecordedIds::remove);
      if (heldIds.isEmpty() || run.getMillisSince(record.getTime()) >= periodMillis) {
        // First, so that a full disk has space for the removal of the record.
        heldIds.forEach(deleter);
        getState().removeValue(key);
        addRecords(getTombstoneKeyPrefix(channel), run.getTime(), periodMillis, heldPrefixes);
        continue;
      }
      HoldingRecord.Builder newRecord = record.toBuilder().setTime(run.limitTime(record.getTime()));
      if (!record.getFollowsReceipts()) {
        newRecord.setFollowsReceipts(true).clearHashPrefixes().addAllHashPrefixes(heldPrefixes);
      }
      if (!newRecord.build().equals(record)) {
        getState().writeValue(key, newRecord.build().toByteArray());
      }
    }
    addRecords(getKeyPrefix(channel), run.getTime(), 0, new ArrayList<>(unrecordedIds.keySet()));
    for (String key : getState().listKeys(getTombstoneKeyPrefix(channel))) {
      HoldingRecord record = readRecord(key);
      if (record.getHashPrefixesCount() == 0
          || run.getMillisSince(record.getTime()) / TOMBSTONE_PERIOD_COUNT >= periodMillis) {
        getState().removeValue(key);
      }
    }
    context.requestSync();
  }

  /**
   * Removes the tombstones of periods shorter than {@code periodMillis}, or all if that is 0. Their
   * attachments then count as lost.
   */
  void removeOutdatedTombstones(ChannelId channel, long periodMillis) {
    for (String key : getState().listKeys(getTombstoneKeyPrefix(channel))) {
      if (periodMillis == 0 || readRecord(key).getPeriodMillis() < periodMillis) {
        expiredPrefixesByChannel.remove(channel);
        getState().removeValue(key);
        context.requestSync();
      }
    }
  }

  /** Returns whether retention has recently deleted {@code id}, or that is unknown. */
  boolean hasExpired(AttachmentId id) {
    try {
      return expiredPrefixesByChannel
          .computeIfAbsent(id.channel(), this::readExpiredPrefixes)
          .contains(id.hash().word0());
    } catch (StoreException e) {
      context.incrementCounter(Counter.STORE_FAILURES);
      return true;
    }
  }

  private Set<Long> readExpiredPrefixes(ChannelId channel) {
    Set<Long> prefixes = new HashSet<>();
    for (String key : getState().listKeys(getTombstoneKeyPrefix(channel))) {
      prefixes.addAll(readRecord(key).getHashPrefixesList());
    }
    return prefixes;
  }

  private void addRecords(
      String keyPrefix, ByteString time, long periodMillis, List<Long> prefixes) {
    for (int index = 0; index < prefixes.size(); index += MAX_RECORD_ID_COUNT) {
      long number = prefixes.get(index);
      while (getState().readValue(keyPrefix + Identifiers.formatHex(number)) != null) {
        number++;
      }
      int endIndex = Math.min(prefixes.size(), index + MAX_RECORD_ID_COUNT);
      HoldingRecord record =
          HoldingRecord.newBuilder()
              .setTime(time)
              .addAllHashPrefixes(prefixes.subList(index, endIndex))
              .setFollowsReceipts(true)
              .setPeriodMillis(periodMillis)
              .build();
      getState().writeValue(keyPrefix + Identifiers.formatHex(number), record.toByteArray());
    }
  }

  /** Ends the period of {@code id}. Runs {@code callback}, now or later, once that is durable. */
  void restartPeriod(AttachmentId id, SyncCallback callback) {
    restartedIds.add(id);
    try {
      removeFromRecord(id);
    } catch (StoreException e) {
      context.incrementCounter(Counter.STORE_FAILURES);
      callback.onResult(e);
      return;
    }
    long requiredCount = removalCount;
    if (requiredCount == syncedRemovalCount) {
      callback.onResult(null);
      return;
    }
    context
        .getStore()
        .syncDeviceWrites(
            failure -> {
              syncedRemovalCount = failure == null ? requiredCount : syncedRemovalCount;
              callback.onResult(failure);
            });
  }

  private void removeFromRecord(AttachmentId id) {
    Map<Long, String> recordKeys = getRecordKeys(id.channel());
    Long prefix = id.hash().word0();
    String key = recordKeys.get(prefix);
    if (key != null) {
      HoldingRecord record = readRecord(key);
      List<Long> prefixes = new ArrayList<>(record.getHashPrefixesList());
      prefixes.remove(prefix);
      removalCount++;
      getState()
          .writeValue(
              key,
              record.toBuilder()
                  .clearHashPrefixes()
                  .addAllHashPrefixes(prefixes)
                  .build()
                  .toByteArray());
      recordKeys.remove(prefix);
    }
  }

  /** Returns whether a period of {@code id} has started, and so may have ended. */
  boolean hasStarted(AttachmentId id) {
    try {
      return getRecordKeys(id.channel()).containsKey(id.hash().word0());
    } catch (StoreException e) {
      context.incrementCounter(Counter.STORE_FAILURES);
      return false;
    }
  }

  /** Reports that a run has applied the current policy of {@code channel}. */
  void recordCheck(ChannelId channel) {
    checkTimesByChannel.put(channel, context.getWallTimeMillis());
  }

  /** Returns whether the period of {@code id} has started, and no recent run has checked it. */
  boolean awaitsCheck(AttachmentId id) {
    long checkMillis =
        checkTimesByChannel.getOrDefault(id.channel(), context.getEarlierPruningWallTimeMillis());
    return Math.abs(context.getWallTimeMillis() - checkMillis) > MAX_CHECK_AGE_MILLIS
        && hasStarted(id);
  }

  private Map<Long, String> getRecordKeys(ChannelId channel) {
    return recordKeysByChannel.computeIfAbsent(channel, this::readRecordKeys);
  }

  private Map<Long, String> readRecordKeys(ChannelId channel) {
    Map<Long, String> recordKeys = new HashMap<>();
    for (String key : getState().listKeys(getKeyPrefix(channel))) {
      readRecord(key).getHashPrefixesList().forEach(prefix -> recordKeys.put(prefix, key));
    }
    return recordKeys;
  }

  /** Returns an empty record for a malformed one. */
  private HoldingRecord readRecord(String key) {
    byte[] bytes = getState().readValue(key);
    try {
      return HoldingRecord.parseFrom(bytes == null ? new byte[0] : bytes);
    } catch (InvalidProtocolBufferException e) {
      return HoldingRecord.getDefaultInstance();
    }
  }

  private static String getKeyPrefix(ChannelId channel) {
    return KEY_PREFIX + channel + "/";
  }

  private static String getTombstoneKeyPrefix(ChannelId channel) {
    return TOMBSTONE_KEY_PREFIX + channel + "/";
  }

  private StateStore getState() {
    return context.getStore().getState();
  }
}
