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
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches pages of history from a channel's peers. Their messages are verified, and never stored. A
 * current holder is asked first. Another peer is added while no response arrives.
 */
public final class PageFetcher {
  /** Above the ids of the catch-up's requests, which share the response frame. */
  private static final long FIRST_REQUEST_ID = 1L << 48;

  private static final int POLL_MILLIS = 50;

  /** The silence after which a further peer is asked, and one that is no holder may be. */
  private static final int HEDGE_MILLIS = 1_500;

  /** The silence after which a fetch fails. */
  private static final int TIMEOUT_MILLIS = 5_000;

  /** Further pages wait for their turn, so that a reader cannot fill a peer's queue. */
  private static final int MAX_RUNNING_COUNT = 4;

  private static final Comparator<ChannelPeer> SOURCE_ORDER =
      Comparator.comparing((ChannelPeer peer) -> !isCurrentHolder(peer))
          .thenComparing(peer -> peer.getLink().getNeighbor().isRelayed())
          .thenComparing(peer -> !peer.getLink().isLaptop())
          .thenComparingInt(peer -> peer.getLink().getNeighbor().getRoundTripMillis());

  private final Channel channel;
  private final NodeContext context;
  private final Timer timer;
  private final List<Fetch> fetches = new ArrayList<>(0);
  private final Map<Long, Request> requests = new HashMap<>();
  private long nextRequestId = FIRST_REQUEST_ID;

  private static final class Fetch {
    final @Nullable ConversationPosition before;
    final int messageCount;
    final Consumer<@Nullable PeerPage> callback;
    final Set<ChannelPeer> queriedPeers = new HashSet<>();

    /** The start, or the last part of a response. */
    long progressMillis;

    long nextRequestMillis;

    Fetch(
        @Nullable ConversationPosition before,
        int messageCount,
        Consumer<@Nullable PeerPage> callback) {
      this.before = before;
      this.messageCount = messageCount;
      this.callback = callback;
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

    Request(Fetch fetch, ChannelPeer peer) {
      this.fetch = fetch;
      this.peer = peer;
      isToCurrentHolder = isCurrentHolder(peer);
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

  /**
   * Fetches up to {@code messageCount} messages that precede {@code before}, or the newest ones.
   *
   * @param callback gets null if no peer has answered
   */
  public void fetchPage(
      @Nullable ConversationPosition before,
      int messageCount,
      Consumer<@Nullable PeerPage> callback) {
    Fetch fetch =
        new Fetch(before, Math.min(messageCount, PreviewRequestFrame.MAX_PAGE_COUNT), callback);
    fetch.progressMillis = context.getTimeMillis();
    fetches.add(fetch);
    advanceFetches();
  }

  private void advanceFetches() {
    long nowMillis = context.getTimeMillis();
    int runningCount = 0;
    for (Fetch fetch : new ArrayList<>(fetches)) {
      if (++runningCount > MAX_RUNNING_COUNT && !context.getLinks().isEmpty()) {
        fetch.progressMillis = nowMillis;
      } else if (context.getLinks().isEmpty()
          || nowMillis - fetch.progressMillis >= TIMEOUT_MILLIS) {
        finishFetch(fetch, null);
      } else if (nowMillis >= fetch.nextRequestMillis) {
        sendRequest(fetch, nowMillis - fetch.progressMillis >= HEDGE_MILLIS);
      }
    }
    if (!fetches.isEmpty()) {
      timer.scheduleWithin(POLL_MILLIS);
    }
  }

  private void sendRequest(Fetch fetch, boolean acceptsAnyPeer) {
    List<ChannelPeer> peers = new ArrayList<>(channel.getPeers());
    peers.removeIf(
        peer ->
            fetch.queriedPeers.contains(peer)
                || peer.getLink().getNeighbor().isSuspected()
                || !(isCurrentHolder(peer) || (acceptsAnyPeer && !peer.isOnDemand())));
    if (peers.isEmpty()) {
      context.getOverlay().requestLink(channel.getId());
      return;
    }
    ChannelPeer peer = Collections.min(peers, SOURCE_ORDER);
    fetch.queriedPeers.add(peer);
    fetch.nextRequestMillis = context.getTimeMillis() + HEDGE_MILLIS;
    requests.put(nextRequestId, new Request(fetch, peer));
    context.getOverlay().retainLink(peer.getLink().getNeighbor());
    peer.sendFrame(
        new PreviewRequestFrame(
            channel.getId(),
            nextRequestId++,
            context.getCompressor().isAvailable(),
            0,
            null,
            fetch.messageCount,
            fetch.before));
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
    if (request.receivedCount > request.fetch.messageCount
        || response.spanStatuses().stream().anyMatch(status -> status != ResponseFrame.Status.OK)) {
      failRequest(requestId);
      return;
    } else if (!response.ranges().isEmpty()) {
      request.fetch.progressMillis = context.getTimeMillis();
      request.fetch.nextRequestMillis = context.getTimeMillis() + HEDGE_MILLIS;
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
      request.fetch.nextRequestMillis = 0;
      timer.scheduleWithin(0);
    }
  }

  private void finishIfVerified(long requestId) {
    Request request = requests.get(requestId);
    if (request != null && request.hasEnded && request.ranges.size() == request.receivedCount) {
      finishFetch(request.fetch, createPage(request));
    }
  }

  /**
   * Each device has its own order of the messages of release 0.1.0, so no page with one is
   * complete.
   */
  private PeerPage createPage(Request request) {
    NavigableSet<ConversationPosition> positions = new TreeSet<>();
    for (VerifiedRange verified : request.ranges) {
      MessageRange range = verified.range();
      for (int index = 0; index < range.posts().size(); index++) {
        MessageHeader header = range.posts().get(index).header();
        channel.getClock().observeHeader(header);
        Hash hash = verified.hashes().get(index);
        if (request.pageHashes.contains(hash.word0())) {
          positions.add(
              ConversationPosition.of(range.author(), range.firstSequence() + index, header, hash));
        }
      }
    }
    ConversationPosition before = request.fetch.before;
    List<ConversationPosition> page =
        new ArrayList<>(
            (before == null ? positions : positions.headSet(before, false)).descendingSet());
    int count = Math.min(page.size(), request.fetch.messageCount);
    boolean isTimed = count == 0 || page.get(count - 1).clock() > 0;
    return new PeerPage(
        request.ranges,
        positions,
        isTimed && count == request.fetch.messageCount ? page.get(count - 1) : null,
        isTimed && request.isToCurrentHolder && isCurrentHolder(request.peer));
  }

  private void finishFetch(Fetch fetch, @Nullable PeerPage page) {
    if (fetches.remove(fetch)) {
      requests.values().removeIf(request -> request.fetch == fetch);
      fetch.callback.accept(page);
    }
  }

  /** Fails the running fetches. */
  public void close() {
    timer.cancel();
    new ArrayList<>(fetches).forEach(fetch -> finishFetch(fetch, null));
  }
}
