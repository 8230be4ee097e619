package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.Backoff;
import io.balticrelay.protocol.message.SetSummary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link Placement}s that a device owes:
 *
 * <ul>
 *   <li>the <i>first save</i> of each own attachment;
 *   <li>the <i>replacement</i> of a holder that is revoked or has lost its copy, for own and pinned
 *       attachments. A holder's absence is no proof of a loss.
 *   <li>the <i>handover</i> of the durable attachments at a retirement, and of the pinned ones of a
 *       limited channel.
 * </ul>
 */
final class AttachmentSaver implements HolderExchange.Host {
  /** More at a time would only share the uplink, and each be saved later. */
  private static final int MAX_ACTIVE_COUNT = 4;

  private static final int POLL_MILLIS = 1_000;
  private static final Backoff LINK_BACKOFF = new Backoff(1_000, 60_000);
  private static final Backoff SOURCELESS_BACKOFF = new Backoff(1_000, 60_000);

  final HolderExchange exchange;

  private final NodeContext context;
  private final AttachmentTable table;
  private final HolderTable holders;
  private final HoldingPeriods periods;
  private final Downloads downloads;
  private final Predicate<ChannelId> isLimited;
  private final ReplacementDelays delays;

  private final PlacementQueue firstSaves = new PlacementQueue(this::completePlacement);
  private final PlacementQueue repeatedSaves = new PlacementQueue(this::completePlacement);

  /** Without a local copy, the new holder needs one of the others, which may all be offline. */
  private final PlacementQueue sourcelessSaves = new PlacementQueue(this::completePlacement);

  private final List<PlacementQueue> queues = List.of(firstSaves, repeatedSaves, sourcelessSaves);

  /** The attachments that three members have confirmed since this device began to retire. */
  private final Set<AttachmentId> handedOverIds = new HashSet<>();

  /** The highest version from outside each own list, until its placement ends. */
  private final Map<AttachmentId, Long> unverifiedVersionsById = new HashMap<>();

  private final Timer timer;
  private @Nullable SetSummary checkedRevocations;
  private boolean wasRetiring;
  private long nextLinkRequestMillis;
  private int linkRequestCount;
  private long nextSourcelessMillis;
  private int sourcelessTimeoutCount;

  AttachmentSaver(
      NodeContext context,
      AttachmentTable table,
      HolderTable holders,
      HoldingPeriods periods,
      Downloads downloads,
      Predicate<ChannelId> isLimited) {
    this.context = context;
    this.table = table;
    this.holders = holders;
    this.periods = periods;
    this.downloads = downloads;
    this.isLimited = isLimited;
    exchange = new HolderExchange(context, table, holders, periods, this);
    delays = new ReplacementDelays(context, this::addPlacement);
    timer = context.createTimer(this::updatePlacements);
    checkHolders();
  }

  void addOwnAttachment(AttachmentId id) {
    checkAttachment(id);
    updatePlacements();
  }

  /** Returns null without an own copy, and an empty list for an unsaved one. */
  @Nullable List<MemberId> findHolders(AttachmentId id) {
    return table.isDurable(id) && isOwn(id) ? holders.getReportedHolders(id) : null;
  }

  /** Counts only those with a local copy, since this device cannot supply the others. */
  int countUnsaved() {
    return (int)
        table.getDurableIds().stream()
            .filter(id -> isOwn(id) && holders.getReportedHolders(id).isEmpty())
            .count();
  }

  private boolean isOwn(AttachmentId id) {
    return table.isOwn(id) || holders.wasSaved(id);
  }

  boolean awaitsFirstSave(AttachmentId id) {
    return table.isOwn(id) && !holders.wasSaved(id);
  }

  @Override
  public boolean isHandedOver(AttachmentId id) {
    return handedOverIds.contains(id);
  }

  @Override
  public void onListReplaced(AttachmentId id) {
    checkAttachment(id);
  }

  @Override
  public void onMemberLost(AttachmentId id) {
    handedOverIds.remove(id);
    checkAttachment(id);
  }

