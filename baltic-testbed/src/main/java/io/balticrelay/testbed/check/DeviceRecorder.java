package io.balticrelay.testbed.check;

import io.balticrelay.testbed.check.DeviceRecord.AttachmentEvent;
import io.balticrelay.testbed.check.DeviceRecord.Link;
import io.balticrelay.testbed.check.DeviceRecord.OwnPost;
import io.balticrelay.testbed.workload.DeviceState;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.PostIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns one device's observations into its {@link DeviceRecord}. */
final class DeviceRecorder implements DeviceObserver {
  static final int HOLDER_COUNT = 3;

  /** No handshake takes this long, so one that is pending without any link change has leaked. */
  private static final long MAX_PENDING_MICROS = 60 * Micros.SECOND;

  private final RecorderContext context;
  private final long endMicros;
  private final int[] channels;
  private final StreamRecorder[] streams;
  private final DeviceStreamChecker deviceStream;
  private final List<Long> processStartTimes = new ArrayList<>();
  private final Map<Long, OwnPost> posts = new HashMap<>();
  private final List<AttachmentEvent> attachmentEvents = new ArrayList<>();

  /** The posts whose attachments this device opens, until it has read their references. */
  private final Set<Long> awaitedPostIds = new HashSet<>();

  private final List<Link> links = new ArrayList<>();
  private final Map<Integer, Link> openLinks = new TreeMap<>();
  private final Map<String, Long> processCounters = new HashMap<>();
  private final Map<String, Long> counters = new TreeMap<>();
  private long lastSampleMicros = Long.MIN_VALUE;
  private long sampledPayloadBytes;
  private long pendingSinceMicros = Micros.NEVER;

  DeviceRecorder(RecorderContext context) {
    this.context = context;
    deviceStream = new DeviceStreamChecker(context, this::isCaughtUpSince);
    endMicros = context.workload().getDurationMicros();
    channels = context.timeline().getChannels();
    streams =
        IntStream.of(channels)
            .mapToObj(channel -> new StreamRecorder(context, channel))
            .toArray(StreamRecorder[]::new);
    for (Event event : context.workload().getEvents(context.device())) {
      if (event instanceof Event.Open open) {
        awaitedPostIds.add(open.postId());
      }
    }
  }

  @Override
  public void onProcessStarted(long nowMicros) {
    processStartTimes.add(nowMicros);
    endProcess(nowMicros);
  }

  @Override
  public void onStreamOpened(
      long nowMicros, int channel, long afterOffset, long afterPostId, long storedCount) {
    StreamRecorder stream = findStream(nowMicros, channel);
    if (stream != null) {
      stream.recordOpen(nowMicros, afterOffset, afterPostId, storedCount);
    }
  }

  @Override
  public void onDelivered(
      long nowMicros, int channel, long offset, int author, long sequence, long postId, int size) {
    StreamRecorder stream = findStream(nowMicros, channel);
    if (stream != null) {
      stream.recordDelivery(nowMicros, offset, author, sequence, postId, size);
    } else if (nowMicros <= endMicros) {
      reportFinding(
          Finding.CORRUPT,
          nowMicros,
          channel,
          "a delivery in a channel that the device never follows");
    }
  }

  @Override
  public void onDeviceStreamOpened(long nowMicros, long afterOffset) {
    if (nowMicros <= endMicros) {
      deviceStream.recordOpen(afterOffset);
    }
  }

  @Override
  public void onDeviceStreamDelivered(long nowMicros, long offset, int prefixHash, long postId) {
    deviceStream.recordDelivery(nowMicros, offset, postId);
  }

  @Override
  public void onPostStored(long nowMicros, long postId) {
    posts.putIfAbsent(postId, createPost(postId, Micros.NEVER, List.of()));
  }

  @Override
  public void onPostSaved(long nowMicros, long postId, int[] holders) {
    OwnPost known = posts.get(postId);
    if (nowMicros > endMicros || (known != null && known.savedMicros() != Micros.NEVER)) {
      return;
    }
    List<Integer> others = listOtherHolders(holders);
    OwnPost post = createPost(postId, nowMicros, others);
    posts.put(postId, post);
    if (others.size() < HOLDER_COUNT) {
      reportFinding(
          Finding.LOST,
          nowMicros,
          post.channel(),
          context.workload().describeMessage(post.channel(), post.index())
              + " is saved with "
              + others.size()
              + " other holders");
    }
  }

