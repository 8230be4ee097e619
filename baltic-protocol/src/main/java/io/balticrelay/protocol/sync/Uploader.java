package io.balticrelay.protocol.sync;

import io.balticrelay.protocol.channel.Alarm;
import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.Counter;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Answers requests from the logs. Catch-up requests are admitted by capacity and read only as fast
 * as their link drains, so the log is the only buffer.
 */
public final class Uploader {
  private static final int MAX_QUEUED_BULK_BYTES = 1024 * 1024;

  /** A frame ends after the range that reaches this size. */
  private static final int FRAME_TARGET_BYTES = 32 * 1024;

  private static final int MAX_LAPTOP_CLIENT_COUNT = 12;
  private static final int MAX_PHONE_CLIENT_COUNT = 3;

  /**
   * A refusal would only send such a client to another public member, so congestion causes none.
   */
  private static final int MAX_SYMMETRIC_CLIENT_COUNT = 32;

  private static final int RETRY_MILLIS = 400;

  /** After this many refusals in a row one request is served, so that no neighbor starves. */
  private static final int MAX_REFUSAL_COUNT = 3;

  private static final int MAX_POLL_MILLIS = 20;

  private final NodeContext context;
  private final Map<Link, Client> clients = new LinkedHashMap<>();
  private final Alarm alarm;

  private static final class Client {
    final Link link;
    final ArrayDeque<Job> jobs = new ArrayDeque<>();
    int refusalCount;
    boolean hasSlot;

    Client(Link link) {
      this.link = link;
    }

    long getQueuedBytes() {
      return link.getNeighbor().getQueuedBytes(Lane.BULK);
    }

    boolean isActive() {
      return !jobs.isEmpty() || getQueuedBytes() > 0;
    }
  }

  private static final class Job {
    final ChannelLog log;
    final RequestFrame request;
    int attemptedSpanCount;

    /** Where the last attempted span continues, or 0 if it is finished. */
    long nextSequence;

    long sentBytes;

    Job(ChannelLog log, RequestFrame request) {
      this.log = log;
      this.request = request;
    }

    boolean isFinished() {
      return sentBytes > request.maxBytes()
          || (nextSequence == 0 && attemptedSpanCount == request.spans().size());
    }

    @Nullable MessageRange readRange() {
      if (nextSequence == 0) {
        nextSequence = request.spans().get(attemptedSpanCount++).firstSequence();
      }
      FeedSpan span = request.spans().get(attemptedSpanCount - 1);
      MessageRange range =
          log.readRange(
              span.head(), nextSequence, span.lastSequence(), MessageRange.MAX_PAYLOAD_BYTES);
      nextSequence =
          range == null || range.getLastSequence() >= span.lastSequence()
              ? 0
              : range.getLastSequence() + 1;
      return range;
    }
  }

  public Uploader(NodeContext context) {
    this.context = context;
    this.alarm = context.createAlarm(this::serveClients);
  }

  public void onRequest(Channel channel, Link link, RequestFrame request) {
    Job job = new Job(channel.getLog(), request);
    if (!request.isBulk()) {
      if (link.isLiveLaneFull()) {
        refuseRequest(link, request);
      } else {
        while (!sendFrame(link, job, link.isLiveLaneFull())) {}
      }
      return;
    }
    Client client = clients.computeIfAbsent(link, Client::new);
    if (admitRequest(client)) {
      context.getOverlay().retainLink(link.getNeighbor());
      client.jobs.add(job);
      serveClient(client);
    } else {
      refuseRequest(link, request);
    }
  }

  public void removeLink(Link link) {
    clients.remove(link);
  }

  private boolean admitRequest(Client client) {
    if (client.jobs.size() >= RequestFrame.MAX_OPEN_COUNT) {
      return false;
    }
    // A client that the uplink keeps up with has no queue, and so uses no slot.
    int usedSlotCount = 0;
    for (Client other : clients.values()) {
      other.hasSlot &= other.isActive();
      usedSlotCount += other.hasSlot ? 1 : 0;
    }
    client.hasSlot |= usedSlotCount < getSlotCount(client);
    boolean isAdmitted = client.hasSlot || client.refusalCount >= MAX_REFUSAL_COUNT;
    client.refusalCount = isAdmitted ? 0 : client.refusalCount + 1;
    return isAdmitted;
  }

  private int getSlotCount(Client client) {
    if (context.getOverlay().getDescriptor().isPublic()
        && client.link.getNeighbor().getDescriptor().isSymmetric()) {
      return MAX_SYMMETRIC_CLIENT_COUNT;
    }
    if (context.getAccessLink().isCongested() || context.getAccessLink().isSaturated()) {
      return 1;
    }

    return context.isLaptop() && !client.link.isOwnUplinkScarce()
        ? MAX_LAPTOP_CLIENT_COUNT
        : MAX_PHONE_CLIENT_COUNT;
  }

  private void refuseRequest(Link link, RequestFrame request) {
    context.incrementCounter(Counter.REQUESTS_REFUSED);
    int retryMillis = context.addJitter(RETRY_MILLIS);
    link.sendFrame(
        new ResponseFrame(
            request.channel(), request.requestId(), false, List.of(), 0, true, retryMillis));
  }

  private void serveClients() {
    clients.values().forEach(this::serveClient);
  }

  private void serveClient(Client client) {
    while (!client.jobs.isEmpty() && client.getQueuedBytes() < MAX_QUEUED_BULK_BYTES) {
      if (sendFrame(client.link, client.jobs.getFirst(), false)) {
        client.jobs.removeFirst();
      }
    }
    if (!client.jobs.isEmpty()) {
      alarm.scheduleWithin(Math.min(1 + client.link.getBaseRoundTripMillis() / 4, MAX_POLL_MILLIS));
    }
  }

  /** Sends the next frame of the answer. Returns whether it was the last. */
  private boolean sendFrame(Link link, Job job, boolean isCutShort) {
    List<MessageRange> ranges = new ArrayList<>();
    int frameBytes = 0;
    while (!job.isFinished()
        && frameBytes < FRAME_TARGET_BYTES
        && ranges.size() < ResponseFrame.MAX_RANGE_COUNT) {
      MessageRange range = job.readRange();
      if (range != null) {
        ranges.add(range);
        job.sentBytes += range.getPayloadBytes();
        frameBytes += WireWriter.countBytes(range::writeTo);
      }
    }
    context.addToCounter(Counter.SERVED_BYTES, frameBytes);
    RequestFrame request = job.request;
    if (request.isBulk()) {
      context.getAccessLink().recordPayload(Lane.BULK, frameBytes);
    }
    boolean isLast = isCutShort || job.isFinished();
    link.sendFrame(
        new ResponseFrame(
            request.channel(),
            request.requestId(),
            request.isBulk(),
            ranges,
            job.attemptedSpanCount,
            isLast,
            0));
    return isLast;
  }
}
