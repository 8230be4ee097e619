package io.balticrelay.store.log;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.context.StoreLimits;
import io.balticrelay.store.file.Disk;
import io.balticrelay.store.file.UnreadableFileException;
import io.balticrelay.store.index.ChannelIndex;
import io.balticrelay.store.index.Checkpoint;
import io.balticrelay.store.index.CheckpointWriter;
import io.balticrelay.store.index.Feed;
import io.balticrelay.store.index.FeedCheck;
import io.balticrelay.store.index.FloorFiles;
import io.balticrelay.store.index.IndexDamagedException;
import io.balticrelay.store.index.Pruning;
import io.balticrelay.store.index.RecordReader;
import io.balticrelay.store.index.SegmentCheck;
import io.balticrelay.store.index.SortedRun;
import io.balticrelay.store.index.Tombstones;
import io.balticrelay.store.record.Extent;
import io.balticrelay.store.record.LogPrefix;
import io.balticrelay.store.record.RecordBody;
import io.balticrelay.store.record.RecordHeader;
import io.balticrelay.store.segment.ActiveSegment;
import io.balticrelay.store.segment.LogWriter;
import io.balticrelay.store.segment.SegmentArchiver;
import io.balticrelay.store.segment.SegmentDirectory;
import io.balticrelay.store.segment.UnreadableSegments;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A channel's files and index from one recovery, and their upkeep: checkpoints, checks of damaged
 * segments, and pruning. Each runs its disk work in the background and applies the result on the
 * protocol thread. Any thread may create it; then the protocol thread owns it, except where noted.
 */
public final class OpenLog implements Closeable {
  /** The interval between reports that acknowledgements wait for the opening check. */
  private static final int SLOW_CHECK_TICK_COUNT = 30;

  /** The number of failed checkpoints whose rows stay in memory before appends fail too. */
  private static final int MAX_MEMTABLE_COUNT = 4;

  /** A pruning proceeds in steps of this many segments, so that a restart loses little work. */
  private static final int PRUNING_STEP_SEGMENT_COUNT = 4;

  /** Covers the search for peers, and the comparison that precedes a catch-up. */
  private static final int LOADED_FEEDS_TICK_COUNT = 10;

  private static final int FLOOR_RETRY_TICK_COUNT = 10;
  private static final int CACHE_SEGMENT_COUNT = 24;
  private static final int RECORD_OVERHEAD_BYTES = 430;
  private static final int MIN_SEGMENT_BYTES = 4_096;

  private final ChannelId channel;
  private final StoreContext context;
  private final SegmentDirectory directory;
  private final FloorFiles floors;
  private final CheckpointWriter checkpoints;
  private final ChannelIndex index;
  private final Tombstones tombstones;
  private final EvictedMessages evictedMessages;
  private final LogWriter writer;
  private final SegmentArchiver archiver;
  private final IndexFileRepairer indexFileRepairer;
  private final CheckSchedule checkSchedule;
  private final ReadPositions readPositions = new ReadPositions();

  /** Requests a commit of the log. Thread-safe. */
  private final Runnable commitRequester;

  /** The start positions of the segments whose check is scheduled. Thread-safe. */
  private final Set<Long> suspectSegments = ConcurrentHashMap.newKeySet();

  private volatile LogPrefix durableEnd;
  private volatile boolean isIndexDamaged;
  private volatile boolean isRecoveryRequired;
  private volatile boolean isClosed;
  private boolean isCheckpointRequested;
  private boolean isCheckpointPostponed;
  private boolean isCheckpointRunning;
  private boolean isPruning;

  /** The position at which the pruning in progress ends, or 0. */
  private long pruningEndPosition;

  private boolean hasReplacedCheckpoint;
  private @Nullable IOException checkpointFailure;

  /** The renamed segments whose messages the log may lack. Thread-safe. */
  private final List<Path> renamedSegments;

  /** The one of {@link #renamedSegments} that continued the log at its opening. */
  private final @Nullable Path restorableSegment;

  private final long openingEndPosition;

  /** The consecutive ticks in which an acknowledgement has waited for the opening check. */
  private long checkWaitTickCount;

  private boolean isCheckRequested;

  /** The ticks since the opening that no catch-up has covered. */
  private long upkeepTickCount;

  /** Whether a failed pruning step is repeated when the opening check has ended. */
  private boolean isPruningDeferred;

