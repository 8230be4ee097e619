package io.balticrelay.store.log;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.ConversationPosition;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.PrefixIndex;
import io.balticrelay.protocol.message.SetSummary;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.RangeQuery;
import io.balticrelay.protocol.port.RangeResult;
import io.balticrelay.protocol.port.ReadStatus;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.file.Syncable;
import io.balticrelay.store.file.WriteAheadLog;
import io.balticrelay.store.index.ChannelIndex;
import io.balticrelay.store.index.Checkpoint;
import io.balticrelay.store.index.Feed;
import io.balticrelay.store.index.FeedMatcher;
import io.balticrelay.store.index.HiddenBranchCopier;
import io.balticrelay.store.index.IndexView;
import io.balticrelay.store.index.RecordReader;
import io.balticrelay.store.index.Tombstones;
import io.balticrelay.store.record.Branch;
import io.balticrelay.store.record.Chain;
import io.balticrelay.store.record.LogPrefix;
import io.balticrelay.store.record.Placement;
import io.balticrelay.store.record.RecordHeader;
import io.balticrelay.store.row.Rows;
import io.balticrelay.store.segment.ActiveSegment;
import io.balticrelay.store.segment.SegmentDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One channel's segment log, as the protocol uses it. After a failed sync or damage to the index,
 * it recovers from the files again, in the background. Any thread may open it; then the protocol
 * thread owns it.
 */
public final class DiskChannelLog implements ChannelLog, Syncable, Closeable {
  /** How often, while one memtable fills, the store compares all of them with their total limit. */
  private static final int GROWTH_STEP_COUNT = 512;

  private final ChannelId channel;

  private final StoreContext context;
  private final long initialOffset;
  private final SegmentImporter importer;
  private final LogBudget budget;
  private volatile OpenLog log;
  private VerifiedPositions verifiedPositions = new VerifiedPositions();
  private volatile boolean isClosed;
  private Predicate<FeedFloor> isHiddenFloor = floor -> false;
  private BiPredicate<MemberId, Dependency> isBranchAwaited = (author, dependency) -> false;
  private volatile List<DamagedSpan> forgottenSpans = List.of();

  /** Whether {@link #log} has lost writes or is closed, and no recovery has succeeded yet. */
  private boolean isRecoveryPending;

  /** Whether {@link #log} is being replaced. It serves what it can, and takes no appends. */
  private boolean isRecoveryRunning;

  private volatile boolean hasRecoveryFailed;

  /** Held by a running recovery, which writes files. */
  private final Object recoveryLock = new Object();

  private final List<Runnable> recoveryTasks = new ArrayList<>();

  /**
   * Opens the log. While it indexes many records, it passes positions to {@code progressListener}.
   */
  public DiskChannelLog(ChannelId channel, StoreContext context, LongConsumer progressListener)
      throws IOException {
    this.channel = channel;
    this.context = context;
    log = OpenLog.recoverLog(channel, context, this::requestCommit, progressListener);
    initialOffset = log.getDurableEnd().lastOffset();
    importer = new SegmentImporter(context, this);
    budget = new LogBudget(context);
    log.startMaintenance();
  }

  /** Returns the last offset at the opening. Thread-safe. */
  public long getInitialOffset() {
    return initialOffset;
  }

  /** Returns the result of the last recovery. Thread-safe. */
  public OpenLog getOpenLog() {
    return log;
  }

  public boolean hasUnsyncedWrites() {
    return isRecoveryPending
        || isRecoveryRunning
        || log.getDurableEnd().position() < getAppendPosition();
  }

  @Override
  public List<FeedPosition> getHeads(long fromAuthor, long toAuthor) {
    return log.getIndex().getHeads().getItems(fromAuthor, toAuthor);
  }

  @Override
  public List<FeedPosition> getHeads(MemberId author) {
    return log.getIndex().getHeads(author);
  }

