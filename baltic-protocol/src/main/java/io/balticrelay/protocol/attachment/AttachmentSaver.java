package io.balticrelay.protocol.attachment;

import com.google.protobuf.InvalidProtocolBufferException;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.Backoff;
import io.balticrelay.protocol.message.SetSummary;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.wire.schema.AttachmentSchema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds three holders for each own attachment, again after a holder's revocation, and for every
 * attachment that this device hands over: the durable ones at a retirement, and the pinned ones of
 * a limited channel. An own attachment without a record of its holders is unsaved, so the loss of
 * that record costs only requests. The record outlasts the copy, which a new holder gets from the
 * others.
 */
final class AttachmentSaver {
  private static final String KEY_PREFIX = "attachment/";

  /** More at a time would only share the uplink, and each be saved later. */
  private static final int MAX_ACTIVE_COUNT = 4;

  /** The placements without a delegate that one pass tries, in rotation. */
  private static final int MAX_ATTEMPT_COUNT = 16;

  private static final int POLL_MILLIS = 1_000;
  private static final Backoff LINK_BACKOFF = new Backoff(1_000, 60_000);

  private final NodeContext context;
  private final AttachmentTable table;
  private final Downloads downloads;
  private final Predicate<ChannelId> isLimited;
  private final BiConsumer<AttachmentId, List<MemberId>> savedListener;
  private final Map<AttachmentId, Placement> activePlacements = new LinkedHashMap<>();
  private final Map<AttachmentId, Placement> waitingPlacements = new LinkedHashMap<>();

  /** The unrevoked holders of each own attachment. */
  private final Map<AttachmentId, List<MemberId>> holdersByOwnId = new LinkedHashMap<>();

  /** The own attachments that have been saved, whatever has become of their holders since. */
  private final Set<AttachmentId> savedIds = new HashSet<>();

  /** The attachments that three members have confirmed since this device began to retire. */
  private final Set<AttachmentId> handedOverIds = new HashSet<>();

  private final Timer timer;
  private @Nullable SetSummary checkedRevocations;
  private boolean wasRetiring;
  private long nextLinkRequestMillis;
  private int linkRequestCount;

  AttachmentSaver(
      NodeContext context,
      AttachmentTable table,
      Downloads downloads,
      Predicate<ChannelId> isLimited,
      BiConsumer<AttachmentId, List<MemberId>> savedListener) {
    this.context = context;
    this.table = table;
    this.downloads = downloads;
    this.isLimited = isLimited;
    this.savedListener = savedListener;
    timer = context.createTimer(this::updatePlacements);
    Set<AttachmentId> ids = new LinkedHashSet<>(table.getDurableIds());
    context.tryStoreOperation(
        () ->
            context.getStore().getState().listKeys(KEY_PREFIX).stream()
                .map(key -> AttachmentId.parseId(key.substring(KEY_PREFIX.length())))
                .filter(Objects::nonNull)
                .forEach(ids::add));
    for (AttachmentId id : ids) {
      List<MemberId> holders = readHolders(id);
      if (!holders.isEmpty() || table.isOwn(id)) {
        holdersByOwnId.put(id, holders);
      }
      if (!holders.isEmpty()) {
        savedIds.add(id);
      }
    }
    checkHolders();
  }

  private List<MemberId> readHolders(AttachmentId id) {
    byte[] record = context.getStore().readState(KEY_PREFIX + id);
    try {
      return record == null
          ? List.of()
          : AttachmentSchema.SavedRecord.parseFrom(record).getHoldersList().stream()
              .map(MemberId::new)
              .collect(Collectors.toList());
    } catch (InvalidProtocolBufferException e) {
      return List.of();
    }
  }

  void addOwnAttachment(AttachmentId id) {
    holdersByOwnId.put(id, List.of());
    addPlacement(id);
    updatePlacements();
  }

  void removeAttachment(AttachmentId id) {
    activePlacements.remove(id);
    waitingPlacements.remove(id);
    savedIds.remove(id);
    if (holdersByOwnId.remove(id) != null) {
      context.tryStoreOperation(() -> context.getStore().getState().removeValue(KEY_PREFIX + id));
    }
  }

  /** Returns null without an own copy, and an empty list for an unsaved one. */
  @Nullable List<MemberId> findHolders(AttachmentId id) {
    if (!table.isDurable(id)) {
      return null;
    }
    return isUnsaved(id) ? List.of() : holdersByOwnId.get(id);
  }

  Set<AttachmentId> getOwnIds() {
    return holdersByOwnId.keySet();
  }

  List<AttachmentId> listUnsaved() {
    return holdersByOwnId.keySet().stream()
        .filter(id -> isUnsaved(id) && table.isDurable(id))
        .collect(Collectors.toList());
  }

  boolean awaitsFirstSave(AttachmentId id) {
    return holdersByOwnId.containsKey(id) && !savedIds.contains(id);
  }

  boolean isUnsaved(AttachmentId id) {
    List<MemberId> holders = holdersByOwnId.get(id);
    return holders != null && holders.size() < Placement.HOLDER_COUNT;
  }

  /** Returns the durable attachments that no retirement has handed over. */
  List<AttachmentId> listUnconfirmed() {
    return table.getDurableIds().stream()
        .filter(id -> !handedOverIds.contains(id))
        .collect(Collectors.toList());
  }

