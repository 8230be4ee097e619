package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.Alarm;
import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.Counter;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.overlay.CongestionLevel;
import io.balticrelay.protocol.port.RangeCompressor;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Answers requests from the logs. Each client's requests of one lane are served in order, and read
 * only as fast as the link drains, so the log is the only buffer.
 */
public final class RangeServer {
  private static final int MAX_QUEUED_BYTES = 512 * 1024;
  private static final int READ_BYTES = 256 * 1024;

  private static final int MIN_CLIENT_COUNT = 3;

  /** The limit on clients while the uplink's capacity is unknown. */
  private static final int DEFAULT_CLIENT_COUNT = 32;

  /** With a smaller share of the uplink, one frame would take seconds. */
  private static final int MIN_CLIENT_BYTES_PER_SECOND = 100_000;

  private static final int RETRY_MILLIS = 400;

  /** After this many consecutive refusals one request is served, so that no neighbor starves. */
  private static final int MAX_REFUSAL_COUNT = 3;

  /** The same where the tree supplies the client. It stays within the client's progress timeout. */
  private static final int MAX_RESERVED_REFUSAL_COUNT = 10;

  private static final int MAX_POLL_MILLIS = 20;

  private final NodeContext context;
  private final Map<Link, Client> bulkClients = new LinkedHashMap<>();
  private final Map<Link, Client> liveClients = new LinkedHashMap<>();
  private final Alarm alarm;

  /** One lane of one link. */
  private static final class Client {
    final Link link;
    final Lane lane;
    final ArrayDeque<ReadJob> jobs = new ArrayDeque<>();
    int refusalCount;
    boolean isReading;
    boolean hasSlot;

    Client(Link link, Lane lane) {
      this.link = link;
      this.lane = lane;
    }

    long getQueuedBytes() {
      return link.getNeighbor().getQueuedBytes(lane);
    }
  }

  public RangeServer(NodeContext context) {
    this.context = context;
    this.alarm = context.createAlarm(this::serveClients);
  }

  public void setMetered(boolean isMetered) {
    context.setMetered(isMetered);
  }

  /**
   * Serves or refuses {@code request}.
   *
   * @param isUplinkReserved whether the channel's eager peers need the uplink, and this is not one
   */
  public void onRequest(
      Channel channel, ChannelPeer peer, RequestFrame request, boolean isUplinkReserved) {
    addJob(new ReadJob(channel, peer, request), request.isLastResort(), isUplinkReserved);
  }

  public void onPreviewRequest(Channel channel, ChannelPeer peer, PreviewRequestFrame request) {
    addJob(new ReadJob(channel, peer, request), false, false);
  }

  public void onWritable(Link link) {
    Client client = bulkClients.get(link);
    if (client != null) {
      serveClient(client);
    }
  }

  public void removeLink(Link link) {
    bulkClients.remove(link);
    liveClients.remove(link);
  }

  private void addJob(ReadJob job, boolean isLastResort, boolean isUplinkReserved) {
    Link link = job.peer.getLink();
    if (context.isMetered() && job.isBulk && !isLastResort && !link.getNeighbor().isOnLan()) {
      link.sendFrame(
          ResponseFrame.createRefusal(
              job.channel.getId(), job.requestId, ResponseFrame.Status.METERED, RETRY_MILLIS));
      return;
    }
    Client client =
        (job.isBulk ? bulkClients : liveClients)
            .computeIfAbsent(link, unused -> new Client(link, job.isBulk ? Lane.BULK : Lane.LIVE));
    if (client.jobs.size() <= RequestFrame.MAX_OPEN_COUNT
        && (job.isBulk || !link.isLiveLaneFull())
        && ((job.isPreview() && !isUplinkReserved) || admitClient(client, isUplinkReserved))) {
      if (job.isBulk) {
        context.getOverlay().retainLink(link.getNeighbor());
      }
      client.jobs.add(job);
      serveClient(client);
    } else if (link.getNeighbor().getQueuedBytes(Lane.LIVE) < 2 * MAX_QUEUED_BYTES) {
      context.incrementCounter(Counter.REQUESTS_REFUSED);
      link.sendFrame(
          ResponseFrame.createRefusal(
              job.channel.getId(),
              job.requestId,
              ResponseFrame.Status.RETRY,
              context.addJitter(RETRY_MILLIS)));
    }
  }