  @Override
  public SetSummary summarizeHeads(long fromAuthor, long toAuthor) {
    return log.getIndex().getHeads().summarizeItems(fromAuthor, toAuthor);
  }

  @Override
  public List<FeedPosition> getSupersededHeads() {
    return log.getIndex().getSupersededHeads().getItems(0, -1);
  }

  @Override
  public PrefixIndex<FeedPosition> getFloorEnds() {
    return log.getIndex().getFloorEnds();
  }

  @Override
  public Hash getHeadHash(FeedPosition head) {
    Hash hash =
        readFeed(
            head.author(),
            (feed, records) -> {
              Branch branch = new FeedMatcher(feed, records).findAvailableBranch(head, false);
              return branch == null
                  ? null
                  : records.readHash(head.author(), branch, head.sequence());
            });
    if (hash == null) {
      throw new StoreException(
          "message "
              + head.sequence()
              + " of "
              + head.author()
              + " is unreadable in "
              + getDirectory(),
          false,
          null);
    }
    return hash;
  }

  @Override
  public boolean contains(FeedPosition position) {
    if (getHeads(position.author()).contains(position)) {
      return true;
    } else if (!log.getIndex().mayContain(position)) {
      return false;
    }
    boolean isVerified = verifiedPositions.contains(position);
    Branch branch =
        tryReadFeed(
            position.author(),
            (feed, records) ->
                new FeedMatcher(feed, records).findAvailableBranch(position, isVerified));
    if (branch != null && !isVerified) {
      verifiedPositions.add(position);
    }
    return branch != null;
  }

  @Override
  public boolean areOnOneBranch(FeedPosition first, FeedPosition second) {
    return countBranches(first.author()) <= 1
        || Boolean.TRUE.equals(
            tryReadFeed(
                first.author(),
                (feed, records) -> {
                  FeedMatcher matcher = new FeedMatcher(feed, records);
                  Branch branch = matcher.findAvailableBranch(first, false);
                  return branch != null
                      && branch.equals(matcher.findAvailableBranch(second, false));
                }));
  }

  @Override
  public @Nullable Credential getCredential(MemberId author) {
    return tryReadFeed(
        author, (feed, records) -> feed.getBranches().isEmpty() ? null : feed.getCredential());
  }

  @Override
  public long getMaxTimestamp(MemberId author) {
    Long timestampMillis =
        tryReadFeed(
            author,
            (feed, records) ->
                feed.getBranches().stream()
                    .mapToLong(Branch::getMaxTimestamp)
                    .max()
                    .orElse(Long.MAX_VALUE));
    return timestampMillis == null ? Long.MAX_VALUE : timestampMillis;
  }

  @Override
  public @Nullable MessageHeader getNewestHeader() {
    LogPrefix end = log.getIndex().getEnd();
    return end.newestClock() == 0
        ? null
        : new MessageHeader(end.newestTimestamp(), end.newestClock(), List.of());
  }

  @Override
  public long getFirstClock() {
    try {
      Long clock =
          log.readIndex(
              records ->
                  getLastOffset() == 0 || records.getView().getFloor().lastOffset() > 0
                      ? 0
                      : records.getView().getExtentAt(1).getMaxClock());
      return Objects.requireNonNull(clock);
    } catch (IOException e) {
      throw context.reportFailure("read messages", getDirectory(), e);
    }
  }

  @Override
  public AppendResult appendRange(VerifiedRange verified) {
    MemberId author = verified.range().author();
    FeedMatcher.AppendPlan plan =
        Objects.requireNonNull(
            readFeed(
                author,
                (feed, records) ->
                    new FeedMatcher(feed, records)
                        .planAppend(
                            channel,
                            verified,
                            log.getTombstones(),
                            getRetentionProof().length > 0,
                            isHiddenFloor)));
    RecordHeader header = plan.header();
    if (header != null) {
      ChannelIndex index = log.getIndex();
      boolean isAfterGap =
          index.mayHaveFloors()
              && Objects.requireNonNull(
                  readFeed(author, (feed, records) -> index.needsGap(feed, header)));
      appendRecord(isAfterGap ? header.withGap() : header, plan.range());
      verifiedPositions.add(plan.range().getEnd());
    }
    return plan.result();
  }

