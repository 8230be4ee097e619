package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.link.Backoff;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds and selects the sources of one download, in three steps: the neighbors; a laptop that knows
 * a {@linkplain HolderRoutes route} to a copy and fetches it; and links to the registered holders.
 *
 * <p>A holder asks only the member before it in the chain, and a reader prefers any other source to
 * the author, so that the author uploads once. Both rules end when the download stalls.
 */
final class SourceSet {
  /** The wait for the remaining neighbors' answers. */
  private static final int ANSWER_TIMEOUT_MILLIS = 150;

  /** The wait for a route, after which a fallback source and the directories are used. */
  private static final int ROUTE_TIMEOUT_MILLIS = 600;

  private static final int READER_STALL_MILLIS = 3_000;
  private static final int HOLDER_STALL_MILLIS = 12_000;

  /** Each search links to three holders, so the delay stays short for this many. */
  private static final int SEARCHES_PER_DOUBLING = 4;

  private static final Backoff READER_BACKOFF = new Backoff(300, 5_000);
  private static final Backoff BACKGROUND_BACKOFF = new Backoff(1_000, 600_000);

  private final NodeContext context;
  private final HolderRoutes routes;
  private final AttachmentId id;
  private final Map<Link, Source> sources = new LinkedHashMap<>();

  /** The proxies that have not delivered since the last progress. */
  private final Set<Link> failedProxies = new HashSet<>();

  private final long startMillis;
  private @Nullable Link proxy;
  private long proxyStartMillis;
  private long nextProxyRequestMillis;
  private long nextSearchMillis;
  private int searchCount;
  private boolean usesFallbacks;
  private boolean wasRead;

  /** What one neighbor has said. */
  static final class Source {
    /** The chunks that it serves, less those that it has failed to deliver. */
    final BitSet chunks = new BitSet();

    long retryMillis;
    private final BitSet offeredChunks = new BitSet();
    private boolean isQueryRepeated;
    private boolean hasAnswered;
    private boolean isPinning;
    private boolean isFallback;
    private boolean isUpstream;
  }

  SourceSet(NodeContext context, HolderRoutes routes, AttachmentId id) {
    this.context = context;
    this.routes = routes;
    this.id = id;
    startMillis = context.getTimeMillis();
  }

  @Nullable Source findSource(Link link) {
    return sources.get(link);
  }

  void onAvailability(Link link, Availability availability) {
    Source source = sources.get(link);
    if (source != null) {
      BitSet newChunks = availability.getChunks();
      newChunks.andNot(source.offeredChunks);
      source.offeredChunks.or(newChunks);
      source.chunks.or(newChunks);
      source.hasAnswered = true;
      source.isPinning = availability.isPinning();
      source.isFallback = availability.isFallback();
    }
  }

  /**
   * A neighbor that has started its own download since its answer must be asked for its progress.
   */
  void onQuery(Link link) {
    Source source = sources.get(link);
    if (source != null && !source.isQueryRepeated && !link.isLiveLaneFull()) {
      source.isQueryRepeated = true;
      link.sendFrame(new AvailabilityQuery(id));
    }
  }

  void recordProgress() {
    searchCount = 0;
    failedProxies.clear();
  }

  /** Returns the links that may get a request for one of {@code chunks} now. */
  List<Link> listLinks(BitSet chunks) {
    List<Link> links = new ArrayList<>();
    sources.forEach(
        (link, source) -> {
          if (source.retryMillis <= context.getTimeMillis()
              && (!source.isFallback || source.isUpstream || usesFallbacks)
              && source.chunks.intersects(chunks)
              && Links.isAlive(context, link)) {
            links.add(link);
          }
        });
    return links;
  }

