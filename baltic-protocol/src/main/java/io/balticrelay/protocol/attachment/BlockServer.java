package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.transfer.ServingJob;
import io.balticrelay.protocol.transfer.ServingQueues;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Tells neighbors which chunks this device has, and serves their verified blocks. */
final class BlockServer {
  // A read blocks the messages behind it on the same lane for at most these times.
  private static final int MIN_READ_TIMEOUT_MILLIS = 2_000;
  private static final int MAX_READ_TIMEOUT_MILLIS = 8_000;

  private final NodeContext context;
  private final ServingQueues queues;
  private final AttachmentStore store;
  private final AttachmentTable table;
  private final Downloads downloads;

  /** For each incomplete download, the last answer to each link that has asked. */
  private final Map<AttachmentId, Map<Link, Availability>> subscriptions = new HashMap<>();

  /** An element for each read that has timed out and has not returned. */
  private final List<AttachmentId> overdueReads = new ArrayList<>();

  /** Follows the duration of the last read, so that a disk that is always slow still serves. */
  private long readTimeoutMillis = MIN_READ_TIMEOUT_MILLIS;

  BlockServer(
      NodeContext context,
      ServingQueues queues,
      AttachmentStore store,
      AttachmentTable table,
      Downloads downloads) {
    this.context = context;
    this.queues = queues;
    this.store = store;
    this.table = table;
    this.downloads = downloads;
  }

  void onQuery(Link link, AvailabilityQuery query) {
    AttachmentId id = query.id();
    Availability availability = getAvailability(id, link);
    if (availability.chunkCount() < id.getChunkCount() && downloads.findDownload(id) != null) {
      subscriptions.computeIfAbsent(id, unused -> new LinkedHashMap<>()).put(link, availability);
    }
    if (!link.isLiveLaneFull()) {
      link.sendFrame(availability);
    }
  }

  /** Sends the new availability to the subscribers. */
  void onDownloadChanged(AttachmentId id) {
    Map<Link, Availability> answers = subscriptions.getOrDefault(id, new HashMap<>());
    answers.keySet().removeIf(link -> !Links.isOpen(context, link));
    answers.replaceAll(
        (link, previous) -> {
          Availability availability = getAvailability(id, link);
          if (availability.equals(previous) || link.isLiveLaneFull()) {
            return previous;
          }
          link.sendFrame(availability);
          return availability;
        });
    if (downloads.findDownload(id) == null) {
      subscriptions.remove(id);
    }
  }

  /**
   * A damaged attachment is offered whole, so that holders with different damage repair each other.
   */
  private Availability getAvailability(AttachmentId id, Link link) {
    AttachmentDownload download = downloads.findDownload(id);
    int partialCount = download == null ? 0 : download.countStoredRun(0);
    int chunkCount = table.isComplete(id) ? id.getChunkCount() : partialCount;
    return new Availability(
        id,
        chunkCount,
        download == null || chunkCount == id.getChunkCount() ? 0 : download.getStoredMask(),
        download != null
            && chunkCount < id.getChunkCount()
            && Demand.hasPurpose(download.demands, Demand.Purpose.PIN),
        table.findRole(id) == AttachmentRole.OWN
            || (context.isMetered() && !link.getNeighbor().isOnLan()));
  }

  void onRequest(Link link, BlockRequest request) {
    table.recordUse(request.id());
    queues.addJob(link, new Job(link, request));
  }

  private final class Job implements ServingJob {
    private final Link link;
    private final BlockRequest request;
    private int nextIndex;
    private boolean isFinished;

    Job(Link link, BlockRequest request) {
      this.link = link;
      this.request = request;
      nextIndex = request.firstIndex();
    }

    @Override
    public boolean isBulk() {
      return true;
    }

    @Override
    public boolean isBackground() {
      return true;
    }

    @Override
    public boolean isFinished() {
      return isFinished;
    }

    @Override
    public int getRefusalMillis() {
      return overdueReads.contains(request.id()) ? MIN_READ_TIMEOUT_MILLIS : 0;
    }

    @Override
    public void sendPart(int maxBytes, Runnable onSent) {
      int blockCount =
          Math.min(
              Math.min(BlockResponse.MAX_BLOCK_COUNT, request.getEndIndex() - nextIndex),
              Math.max(1, maxBytes / AttachmentId.CHUNK_BYTES));
      long startMillis = context.getTimeMillis();
      Timer timeoutTimer =
          context.createTimer(
              () -> {
                overdueReads.add(request.id());
                isFinished = true;
                if (!link.isLiveLaneFull()) {
                  sendRefusal(MIN_READ_TIMEOUT_MILLIS);
                }
                onSent.run();
              });
      timeoutTimer.scheduleWithin(readTimeoutMillis);
      store.readBlocks(
          request.id(),
          nextIndex,
          blockCount,
          blocks -> {
            timeoutTimer.cancel();
            long durationMillis = context.getTimeMillis() - startMillis;
            readTimeoutMillis =
                Math.max(
                    MIN_READ_TIMEOUT_MILLIS, Math.min(MAX_READ_TIMEOUT_MILLIS, 2 * durationMillis));
            if (isFinished) {
              overdueReads.remove(request.id());
              return;
            }
            int firstIndex = nextIndex;
            nextIndex += blocks.size();
            isFinished = blocks.size() < blockCount || nextIndex == request.getEndIndex();
            BlockResponse response =
                new BlockResponse(
                    request.id(), request.requestId(), firstIndex, blocks, isFinished, 0);
            context.addToCounter(Counter.ATTACHMENT_SERVED_BYTES, response.countBlockBytes());
            link.sendFrame(response);
            if (blocks.size() < blockCount) {
              downloads.onReadFailure(request.id(), nextIndex);
            }
            onSent.run();
          });
    }

    @Override
    public void sendRefusal(int retryMillis) {
      link.sendFrame(
          new BlockResponse(
              request.id(), request.requestId(), nextIndex, List.of(), true, retryMillis));
    }
  }
}