  /**
   * Replays the records after {@code checkpoint}, and writes further checkpoints if they are many.
   *
   * @param floorFeeds the feeds of a {@code checkpoint} that has no runs
   * @param progressListener takes the position of each such checkpoint
   */
  private OpenLog(
      ChannelId channel,
      StoreContext context,
      FloorFiles floors,
      Checkpoint checkpoint,
      List<Feed> floorFeeds,
      Runnable commitRequester,
      LongConsumer progressListener)
      throws IOException {
    this.channel = channel;
    this.context = context;
    this.commitRequester = commitRequester;
    directory =
        new SegmentDirectory(
            SegmentDirectory.getChannelPath(context.getDirectory(), channel),
            checkpoint.floor().position());
    this.floors = floors;
    checkpoints = new CheckpointWriter(context, directory, floors);
    archiver = new SegmentArchiver(context, directory);
    indexFileRepairer = new IndexFileRepairer(context, directory);
    tombstones = new Tombstones(context, directory.getPath());
    evictedMessages = new EvictedMessages(context, directory.getPath());
    index = new ChannelIndex(context, directory, checkpoint, this::reportDamage);
    index.loadFeeds();
    floorFeeds.forEach(index::addFloorFeed);
    // Until the constructor ends, reported damage only collects in suspectSegments.
    isClosed = true;
    ActiveSegment segment =
        LogRecovery.replayLog(
            context,
            directory,
            checkpoint.end(),
            (header, endPosition, headerBytes) -> {
              index.replayRecord(header, endPosition, headerBytes);
              // A tail of the usual size is left to the background.
              if (index.getMemtableWeight() >= context.limits().getTotalMemtableBytes()) {
                writeCheckpointNow();
                progressListener.accept(endPosition);
              }
            });
    writer = new LogWriter(context, directory, segment);
    durableEnd = index.getEnd();
    checkSchedule =
        new CheckSchedule(
            directory,
            durableEnd.position(),
            CheckSchedule.isRecorded(directory, durableEnd.position())
                ? CheckProgress.readFile(context, directory.getPath())
                : CheckProgress.NONE);
    openingEndPosition = durableEnd.position();
    renamedSegments =
        new CopyOnWriteArrayList<>(UnreadableSegments.listRenamedFiles(directory.getPath()));
    restorableSegment = LogRecovery.findRestorableFile(directory, checkpoint.end());
    index.buildVector();
    checkSuspectSegments();
    directory.deleteSegmentsBefore(checkpoint.floor().position(), context.files());
    isClosed = false;
  }

  /**
   * Schedules the work that the opening has found. The protocol thread may run it at once, so the
   * owner must already use this log.
   */
  void startMaintenance() {
    if (directory.findArchiveEnd() > directory.getStartPositions().first()) {
      context.committer().scheduleTask(() -> archiver.startIfDue(durableEnd.position()));
    }
    if (floors.isStale(index.getView().getFloor().position())) {
      context.committer().scheduleTask(this::requestCheckpoint);
    }
  }

  /** Opens the log from its newest usable checkpoint. Without one, it rebuilds the whole index. */
  static OpenLog recoverLog(
      ChannelId channel,
      StoreContext context,
      Runnable commitRequester,
      LongConsumer progressListener)
      throws IOException {
    Path path = SegmentDirectory.getChannelPath(context.getDirectory(), channel);
    Path checkpointPath = path.resolve(Checkpoint.FILE_NAME);
    LogRecovery.restoreSegments(context, path);
    FloorFiles floors = new FloorFiles(context, path);
    Checkpoint checkpoint = null;
    boolean isCheckpointUnreadable = false;
    try {
      checkpoint = readCheckpoint(context, checkpointPath);
    } catch (IOException e) {
      context.reportFailure("read the index, which is therefore rebuilt,", path, e);
      isCheckpointUnreadable = true;
    }
    try {
      // In a backup, the segments before a later floor are missing.
      if (checkpoint != null && checkpoint.floor().position() >= floors.getPosition()) {
        return new OpenLog(
            channel, context, floors, checkpoint, List.of(), commitRequester, progressListener);
      }
    } catch (IndexDamagedException e) {
      context.reportFailure("read the index, which is therefore rebuilt,", path, e);
    }
    FloorFiles.Contents base = floors.readContents();
    // If other files are unreadable too, the rebuild fails, and a later opening needs none.
    if (!isCheckpointUnreadable) {
      discardCheckpoint(context, checkpointPath);
      // A full disk needs their space for the new ones.
      CheckpointWriter.deleteRuns(context, path, floors, Set.of());
    }
    OpenLog log =
        new OpenLog(
            channel,
            context,
            floors,
            Checkpoint.fromFloor(base.floor()),
            base.feeds(),
            commitRequester,
            progressListener);
    try {
      if (isCheckpointUnreadable && !log.hasReplacedCheckpoint) {
        discardCheckpoint(context, checkpointPath);
      }
    } catch (IOException e) {
      log.close();
      throw e;
    }
    return log;
  }

