package io.balticrelay.protocol.names;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.StatusFrame;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.NameCertificate;
import io.balticrelay.protocol.link.Backoff;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.NameStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Fetches the display names of one channel's authors. Nothing waits for them but a page.
 *
 * <p>A status has the hash of the log's authors whose names the sender has. A peer with another
 * hash is asked for the names that this device lacks. Some authors have none, so it is asked again
 * only after a change at either end, and after a delay that follows their number.
 */
public final class AuthorNameFetcher {
  private static final int REQUEST_TIMEOUT_MILLIS = 15_000;
  private static final int PAGE_TIMEOUT_MILLIS = 1_000;
  private static final Backoff FAILURE_BACKOFF = new Backoff(1_000, 300_000);

  /** Limits the requests for names that nobody has to 400 bytes a second. */
  private static final int MILLIS_PER_MISSING_NAME = 20;

  /** Limits the scans of the heads to about 1% of a core. */
  private static final int SCANNED_HEADS_PER_MILLI = 20;

  private final Channel channel;
  private final NodeContext context;
  private final NameStore store;
  private final NameExchange exchange;
  private final Supplier<List<FeedPosition>> offeredHeads;
  private final Runnable hashListener;
  private final Timer timer;

  /** The name hash that each peer had when it was last asked for all missing names. */
  private final Map<ChannelPeer, Long> requestedHashes = new HashMap<>(0);

  private int scannedHeadCount = -1;
  private int scannedNameCount;
  private boolean hasUnnamedAuthors;
  private boolean hasUnnamedOffers;
  private long nextScanMillis;
  private long nextFetchMillis;
  private int failureCount;
  private boolean isFetching;

  /** Runs {@code hashListener} after each change of {@link Channel#getNameHash}. */
  public AuthorNameFetcher(
      Channel channel,
      NameExchange exchange,
      Supplier<List<FeedPosition>> offeredHeads,
      Runnable hashListener) {
    this.channel = channel;
    this.exchange = exchange;
    this.offeredHeads = offeredHeads;
    this.hashListener = hashListener;
    context = channel.getContext();
    store = context.getStore().getNames();
    timer = context.createTimer(this::updateNames);
    scanHeads();
  }

  /** Fetches the names of offered {@code heads}, so that most precede their messages. */
  public void onHeads(List<FeedPosition> heads) {
    if (heads.stream().anyMatch(head -> !store.containsName(head.author()))) {
      hasUnnamedOffers = true;
      requestedHashes.clear();
      updateNames();
    }
  }

  /** Sends this device's name ahead of its first message in the channel. */
  public void onOwnRange(VerifiedRange range) {
    NameCertificate own =
        range.range().firstSequence() == 1 ? store.readName(context.getSelf()) : null;
    if (own != null) {
      NameResponse push = new NameResponse(NameResponse.PUSH_ID, List.of(own), true);
      channel.getPeers().forEach(peer -> peer.sendFrame(push));
      timer.scheduleWithin(0);
    }
  }

  /** Called after an append and a status, and once a second. */
  public void updateNames() {
    if (store.getNameCount() == 0 && !hasPeerWithOtherNames()) {
      return;
    }
    long nowMillis = context.getTimeMillis();
    if (scannedHeadCount != countHeads()
        || (scannedNameCount != store.getNameCount()
            && (hasUnnamedAuthors || store.getNameCount() < scannedNameCount))) {
      long previousHash = channel.getNameHash();
      if (nowMillis < nextScanMillis) {
        timer.scheduleWithin(nextScanMillis - nowMillis);
      } else if (scanHeads() != previousHash) {
        hashListener.run();
      }
    }
    if (!isFetching
        && (hasUnnamedAuthors || hasUnnamedOffers)
        && nowMillis >= nextFetchMillis
        && channel.getPeers().stream().anyMatch(this::isSource)) {
      isFetching = true;
      exchange.queueFetch(this::startFetch);
    }
  }

  private boolean hasPeerWithOtherNames() {
    for (ChannelPeer peer : channel.getPeers()) {
      if (hasOtherNames(peer)) {
        return true;
      }
    }
    return false;
  }

  private int countHeads() {
    return channel.getLog().summarizeHeads(0, -1).count();
  }

