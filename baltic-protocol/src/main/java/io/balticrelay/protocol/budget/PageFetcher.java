package io.balticrelay.protocol.budget;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.message.ConversationPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.Authenticator;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.reconciliation.PreviewRequestFrame;
import io.balticrelay.protocol.reconciliation.ResponseFrame;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Fetches pages of history from a channel's peers. Their messages are verified, and never stored. A
 * current holder is asked first. Another peer is added while no bytes arrive.
 */
public final class PageFetcher {
  /** Above the ids of the catch-up's requests, which share the response frame. */
  private static final long FIRST_REQUEST_ID = 1L << 48;

  private static final int POLL_MILLIS = 50;

  /** The silence after which a further peer is asked, and one that is no holder may be. */
  private static final int HEDGE_MILLIS = 1_500;

  /** The silence after which a read fails. */
  private static final int TIMEOUT_MILLIS = 5_000;

  /**
   * The largest frame needs this long at 16 kbit/s. A request without a frame for longer is silent,
   * whatever else its link carries.
   */
  private static final int MAX_FRAME_MILLIS = 120_000;

  /** For this long after a timeout, a read of an older page waits only if a peer can be asked. */
  private static final int CONTINUATION_MILLIS = 1_000;

  /** Further pages wait for their turn, so that a reader cannot fill a peer's queue. */
  private static final int MAX_RUNNING_COUNT = 4;

  private static final Comparator<ChannelPeer> PATH_ORDER =
      Comparator.comparing((ChannelPeer peer) -> peer.getLink().getNeighbor().isRelayed())
          .thenComparing(peer -> !peer.getLink().isLaptop())
          .thenComparingInt(peer -> peer.getLink().getNeighbor().getRoundTripMillis());

  private final Channel channel;
  private final NodeContext context;
  private final Timer timer;

  /** The running fetches, and then the queued ones. */
  private final Map<PageQuery, Fetch> fetches = new LinkedHashMap<>(0);

  private final Map<Long, Request> requests = new LinkedHashMap<>(0);
  private long nextRequestId = FIRST_REQUEST_ID;
  private long continuationEndMillis = Long.MIN_VALUE;

  /** A call of {@link #fetchPage}. Only a request from {@code minRequestId} on is new enough. */
  private record Read(long startMillis, long minRequestId, Consumer<@Nullable PeerPage> callback) {}

  /** The reads of one page, which share their requests. */
  private static final class Fetch {
    final PageQuery query;
    final List<Read> reads = new ArrayList<>(1);

    /** When each peer was last asked, apart from a first request that it refused as metered. */
    final Map<ChannelPeer, Long> requestMillisByPeer = new HashMap<>();

    final Set<ChannelPeer> meteredPeers = new HashSet<>();

    /** The start, or the last arrival of bytes for this fetch or for one that it waits behind. */
    long progressMillis;

    long nextRequestMillis;

    Fetch(PageQuery query, long startMillis) {
      this.query = query;
      progressMillis = startMillis;
    }
  }

  private static final class Request {
    final Fetch fetch;
    final ChannelPeer peer;
    final boolean isToCurrentHolder;
    final List<VerifiedRange> ranges = new ArrayList<>();
    Set<Long> pageHashes = Set.of();
    int receivedCount;
    boolean hasEnded;
    long pendingBulkBytes;

    // The time of sending, or else of the last frame, and of the last arrival of bytes.
    long frameMillis;
    long arrivalMillis;

    Request(Fetch fetch, ChannelPeer peer, long sentMillis) {
      this.fetch = fetch;
      this.peer = peer;
      isToCurrentHolder = isCurrentHolder(peer);
      pendingBulkBytes = getPendingBulkBytes(peer);
      frameMillis = sentMillis;
      arrivalMillis = sentMillis;
    }
  }

  public PageFetcher(Channel channel) {
    this.channel = channel;
    context = channel.getContext();
    timer = context.createTimer(this::advanceFetches);
  }

