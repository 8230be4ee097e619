package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.attachment.HolderListFrame.Kind;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.collection.BoundedCollections;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.MemberId;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Spreads each {@link HolderList} among its members, and finds those that have lost their copies.
 *
 * <p>A new version is forwarded over the existing links. A new link gets two probes: the newest
 * list that names its member, which an old or empty store lacks, and a random one. A member whose
 * state differs requests all such lists, and answers each that names it wrongly. A device that has
 * started with a list but without its file reports that on each link to the list's members.
 */
final class HolderExchange {
  private static final int MAX_UPSTREAM_COUNT = 1_024;

  // The requested lists share the live lane with messages.
  private static final int BATCH_SIZE = 32;
  private static final int BATCH_INTERVAL_MILLIS = 100;

  final TombstoneChecks tombstoneChecks;

  private final NodeContext context;
  private final AttachmentTable table;
  private final HolderTable holders;
  private final HoldingPeriods periods;
  private final Host host;
  private final Timer batchTimer;

  /** The member that has got this device's last receipt, for the newest receipts. */
  private final Map<AttachmentId, MemberId> upstreamsById = new LinkedHashMap<>();

  /** The requested lists that are not sent yet. Each link is served once. */
  private final Map<Link, Queue<AttachmentId>> unsentIdsByLink = new LinkedHashMap<>();

  /** The attachments whose lists named this device at its start, although it had no pinned file. */
  private final Set<AttachmentId> lostIds = new LinkedHashSet<>();

  /** The {@link #lostIds} that each link has yet to get. */
  private final Map<Link, Queue<AttachmentId>> unreportedIdsByLink = new LinkedHashMap<>();

  /** What the exchange needs from the placements. */
  interface Host {
    /** Returns whether this device is retiring, and three other members have pinned {@code id}. */
    boolean isHandedOver(AttachmentId id);

    void onListReplaced(AttachmentId id);

    void onMemberLost(AttachmentId id);

    /** The next own list of {@code id} should supersede the unverified {@code version}. */
    void onListOutdated(AttachmentId id, long version);
  }

  HolderExchange(
      NodeContext context,
      AttachmentTable table,
      HolderTable holders,
      HoldingPeriods periods,
      Host host) {
    this.context = context;
    this.table = table;
    this.holders = holders;
    this.periods = periods;
    this.host = host;
    tombstoneChecks = new TombstoneChecks(context, periods, this::onFrame);
    batchTimer = context.createTimer(this::sendBatches);
    holders.getIds().stream().filter(this::isLost).forEach(lostIds::add);
  }

  private boolean isLost(AttachmentId id) {
    HolderList list = holders.findList(id);
    return list != null && list.holders().contains(context.getSelf()) && !table.isPinned(id);
  }

  void onLinkAdded(Link link) {
    unsentIdsByLink.keySet().removeIf(other -> !Links.isOpen(context, other));
    List<AttachmentId> ids = holders.listSharedIds(link.getId());
    if (!ids.isEmpty()) {
      sendList(link, ids.get(ids.size() - 1), Kind.PROBE);
    }
    if (ids.size() > 1) {
      sendList(link, ids.get(context.getRandom().nextInt(ids.size() - 1)), Kind.PROBE);
    }
    lostIds.removeIf(id -> !isLost(id));
    if (!lostIds.isEmpty()) {
      ids.retainAll(lostIds);
      unreportedIdsByLink.put(link, new ArrayDeque<>(ids));
      batchTimer.scheduleWithin(0);
    }
  }

  /** Accepts the next list of {@code id} from {@code upstream}, which gets a receipt for it. */
  void addUpstream(AttachmentId id, MemberId upstream) {
    upstreamsById.remove(id);
    upstreamsById.put(id, upstream);
    BoundedCollections.evictEldest(upstreamsById, MAX_UPSTREAM_COUNT);
  }

  /** Stores {@code list}, and sends it to the linked members of it and of its predecessor. */
  void publishList(AttachmentId id, HolderList list) {
    replaceList(id, list, context.getSelf());
  }

  private void replaceList(AttachmentId id, HolderList list, MemberId source) {
    Set<MemberId> recipients = new HashSet<>(list.listMembers());
    HolderList previous = holders.findList(id);
    if (previous != null) {
      recipients.addAll(previous.listMembers());
    }
    recipients.remove(source);
    holders.putList(id, list);
    for (Link link : context.getLinks()) {
      if (recipients.contains(link.getId())) {
        sendList(link, id, Kind.UPDATE);
      }
    }
  }