  /**
   * Returns null if the checkpoint is missing or invalid, and throws if a file of it is unusable.
   */
  private static @Nullable Checkpoint readCheckpoint(StoreContext context, Path path)
      throws IOException {
    Checkpoint checkpoint = Checkpoint.readFile(context, path);
    if (checkpoint == null || checkpoint.hasObsoleteOrderRows()) {
      return null;
    }
    for (SortedRun run : checkpoint.feedRuns().runs()) {
      run.readRowCount();
    }
    return checkpoint;
  }

  /** Durable, because the checkpoint may not describe the log that a rebuild leaves. */
  static void discardCheckpoint(StoreContext context, Path path) throws IOException {
    if (!Files.notExists(path) && !context.lock().isReadOnly()) {
      context.lock().requireIntactStore();
      Files.delete(path);
      context.disk().syncDirectory(Disk.getParent(path));
    }
  }

  public ChannelIndex getIndex() {
    return index;
  }

  public ReadPositions getReadPositions() {
    return readPositions;
  }

  EvictedMessages getEvictedMessages() {
    return evictedMessages;
  }

  public Tombstones getTombstones() {
    return tombstones;
  }

  /** Returns the body at {@code position} if it is still in memory. Thread-safe. */
  public @Nullable RecordBody findRecentBody(long position) {
    return context.recentRecords().findBody(directory, position);
  }

  public SegmentDirectory getDirectory() {
    return directory;
  }

  /** Divides the limit of a cache among its segments and its tombstones. */
  void setMaxBytes(long maxBytes) {
    writer.setMaxSegmentBytes(Math.max(MIN_SEGMENT_BYTES, maxBytes / CACHE_SEGMENT_COUNT));
    tombstones.setMaxBytes(maxBytes / 16);
  }

  ActiveSegment getSegment() {
    return writer.getSegment();
  }

  /** Returns the totals of the records that the application may see. Thread-safe. */
  public LogPrefix getDurableEnd() {
    return durableEnd;
  }

  /** Returns the weight of the memtable, or 0 if its checkpoint is requested. */
  public long getRetainedWeight() {
    return isCheckpointRequested ? 0 : index.getMemtableWeight();
  }

  boolean isRecoveryRequired() {
    return isRecoveryRequired;
  }

  public boolean isIndexDamaged() {
    return isIndexDamaged;
  }

  /**
   * Runs {@code operation} on the current index, and again if a checkpoint has meanwhile deleted a
   * file of it. Thread-safe.
   */
  public <T> @Nullable T readIndex(IndexOperation<T> operation) throws IOException {
    while (true) {
      RecordReader records = index.createRecordReader();
      try {
        T result = operation.apply(records);
        // A segment that pruning has deleted meanwhile would appear as damage.
        if (records.getView().getFloor().position() == index.getView().getFloor().position()) {
          return result;
        }
      } catch (IndexDamagedException e) {
        if (records.getView() == index.getView()) {
          requestRecovery(e);
          throw e;
        }
      }
    }
  }

  /** Writes and indexes a record that {@code FeedMatcher} has planned, or a floor. */
  void appendRecord(RecordHeader header, @Nullable VerifiedRange range) throws IOException {
    if (!isWritable()) {
      throw new IOException("the log is closed, or is waiting for its recovery");
    }
    if (checkpointFailure != null && index.getMemtableCount() > MAX_MEMTABLE_COUNT) {
      requestCheckpoint();
      throw checkpointFailure;
    }
    context.reserve().requireReserve();
    if (range != null && !header.author().equals(context.self())) {
      context
          .reserve()
          .requireHeadroom(
              RECORD_OVERHEAD_BYTES + range.range().getPayloadBytes(),
              context.limits().getHeadroomBytes());
    }
    // The salt is odd, because 0 stands for none.
    RecordHeader salted =
        header.isGap() ? header.withGapSalt(ThreadLocalRandom.current().nextInt() | 1) : header;
    RecordHeader written = writer.appendRecord(salted, range);
    ActiveSegment segment = writer.getSegment();
    updateIndex(() -> index.addRecord(written, segment.getEndPosition(), segment.getHeaderBytes()));
  }