  private static boolean isCurrentHolder(ChannelPeer peer) {
    return peer.isHolder() && peer.isCaughtUp();
  }

  private static long getPendingBulkBytes(ChannelPeer peer) {
    return peer.getLink().getNeighbor().getPathStatistics().pendingBulkBytes();
  }

  /**
   * Fetches the page of {@code query}.
   *
   * @param callback gets null if the device is offline, or if no peer has answered
   */
  public void fetchPage(PageQuery query, Consumer<@Nullable PeerPage> callback) {
    long nowMillis = context.getRunningMillis();
    if (query.before() != null
        && nowMillis < continuationEndMillis
        && channel.countPeers(peer -> isSource(peer, true)) == 0) {
      // A page that is read in parts has one timeout for all of them.
      continuationEndMillis = nowMillis + CONTINUATION_MILLIS;
      context.getOverlay().requestLink(channel.getId());
      callback.accept(null);
      return;
    }
    Fetch fetch = fetches.computeIfAbsent(query, unused -> new Fetch(query, nowMillis));
    fetch.reads.add(new Read(nowMillis, nextRequestId, callback));
    advanceFetches();
  }

  private void advanceFetches() {
    long nowMillis = context.getRunningMillis();
    new ArrayList<>(requests.keySet()).forEach(this::pollRequest);
    List<Read> failedReads = new ArrayList<>(0);
    int runningCount = 0;
    for (Fetch fetch : new ArrayList<>(fetches.values())) {
      failedReads.addAll(
          removeReads(
              fetch,
              read ->
                  context.getOverlay().isOffline()
                      || nowMillis - Math.max(read.startMillis(), fetch.progressMillis)
                          >= TIMEOUT_MILLIS));
      if (fetch.reads.isEmpty()) {
        removeFetch(fetch);
      } else if (++runningCount <= MAX_RUNNING_COUNT && nowMillis >= fetch.nextRequestMillis) {
        sendRequest(fetch);
      }
    }
    if (!fetches.isEmpty()) {
      timer.scheduleWithin(POLL_MILLIS);
    }
    if (!failedReads.isEmpty() && !context.getOverlay().isOffline()) {
      continuationEndMillis = nowMillis + CONTINUATION_MILLIS;
    }
    failedReads.forEach(read -> read.callback().accept(null));
  }

  /** Counts the bytes of incomplete frames as progress, and ends a silent request. */
  private void pollRequest(long requestId) {
    Request request = Objects.requireNonNull(requests.get(requestId));
    long nowMillis = context.getRunningMillis();
    long previousBytes = request.pendingBulkBytes;
    if (request.hasEnded) {
      recordProgress(request); // Only the verification remains.
      return;
    } else if (!request.peer.isOpen() || nowMillis - request.arrivalMillis >= TIMEOUT_MILLIS) {
      failRequest(requestId);
      return;
    }
    request.pendingBulkBytes = getPendingBulkBytes(request.peer);
    if (request.pendingBulkBytes != previousBytes
        && nowMillis - request.frameMillis < MAX_FRAME_MILLIS) {
      recordProgress(request);
    }
  }

  private void recordProgress(Request request) {
    long nowMillis = context.getRunningMillis();
    request.arrivalMillis = nowMillis;
    request.fetch.progressMillis = nowMillis;
    request.fetch.nextRequestMillis = nowMillis + HEDGE_MILLIS;
    fetches.values().stream()
        .skip(MAX_RUNNING_COUNT)
        .forEach(fetch -> fetch.progressMillis = nowMillis);
    context.getOverlay().retainLink(request.peer.getLink().getNeighbor());
  }

  private static boolean isSource(ChannelPeer peer, boolean acceptsAnyPeer) {
    return !peer.getLink().getNeighbor().isSuspected()
        && (isCurrentHolder(peer) || (acceptsAnyPeer && !peer.isOnDemand()));
  }

