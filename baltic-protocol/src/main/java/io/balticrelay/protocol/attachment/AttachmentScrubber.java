package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.port.Counter;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;

/**
 * Verifies the own and pinned attachments in turn, so that damage is repaired while intact copies
 * exist. The wall clock decides how much is due, and the position is stored, so a device that runs
 * for only minutes at a time keeps the same schedule. A wrong clock only moves one pass.
 */
final class AttachmentScrubber {
  private static final String KEY = "attachment-scrub";
  private static final long DAY_MILLIS = 24 * 3_600_000L;

  // A pass takes a day for each 256 MiB, and from 1 to 30 days.
  private static final long BYTES_PER_DAY = 256 << 20;
  private static final int MAX_PASS_DAY_COUNT = 30;

  /** One read of the store, during which the attachment is not served. */
  private static final int STEP_CHUNK_COUNT = 256;

  /** The pause after each chunk limits the reads to 32 MB/s. */
  private static final int CHUNK_PAUSE_MILLIS = 1;

  /** Each step is delayed during a catch-up, but a device that never catches up needs its pass. */
  private static final int MAX_POSTPONED_MILLIS = 120_000;

  private static final int POSTPONEMENT_MILLIS = 2_000;
  private static final int WRITE_INTERVAL_MILLIS = 2_000;

  private final NodeContext context;
  private final AttachmentStore store;
  private final AttachmentTable table;
  private final Downloads downloads;
  private final Timer stepTimer;
  private final Timer writeTimer;

  /** The attachments that the current run has yet to verify, and when each next one is due. */
  private final Queue<Task> tasks = new ArrayDeque<>();

  private boolean hasPosition;
  private Position position = new Position(0, 0);
  private int nextChunkIndex;
  private long postponementEndMillis;

  /**
   * The progress of the passes.
   *
   * @param hashPrefix that of the last verified attachment, by which the pass is ordered
   * @param dueWallTimeMillis when the next attachment is due
   */
  private record Position(long hashPrefix, long dueWallTimeMillis) {}

  private record Task(AttachmentId id, Position endPosition) {}

  AttachmentScrubber(
      NodeContext context, AttachmentStore store, AttachmentTable table, Downloads downloads) {
    this.context = context;
    this.store = store;
    this.table = table;
    this.downloads = downloads;
    stepTimer = context.createTimer(this::runStep);
    writeTimer = context.createTimer(this::writePosition);
  }

  /** Verifies what has become due. Called soon after the device comes online, and then hourly. */
  void startRun() {
    if (!tasks.isEmpty() || table.getDurableIds().isEmpty()) {
      return;
    }
    long nowMillis = context.getWallTimeMillis();
    if (!hasPosition) {
      hasPosition = true;
      // A device that cannot store its position starts at another one each time.
      position = new Position(Identifiers.mixBits(nowMillis), nowMillis - DAY_MILLIS);
      context.tryStoreOperation(this::readPosition);
    }
    List<AttachmentId> ids = new ArrayList<>(table.getDurableIds());
    long totalBytes = ids.stream().mapToLong(AttachmentId::getTotalBytes).sum();
    double dayCount =
        Math.max(1, Math.min(MAX_PASS_DAY_COUNT, (double) totalBytes / BYTES_PER_DAY));
    long passMillis = (long) (dayCount * DAY_MILLIS);
    long dueMillis = position.dueWallTimeMillis();
    if (dueMillis < nowMillis - passMillis || dueMillis > nowMillis + passMillis) {
      dueMillis = nowMillis - passMillis;
    }
    // The subtraction wraps around, so the order starts after the position.
    long lastPrefix = position.hashPrefix();
    ids.sort(Comparator.comparingLong(id -> id.hash().word0() - lastPrefix - 1 + Long.MIN_VALUE));
    for (int index = 0; index < ids.size() && dueMillis < nowMillis; index++) {
      AttachmentId id = ids.get(index);
      dueMillis += (long) Math.ceil((double) passMillis * id.getTotalBytes() / totalBytes);
      tasks.add(new Task(id, new Position(id.hash().word0(), dueMillis)));
    }
    postponementEndMillis = context.getTimeMillis() + MAX_POSTPONED_MILLIS;
    scheduleStep(0);
  }

  private void scheduleStep(long delayMillis) {
    if (!tasks.isEmpty()) {
      stepTimer.scheduleWithin(delayMillis);
    }
  }

  private void runStep() {
    if (context.isDailyPassPostponed() && context.getTimeMillis() < postponementEndMillis) {
      scheduleStep(POSTPONEMENT_MILLIS);
      return;
    }
    AttachmentId id = tasks.element().id();
    BitSet chunks = new BitSet();
    chunks.set(nextChunkIndex, Math.min(id.getChunkCount(), nextChunkIndex + STEP_CHUNK_COUNT));
    store.scanBlocks(
        id,
        chunks,
        intactChunks -> finishStep(id, chunks, intactChunks),
        failure -> finishStep(id, chunks, new BitSet()));
  }

  private void finishStep(AttachmentId id, BitSet chunks, BitSet intactChunks) {
    boolean isIntact = intactChunks.equals(chunks);
    if (!isIntact && table.isDurable(id) && !downloads.repairs.isDamaged(id)) {
      context.incrementCounter(Counter.ATTACHMENTS_DAMAGED);
      downloads.repairs.addRepair(id);
    }
    nextChunkIndex = chunks.length();
    if (!isIntact || nextChunkIndex == id.getChunkCount()) {
      nextChunkIndex = 0;
      position = tasks.remove().endPosition();
      writeTimer.scheduleWithin(tasks.isEmpty() ? 0 : WRITE_INTERVAL_MILLIS);
    }
    scheduleStep((long) chunks.cardinality() * CHUNK_PAUSE_MILLIS);
  }

  private void readPosition() {
    byte[] bytes = context.getStore().getState().readValue(KEY);
    if (bytes != null && bytes.length == 2 * Long.BYTES) {
      ByteBuffer fields = ByteBuffer.wrap(bytes);
      position = new Position(fields.getLong(), fields.getLong());
    }
  }

  private void writePosition() {
    byte[] bytes =
        ByteBuffer.allocate(2 * Long.BYTES)
            .putLong(position.hashPrefix())
            .putLong(position.dueWallTimeMillis())
            .array();
    context.tryStoreOperation(() -> context.getStore().getState().writeValue(KEY, bytes));
    context.requestDelayedSync(WRITE_INTERVAL_MILLIS);
  }
}
