package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.port.StoreException;
import java.util.ArrayList;
import java.util.List;

/**
 * Fetches attachments into the cache for neighbors that have no source. Each passes its request to
 * a member that is strictly nearer to a copy, so no requests form a cycle.
 */
final class ProxyFetches {
  static final int REFRESH_MILLIS = 1_000;

  private static final int ABANDON_TIMEOUT_MILLIS = 3 * REFRESH_MILLIS;
  private static final int MAX_FETCH_COUNT = 32;
  private static final int MAX_FETCH_COUNT_PER_LINK = 16;

  private final NodeContext context;
  private final AttachmentTable table;
  private final HolderRoutes routes;
  private final Downloads downloads;
  private final BlockServer server;
  private final List<Fetch> fetches = new ArrayList<>();
  private final Timer timer;

  ProxyFetches(
      NodeContext context,
      AttachmentTable table,
      HolderRoutes routes,
      Downloads downloads,
      BlockServer server) {
    this.context = context;
    this.table = table;
    this.routes = routes;
    this.downloads = downloads;
    this.server = server;
    timer = context.createTimer(this::removeAbandonedFetches);
  }

  /** Takes the {@code distance} of the requester, which this device's sources must be below. */
  void onRequest(Link link, AttachmentId id, int distance) {
    Fetch fetch =
        fetches.stream()
            .filter(each -> each.id.equals(id) && each.client.equals(link))
            .findAny()
            .orElse(null);
    if (fetch == null) {
      if (!table.isComplete(id) && !canFetch(link, id)) {
        sendRefusal(link, id);
        return;
      }
      if (!table.isComplete(id)) {
        fetch = new Fetch(id, link, distance - 1);
        fetches.add(fetch);
        downloads.addDemand(id, fetch);
      }
      server.onQuery(link, new AvailabilityQuery(id));
    }
    if (fetch != null) {
      fetch.requestMillis = context.getTimeMillis();
      context.getOverlay().retainLink(link.getNeighbor());
      timer.scheduleWithin(REFRESH_MILLIS);
    }
  }

  private boolean canFetch(Link link, AttachmentId id) {
    return routes.isRouter(id)
        && fetches.size() < MAX_FETCH_COUNT
        && fetches.stream().filter(fetch -> fetch.client.equals(link)).count()
            < MAX_FETCH_COUNT_PER_LINK
        && table.canCache(
            id.getTotalBytes()
                + fetches.stream()
                    .map(fetch -> fetch.id)
                    .distinct()
                    .mapToLong(AttachmentId::getTotalBytes)
                    .sum());
  }

  private static void sendRefusal(Link link, AttachmentId id) {
    if (!link.isLiveLaneFull()) {
      link.sendFrame(new HolderRoute(id, HolderRoute.Kind.ADVERTISEMENT, HolderRoutes.NO_ROUTE));
    }
  }

  private void removeAbandonedFetches() {
    for (Fetch fetch : List.copyOf(fetches)) {
      if (context.getTimeMillis() - fetch.requestMillis >= ABANDON_TIMEOUT_MILLIS) {
        fetch.endFetch();
      } else {
        timer.scheduleWithin(REFRESH_MILLIS);
      }
    }
  }

  private final class Fetch extends Demand {
    final AttachmentId id;
    final Link client;
    private final int distanceLimit;
    long requestMillis;

    Fetch(AttachmentId id, Link client, int distanceLimit) {
      super(0, id.getChunkCount());
      this.id = id;
      this.client = client;
      this.distanceLimit = distanceLimit;
    }

    @Override
    int getDistanceLimit() {
      return distanceLimit;
    }

    @Override
    Purpose getPurpose() {
      return Purpose.PROXY;
    }

    @Override
    void onProgress(AttachmentDownload download) {
      if (download.isVerified()) {
        endFetch();
      }
    }

    @Override
    void onFailure(StoreException failure) {
      fetches.remove(this);
      sendRefusal(client, id);
    }

    void endFetch() {
      fetches.remove(this);
      downloads.removeDemand(id, this);
    }
  }
}
