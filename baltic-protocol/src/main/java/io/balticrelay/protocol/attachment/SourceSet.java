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
 * Finds and selects the sources of one download. It asks the neighbors, and if they lack a needed
 * chunk, has the membership link to the registered holders.
 *
 * <p>A holder asks only the member before it in the chain, and a reader prefers any other source to
 * the author, so that the author uploads once. Both rules end when the download stalls.
 */
final class SourceSet {
  /** The wait for the remaining answers, after which a fallback source or a search is used. */
  private static final int ANSWER_TIMEOUT_MILLIS = 200;

  private static final int READER_STALL_MILLIS = 3_000;
  private static final int HOLDER_STALL_MILLIS = 12_000;

  /** Each search links to three holders, so the delay stays short for this many. */
  private static final int SEARCHES_PER_DOUBLING = 4;

  private static final Backoff READER_BACKOFF = new Backoff(300, 5_000);
  private static final Backoff BACKGROUND_BACKOFF = new Backoff(1_000, 600_000);

  private final NodeContext context;
  private final AttachmentId id;
  private final Map<Link, Source> sources = new LinkedHashMap<>();
  private final long startMillis;
  private long progressMillis;
  private long nextSearchMillis;
  private int searchCount;
  private boolean usesFallbacks;
  private boolean wasRead;

  /** What one neighbor has said. */
  static final class Source {
    /** The chunks that it serves, less those that it has failed to deliver. */
    final BitSet chunks = new BitSet();

    long retryMillis;
    private int chunkCount;
    private boolean hasAnswered;
    private boolean isPinning;
    private boolean isFallback;
    private boolean isUpstream;
  }

  SourceSet(NodeContext context, AttachmentId id) {
    this.context = context;
    this.id = id;
    startMillis = context.getTimeMillis();
    progressMillis = startMillis;
  }

  @Nullable Source findSource(Link link) {
    return sources.get(link);
  }

  void onAvailability(Link link, Availability availability) {
    Source source = sources.get(link);
    if (source != null) {
      if (availability.chunkCount() > source.chunkCount) {
        source.chunks.set(source.chunkCount, availability.chunkCount());
        source.chunkCount = availability.chunkCount();
      }
      source.hasAnswered = true;
      source.isPinning = availability.isPinning();
      source.isFallback = availability.isFallback();
    }
  }

  void recordProgress() {
    progressMillis = context.getTimeMillis();
    searchCount = 0;
  }

  /** Returns the links that may get a request for one of {@code chunks} now. */
  List<Link> listLinks(BitSet chunks) {
    List<Link> links = new ArrayList<>();
    sources.forEach(
        (link, source) -> {
          if (isAvailable(link, source)
              && isPermitted(source)
              && source.chunks.intersects(chunks)) {
            links.add(link);
          }
        });
    return links;
  }

  private boolean isAvailable(Link link, Source source) {
    return source.retryMillis <= context.getTimeMillis() && Links.isAlive(context, link);
  }

  private boolean isPermitted(Source source) {
    return !source.isFallback || source.isUpstream || usesFallbacks;
  }

  /** Queries and searches as needed for the {@code dueChunks} of {@code demands}. */
  void updateSources(BitSet dueChunks, List<Demand> demands) {
    long nowMillis = context.getTimeMillis();
    boolean isRead = demands.stream().anyMatch(Demand::isRead);
    if (isRead && !wasRead) {
      searchCount = 0;
      nextSearchMillis = 0;
    }
    wasRead = isRead;
    boolean isStalled =
        nowMillis - progressMillis >= (isRead ? READER_STALL_MILLIS : HOLDER_STALL_MILLIS);
    Set<@Nullable Link> upstreams = new HashSet<>();
    demands.forEach(demand -> upstreams.add(demand.getUpstream()));
    boolean asksAll = isStalled || upstreams.contains(null);
    sources.keySet().removeIf(link -> !Links.isOpen(context, link));
    for (Link link : context.getLinks()) {
      if ((asksAll || upstreams.contains(link))
          && !sources.containsKey(link)
          && !link.isLiveLaneFull()) {
        sources.put(link, new Source());
        link.sendFrame(new AvailabilityQuery(id));
      }
    }
    sources.forEach((link, source) -> source.isUpstream = upstreams.contains(link));

    if (nowMillis - startMillis < ANSWER_TIMEOUT_MILLIS
        && !sources.values().stream().allMatch(source -> source.hasAnswered)) {
      return;
    }
    boolean awaitsHolder =
        !isStalled && sources.values().stream().anyMatch(source -> source.isPinning);
    usesFallbacks |= isStalled || (!awaitsHolder && listLinks(dueChunks).isEmpty());
    if (asksAll
        && (isStalled || (!awaitsHolder && listLinks(dueChunks).isEmpty()))
        && nowMillis >= nextSearchMillis) {
      searchHolders(isRead ? READER_BACKOFF : BACKGROUND_BACKOFF);
    }
  }

  /** Also repeats the queries, since a neighbor may have fetched or repaired the attachment. */
  private void searchHolders(Backoff backoff) {
    if (searchCount > 0) {
      sources.forEach(
          (link, source) -> {
            if (!link.isLiveLaneFull()) {
              source.chunkCount = 0;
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