  private List<Integer> listOtherHolders(int[] holders) {
    return IntStream.of(holders)
        .filter(holder -> holder >= 0 && holder != context.device())
        .distinct()
        .sorted()
        .boxed()
        .toList();
  }

  @Override
  public void onAttachmentSaved(long nowMicros, long postId, int[] holders) {
    addAttachmentEvent(AttachmentEvent.Type.SAVED, postId, nowMicros, listOtherHolders(holders));
  }

  @Override
  public void onReferenceRead(long nowMicros, long postId, String reference) {
    if (awaitedPostIds.remove(postId)) {
      addAttachmentEvent(AttachmentEvent.Type.REFERENCE_READ, postId, nowMicros, List.of());
    }
  }

  @Override
  public void onAttachmentOpened(long nowMicros, long postId, OpenOutcome outcome) {
    addAttachmentEvent(AttachmentEvent.Type.valueOf(outcome.name()), postId, nowMicros, List.of());
  }

  private void addAttachmentEvent(
      AttachmentEvent.Type type, long postId, long nowMicros, List<Integer> holders) {
    if (nowMicros <= endMicros) {
      attachmentEvents.add(new AttachmentEvent(type, postId, nowMicros, holders));
    }
  }

  @Override
  public void onCaughtUpChanged(long nowMicros, int channel, boolean isCaughtUp) {
    StreamRecorder stream = findStream(nowMicros, channel);
    if (stream != null) {
      stream.recordClaim(nowMicros, isCaughtUp);
    }
  }

  @Override
  public void onFirstStatus(long nowMicros, int channel, boolean isCaughtUp) {
    StreamRecorder stream = findStream(nowMicros, channel);
    if (stream != null) {
      stream.claims.checkFirstStatus(nowMicros, isCaughtUp);
    }
  }

  @Override
  public void onPreviewed(long nowMicros, int channel, long postId) {
    StreamRecorder stream = findStream(nowMicros, channel);
    if (stream != null) {
      stream.recordPreview(nowMicros, postId);
    }
  }

  @Override
  public void onLinkUp(long nowMicros, int peer, int[] linkChannels) {
    List<Integer> sorted = IntStream.of(linkChannels).sorted().boxed().toList();
    Link open = openLinks.get(peer);
    if (open == null || !open.channels().equals(sorted)) {
      onLinkDown(nowMicros, peer);
      openLinks.put(
          peer,
          new Link(
              peer,
              nowMicros,
              Micros.NEVER,
              open == null ? nowMicros : open.lastFrameMicros(),
              sorted));
    }
  }

  @Override
  public void onLinkDown(long nowMicros, int peer) {
    pendingSinceMicros = Micros.NEVER;
    Link link = openLinks.remove(peer);
    if (link != null && nowMicros > Math.max(0, link.upMicros()) && link.upMicros() <= endMicros) {
      links.add(
          new Link(peer, link.upMicros(), nowMicros, link.lastFrameMicros(), link.channels()));
    }
  }

  @Override
  public void onSample(
      long nowMicros,
      int pendingHandshakeCount,
      long receivedBytes,
      long sentBytes,
      long livePayloadCount) {
    if (nowMicros > 0 && nowMicros <= endMicros) {
      checkPendingHandshakes(nowMicros, pendingHandshakeCount);
      deviceStream.recordChannelStreams(
          nowMicros, channel -> streams[Arrays.binarySearch(channels, channel)].getDelivered());
      Traffic traffic = context.traffic();
      traffic.receivedBytes += receivedBytes;
      traffic.sentBytes += sentBytes;
      traffic.livePayloadCount += livePayloadCount;
      if (isLiveSinceLastSample(nowMicros)) {
        traffic.liveReceivedBytes += receivedBytes;
        traffic.liveDeliveredPayloadBytes += traffic.deliveredPayloadBytes - sampledPayloadBytes;
      }
      sampledPayloadBytes = traffic.deliveredPayloadBytes;
    }
    lastSampleMicros = nowMicros;
  }