  @Override
  public void onListOutdated(AttachmentId id, long version) {
    unverifiedVersionsById.merge(id, version, Math::max);
    onMemberLost(id);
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
    for (MemberId member : holders.listMembers()) {
      if (context.getOverlay().isRevoked(member)) {
        holders.listSharedIds(member).forEach(id -> holders.removeMember(id, member));
      }
    }
    List<AttachmentId> pinnedIds = new ArrayList<>(table.getDurableIds());
    pinnedIds.removeIf(table::isOwn);
    context.tryStoreOperation(() -> holders.addPlaceholders(pinnedIds, revocations.count()));
    Set<AttachmentId> ids = new LinkedHashSet<>(table.getDurableIds());
    ids.addAll(holders.getIds());
    ids.forEach(this::checkAttachment);
  }

  /**
   * Starts, adjusts or ends the placement of {@code id}. Call it after each change of its role, its
   * holder list or its channel's options.
   */
  void checkAttachment(AttachmentId id) {
    if (!mustHandOver(id) && !needsReplacement(id)) {
      delays.cancelDelay(id);
      removePlacement(id);
      unverifiedVersionsById.remove(id);
    } else if (mustHandOver(id) || isOwn(id) || findPlacement(id) != null) {
      delays.cancelDelay(id);
      addPlacement(id);
    } else {
      delays.setDelay(id, getRank(id), periods.hasStarted(id));
    }
  }

  /** Holders that do not know one another draw their ranks from a hash. */
  private int getRank(AttachmentId id) {
    MemberId self = context.getSelf();
    if (getList(id).equals(HolderList.createPlaceholder(self))) {
      return Math.floorMod((int) Identifiers.mixBits(self.value()), Placement.HOLDER_COUNT);
    }
    return (int) getList(id).holders().stream().filter(each -> each.compareTo(self) < 0).count();
  }

  private boolean mustHandOver(AttachmentId id) {
    return mustUnpin(id) || (wasRetiring && table.isDurable(id) && !isHandedOver(id));
  }

  private boolean mustUnpin(AttachmentId id) {
    return table.isPinned(id) && isLimited.test(id.channel());
  }

  /** A holder that its list omits is a surplus copy, and counts once only one other is left. */
  private boolean needsReplacement(AttachmentId id) {
    boolean isResponsible =
        isOwn(id) || (table.isPinned(id) && !isHandedOver(id) && holders.findList(id) != null);
    return isResponsible && listKnownHolders(id).size() < Placement.HOLDER_COUNT;
  }

  /** A handover relies on no earlier receipt, since that holder may have lost its disk. */
  private List<MemberId> listKnownHolders(AttachmentId id) {
    if (mustHandOver(id)) {
      return new ArrayList<>();
    }
    List<MemberId> members = new ArrayList<>(getList(id).holders());
    members.remove(context.getSelf());
    if (!isOwn(id)) {
      members.add(context.getSelf());
    }
    return members;
  }

  private HolderList getList(AttachmentId id) {
    HolderList list = holders.findList(id);
    return list == null ? HolderList.EMPTY : list;
  }

  private void addPlacement(AttachmentId id) {
    List<MemberId> excludedMembers = listKnownHolders(id);
    int holderCount = Placement.HOLDER_COUNT - excludedMembers.size();
    MemberId author = getList(id).author();
    if (author != null && !mustHandOver(id) && !excludedMembers.contains(author)) {
      excludedMembers.add(author); // As a holder, it could not delete its copy.
    }
    Placement placement = findPlacement(id);
    if (placement == null) {
      placement = new Placement(context, id, holderCount, excludedMembers);
    } else {
      placement.setTarget(holderCount, excludedMembers);
    }
    PlacementQueue queue =
        awaitsFirstSave(id) ? firstSaves : table.isDurable(id) ? repeatedSaves : sourcelessSaves;
    if (queue.findPlacement(id) == null) {
      removePlacement(id);
      queue.addPlacement(id, placement);
    }
    timer.scheduleWithin(0);
  }

