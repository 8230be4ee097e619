package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.transfer.RequestPipeline;
import io.balticrelay.protocol.transfer.ServingQueues;
import io.balticrelay.protocol.transfer.Transfer;
import io.balticrelay.protocol.transfer.TransferRequest;
import io.balticrelay.protocol.transfer.TransferScheduler;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Fetches the chunks of one attachment that its {@link Demand}s need, with the budget that the
 * channels leave. A chunk counts as stored once its block is verified and written.
 */
final class AttachmentDownload extends Transfer {
  /** A source that has been silent or has sent a forged block gets no request for this long. */
  private static final int FAULT_DELAY_MILLIS = 10_000;

  /** A pipeline has at most this many open requests. */
  private static final int MAX_SWARM_CHUNK_COUNT = 32;

  final AttachmentId id;
  final List<Demand> demands = new ArrayList<>();

  private final NodeContext context;
  private final TransferScheduler transfers;
  private final AttachmentStore store;
  private final Listener listener;
  private final SourceSet sources;
  private final BitSet storedChunks = new BitSet();
  private final BitSet claimedChunks = new BitSet();

  /** The demanded chunks that are not stored. Empty during a scan. */
  private final BitSet dueChunks = new BitSet();

  private boolean isScanning;

  /** Whether {@link #storedChunks} results from a scan, and not only from the role. */
  private boolean isScanned;

  private boolean isClosed;

  /** The total time without a source, or with only silent ones. */
  private long silenceMillis;

  private long silenceUpdateMillis;

  // The time and the value of silenceMillis when the last block was stored.
  private long progressMillis;
  private long progressSilenceMillis;

  /** Receives the changes of a download that is not closed. */
  interface Listener {
    void onProgress(AttachmentDownload download);

    void onFailure(AttachmentDownload download, StoreException failure);
  }

  AttachmentDownload(
      AttachmentId id,
      boolean isComplete,
      NodeContext context,
      TransferScheduler transfers,
      AttachmentStore store,
      HolderRoutes routes,
      Listener listener) {
    this.id = id;
    this.context = context;
    this.transfers = transfers;
    this.store = store;
    this.listener = listener;
    sources = new SourceSet(context, routes, id);
    progressMillis = context.getTimeMillis();
    silenceUpdateMillis = progressMillis;
    storedChunks.set(0, isComplete ? id.getChunkCount() : 0);
    transfers.addTransfer(this);
  }

  void close() {
    isClosed = true;
    transfers.removeTransfer(this);
  }

  boolean isScanning() {
    return isScanning;
  }

  boolean isScanned() {
    return isScanned;
  }

  /** Returns whether every block has been verified since this download began. */
  boolean isVerified() {
    return isScanned && !isScanning && getStoredChunkCount() == id.getChunkCount();
  }

  boolean hasDueChunks() {
    return !dueChunks.isEmpty();
  }

  int getStoredChunkCount() {
    return storedChunks.cardinality();
  }

  /** Returns the number of consecutive stored chunks from {@code firstIndex} on. */
  int countStoredRun(int firstIndex) {
    return storedChunks.nextClearBit(firstIndex) - firstIndex;
  }

  /** Returns a bit for each of the first 64 chunks that is stored. */
  long getStoredMask() {
    return storedChunks.isEmpty() ? 0 : storedChunks.toLongArray()[0];
  }

  long getStoredBytes() {
    return countPlaintextBytes(id, storedChunks);
  }

  static long countPlaintextBytes(AttachmentId id, BitSet chunks) {
    return chunks.stream().mapToLong(id::getPlaintextBytes).sum();
  }

  /** Finds out which blocks are intact. */
  void scanBlocks() {
    if (isScanning) {
      return;
    }
    isScanning = true;
    dueChunks.clear();
    store.scanBlocks(
        id,
        id.getAllChunks(),
        intactChunks -> {
          isScanning = false;
          isScanned = true;
          storedChunks.clear();
          demands.forEach(demand -> demand.hasSpace = false);
          addStoredChunks(intactChunks);
        },
        failure -> {
          isScanning = false;
          isScanned = false;
          reportFailure(failure);
        });
  }