  public void requestCheckpoint() {
    if (!isCheckpointRequested) {
      isCheckpointRequested = true;
      commitRequester.run();
    }
  }

  /** Returns the action to run once the records so far are durable. */
  Runnable prepareCommit() {
    LogPrefix end = index.getEnd();
    boolean isDue = isCheckpointRequested || isMemtableFull(context.listener().isUpkeepPostponed());
    isCheckpointPostponed = !isDue && isMemtableFull(false);
    if (!isDue || isCheckpointRunning || isRecoveryRequired || isClosed) {
      return () -> publishRecords(end);
    }
    isCheckpointRunning = true;
    isCheckpointRequested = false;
    CheckpointWriter.Changes changes = index.freezeChanges();
    return () -> {
      publishRecords(end);
      context.committer().runInBackground(() -> writeCheckpoint(changes));
    };
  }

  private boolean isMemtableFull(boolean isUpkeepPostponed) {
    return index.getMemtableWeight()
        >= StoreLimits.extendLimit(context.limits().memtableBytes(), isUpkeepPostponed);
  }

  private void publishRecords(LogPrefix end) {
    durableEnd = end;
    archiver.startIfDue(end.position());
  }

  public byte[] getRetentionProof() {
    return floors.getProof();
  }

  /** Implements {@link ChannelLog#storeRetentionProof}. */
  void storeRetentionProof(byte[] proof) {
    floors.setProof(proof);
    if (floors.isStale(index.getView().getFloor().position())) {
      requestCheckpoint();
    }
  }

  /** Called once a second. */
  void runMaintenance() {
    checkSchedule.advanceTick(durableEnd.position());
    reportSlowOpeningCheck();
    if (!context.listener().isUpkeepPostponed()) {
      if (isCheckpointPostponed) {
        requestCheckpoint();
      }
      if (++upkeepTickCount == LOADED_FEEDS_TICK_COUNT) {
        index.evictFeeds();
      }
    }
    indexFileRepairer.runMaintenance(writer.getSegment());
    if (isPruningDeferred && !isPruning && !checkSchedule.isOpeningCheckPending()) {
      isPruningDeferred = false;
      long position = pruningEndPosition;
      pruningEndPosition = 0;
      updateIndex(() -> pruneBefore(position));
    }
    if (context.clock().getTickCount() % FLOOR_RETRY_TICK_COUNT == 0
        && checkpointFailure != null
        && !isCheckpointRunning
        && floors.isStale(index.getView().getFloor().position())) {
      requestCheckpoint();
    }
    if (!isClosed) {
      updateIndex(
          () -> {
            if (index.restoreHeads()) {
              context.listener().onDamage(channel);
            }
          });
    }
  }

  /**
   * Starts the next scheduled check of feeds or of a segment, and runs {@code callback} after it.
   *
   * @return the size of the segment, or else 1, or 0 if no check is due
   */
  long startDueCheck(boolean isPassPostponed, Runnable callback) {
    List<MemberId> authors = checkSchedule.listRequestedFeeds();
    if (!authors.isEmpty() && !isClosed) {
      checkFeeds(authors, callback);
      return 1;
    }
    long startPosition =
        isClosed ? CheckSchedule.NO_SEGMENT : checkSchedule.takeDueSegment(isPassPostponed);
    if (startPosition == CheckSchedule.NO_SEGMENT) {
      return 0;
    }
    checkSegment(
        startPosition,
        () -> {
          checkSchedule.finishDueCheck(startPosition);
          writeCheckProgress(callback);
        });
    return Math.max(
        1,
        Math.min(durableEnd.position(), directory.findEndPosition(startPosition)) - startPosition);
  }

  private void writeCheckProgress(Runnable callback) {
    if (isClosed || !CheckSchedule.isRecorded(directory, durableEnd.position())) {
      callback.run();
      return;
    }
    long position = checkSchedule.getProgressPosition();
    context
        .committer()
        .runInBackground(
            () -> {
              CheckProgress.writeFile(context, directory.getPath(), position);
              return callback;
            });
  }