  @Override
  public void onFramesReceived(long nowMicros, int peer) {
    openLinks.computeIfPresent(
        peer,
        (unused, link) ->
            new Link(peer, link.upMicros(), link.downMicros(), nowMicros, link.channels()));
  }

  @Override
  public void onUnticketedLink(long nowMicros, int peer) {
    reportFinding(
        Finding.UNTICKETED_LINK,
        nowMicros,
        Findings.NO_CHANNEL,
        "to the device with index " + peer);
  }

  @Override
  public void onCounter(String name, long value) {
    processCounters.put(name, value);
  }

  DeviceRecord finishRecord() {
    endProcess(Micros.NEVER);
    deviceStream.checkCompleteness();
    List<DeviceRecord.Session> sessions = new ArrayList<>();
    List<DeviceRecord.MessageEvent> skips = new ArrayList<>();
    Stream.of(streams).forEach(stream -> stream.finishStream(sessions, skips));
    links.sort(Comparator.comparingLong(Link::upMicros));
    List<OwnPost> ownPosts =
        posts.values().stream()
            .sorted(Comparator.comparingInt(OwnPost::channel).thenComparingInt(OwnPost::index))
            .toList();
    return new DeviceRecord(
        context.device(),
        processStartTimes,
        ownPosts,
        sessions,
        skips,
        Stream.of(streams).flatMap(stream -> stream.getRefetches().stream()).toList(),
        Stream.of(streams).flatMap(stream -> stream.forks.inversions.stream()).toList(),
        Stream.of(streams).flatMap(stream -> stream.forks.recoveries.stream()).toList(),
        Stream.of(streams).flatMap(stream -> stream.claims.finishClaims().stream()).toList(),
        links,
        attachmentEvents,
        context.traffic(),
        counters);
  }

  private void endProcess(long nowMicros) {
    List.copyOf(openLinks.keySet()).forEach(peer -> onLinkDown(nowMicros, peer));
    pendingSinceMicros = Micros.NEVER;
    processCounters.forEach(
        (name, value) ->
            counters.merge(name, value, RunResult.isMaximum(name) ? Math::max : Long::sum));
    processCounters.clear();
  }

  private boolean isCaughtUpSince(long sinceMicros) {
    return context.timeline().getState(endMicros).channels().stream()
        .map(channel -> streams[Arrays.binarySearch(channels, channel)].claims)
        .allMatch(claims -> claims.isClaimedSince(sinceMicros));
  }

  private boolean isLiveSinceLastSample(long nowMicros) {
    for (StreamRecorder stream : streams) {
      if (stream.isCatchingUp(lastSampleMicros, nowMicros)) {
        return false;
      }
    }
    return context.timeline().getState(nowMicros).isActive();
  }

  private void checkPendingHandshakes(long nowMicros, int pendingCount) {
    if (pendingCount == 0
        || context.timeline().findTime(lastSampleMicros, DeviceState::isFrozen) <= nowMicros) {
      pendingSinceMicros = Micros.NEVER;
    } else if (pendingSinceMicros == Micros.NEVER) {
      pendingSinceMicros = nowMicros;
    } else if (nowMicros - pendingSinceMicros > MAX_PENDING_MICROS) {
      reportFinding(
          Finding.HALF_DONE,
          nowMicros,
          Findings.NO_CHANNEL,
          "handshakes (now " + pendingCount + ") were pending for 60 s without a link change");
      pendingSinceMicros = nowMicros;
    }
  }

  private OwnPost createPost(long postId, long savedMicros, List<Integer> holders) {
    PostIds ids = context.workload().getPostIds();
    int channel = ids.getChannel(postId);
    int index = ids.getMessageIndex(postId);
    if (Arrays.binarySearch(channels, channel) < 0
        || index < context.workload().getMessages(channel).getHistoryCount()) {
      throw new IllegalArgumentException(
          "postId " + postId + " is not a post of device " + context.device());
    }
    return new OwnPost(channel, index, savedMicros, holders);
  }

  private @Nullable StreamRecorder findStream(long nowMicros, int channel) {
    int position = Arrays.binarySearch(channels, channel);
    return position < 0 || nowMicros > endMicros ? null : streams[position];
  }

  private void reportFinding(Finding finding, long nowMicros, int channel, String detail) {
    context.findings().add(finding, nowMicros, context.device(), channel, detail);
  }
}