  /**
   * Takes the next step that the {@code dueChunks} of {@code demands} need, after {@code
   * stallMillis} in which the sources have failed to deliver a block.
   */
  void updateSources(BitSet dueChunks, List<Demand> demands, long stallMillis) {
    long nowMillis = context.getTimeMillis();
    boolean isRead = Demand.hasPurpose(demands, Demand.Purpose.READ);
    boolean isAwaited = isRead || Demand.hasPurpose(demands, Demand.Purpose.PROXY);
    if (isRead && !wasRead) {
      searchCount = 0;
      nextSearchMillis = 0;
    }
    wasRead = isRead;
    boolean isStalled = stallMillis >= (isAwaited ? READER_STALL_MILLIS : HOLDER_STALL_MILLIS);
    boolean queriesAllLinks =
        isStalled || demands.stream().anyMatch(demand -> !maySupply(demand.getUpstream()));
    askNeighbors(demands, queriesAllLinks);
    if (!queriesAllLinks) {
      return;
    }
    // A repair may never end, so it floods the laptops only at the rate of its searches.
    boolean expectsRoute =
        (isAwaited || nowMillis >= nextSearchMillis)
            && routes.askNeighbors(id)
            && nowMillis - startMillis < ROUTE_TIMEOUT_MILLIS;
    // A proxy was chosen for its route, and each wait would add up along the path.
    if (isRead
        && nowMillis - startMillis < ANSWER_TIMEOUT_MILLIS
        && !sources.values().stream().allMatch(source -> source.hasAnswered)) {
      return;
    }
    boolean hasSource =
        !listLinks(dueChunks).isEmpty()
            || sources.values().stream().anyMatch(source -> source.isPinning);
    if (proxy != null || !hasSource || isStalled) {
      updateProxy(demands.stream().mapToInt(Demand::getDistanceLimit).min().orElse(0), stallMillis);
    }
    if (isStalled || !(hasSource || proxy != null || expectsRoute)) {
      usesFallbacks = true;
      // A proxy leaves the search to its client.
      if ((isStalled || listLinks(dueChunks).isEmpty())
          && nowMillis >= nextSearchMillis
          && demands.stream().anyMatch(demand -> demand.getPurpose() != Demand.Purpose.PROXY)) {
        searchHolders(isRead ? READER_BACKOFF : BACKGROUND_BACKOFF);
      }
    }
  }

  /** An author that has deleted its copy may still be the {@code upstream} of a new holder. */
  private boolean maySupply(@Nullable Link upstream) {
    Source source = sources.get(upstream);
    return upstream != null
        && (source == null
            || !source.hasAnswered
            || source.isPinning
            || !source.offeredChunks.isEmpty());
  }

  private void askNeighbors(List<Demand> demands, boolean queriesAllLinks) {
    sources.keySet().removeIf(link -> !Links.isOpen(context, link));
    for (Link link : context.getLinks()) {
      boolean isUpstream = demands.stream().anyMatch(demand -> link.equals(demand.getUpstream()));
      if ((queriesAllLinks || isUpstream) && !sources.containsKey(link) && !link.isLiveLaneFull()) {
        sources.put(link, new Source());
        link.sendFrame(new AvailabilityQuery(id));
      }
      Source source = sources.get(link);
      if (source != null) {
        source.isUpstream = isUpstream;
      }
    }
  }

  /** Keeps the proxy while it has a route and the download progresses. */
  private void updateProxy(int distanceLimit, long stallMillis) {
    long nowMillis = context.getTimeMillis();
    if (proxy != null
        && (!Links.isAlive(context, proxy)
            || routes.getDistance(id, proxy) >= distanceLimit
            || Math.min(nowMillis - proxyStartMillis, stallMillis) >= READER_STALL_MILLIS)) {
      failedProxies.add(proxy);
      proxy = null;
    }
    if (proxy == null) {
      proxy = routes.findNextHop(id, distanceLimit, failedProxies);
      proxyStartMillis = nowMillis;
      nextProxyRequestMillis = nowMillis;
    }
    if (proxy != null && nowMillis >= nextProxyRequestMillis && !proxy.isLiveLaneFull()) {
      nextProxyRequestMillis = nowMillis + ProxyFetches.REFRESH_MILLIS;
      context.getOverlay().retainLink(proxy.getNeighbor());
      proxy.sendFrame(
          new HolderRoute(id, HolderRoute.Kind.FETCH, routes.getDistance(id, proxy) + 1));
    }
  }

  /** Also repeats the queries, since a neighbor may have fetched or repaired the attachment. */
  private void searchHolders(Backoff backoff) {
    if (searchCount > 0) {
      sources.forEach(
          (link, source) -> {
            if (!link.isLiveLaneFull()) {
              source.offeredChunks.clear();
              link.sendFrame(new AvailabilityQuery(id));
            }
          });
    }
    nextSearchMillis =
        context.getTimeMillis()
            + backoff.getDelayMillis(
                1 + searchCount++ / SEARCHES_PER_DOUBLING, context.getRandom());
    context.getOverlay().visitHolders(AttachmentTable.getHolderScope(id));
  }
}