  /** Implements {@code MessageStore.requestFeedCheck}. */
  public boolean requestFeedCheck(MemberId author) {
    boolean isPending = checkSchedule.requestFeedCheck(author);
    isCheckRequested |= isPending;
    return isPending;
  }

  private void checkFeeds(List<MemberId> authors, Runnable callback) {
    context
        .committer()
        .runInBackground(
            () -> {
              // The cached descriptor may be of a file that has been deleted.
              context.files().evictFiles(directory.getPath());
              boolean areIntact = authors.stream().allMatch(this::isFeedIntact);
              return () -> {
                checkSchedule.finishFeedCheck(authors, areIntact);
                callback.run();
              };
            });
  }

  private boolean isFeedIntact(MemberId author) {
    return Boolean.TRUE.equals(
        tryReadIndex(
            "check a feed",
            records ->
                FeedCheck.isFeedIntact(
                    index, records, author, openingEndPosition, () -> isClosed)));
  }

  private void reportSlowOpeningCheck() {
    checkWaitTickCount = isCheckRequested ? checkWaitTickCount + 1 : 0;
    isCheckRequested = false;
    if (checkWaitTickCount > 0 && checkWaitTickCount % SLOW_CHECK_TICK_COUNT == 0) {
      context.reportFailure(
          "acknowledge posts yet",
          directory.getPath(),
          new IOException(
              "the check of the log is still running after " + checkWaitTickCount + " s"));
    }
  }

  public boolean hasUnreadableEnd() {
    return !renamedSegments.isEmpty();
  }

  List<Path> getRenamedSegments() {
    return renamedSegments;
  }

  void deleteRenamedSegment(Path path) {
    context.files().deleteFile(path);
    renamedSegments.remove(path);
  }

  boolean isWritable() {
    return !isClosed && !isRecoveryRequired;
  }

  /** Requests a recovery that renames {@code path} back, unless a record has taken its position. */
  boolean tryRestoreSegment(Path path) {
    if (!path.equals(restorableSegment) || index.getEnd().position() != openingEndPosition) {
      return false;
    }
    requestRecovery(new IOException(path + " is readable again"));
    return true;
  }

  /** Implements {@link ChannelLog#pruneBefore}. */
  void pruneBefore(long position) {
    if (isPruning || isClosed) {
      return;
    }
    ActiveSegment segment = writer.getSegment();
    if (segment.getSize() > 0 && position > segment.getEndPosition() - segment.getSize()) {
      writer.sealSegment();
      commitRequester.run();
    }
    long floorPosition = index.getView().getFloor().position();
    long target =
        directory.findStartPosition(
            Math.max(Math.min(position, durableEnd.position()), floorPosition));
    LogPrefix end = index.getEnd();
    if (target <= floorPosition || target > end.position()) {
      if (checkpointFailure != null) {
        // Pruned segments are deleted only after a checkpoint.
        requestCheckpoint();
      }
      return;
    }
    pruningEndPosition = target;
    long stepPosition =
        floorPosition + PRUNING_STEP_SEGMENT_COUNT * (long) context.limits().segmentBytes();
    startPruningStep(Math.min(target, directory.findEndPosition(stepPosition)), end);
  }

  /** Implements {@link ChannelLog#isPruning}. */
  boolean isPruning() {
    return pruningEndPosition > 0 && !isClosed && !isRecoveryRequired;
  }

  private void startPruningStep(long target, LogPrefix end) {
    isPruning = true;
    context
        .committer()
        .runInBackground(
            () -> {
              Pruning pruning =
                  tryReadIndex(
                      "prune messages",
                      records -> {
                        addTombstones(records, target);
                        evictedMessages.copyMessages(records, target);
                        return Pruning.planPruning(records, target, end);
                      });
              return () -> {
                isPruning = false;
                if (pruning != null && !isClosed) {
                  updateIndex(() -> index.applyPruning(pruning));
                  isPruningDeferred = false;
                  requestCheckpoint();
                  return;
                }
                checkSchedule.requireWholeCheck();
                if (checkSchedule.isOpeningCheckPending()) {
                  // After that check, unreadable messages count as lost, and need no read.
                  isPruningDeferred = true;
                } else {
                  pruningEndPosition = 0;
                }
              };
            });
  }