  private boolean admitClient(Client client, boolean isUplinkReserved) {
    boolean isAdmitted =
        (!isUplinkReserved && (client.lane == Lane.LIVE || acquireSlot(client)))
            || (client.refusalCount
                    >= (isUplinkReserved ? MAX_RESERVED_REFUSAL_COUNT : MAX_REFUSAL_COUNT)
                && client.jobs.isEmpty()
                && client.getQueuedBytes() == 0);
    client.refusalCount = isAdmitted ? 0 : client.refusalCount + 1;
    return isAdmitted;
  }

  private boolean acquireSlot(Client client) {
    // A client that the uplink keeps up with has no queue, and so uses no slot.
    int usedSlotCount = 0;
    for (Client other : bulkClients.values()) {
      other.hasSlot = other.hasSlot && (!other.jobs.isEmpty() || other.getQueuedBytes() > 0);
      if (other.hasSlot) {
        usedSlotCount++;
      }
    }
    client.hasSlot = client.hasSlot || usedSlotCount < getSlotCount();
    return client.hasSlot;
  }

  private long getSlotCount() {
    long capacity = context.getOverlay().getUplinkStatus().capacityBytesPerSecond();
    if (context.getOverlay().getCongestionLevel() != CongestionLevel.NORMAL
        && !context.getOverlay().getDescriptor().isPublic()) {
      return MIN_CLIENT_COUNT;
    }
    return capacity == 0
        ? DEFAULT_CLIENT_COUNT
        : Math.max(
            MIN_CLIENT_COUNT,
            Math.min(2 * DEFAULT_CLIENT_COUNT, capacity / MIN_CLIENT_BYTES_PER_SECOND));
  }

  private void serveClients() {
    liveClients.values().forEach(this::serveClient);
    bulkClients.values().forEach(this::serveClient);
  }

  private void serveClient(Client client) {
    if (client.isReading) {
      return;
    }
    client.jobs.removeIf(job -> !job.peer.isOpen());
    ReadJob job = client.jobs.peek();
    if (job == null) {
      return;
    }
    if (client.getQueuedBytes() >= MAX_QUEUED_BYTES) {
      alarm.scheduleWithin(Math.min(1 + client.link.getBaseRoundTripMillis() / 4, MAX_POLL_MILLIS));
      return;
    }
    client.isReading = true;
    job.readRanges(
        READ_BYTES,
        ranges -> {
          client.isReading = false;
          sendRanges(job, ranges);
          if (job.isFinished()) {
            client.jobs.remove();
          }
          serveClient(client);
        });
  }

  private void sendRanges(ReadJob job, List<MessageRange> ranges) {
    int startIndex = 0;
    int frameBytes = 0;
    for (int index = 0; index < ranges.size(); index++) {
      int rangeBytes = WireWriter.countBytes(ranges.get(index)::writeTo);
      if (index > startIndex
          && (frameBytes + rangeBytes > ResponseFrame.MAX_BLOCK_BYTES
              || index - startIndex == ResponseFrame.MAX_RANGE_COUNT)) {
        sendFrame(job, ranges.subList(startIndex, index), frameBytes, false);
        startIndex = index;
        frameBytes = 0;
      }
      frameBytes += rangeBytes;
    }
    if (frameBytes > 0 || job.isFinished()) {
      sendFrame(job, ranges.subList(startIndex, ranges.size()), frameBytes, job.isFinished());
    }
  }

  private void sendFrame(ReadJob job, List<MessageRange> ranges, int byteCount, boolean isLast) {
    RangeCompressor.Block block =
        job.acceptsCompression && !ranges.isEmpty()
            ? context.getCompressor().compressRanges(ranges)
            : null;
    context.addToCounter(Counter.SERVED_BYTES, byteCount);
    context.addToCounter(
        Counter.COMPRESSION_SAVED_BYTES,
        block == null ? 0 : byteCount - block.getBytes().remaining());
    List<ResponseFrame.Status> statuses = isLast ? job.getStatuses() : List.of();
    int retryMillis =
        statuses.contains(ResponseFrame.Status.RETRY) ? context.addJitter(RETRY_MILLIS) : 0;
    job.peer.sendFrame(
        new ResponseFrame(
            job.channel.getId(),
            job.requestId,
            job.isBulk,
            block == null ? ranges : List.of(),
            block,
            isLast,
            statuses,
            retryMillis));
  }
}