  private @Nullable Placement findPlacement(AttachmentId id) {
    for (PlacementQueue queue : queues) {
      Placement placement = queue.findPlacement(id);
      if (placement != null) {
        return placement;
      }
    }
    return null;
  }

  private void removePlacement(AttachmentId id) {
    queues.forEach(queue -> queue.removePlacement(id));
  }

  void onResponse(Link link, PinResponse response) {
    Placement placement = findPlacement(response.id());
    if (placement != null) {
      placement.onResponse(link, response);
      timer.scheduleWithin(0);
    }
  }

  /** First saves wait for no other placement. */
  private void updatePlacements() {
    checkHolders();
    firstSaves.updateActivePlacements();
    repeatedSaves.updateActivePlacements();
    if (sourcelessSaves.updateActivePlacements()) {
      nextSourcelessMillis =
          context.getTimeMillis()
              + SOURCELESS_BACKOFF.getDelayMillis(++sourcelessTimeoutCount, context.getRandom());
    }
    if (!context.getLinks().isEmpty()) {
      startPlacements(firstSaves, MAX_ACTIVE_COUNT);
      startPlacements(repeatedSaves, MAX_ACTIVE_COUNT - firstSaves.getActiveCount());
      startPlacements(sourcelessSaves, context.getTimeMillis() < nextSourcelessMillis ? 0 : 1);
    }
    if (!queues.stream().allMatch(PlacementQueue::isEmpty)) {
      timer.scheduleWithin(POLL_MILLIS);
    }
  }

  private void startPlacements(PlacementQueue queue, int slotCount) {
    AttachmentId stalledId = queue.startPlacements(slotCount, this::awaitsPruning);
    if (stalledId != null && context.getTimeMillis() >= nextLinkRequestMillis) {
      nextLinkRequestMillis =
          context.getTimeMillis()
              + LINK_BACKOFF.getDelayMillis(++linkRequestCount, context.getRandom());
      context.getOverlay().requestLink(stalledId.channel());
      context.getOverlay().requestNonCarrier(stalledId.channel());
    }
  }

  /** A returning device prunes before it replaces a holder, since a new holder has a new period. */
  private boolean awaitsPruning(AttachmentId id) {
    if (awaitsFirstSave(id) || mustHandOver(id) || !periods.awaitsCheck(id)) {
      return false;
    }
    context.getOnlinePeriod().updateState();
    return context.getOnlinePeriod().getDurationMillis() < ReplacementDelays.PRUNING_DELAY_MILLIS;
  }

  /** Returns false if the result must wait. */
  private boolean completePlacement(AttachmentId id, Placement placement) {
    List<MemberId> newHolders = listKnownHolders(id);
    placement.getReceipts().forEach(receipt -> newHolders.add(receipt.getHolderId()));
    if (newHolders.size() != Placement.HOLDER_COUNT) {
      checkAttachment(id); // The channel's options have changed, and their notification is pending.
      return true;
    }
    boolean unpins = mustUnpin(id);
    if (unpins && !table.isOwn(id) && downloads.findDownload(id) != null) {
      return false; // A deletion would fail the readers.
    }
    linkRequestCount = 0;
    sourcelessTimeoutCount = table.isDurable(id) ? sourcelessTimeoutCount : 0;
    HolderList list =
        getList(id)
            .advanceVersion(unverifiedVersionsById.getOrDefault(id, 0L))
            .createSuccessor(context.getSelf(), newHolders);
    unverifiedVersionsById.remove(id);
    exchange.publishList(id, isOwn(id) ? list.withAuthor(context.getSelf()) : list);
    if (wasRetiring && placement.getReceipts().size() == Placement.HOLDER_COUNT) {
      handedOverIds.add(id);
    }
    if (unpins) {
      table.unpinAttachment(id);
      if (!isOwn(id)) {
        holders.removeList(id);
      }
    }
    return true;
  }
}