  private long scanHeads() {
    int previousHeadCount = scannedHeadCount;
    scannedHeadCount = countHeads();
    scannedNameCount = store.getNameCount();
    hasUnnamedAuthors = scannedNameCount == 0 && scannedHeadCount > 0;
    long hash = 0;
    if (scannedNameCount > 0) {
      nextScanMillis = context.getTimeMillis() + scannedHeadCount / SCANNED_HEADS_PER_MILLI;
      for (FeedPosition head : channel.getLog().getHeads()) {
        boolean isNamed = store.containsName(head.author());
        hash += isNamed ? Identifiers.mixBits(head.author().value()) : 0;
        hasUnnamedAuthors |= !isNamed;
      }
    }
    if (scannedHeadCount != previousHeadCount) {
      requestedHashes.clear();
    }
    channel.setNameHash(hash);
    return hash;
  }

  private static long getNameHash(ChannelPeer peer) {
    StatusFrame status = peer.getStatus();
    return status == null ? 0 : status.nameHash();
  }

  private boolean hasOtherNames(ChannelPeer peer) {
    return getNameHash(peer) != 0 && getNameHash(peer) != channel.getNameHash();
  }

  private boolean isSource(ChannelPeer peer) {
    return hasOtherNames(peer)
        && requestedHashes.getOrDefault(peer, 0L) != getNameHash(peer)
        && !peer.getLink().getNeighbor().isSuspected();
  }

  private void startFetch() {
    requestedHashes.keySet().removeIf(peer -> !peer.isOpen());
    List<ChannelPeer> sources = new ArrayList<>(channel.getPeers());
    sources.removeIf(peer -> !isSource(peer));
    if (sources.stream().anyMatch(ChannelPeer::isCaughtUp) && failureCount == 0) {
      sources.removeIf(peer -> !peer.isCaughtUp());
    }
    if (sources.isEmpty()) {
      isFetching = false;
      exchange.finishFetch();
      return;
    }
    ChannelPeer peer = sources.get(context.getRandom().nextInt(sources.size()));
    requestedHashes.put(peer, getNameHash(peer));
    Set<MemberId> authors = new LinkedHashSet<>();
    offeredHeads.get().forEach(head -> authors.add(head.author()));
    authors.removeIf(store::containsName);
    hasUnnamedOffers = !authors.isEmpty();
    channel.getLog().getHeads().forEach(head -> authors.add(head.author()));
    requestNames(peer, authors, authors.iterator());
  }

  private void requestNames(ChannelPeer peer, Set<MemberId> authors, Iterator<MemberId> remaining) {
    List<MemberId> members = takeUnnamed(remaining);
    if (members.isEmpty()) {
      failureCount = 0;
      authors.removeIf(store::containsName);
      finishFetch((long) MILLIS_PER_MISSING_NAME * authors.size());
      return;
    }
    exchange.sendRequest(
        peer.getLink(),
        members,
        REQUEST_TIMEOUT_MILLIS,
        isAnswered -> {
          if (isAnswered && peer.isOpen()) {
            requestNames(peer, authors, remaining);
          } else {
            requestedHashes.remove(peer);
            finishFetch(FAILURE_BACKOFF.getDelayMillis(failureCount++, context.getRandom()));
          }
        });
  }

  private List<MemberId> takeUnnamed(Iterator<MemberId> authors) {
    List<MemberId> members = new ArrayList<>();
    while (authors.hasNext() && members.size() < NameRequest.MAX_MEMBER_COUNT) {
      MemberId author = authors.next();
      if (!store.containsName(author)) {
        members.add(author);
      }
    }
    return members;
  }

  private void finishFetch(long delayMillis) {
    isFetching = false;
    nextFetchMillis = context.getTimeMillis() + delayMillis;
    exchange.finishFetch();
    if (!channel.getPeers().isEmpty()) {
      timer.scheduleWithin(0);
    }
  }

  /** Runs {@code callback} once the authors of a page's {@code ranges} have been asked for. */
  public void fetchPageNames(List<VerifiedRange> ranges, Runnable callback) {
    List<MemberId> members =
        takeUnnamed(ranges.stream().map(range -> range.range().author()).distinct().iterator());
    for (ChannelPeer peer : channel.getPeers()) {
      if (!members.isEmpty()
          && peer.isHolder()
          && getNameHash(peer) != 0
          && !peer.getLink().getNeighbor().isSuspected()) {
        exchange.sendRequest(
            peer.getLink(), members, PAGE_TIMEOUT_MILLIS, isAnswered -> callback.run());
        return;
      }
    }
    callback.run();
  }

  /** The channel must have no peer left. */
  public void close() {
    timer.cancel();
  }
}