  private void addTombstones(RecordReader records, long position) throws IOException {
    long ownPrunedLength = index.copyFeed(context.self()).getPrunedLength();
    try {
      tombstones.addMessages(records, position, ownPrunedLength);
    } catch (IOException e) {
      if (isClosed
          || e instanceof IndexDamagedException
          || e instanceof UnreadableFileException
          || !Disk.isDiskFull(directory.getPath(), e)) {
        throw e;
      }
      // These copies are redundant, and larger than the tombstones, which a full disk then takes.
      directory.deleteIndexFilesBefore(position, context.files());
      context.reserve().releaseAfter(e);
      tombstones.addMessages(records, position, ownPrunedLength);
    }
  }

  /** Like {@link #readIndex}, but reports a failure of {@code description} and returns null. */
  <T> @Nullable T tryReadIndex(String description, IndexOperation<T> operation) {
    try {
      return readIndex(operation);
    } catch (IOException e) {
      context.reportFailure(description, directory.getPath(), e);
      return null;
    }
  }

  /** Stops appends and new upkeep, without waiting for the disk. */
  void refuseWrites() {
    isClosed = true;
  }

  @Override
  public void close() {
    isClosed = true;
    writer.getSegment().close();
    archiver.cancelWrites();
    indexFileRepairer.cancelWrites();
    checkpoints.cancelWrites();
    tombstones.cancelWrites();
    evictedMessages.cancelWrites();
  }

  /** A recovery writes files, so in a read-only store the failed reads keep failing. */
  private void requestRecovery(IOException cause) {
    if (!isClosed && !context.lock().isReadOnly()) {
      isIndexDamaged = cause instanceof IndexDamagedException;
      isRecoveryRequired = true;
      commitRequester.run();
    }
  }

  /** An update that fails midway leaves the index inconsistent, so the log is recovered. */
  private void updateIndex(IndexUpdate update) {
    try {
      update.apply();
    } catch (IOException e) {
      context.reportFailure("update the index", directory.getPath(), e);
      requestRecovery(e);
    }
  }

  /**
   * Blocks for a checkpoint, and returns whether it is written. A holder with a full disk must
   * still serve its log, so the runs then stay in memory, and a failure is thrown only when they
   * take too much heap. The floor must be that of the last checkpoint.
   */
  public boolean writeCheckpointNow() throws IOException {
    CheckpointWriter.Changes changes = index.freezeChanges();
    Path segment =
        directory.getSegmentPath(directory.findStartPosition(changes.end().position() - 1));
    try {
      if (!Files.notExists(segment)) {
        context.files().syncFile(segment);
      }
      Checkpoint written = checkpoints.writeCheckpoint(changes);
      hasReplacedCheckpoint = true;
      index.installCheckpoint(written);
      checkpoints.deleteUnusedFiles(written);
      return true;
    } catch (IOException e) {
      if (e instanceof IndexDamagedException
          || context.limits().exceedsHeapShare(changes.base().getMemoryBytes())) {
        throw e;
      }
      index.installCheckpoint(checkpoints.encodeCheckpoint(changes));
      context.reportFailure("write a checkpoint", directory.getPath(), e);
      return false;
    }
  }

  /** Runs in the background, and returns its continuation. */
  private Runnable writeCheckpoint(CheckpointWriter.Changes changes) {
    try {
      Checkpoint written = checkpoints.writeCheckpoint(changes);
      return () -> {
        index.installCheckpoint(written);
        context
            .committer()
            .runInBackground(
                () -> {
                  checkpoints.deleteUnusedFiles(written);
                  return () -> finishCheckpoint(null);
                });
      };
    } catch (IOException e) {
      return () -> finishCheckpoint(e);
    }
  }

  private void finishCheckpoint(@Nullable IOException failure) {
    isCheckpointRunning = false;
    checkpointFailure = failure;
    if (failure != null && !isClosed) {
      context.reportFailure("write a checkpoint", directory.getPath(), failure);
    }
    if (failure instanceof IndexDamagedException) {
      requestRecovery(failure);
    } else if (isCheckpointRequested) {
      commitRequester.run();
    } else if (pruningEndPosition > 0 && !isPruning) {
      long position = pruningEndPosition;
      pruningEndPosition = 0;
      if (failure == null) {
        pruneBefore(position);
      }
    }
  }