  private void sendRequest(Fetch fetch) {
    long nowMillis = context.getRunningMillis();
    ChannelPeer peer = selectSource(fetch);
    if (peer == null) {
      context.getOverlay().requestLink(channel.getId());
      return;
    }
    fetch.requestMillisByPeer.put(peer, nowMillis);
    fetch.nextRequestMillis = nowMillis + HEDGE_MILLIS;
    requests.put(nextRequestId, new Request(fetch, peer, nowMillis));
    context.getOverlay().retainLink(peer.getLink().getNeighbor());
    peer.sendFrame(
        new PreviewRequestFrame(
            channel.getId(),
            nextRequestId++,
            context.getCompressor().isAvailable(),
            0,
            null,
            fetch.query.messageCount(),
            fetch.query.before(),
            fetch.query.maxBytes(),
            fetch.meteredPeers.contains(peer)));
  }

  /** Asks each peer before it asks any again. A metered one is spared while another may link. */
  private @Nullable ChannelPeer selectSource(Fetch fetch) {
    long nowMillis = context.getRunningMillis();
    boolean acceptsAnyPeer = nowMillis - fetch.progressMillis >= HEDGE_MILLIS;
    fetch.requestMillisByPeer.keySet().removeIf(peer -> !peer.isOpen());
    fetch.meteredPeers.removeIf(peer -> !peer.isOpen());
    ToLongFunction<ChannelPeer> lastRequestMillis =
        peer -> fetch.requestMillisByPeer.getOrDefault(peer, Long.MIN_VALUE);
    List<ChannelPeer> peers = new ArrayList<>(channel.getPeers());
    peers.removeIf(
        peer ->
            !isSource(peer, acceptsAnyPeer)
                || lastRequestMillis.applyAsLong(peer) > nowMillis - HEDGE_MILLIS);
    requests.values().stream()
        .filter(request -> request.fetch == fetch)
        .forEach(request -> peers.remove(request.peer));
    if (!acceptsAnyPeer && context.getOverlay().hasUnlinkedCarrier(channel.getId())) {
      peers.removeAll(fetch.meteredPeers);
    }
    if (peers.isEmpty()) {
      return null;
    }
    ChannelPeer source =
        Collections.min(
            peers,
            Comparator.comparingLong(lastRequestMillis)
                .thenComparing(peer -> !isCurrentHolder(peer))
                .thenComparing(fetch.meteredPeers::contains)
                .thenComparing(PATH_ORDER));
    if (fetch.requestMillisByPeer.containsKey(source)) {
      context.getOverlay().requestLink(channel.getId());
    }
    return source;
  }

  /** Takes an uncompressed {@code response}. Returns false if it answers no request for a page. */
  public boolean onResponse(ChannelPeer peer, ResponseFrame response) {
    Request request = requests.get(response.requestId());
    if (request != null && request.peer == peer && !request.hasEnded) {
      receiveRanges(request, response);
    }
    return response.requestId() >= FIRST_REQUEST_ID;
  }

  private void receiveRanges(Request request, ResponseFrame response) {
    long requestId = response.requestId();
    request.receivedCount += response.ranges().size();
    if (response.spanStatuses().contains(ResponseFrame.Status.METERED)
        && request.fetch.meteredPeers.add(request.peer)) {
      request.fetch.requestMillisByPeer.remove(request.peer);
    }
    if (request.receivedCount > request.fetch.query.messageCount()
        || response.spanStatuses().stream().anyMatch(status -> status != ResponseFrame.Status.OK)) {
      failRequest(requestId);
      return;
    } else if (!response.ranges().isEmpty()) {
      request.frameMillis = context.getRunningMillis();
      recordProgress(request);
    }
    request.hasEnded = response.isLast();
    request.pageHashes = new HashSet<>(response.pageHashes());
    response.ranges().forEach(range -> verifyRange(requestId, request, range));
    finishIfVerified(requestId);
  }

