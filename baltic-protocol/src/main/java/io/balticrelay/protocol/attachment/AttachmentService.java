package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.transfer.FrameHandlers;
import io.balticrelay.protocol.transfer.TransferServices;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A device's attachments. Not thread-safe. */
public final class AttachmentService {
  private final NodeContext context;
  private final AttachmentStore store;
  private final AttachmentTable table;
  private final HolderRoutes routes;
  private final Downloads downloads;
  private final ProxyFetches proxies;
  private final BlockServer server;
  private final PinJobs pinJobs;
  private final HolderTable holders;
  private final AttachmentSaver saver;

  /**
   * Resumes saving the stored attachments, and registers the handlers of their frames.
   *
   * @param isLimited selects the channels in which the application has made this device no holder
   * @param savedListener takes each own attachment that is saved, and its holders
   * @throws StoreException if the stored attachments cannot be listed. Nothing is registered then.
   */
  public AttachmentService(
      TransferServices services,
      AttachmentStore store,
      AttachmentQuota quota,
      Predicate<ChannelId> isLimited,
      BiConsumer<AttachmentId, List<MemberId>> savedListener) {
    this.store = store;
    context = services.context();
    table = new AttachmentTable(context, store, quota);
    routes = new HolderRoutes(context, this::isSource);
    downloads =
        new Downloads(context, services.transfers(), store, table, routes, this::onDownloadChanged);
    server = new BlockServer(context, services.servingQueues(), store, table, downloads);
    proxies = new ProxyFetches(context, table, routes, downloads, server);
    holders = new HolderTable(context, savedListener);
    HoldingPeriods periods = new HoldingPeriods(context, table::isPinned);
    saver = new AttachmentSaver(context, table, holders, periods, downloads, isLimited);
    pinJobs =
        new PinJobs(
            context,
            table,
            downloads,
            periods,
            id -> !isLimited.test(id.channel()),
            this::onPinned);
    AttachmentPruner pruner =
        new AttachmentPruner(
            context,
            periods,
            saver.exchange.tombstoneChecks,
            this::listExpirableIds,
            this::deleteExpired);
    AttachmentScrubber scrubber = new AttachmentScrubber(context, store, table, downloads);
    context.setPruningListener(
        run -> {
          pruner.pruneAttachments(run);
          downloads.repairs.startRepairs();
          scrubber.startRun();
        });

    FrameHandlers handlers = services.frameHandlers();
    handlers.register(
        AvailabilityQuery.class,
        (link, query) -> {
          server.onQuery(link, query);
          useDownload(query, download -> download.onQuery(link));
        });
    handlers.register(BlockRequest.class, server::onRequest);
    handlers.register(HolderRoute.class, this::onRoute);
    handlers.register(PinRequest.class, pinJobs::onRequest);
    handlers.register(
        Availability.class,
        (link, frame) -> useDownload(frame, download -> download.onAvailability(link, frame)));
    handlers.register(
        BlockResponse.class,
        (link, frame) -> useDownload(frame, download -> download.onResponse(link, frame)));
    handlers.register(
        PinResponse.class,
        (link, frame) -> {
          pinJobs.onResponse(link, frame);
          saver.onResponse(link, frame);
        });
    handlers.register(HolderListFrame.class, saver.exchange::onFrame);
    context.setLinkListener(saver.exchange::onLinkAdded);
    context.getLinks().forEach(saver.exchange::onLinkAdded);
  }

  private void useDownload(AttachmentFrame frame, Consumer<AttachmentDownload> action) {
    AttachmentDownload download = downloads.findDownload(frame.id());
    if (download != null) {
      action.accept(download);
    }
  }

  private void onPinned(AttachmentId id, Link upstream) {
    saver.exchange.addUpstream(id, upstream.getId());
    saver.checkAttachment(id);
  }

  private void onDownloadChanged(AttachmentId id) {
    server.onDownloadChanged(id);
    routes.advertiseDistance(id);
  }

  /** The author is none, so that it uploads once. */
  private boolean isSource(AttachmentId id) {
    return (table.isComplete(id) && table.findRole(id) != AttachmentRole.OWN) || pinJobs.hasJob(id);
  }