  /** Starts what a new revocation or the retirement requires. Cheap if neither has changed. */
  void checkHolders() {
    SetSummary revocations = context.getOverlay().getDescriptor().revocations();
    if (revocations.equals(checkedRevocations) && context.isRetiring() == wasRetiring) {
      return;
    }
    checkedRevocations = revocations;
    wasRetiring = context.isRetiring();
    handedOverIds.clear();
    holdersByOwnId.replaceAll(
        (id, holders) ->
            holders.stream()
                .filter(holder -> !context.getOverlay().isRevoked(holder))
                .collect(Collectors.toList()));
    holdersByOwnId.keySet().stream().filter(this::isUnsaved).forEach(this::addPlacement);
    table.getDurableIds().forEach(this::checkHandover);
  }

  /** Call it after a pin, and after a change of the channel's options. */
  void checkHandover(AttachmentId id) {
    if (context.isRetiring() || mustUnpin(id)) {
      addPlacement(id);
    }
  }

  /** Only the application deletes an own copy, so an author remains the holder of that. */
  private boolean mustUnpin(AttachmentId id) {
    return table.findRole(id) == AttachmentRole.PINNED && isLimited.test(id.channel());
  }

  private void addPlacement(AttachmentId id) {
    List<MemberId> holders = getKnownHolders(id);
    int holderCount = Placement.HOLDER_COUNT - holders.size();
    Placement placement = activePlacements.getOrDefault(id, waitingPlacements.get(id));
    if (placement == null) {
      waitingPlacements.put(id, new Placement(context, id, holderCount, holders));
    } else {
      placement.setTarget(holderCount, holders);
    }
    timer.scheduleWithin(0);
  }

  /** A handover relies on no earlier receipt, since that holder may have lost its disk. */
  private List<MemberId> getKnownHolders(AttachmentId id) {
    return wasRetiring || mustUnpin(id) ? List.of() : holdersByOwnId.getOrDefault(id, List.of());
  }

  void onResponse(Link link, PinResponse response) {
    Placement placement =
        activePlacements.getOrDefault(response.id(), waitingPlacements.get(response.id()));
    if (placement != null) {
      placement.onResponse(link, response);
      timer.scheduleWithin(0);
    }
  }

  private void updatePlacements() {
    checkHolders();
    List.copyOf(activePlacements.keySet()).forEach(id -> updatePlacement(id, activePlacements));
    AttachmentId stalledId = null;
    for (int attemptCount = Math.min(MAX_ATTEMPT_COUNT, waitingPlacements.size());
        attemptCount > 0
            && activePlacements.size() < MAX_ACTIVE_COUNT
            && !context.getLinks().isEmpty();
        attemptCount--) {
      AttachmentId id = waitingPlacements.keySet().iterator().next();
      updatePlacement(id, waitingPlacements);
      stalledId = waitingPlacements.containsKey(id) ? id : stalledId;
    }
    if (stalledId != null && context.getTimeMillis() >= nextLinkRequestMillis) {
      nextLinkRequestMillis =
          context.getTimeMillis()
              + LINK_BACKOFF.getDelayMillis(++linkRequestCount, context.getRandom());
      context.getOverlay().requestLink(stalledId.channel());
      context.getOverlay().requestNonCarrier(stalledId.channel());
    }
    if (!activePlacements.isEmpty() || !waitingPlacements.isEmpty()) {
      timer.scheduleWithin(POLL_MILLIS);
    }
  }

  private void updatePlacement(AttachmentId id, Map<AttachmentId, Placement> placements) {
    Placement placement = Objects.requireNonNull(placements.remove(id));
    placement.updateDelegate();
    if (!placement.isComplete()) {
      (placement.hasDelegate() ? activePlacements : waitingPlacements).put(id, placement);
      return;
    }
    boolean unpins = mustUnpin(id) && placement.getReceipts().size() == Placement.HOLDER_COUNT;
    if (unpins && downloads.findDownload(id) != null) {
      waitingPlacements.put(id, placement); // A deletion would fail the readers.
      return;
    }
    linkRequestCount = 0;
    if (wasRetiring) {
      handedOverIds.add(id);
    }
    if (holdersByOwnId.containsKey(id)) {
      List<MemberId> holders = new ArrayList<>(placement.getExcludedMembers());
      placement.getReceipts().forEach(receipt -> holders.add(receipt.getHolderId()));
      recordHolders(id, List.copyOf(holders));
    }
    if (unpins) {
      table.deleteAttachment(id);
    }
  }

  /** The attachment is saved whether or not the record can be written. */
  private void recordHolders(AttachmentId id, List<MemberId> holders) {
    holdersByOwnId.put(id, holders);
    savedIds.add(id);
    AttachmentSchema.SavedRecord.Builder record = AttachmentSchema.SavedRecord.newBuilder();
    holders.forEach(holder -> record.addHolders(holder.value()));
    context.tryStoreOperation(
        () -> {
          context.getStore().writeState(KEY_PREFIX + id, record.build().toByteArray());
          context.getStore().syncDeviceWrites(failure -> {});
        });
    context.incrementCounter(Counter.ATTACHMENTS_SAVED);
    savedListener.accept(id, holders);
  }
}