  private void verifyRange(long requestId, Request request, MessageRange range) {
    Authenticator.VerificationCallback callback =
        verified -> {
          if (verified == null) {
            context.incrementCounter(Counter.FORGED_RANGES);
            context.rejectPeer(request.peer.getLink(), "forged range of author " + range.author());
            failRequest(requestId);
          } else {
            request.ranges.add(verified);
            finishIfVerified(requestId);
          }
        };
    Credential credential = range.credential();
    if (credential == null) {
      failRequest(requestId);
    } else {
      context.getAuthenticator().verifyRange(channel.getId(), range, credential, callback);
    }
  }

  private void failRequest(long requestId) {
    Request request = requests.remove(requestId);
    if (request != null) {
      if (requests.values().stream()
          .noneMatch(
              other ->
                  other.fetch == request.fetch && other.arrivalMillis > request.arrivalMillis)) {
        request.fetch.nextRequestMillis = 0;
      }
      timer.scheduleWithin(0);
    }
  }

  private void finishIfVerified(long requestId) {
    Request request = requests.get(requestId);
    if (request != null && request.hasEnded && request.ranges.size() == request.receivedCount) {
      PeerPage page = createPage(request);
      Fetch fetch = request.fetch;
      List<Read> reads = removeReads(fetch, read -> read.minRequestId() <= requestId);
      recordProgress(request);
      removeFetch(fetch);
      if (!fetch.reads.isEmpty()) {
        Fetch next = new Fetch(fetch.query, context.getRunningMillis());
        next.reads.addAll(fetch.reads);
        fetches.put(next.query, next);
      }
      reads.forEach(read -> read.callback().accept(page));
    }
  }

  /**
   * Each device has its own order of the messages of release 0.1.0, so no page with one is
   * complete.
   */
  private PeerPage createPage(Request request) {
    NavigableMap<ConversationPosition, Integer> sizes = new TreeMap<>();
    for (VerifiedRange verified : request.ranges) {
      MessageRange range = verified.range();
      for (int index = 0; index < range.posts().size(); index++) {
        MessageHeader header = range.posts().get(index).header();
        channel.getClock().observeHeader(header);
        Hash hash = verified.hashes().get(index);
        if (request.pageHashes.contains(hash.word0())) {
          sizes.put(
              ConversationPosition.of(range.author(), range.firstSequence() + index, header, hash),
              range.posts().get(index).getMaxMessageBytes());
        }
      }
    }
    PageQuery query = request.fetch.query;
    ConversationPosition before = query.before();
    ConversationPosition oldest = null;
    int messageCount = 0;
    long byteCount = 0;
    for (Map.Entry<ConversationPosition, Integer> entry :
        (before == null ? sizes : sizes.headMap(before, false)).descendingMap().entrySet()) {
      if (messageCount < query.messageCount()) {
        oldest = entry.getKey();
        messageCount++;
        byteCount += entry.getValue();
      }
    }
    boolean isFull = messageCount == query.messageCount() || byteCount >= query.maxBytes();
    boolean isTimed = oldest == null || oldest.clock() > 0;
    return new PeerPage(
        request.ranges,
        sizes.keySet(),
        isTimed && isFull ? oldest : null,
        isTimed
            && request.isToCurrentHolder
            && isCurrentHolder(request.peer)
            && !(request.peer.isLanOnly() && context.getOverlay().getLanState().mayReachFleet()));
  }

  private static List<Read> removeReads(Fetch fetch, Predicate<Read> condition) {
    List<Read> reads = fetch.reads.stream().filter(condition).collect(Collectors.toList());
    fetch.reads.removeIf(condition);
    return reads;
  }

  private void removeFetch(Fetch fetch) {
    fetches.remove(fetch.query);
    requests.values().removeIf(request -> request.fetch == fetch);
  }

  /** Fails all reads. */
  public void close() {
    timer.cancel();
    for (Fetch fetch : new ArrayList<>(fetches.values())) {
      removeFetch(fetch);
      fetch.reads.forEach(read -> read.callback().accept(null));
    }
  }
}