  @Override
  public void setHiddenFloorTest(Predicate<FeedFloor> isHiddenFloor) {
    this.isHiddenFloor = isHiddenFloor;
  }

  @Override
  public void setAwaitedBranchTest(BiPredicate<MemberId, Dependency> isAwaited) {
    isBranchAwaited = isAwaited;
  }

  @Override
  public boolean hasHiddenMessages(long sinceMillis) {
    return log.getIndex().listHiddenAuthors().stream()
        .anyMatch(
            author ->
                !Boolean.FALSE.equals(
                    tryReadFeed(
                        author,
                        (feed, records) ->
                            new HiddenBranchCopier(feed, records).hasPendingCopy(sinceMillis))));
  }

  @Override
  public boolean deliverHiddenMessages(long sinceMillis) {
    for (MemberId author : log.getIndex().listHiddenAuthors()) {
      FeedMatcher.AppendPlan plan =
          readFeed(
              author,
              (feed, records) ->
                  new HiddenBranchCopier(feed, records)
                      .planCopy(channel, sinceMillis, log.getTombstones(), isBranchAwaited));
      if (plan != null) {
        appendRecord(Objects.requireNonNull(plan.header()), plan.range());
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean hasHeldMessages(MemberId author) {
    return Objects.requireNonNull(
        readFeed(author, (feed, records) -> feed.hadMessagesBefore(Long.MAX_VALUE)));
  }

  @Override
  public int countBranches(MemberId author) {
    Integer branchCount = tryReadFeed(author, (feed, records) -> feed.getBranches().size());
    return branchCount == null ? 0 : branchCount;
  }

  @Override
  public @Nullable MessageRange readRange(
      FeedPosition head, long firstSequence, long lastSequence, int maxPayloadBytes) {
    List<MessageRange> ranges =
        readFirstRange(new RangeQuery(head, firstSequence, lastSequence), maxPayloadBytes).ranges();
    return ranges.isEmpty() ? null : ranges.get(0);
  }

  @Override
  public void readRanges(
      List<RangeQuery> queries, int maxEncodedBytes, Consumer<List<RangeResult>> callback) {
    List<RangeQuery> snapshot = new ArrayList<>(queries);
    context
        .committer()
        .runInBackground(
            () -> {
              List<RangeResult> results =
                  RangeResult.collectResults(
                      snapshot,
                      maxEncodedBytes,
                      query -> readFirstRange(query, MessageRange.MAX_PAYLOAD_BYTES));
              return () -> callback.accept(results);
            });
  }

  @Override
  public @Nullable FeedPosition findOwnPost(long postId) {
    return readFeed(
        context.self(), (feed, records) -> new FeedMatcher(feed, records).findPost(postId));
  }

  @Override
  public boolean hasPrunedOwnId(long postId) {
    return Boolean.TRUE.equals(
        readFeed(context.self(), (feed, records) -> log.getTombstones().containsOwnId(postId)));
  }

  @Override
  public boolean hasPrunedOwnPost(Post post) {
    MemberId self = context.self();
    return Boolean.TRUE.equals(
        readFeed(self, (feed, records) -> log.getTombstones().containsPost(self, post)));
  }

  @Override
  public boolean hasPrunedOwnMessage(Dependency named) {
    return Boolean.TRUE.equals(
        tryReadFeed(
            context.self(),
            (feed, records) ->
                log.getTombstones().findOwnSequence(named.tag()) >= Math.max(1, named.sequence())));
  }

  /** Returns the sequence number of {@link #findOwnPost}, or 0. It reads no record. */
  public long findOwnPostSequence(long postId) {
    return Objects.requireNonNull(
        readFeed(
            context.self(),
            (feed, records) -> new FeedMatcher(feed, records).findPostSequence(postId)));
  }

  @Override
  public Map<MemberId, Long> getDamagedFeedLengths() {
    return log.getIndex().getDamagedFeedLengths();
  }

  @Override
  public List<DamagedSpan> getDamagedSpans() {
    try {
      return Objects.requireNonNull(log.readIndex(records -> log.getIndex().listLostSpans()));
    } catch (IOException e) {
      throw context.reportFailure("read messages", getDirectory(), e);
    }
  }

  @Override
  public void setForgottenSpans(List<DamagedSpan> spans) {
    forgottenSpans = List.copyOf(spans);
    context.listener().onDelivery(channel);
  }

  /** Thread-safe. */
  public boolean isForgotten(MemberId author, long sequence) {
    DamagedSpan message = new DamagedSpan(author, sequence, sequence);
    return forgottenSpans.stream().anyMatch(span -> span.contains(message));
  }

  @Override
  public ByteString findRepeatMarks(Post post, @Nullable FeedPosition head) {
    MemberId self = context.self();
    return Objects.requireNonNull(
        readFeed(
            self,
            (feed, records) ->
                new FeedMatcher(feed, records).findRepeatMarks(post, head, log.getTombstones())));
  }

  @Override
  public @Nullable FeedPosition findMessage(MemberId author, long minSequence, int tag) {
    return tryReadFeed(
        author,
        (feed, records) ->
            new FeedMatcher(feed, records).findMessage(minSequence, Long.MAX_VALUE, tag));
  }

  @Override
  public boolean containsMessage(MemberId author, long minSequence, int tag) {
    return Boolean.TRUE.equals(
        tryReadFeed(
            author,
            (feed, records) -> new FeedMatcher(feed, records).containsMessage(minSequence, tag)));
  }

  @Override
  public void findNewestMessages(
      @Nullable ConversationPosition before,
      int maxCount,
      long maxBytes,
      Consumer<@Nullable List<FeedPosition>> callback) {
    readInBackground(
        (current, records) ->
            new HistoryReader(current, records).findNewestPositions(before, maxCount, maxBytes),
        callback);
  }

  @Override
  public void findRecentTimestamp(long messageCount, LongConsumer callback) {
    this.<Long>readInBackground(
        (current, records) -> new HistoryReader(current, records).findRecentTimestamp(messageCount),
        timestampMillis -> callback.accept(timestampMillis == null ? 0 : timestampMillis));
  }

  /** Passes the result, or null after a failure, to {@code callback} on the protocol thread. */
  private <T> void readInBackground(LogOperation<T> operation, Consumer<@Nullable T> callback) {
    OpenLog current = log;
    context
        .committer()
        .runInBackground(
            () -> {
              T result =
                  current.tryReadIndex(
                      "read messages", records -> operation.apply(current, records));
              return () -> callback.accept(result);
            });
  }

  @Override
  public List<FeedFloor> getFloors(MemberId author) {
    if (!log.getIndex().mayHaveFloors()) {
      return List.of();
    }
    List<FeedFloor> floors = tryReadFeed(author, (feed, records) -> feed.getFloors());
    return floors == null ? List.of() : floors;
  }

  @Override
  public List<FeedFloor> getOpenFloors() {
    List<FeedFloor> floors = new ArrayList<>();
    for (MemberId author : log.getIndex().listOpenFloorAuthors()) {
      readFeed(author, (feed, records) -> floors.addAll(feed.getOpenFloors()));
    }
    return floors;
  }

  @Override
  public TombstoneResult findTombstone(FeedPosition position, long contentHash) {
    Tombstones tombstones = log.getTombstones();
    TombstoneResult result =
        tryReadFeed(
            position.author(),
            (feed, records) -> {
              if (tombstones.containsPost(position.author(), contentHash)) {
                return TombstoneResult.PRUNED;
              }
              return new FeedMatcher(feed, records).isHistoryKnown(position.sequence(), tombstones)
                  ? TombstoneResult.NEVER_HELD
                  : TombstoneResult.UNKNOWN;
            });
    return result == null ? TombstoneResult.UNKNOWN : result;
  }

  @Override
  public boolean addFloor(FeedFloor floor, boolean isGap, boolean isGapDeferred) {
    if (floor.sequence() < 1 || floor.sequence() >= MessageHeader.MAX_CLOCK) {
      throw new IllegalArgumentException(
          "floor.sequence must be from 1 to "
              + (MessageHeader.MAX_CLOCK - 1)
              + ", got "
              + floor.sequence());
    }
    MemberId author = floor.credential().getMemberId();
    RecordHeader header =
        readFeed(
            author,
            (feed, records) ->
                new FeedMatcher(feed, records).planFloor(floor, isGap, isGapDeferred));
    if (header == null) {
      return true;
    }
    if (header.previousBranch() == Placement.NO_BRANCH && !canAddBranch(author)) {
      return false;
    }
    appendRecord(header, null);
    return true;
  }

  @Override
  public @Nullable FeedFloor findChainFloor(FeedPosition position) {
    return readFeed(
        position.author(),
        (feed, records) -> {
          Chain chain = log.getIndex().findChain(position, records);
          return chain == null ? null : chain.floor();
        });
  }

  @Override
  public void findFloor(
      FeedPosition head,
      long sinceMillis,
      long endPosition,
      Consumer<@Nullable FeedFloor> callback) {
    readInBackground(
        (current, records) -> {
          Credential credential = getCredential(head.author());
          Chain chain = current.getIndex().findChain(head, records);
          return chain == null || credential == null
              ? null
              : new RangeReader(channel, chain, records)
                  .findFloor(credential, sinceMillis, endPosition);
        },
        callback);
  }

  @Override
  public long getLastOffset() {
    return log.getIndex().getEnd().lastOffset();
  }

  @Override
  public long getAppendPosition() {
    return log.getIndex().getEnd().position();
  }

  @Override
  public int hashMessagesBefore(long position) {
    LogPrefix end = log.getIndex().getEnd();
    if (position >= end.position()) {
      return end.prefixHash();
    }
    try {
      return Objects.requireNonNull(
          log.readIndex(
              records -> {
                IndexView view = records.getView();
                return view.getPrefixHash(view.findOffsetBefore(position, end.lastOffset()));
              }));
    } catch (IOException e) {
      throw context.reportFailure("read messages", getDirectory(), e);
    }
  }

  /** Returns the position of the first record that is not pruned. Thread-safe. */
  @Override
  public long getFloorPosition() {
    return log.getIndex().getView().getFloor().position();
  }

  @Override
  public long getDamagedFeedLength(MemberId author) {
    return log.getIndex().getDamagedFeedLength(author);
  }

  /** Returns whether the last recovery has failed. Thread-safe. */
  public boolean hasRecoveryFailed() {
    return hasRecoveryFailed;
  }

  /** Implements {@code DiskStore.awaitRecovery}. */
  public void awaitRecovery(Runnable task) {
    if (log.isRecoveryRequired() || isRecoveryRunning) {
      recoveryTasks.add(task);
    } else {
      task.run();
    }
  }

  @Override
  public boolean isPruning() {
    return log.isPruning();
  }

  @Override
  public byte[] getRetentionProof() {
    return log.getRetentionProof();
  }

  @Override
  public void storeRetentionProof(byte[] proof) {
    log.storeRetentionProof(proof);
  }

  /** Called once a second. */
  public void runMaintenance() {
    log.runMaintenance();
    importer.runMaintenance();
    verifiedPositions.advanceTick();
    if (isRecoveryPending && !isRecoveryRunning) {
      context.committer().requestCommit(this);
    }
  }

  @Override
  public void pruneBefore(long position) {
    log.getEvictedMessages().setMaxBytes(0);
    startPruning(position);
  }

  private void startPruning(long position) {
    context.listener().onPruning();
    try {
      log.pruneBefore(Math.min(position, findUnsavedPosition()));
    } catch (IOException e) {
      context.reportFailure("prune messages", getDirectory(), e);
      requestCommit();
    }
  }

  @Override
  public void evictMessages(long maxBytes) {
    log.setMaxBytes(maxBytes);
    long position = isPruning() ? 0 : budget.findEvictionPosition(log, maxBytes);
    if (position > 0) {
      log.getEvictedMessages().setMaxBytes(maxBytes / 16);
      startPruning(position);
    }
  }

  /**
   * Returns the size of the channel's files, as of at most a second ago. Outside a cache, a
   * checkpoint or a compression may count only after 10 s.
   */
  public long getStoredBytes() {
    return budget.estimateStoredBytes(log);
  }

  /** Returns a position in the record of the oldest own post that is not saved, or else the end. */
  private long findUnsavedPosition() throws IOException {
    long position = Long.MAX_VALUE;
    Post post = context.listener().findOldestPendingPost(channel);
    if (post != null) {
      for (Rows.PostRow row :
          Objects.requireNonNull(
              log.readIndex(
                  records ->
                      records.getView().findPosts(context.self().value(), post.id(), post.id())))) {
        position = Math.min(position, row.position());
      }
    }
    return position;
  }

  @Override
  public long getMessageCount() {
    return log.getIndex().getAvailableCount();
  }

  @Override
  public long getPayloadBytes() {
    return log.getIndex().getEnd().payloadBytes()
        - log.getIndex().getView().getFloor().payloadBytes();
  }

  @Override
  public Path getDirectory() {
    return SegmentDirectory.getChannelPath(context.getDirectory(), channel);
  }

  @Override
  public ChannelId getChannel() {
    return channel;
  }

  @Override
  public Commit prepareCommit() {
    if (isClosed || (isRecoveryRunning && !isRecoveryPending)) {
      return () -> {};
    }
    ActiveSegment segment = log.getSegment();
    long segmentSize = segment.getSize();
    boolean isUsable = !isRecoveryPending;
    boolean wasRecovering = isRecoveryRunning;
    Runnable publication = log.prepareCommit();
    return new Commit() {
      @Override
      public boolean addWrites(WriteAheadLog.Batch batch) {
        return isUsable && segment.addPrefix(batch, segmentSize);
      }

      @Override
      public void syncWrites() throws IOException {
        if (!isUsable) {
          throw new IOException("the log is not yet recovered from an earlier failure");
        }
        segment.syncPrefix(segmentSize);
      }

      @Override
      public void finishCommit(boolean isDurable) {
        if (isClosed || wasRecovering) {
          return;
        }
        if (isDurable) {
          publication.run();
        }
        if (!isDurable || (log.isRecoveryRequired() && !hasUnsyncedWrites())) {
          startRecovery(isDurable);
        }
        context.listener().onDelivery(channel);
      }
    };
  }

  @Override
  public void close() {
    isClosed = true;
    synchronized (recoveryLock) {
      log.close();
    }
  }

  private void appendRecord(RecordHeader header, @Nullable VerifiedRange range) {
    context.committer().markModified(this);
    long previousWeight = log.getIndex().getMemtableWeight();
    try {
      log.appendRecord(header, range);
    } catch (IOException e) {
      if (log.getSegment().hasSyncFailed() || isRecoveryPending) {
        // The failed round recovers the log, after which it accepts appends again.
        context.committer().requestCommit(this);
      }
      throw context.reportFailure("append messages", context.getDirectory(), e);
    }
    int step = 1 + context.limits().memtableBytes() / GROWTH_STEP_COUNT;
    if (log.getIndex().getMemtableWeight() / step > previousWeight / step) {
      context.listener().onMemtableGrowth();
    }
  }

  /** Opens the files again. The records of a failed sync were neither visible nor acknowledged. */
  private void startRecovery(boolean isDurable) {
    OpenLog failed = log;
    failed.refuseWrites();
    isRecoveryRunning = true;
    isRecoveryPending = !isDurable;
    context
        .committer()
        .runInBackground(
            () -> {
              OpenLog recovered = tryRecoverLog(failed);
              return () -> {
                isRecoveryRunning = false;
                // After a failure, appends and syncs keep failing, and each failed sync retries.
                isRecoveryPending = recovered == null;
                recoveryTasks.forEach(context.committer()::scheduleTask);
                recoveryTasks.clear();
                if (recovered != null) {
                  log = recovered;
                  verifiedPositions = new VerifiedPositions();
                  hasRecoveryFailed = false;
                  recovered.startMaintenance();
                  context.listener().onDamage(channel);
                  context.listener().onDelivery(channel);
                } else if (!hasRecoveryFailed) {
                  hasRecoveryFailed = true;
                  context.listener().onDelivery(channel);
                }
              };
            });
  }

  private @Nullable OpenLog tryRecoverLog(OpenLog failed) {
    synchronized (recoveryLock) {
      try {
        requireOpenLog();
        failed.close();
        if (failed.getSegment().hasSyncFailed()) {
          failed.getSegment().discardUnsyncedRecords();
        }
        if (failed.isIndexDamaged()) {
          OpenLog.discardCheckpoint(context, getDirectory().resolve(Checkpoint.FILE_NAME));
        }
        context.lock().requireIntactStore();
        return OpenLog.recoverLog(
            channel, context, this::requestCommit, position -> requireOpenLog());
      } catch (IOException | CancellationException e) {
        return null;
      }
    }
  }

  private void requireOpenLog() {
    if (isClosed) {
      throw new CancellationException("the log is closed");
    }
  }

  /** Thread-safe. */
  private void requestCommit() {
    context
        .committer()
        .scheduleTask(
            () -> {
              context.committer().requestCommit(this);
            });
  }

  /** Thread-safe. */
  private RangeResult readFirstRange(RangeQuery query, int maxPayloadBytes) {
    OpenLog current = log;
    RangeResult result =
        current.tryReadIndex(
            "read messages",
            records -> {
              Chain chain = current.getIndex().findChain(query.head(), records);
              return chain == null
                  ? new RangeResult(
                      isBelowFloor(query.head()) ? ReadStatus.PRUNED : ReadStatus.NOT_FOUND,
                      List.of())
                  : new RangeReader(channel, chain, records)
                      .readRange(query.firstSequence(), query.lastSequence(), maxPayloadBytes);
            });
    return result != null ? result : new RangeResult(ReadStatus.RETRY, List.of());
  }

  /** Thread-safe. */
  private <T> @Nullable T readFeed(MemberId author, FeedOperation<T> operation) {
    OpenLog current = log;
    ChannelIndex index = current.getIndex();
    try {
      return current.readIndex(
          records -> {
            synchronized (index) {
              return operation.apply(index.getFeed(author), records);
            }
          });
    } catch (IOException e) {
      throw context.reportFailure("read messages", getDirectory(), e);
    }
  }

  /** Returns null after a failure, for queries whose callers only fetch the messages again. */
  private <T> @Nullable T tryReadFeed(MemberId author, FeedOperation<T> operation) {
    try {
      return readFeed(author, operation);
    } catch (StoreException e) {
      return null;
    }
  }

  private interface LogOperation<T> {
    @Nullable T apply(OpenLog log, RecordReader records) throws IOException;
  }

  private interface FeedOperation<T> {
    @Nullable T apply(Feed feed, RecordReader records) throws IOException;
  }
}