  BitSet getStoredChunks() {
    return (BitSet) storedChunks.clone();
  }

  void addStoredChunks(BitSet intactChunks) {
    storedChunks.or(intactChunks);
    reportProgress();
  }

  /** Returns a new set of the chunks that are not stored, and that a selected demand needs. */
  BitSet getMissingChunks(Predicate<Demand> isSelected) {
    BitSet chunks = new BitSet();
    demands.stream().filter(isSelected).forEach(each -> chunks.set(each.firstIndex, each.endIndex));
    chunks.andNot(storedChunks);
    return chunks;
  }

  /** Follows a change of the demands, the links or the time. */
  void updateState() {
    updateSilence();
    dueChunks.clear();
    if (!isScanning && !isClosed) {
      dueChunks.or(getMissingChunks(demand -> demand.hasSpace));
    }
    if (hasDueChunks()) {
      // Further sources also help if the present ones are slow, and the downlink has room.
      long stallMillis =
          transfers.hasSpareCapacity()
              ? context.getTimeMillis() - progressMillis
              : silenceMillis - progressSilenceMillis;
      sources.updateSources(dueChunks, demands, stallMillis);
      transfers.scheduleRequests(0);
    }
  }

  /** Returns a clock that stops while the download waits for its turn or for arriving bytes. */
  long updateSilence() {
    long nowMillis = context.getTimeMillis();
    if (nowMillis > silenceUpdateMillis && !transfers.isProgressing(this)) {
      silenceMillis += nowMillis - silenceUpdateMillis;
    }
    silenceUpdateMillis = nowMillis;
    return silenceMillis;
  }

  void reportProgress() {
    updateState();
    if (!isClosed) {
      listener.onProgress(this);
    }
  }

  private void reportFailure(StoreException failure) {
    if (!isClosed) {
      listener.onFailure(this, failure);
    }
  }

  void onAvailability(Link link, Availability availability) {
    sources.onAvailability(link, availability);
    updateState();
  }

  void onQuery(Link link) {
    if (hasDueChunks()) {
      sources.onQuery(link);
    }
  }

  void onResponse(Link link, BlockResponse response) {
    RequestPipeline pipeline = transfers.getPipeline(link, true);
    if (pipeline.findRequest(this, response.requestId()) instanceof Request request) {
      request.receiveResponse(response);
    }
  }

  /** Counts nothing that no source offers, since the window takes due bytes for a backlog. */
  @Override
  protected long getDueBytes() {
    return getRequestedBytes() == 0 && sources.listLinks(dueChunks).isEmpty()
        ? 0
        : (long) dueChunks.cardinality() * id.getBlockBytes(0);
  }

  @Override
  protected Priority getPriority() {
    return Priority.BACKGROUND;
  }

  @Override
  protected List<RequestPipeline> listSources() {
    List<RequestPipeline> pipelines = new ArrayList<>();
    sources.listLinks(dueChunks).forEach(link -> pipelines.add(transfers.getPipeline(link, true)));
    return pipelines;
  }

  @Override
  protected boolean sendRequest(RequestPipeline pipeline) {
    SourceSet.Source source = Objects.requireNonNull(sources.findSource(pipeline.getLink()));
    BitSet candidates = (BitSet) dueChunks.clone();
    candidates.andNot(claimedChunks);
    candidates.and(source.chunks);
    if (candidates.isEmpty()) {
      return false;
    }
    int firstIndex = candidates.nextSetBit(0);
    int chunkCount =
        Math.min(
            candidates.nextClearBit(firstIndex) - firstIndex,
            Math.max(1, pipeline.getRequestBytes() / AttachmentId.CHUNK_BYTES));
    chunkCount = pipeline.getBytesPerMilli() == 0 ? 1 : chunkCount;
    if (isSwarming()) {
      int skippedCount = context.getRandom().nextInt(candidates.cardinality());
      firstIndex = candidates.stream().skip(skippedCount).findFirst().orElse(firstIndex);
      chunkCount = 1;
    }
    BlockRequest frame = new BlockRequest(id, transfers.createRequestId(), firstIndex, chunkCount);
    claimedChunks.set(firstIndex, frame.getEndIndex());
    pipeline.sendRequest(new Request(frame, pipeline, source), frame);
    return true;
  }