  void onFrame(Link link, HolderListFrame frame) {
    AttachmentId id = frame.id();
    HolderList list = frame.list();
    HolderList stored = holders.findList(id);
    if (frame.kind() == Kind.REQUEST) {
      unsentIdsByLink.computeIfAbsent(
          link, unused -> new ArrayDeque<>(holders.listSharedIds(link.getId())));
      batchTimer.scheduleWithin(0);
    } else if (stored != null && stored.version() > list.version()) {
      // The sender of a MISSING may have pinned the attachment again for that later version.
      sendList(link, id, Kind.UPDATE);
    } else if (frame.kind() == Kind.MISSING) {
      if (stored != null && stored.listMembers().contains(link.getId())) {
        holders.removeMember(id, link.getId());
        host.onMemberLost(id);
      }
    } else if (isNamedWrongly(id, list)) {
      if (stored == null && !table.isPinned(id) && periods.hasExpired(id)) {
        // What has expired is not lost, or the copies would renew one another forever.
        tombstoneChecks.deferFrame(link, frame);
      } else {
        sendFrame(link, id, frame.kind() == Kind.PROBE ? Kind.REQUEST : Kind.MISSING, list);
      }
    } else if (shouldStore(link.getId(), id, list)) {
      if (frame.kind() == Kind.PROBE) {
        sendFrame(link, id, Kind.REQUEST, list);
      } else {
        replaceList(id, adaptList(id, list), link.getId());
        host.onListReplaced(id);
      }
    } else if (stored != null && holders.wasSaved(id) && list.version() > stored.version()) {
      if (frame.kind() == Kind.PROBE) {
        sendFrame(link, id, Kind.REQUEST, list);
      } else {
        removeOmittedHolders(id, stored, list);
      }
    }
  }

  /**
   * Applies a later {@code list} from outside the author's {@code stored} one, whose holders may
   * all have retired. It proves no copy, so it only removes holders, which new receipts then
   * replace.
   */
  private void removeOmittedHolders(AttachmentId id, HolderList stored, HolderList list) {
    for (MemberId holder : stored.holders()) {
      if (!list.holders().contains(holder) && !holder.equals(context.getSelf())) {
        holders.removeMember(id, holder);
      }
    }
    host.onListOutdated(id, list.version());
  }

  /**
   * Returns whether {@code list} counts on a copy or a record that this device lacks or has handed
   * over.
   */
  private boolean isNamedWrongly(AttachmentId id, HolderList list) {
    boolean isHolder = list.holders().contains(context.getSelf());
    if (isHolder && table.isPinned(id)) {
      return host.isHandedOver(id);
    }
    return isHolder
        || (context.getSelf().equals(list.author())
            && !holders.wasSaved(id)
            && !table.isDurable(id));
  }

  /**
   * A list is not signed, so only a member of its predecessor, or the upstream of a receipt, may
   * replace one. No list makes an own attachment saved for the first time.
   */
  private boolean shouldStore(MemberId sender, AttachmentId id, HolderList list) {
    HolderList stored = holders.findList(id);
    if (stored == null || stored.equals(HolderList.createPlaceholder(context.getSelf()))) {
      return table.findRole(id) == AttachmentRole.PINNED;
    }
    return list.version() > stored.version()
        && (stored.listMembers().contains(sender) || sender.equals(upstreamsById.get(id)));
  }

  /** Applies this device's revocations, and its own knowledge of the author. */
  private HolderList adaptList(AttachmentId id, HolderList list) {
    HolderList stored = holders.findList(id);
    boolean keepsAuthor =
        list.author() == null || context.getSelf().equals(list.author()) || holders.wasSaved(id);
    MemberId storedAuthor = stored == null ? null : stored.author();
    return list.withAuthor(keepsAuthor ? storedAuthor : list.author())
        .removeMembers(
            member -> !member.equals(context.getSelf()) && context.getOverlay().isRevoked(member));
  }

  private void sendBatches() {
    sendBatch(unsentIdsByLink, (link, id) -> sendList(link, id, Kind.UPDATE));
    sendBatch(
        unreportedIdsByLink,
        (link, id) -> {
          if (isLost(id)) {
            sendList(link, id, Kind.MISSING);
          }
        });
  }

  private void sendBatch(
      Map<Link, Queue<AttachmentId>> idsByLink, BiConsumer<Link, AttachmentId> sender) {
    idsByLink.keySet().removeIf(link -> !Links.isOpen(context, link));
    idsByLink.forEach(
        (link, ids) -> {
          for (int count = 0;
              count < BATCH_SIZE && !ids.isEmpty() && link.isLiveLaneWritable();
              count++) {
            sender.accept(link, ids.remove());
          }
          if (!ids.isEmpty()) {
            batchTimer.scheduleWithin(BATCH_INTERVAL_MILLIS);
          }
        });
  }

  private void sendList(Link link, AttachmentId id, Kind kind) {
    HolderList list = holders.findList(id);
    if (list != null) {
      sendFrame(link, id, kind, list);
    }
  }

  private static void sendFrame(Link link, AttachmentId id, Kind kind, HolderList list) {
    if (!link.isLiveLaneFull()) {
      link.sendFrame(new HolderListFrame(id, kind, list));
    }
  }
}