  private void checkSuspectSegments() throws IOException {
    suspectSegments.addAll(directory.listSuspectSegments(context.files()));
    Set<Long> checkedSegments = new HashSet<>();
    Set<Long> unreadableSegments = new HashSet<>();
    while (!checkedSegments.containsAll(suspectSegments)) {
      for (long startPosition : new TreeSet<>(suspectSegments)) {
        if (checkedSegments.add(startPosition)) {
          directory.syncIndexFile(context, startPosition);
          SegmentCheck.Result result =
              SegmentCheck.findLostMessages(
                  context, directory, index.getView(), startPosition, index.getEnd());
          if (!result.unreadableSpans().isEmpty()) {
            unreadableSegments.add(startPosition);
            checkSchedule.recordFailure(startPosition, result.unreadableSpans());
          }
          if (result.unreadableSpans().isEmpty() || !result.damagedSpans().isEmpty()) {
            directory.setDamaged(context, startPosition, !result.damagedSpans().isEmpty());
          }
          index.setLost(result.damagedSpans(), true);
        }
      }
    }
    suspectSegments.retainAll(unreadableSegments);
  }

  /**
   * Schedules a check of the segment of an unreadable message, or returns true if its loss is
   * known. Thread-safe.
   */
  private boolean reportDamage(Extent extent, long sequence) throws IOException {
    if (index.isLostOrPruned(extent, sequence)) {
      return true;
    }
    long startPosition = directory.findStartPosition(extent.getPosition());
    if (suspectSegments.add(startPosition) && !isClosed) {
      context.committer().scheduleTask(() -> checkSegment(startPosition, () -> {}));
    }
    return false;
  }

  private void checkSegment(long startPosition, Runnable callback) {
    LogPrefix end = index.getEnd();
    context
        .committer()
        .runInBackground(
            () -> {
              SegmentCheck.Result result =
                  isClosed
                      ? null
                      : tryReadIndex(
                          "check a segment",
                          records ->
                              SegmentCheck.findLostMessages(
                                  context, directory, records.getView(), startPosition, end));
              if (result != null && result.hasLostMessages() && !isClosed) {
                directory.syncIndexFile(context, startPosition);
                if (!result.damagedSpans().isEmpty() && !isClosed) {
                  directory.setDamaged(context, startPosition, true);
                }
              }
              return () -> {
                try {
                  if (!isClosed) {
                    finishCheck(startPosition, result);
                  }
                } finally {
                  callback.run();
                }
              };
            });
  }

  /** Takes a null {@code result} if the index was unreadable. */
  private void finishCheck(long startPosition, SegmentCheck.@Nullable Result result) {
    List<SegmentCheck.LostSpan> previousSpans = checkSchedule.getAbandonedSpans(startPosition);
    if (result == null) {
      checkSchedule.recordFailure(startPosition, previousSpans);
      return;
    } else if (result.unreadableSpans().isEmpty()) {
      checkSchedule.recordSuccess(startPosition);
      suspectSegments.remove(startPosition);
    } else {
      checkSchedule.recordFailure(startPosition, result.unreadableSpans());
      suspectSegments.add(startPosition);
      reportSegment(startPosition, "unreadable");
    }
    if (!result.damagedSpans().isEmpty()) {
      reportSegment(startPosition, "damaged");
    }
    List<SegmentCheck.LostSpan> abandonedSpans = checkSchedule.getAbandonedSpans(startPosition);
    long previousCount = index.getAvailableCount();
    updateIndex(
        () -> {
          if (!abandonedSpans.equals(previousSpans)) {
            index.setLost(previousSpans, false);
          }
          // A repair clears the marks, and may be unreadable too.
          index.setLost(abandonedSpans, true);
          index.setLost(result.damagedSpans(), true);
        });
    long availableCount = index.getAvailableCount();
    if (availableCount != previousCount) {
      context.listener().onDamage(channel);
    }
    if (availableCount >= previousCount || index.mayHaveFloors()) {
      // A read error may have ended, or a loss may be a gap, so a waiting reader tries again.
      context.listener().onDelivery(channel);
    }
  }

  private void reportSegment(long startPosition, String condition) {
    context.reportFailure(
        "read messages",
        directory.getPath(),
        new IOException(
            directory.getSegmentPath(startPosition).getFileName() + " is " + condition));
  }

  /** A read of the index and of the records that it names. */
  public interface IndexOperation<T> {
    @Nullable T apply(RecordReader records) throws IOException;
  }

  private interface IndexUpdate {
    void apply() throws IOException;
  }
}