  /**
   * The readers of a small attachment fetch single chunks in random order, so that they can supply
   * one another while the holders' uplinks are saturated.
   */
  private boolean isSwarming() {
    return id.getChunkCount() <= MAX_SWARM_CHUNK_COUNT
        && !Demand.hasPurpose(demands, Demand.Purpose.PIN);
  }

  /** Stays open until its blocks are written, so that a slow disk slows the download. */
  private final class Request extends TransferRequest {
    private final BlockRequest frame;
    private final RequestPipeline pipeline;
    private final SourceSet.Source source;
    private int nextIndex;
    private int pendingWriteCount;
    private boolean isAnswered;
    private boolean hasClaims = true;

    Request(BlockRequest frame, RequestPipeline pipeline, SourceSet.Source source) {
      super(
          AttachmentDownload.this,
          frame.requestId(),
          IntStream.range(frame.firstIndex(), frame.getEndIndex()).map(id::getBlockBytes).sum());
      this.frame = frame;
      this.pipeline = pipeline;
      this.source = source;
      nextIndex = frame.firstIndex();
    }

    void receiveResponse(BlockResponse response) {
      int blockCount = response.blocks().size();
      if (response.retryMillis() > 0) {
        isAnswered = true;
        source.retryMillis =
            context.getTimeMillis() + Math.max(ServingQueues.RETRY_MILLIS, response.retryMillis());
      } else if (response.firstIndex() != nextIndex
          || nextIndex + blockCount > frame.getEndIndex()) {
        isAnswered = true;
        rejectSource("an unrequested block");
      } else {
        nextIndex += blockCount;
        isAnswered = response.isLast();
        if (blockCount > 0) {
          pipeline.recordFrame(this, response.countBlockBytes());
          writeBlocks(response);
        }
        if (isAnswered && nextIndex < frame.getEndIndex()) {
          source.chunks.clear(nextIndex);
        }
      }
      finishIfProcessed();
    }

    private void writeBlocks(BlockResponse response) {
      pendingWriteCount++;
      context.addToCounter(Counter.ATTACHMENT_FETCHED_BYTES, response.countBlockBytes());
      store.writeBlocks(
          id,
          response.firstIndex(),
          response.blocks(),
          writtenCount -> {
            pendingWriteCount--;
            storedChunks.set(response.firstIndex(), response.firstIndex() + writtenCount);
            if (writtenCount < response.blocks().size()) {
              rejectSource("a forged block");
            } else {
              progressMillis = context.getTimeMillis();
              progressSilenceMillis = updateSilence();
              sources.recordProgress();
            }
            finishIfProcessed();
            reportProgress();
          },
          failure -> {
            pendingWriteCount--;
            finishIfProcessed();
            reportFailure(failure);
          });
    }

    private void rejectSource(String reason) {
      onTimeout();
      context.rejectPeer(pipeline.getLink(), reason);
    }

    private void finishIfProcessed() {
      if (isAnswered && pendingWriteCount == 0) {
        pipeline.removeRequest(this);
        releaseClaims();
        transfers.scheduleRequests(0);
      }
    }

    @Override
    protected boolean isAnswered() {
      return isAnswered;
    }

    @Override
    protected void releaseClaims() {
      if (hasClaims) {
        hasClaims = false;
        claimedChunks.clear(frame.firstIndex(), frame.getEndIndex());
      }
    }

    @Override
    protected boolean canBeServedBy(Link other) {
      SourceSet.Source otherSource = sources.findSource(other);
      return otherSource != null && otherSource.chunks.get(nextIndex);
    }

    @Override
    protected void onTimeout() {
      source.retryMillis = context.getTimeMillis() + FAULT_DELAY_MILLIS;
    }
  }
}