  /** The period of an own attachment starts when it is first saved. */
  private List<AttachmentId> listExpirableIds() {
    List<AttachmentId> ids = table.listIds();
    ids.addAll(holders.getIds());
    ids.removeIf(saver::awaitsFirstSave);
    return ids;
  }

  private void deleteExpired(AttachmentId id) {
    holders.removeList(id);
    deleteAttachment(id, () -> {}, failure -> context.incrementCounter(Counter.STORE_FAILURES));
  }

  private void onRoute(Link link, HolderRoute route) {
    switch (route.kind()) {
      case QUERY -> routes.onQuery(link, route.id());
      case FETCH -> proxies.onRequest(link, route.id(), route.distance());
      case ADVERTISEMENT -> {
        routes.onAdvertisement(link, route);
        useDownload(route, AttachmentDownload::updateState);
      }
    }
  }

  /** Starts to save an attachment that the store has synced as {@link AttachmentRole#OWN}. */
  public void addOwnAttachment(AttachmentId id) {
    table.addAttachment(id, AttachmentRole.OWN);
    saver.addOwnAttachment(id);
  }

  /** Call it after a revocation and at the start of a retirement. */
  public void checkHolders() {
    saver.checkHolders();
  }

  /** Hands over the pinned attachments of {@code channel} if it is now limited. */
  public void onOptionsChanged(ChannelId channel) {
    table.getDurableIds().stream()
        .filter(id -> id.channel().equals(channel))
        .forEach(saver::checkAttachment);
  }

  /** Returns null without an own copy, and an empty list for an unsaved one. */
  public @Nullable List<MemberId> findHolders(AttachmentId id) {
    saver.checkHolders();
    return saver.findHolders(id);
  }

  /** Starts to fetch the chunks from {@code firstIndex} to before {@code endIndex}. */
  public BlockReader openReader(AttachmentId id, int firstIndex, int endIndex, int timeoutMillis) {
    return new BlockReader(id, firstIndex, endIndex, timeoutMillis, context, store, downloads);
  }

  /** Passes the number of content bytes that this device has to {@code callback}, now or later. */
  public void countStoredBytes(AttachmentId id, LongConsumer callback) {
    downloads.countStoredBytes(id, callback);
  }

  /** Returns whether this device holds {@code id} for others, or is about to. */
  public boolean isHolder(AttachmentId id) {
    return table.isPinned(id) || pinJobs.hasJob(id);
  }

  /**
   * Deletes the local copy and fails its readers. That cancels an own attachment that was never
   * saved. A holder may do so only after the retention period.
   */
  public void deleteAttachment(
      AttachmentId id, Runnable onDeleted, Consumer<StoreException> onFailure) {
    table.deleteAttachment(id, onDeleted, onFailure);
    saver.checkAttachment(id);
    downloads.failDemands(
        id, new StoreException("the local copy of the attachment has been deleted", false, null));
  }

  /**
   * Evicts {@code byteCount} bytes of cached attachments, or nothing if there are fewer. Tells
   * {@code callback}, now or later, whether any space has been freed.
   */
  public void freeSpace(long byteCount, Consumer<Boolean> callback) {
    downloads.evictor.freeSpace(byteCount, callback);
  }

  /** Returns the number of own attachments that this device stores and that are not saved. */
  public int countUnsaved() {
    return saver.countUnsaved();
  }

  /**
   * Returns the channels with an own or pinned attachment that no retirement has handed over. The
   * other holders are rarely linked, so any such copy may be the last.
   */
  public Set<ChannelId> listUnconfirmedChannels() {
    saver.checkHolders();
    Set<ChannelId> channels = new TreeSet<>();
    for (AttachmentId id : table.getDurableIds()) {
      if (!saver.isHandedOver(id)) {
        channels.add(id.channel());
      }
    }
    return channels;
  }

  public long getPinnedBytes() {
    return table.getPinnedBytes();
  }

  public long getCacheBytes() {
    return table.getCacheBytes();
  }
}
