package io.balticrelay.store.index;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.HeadIndex;
import io.balticrelay.protocol.port.ChannelLog.DamagedSpan;
import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.file.UnreadableFileException;
import io.balticrelay.store.record.Arrival;
import io.balticrelay.store.record.Branch;
import io.balticrelay.store.record.Chain;
import io.balticrelay.store.record.Extent;
import io.balticrelay.store.record.LogPrefix;
import io.balticrelay.store.record.Placement;
import io.balticrelay.store.record.RecordHeader;
import io.balticrelay.store.row.Rows;
import io.balticrelay.store.segment.SegmentDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A channel's feeds, message index and version vector. They are a function of the log's record
 * headers, so a replay assigns the same offsets as the appends did. One thread modifies the index.
 * Whoever uses a {@link Feed} holds this object's monitor; the vector belongs to the modifying
 * thread.
 */
public final class ChannelIndex {
  private static final byte[] NO_CREDENTIAL = new byte[Credential.BYTES];

  private final StoreContext context;
  private final SegmentDirectory directory;
  private final RecordReader.DamageHandler damageHandler;
  private final FeedTable feeds;

  /** The feeds that lack a head in the vector, because its message was unreadable or damaged. */
  private final Set<MemberId> headlessAuthors = new LinkedHashSet<>();

  /** For each feed with lost messages, the end of its longest branch that has one. */
  private final Map<MemberId, Long> damagedFeedLengths = new HashMap<>();

  private final HeadIndex heads = new HeadIndex();
  private final HeadIndex floorEnds = new HeadIndex();
  private final HeadIndex supersededHeads = new HeadIndex();
  private final Set<MemberId> openFloorAuthors = new TreeSet<>();
  private final Set<MemberId> hiddenAuthors = new TreeSet<>();

  /** The non-empty results of {@link Feed#findSequencesAfterUnmarkedGaps}. */
  private final Map<MemberId, Set<Long>> sequencesAfterUnmarkedGaps = new ConcurrentHashMap<>();

  /** The last one takes new rows. The others are waiting for a checkpoint. */
  private final List<Memtable> memtables = new ArrayList<>(List.of(new Memtable()));

  private Checkpoint checkpoint;
  private LogPrefix end;
  private volatile IndexView view;
  private long availableCount;

  /** The end of the last record since the checkpoint that follows a gap, or 0. */
  private long lastGapPosition;

  /** Likewise, for a gap within a feed that the log had before. */
  private long lastInnerGapPosition;

  /** Whether a record since the checkpoint has assigned an offset to a gap. */
  private boolean hasGap;

  /** Whether floors or damage have left some feed with an available message above all its heads. */
  private boolean hasMessageAboveHeads;

  /** False while no feed has had a second branch, so that {@link #isForked} reads no run. */
  private boolean mayHaveForks;

  private volatile boolean mayHaveFloors;
  private volatile long maxFloorClock;

  /** Continues from {@code checkpoint}. The vector is empty until {@link #buildVector}. */
  public ChannelIndex(
      StoreContext context,
      SegmentDirectory directory,
      Checkpoint checkpoint,
      RecordReader.DamageHandler damageHandler) {
    this.context = context;
    this.directory = directory;
    this.checkpoint = checkpoint;
    this.damageHandler = damageHandler;
    feeds = new FeedTable(checkpoint.feedRuns());
    end = checkpoint.end();
    view = new IndexView(checkpoint, memtables, checkpoint.floor());
  }

  public IndexView getView() {
    return view;
  }

  public RecordReader createRecordReader() {
    return new RecordReader(context.files(), directory, view, damageHandler);
  }

  public HeadIndex getHeads() {
    return heads;
  }

  public HeadIndex getSupersededHeads() {
    return supersededHeads;
  }

  public HeadIndex getFloorEnds() {
    return floorEnds;
  }

  public List<MemberId> listOpenFloorAuthors() {
    return new ArrayList<>(openFloorAuthors);
  }

  /** Returns the authors whose feeds have a hidden branch. */
  public List<MemberId> listHiddenAuthors() {
    return List.copyOf(hiddenAuthors);
  }

  public List<FeedPosition> getHeads(MemberId author) {
    return heads.getItems(author.value(), author.value());
  }

  /** Returns false if the vector proves, without a read, that {@code position} is not available. */
  public boolean mayContain(FeedPosition position) {
    for (FeedPosition head : getHeads(position.author())) {
      if (head.sequence() >= position.sequence()) {
        return true;
      }
    }
    return hasMessageAboveHeads;
  }

  /** Returns a clock above which no floor hides a message, or 0 without floors. Thread-safe. */
  public long getMaxFloorClock() {
    return maxFloorClock;
  }

  /** Returns false if no feed has ever had a floor. Thread-safe. */
  public boolean mayHaveFloors() {
    return mayHaveFloors;
  }

  /** Thread-safe. */
  public boolean followsUnmarkedGap(MemberId author, long sequence) {
    return !sequencesAfterUnmarkedGaps.isEmpty()
        && sequencesAfterUnmarkedGaps.getOrDefault(author, Set.of()).contains(sequence);
  }

  /** Thread-safe. */
  public boolean hasUnmarkedGap() {
    return !sequencesAfterUnmarkedGaps.isEmpty();
  }

  public LogPrefix getEnd() {
    return end;
  }

  public long getAvailableCount() {
    return availableCount;
  }

  /** Returns the weight of the memtable that takes new rows. */
  public long getMemtableWeight() {
    return getMemtable().getWeight();
  }

  public int getMemtableCount() {
    return memtables.size();
  }

  /** Returns the feed of {@code author}, which has no branch if the log does not know it. */
  public synchronized Feed getFeed(MemberId author) throws IOException {
    Feed feed = feeds.findFeed(author);
    return feed != null ? feed : new Feed(author, NO_CREDENTIAL);
  }

  /** Returns a copy that needs no monitor, and has no lost messages. */
  public synchronized Feed copyFeed(MemberId author) throws IOException {
    return Feed.fromRow(getFeed(author).toRow());
  }

  public synchronized Map<MemberId, Long> getDamagedFeedLengths() {
    return new TreeMap<>(damagedFeedLengths);
  }

  public synchronized List<DamagedSpan> listLostSpans() throws IOException {
    List<DamagedSpan> spans = new ArrayList<>();
    for (MemberId author : getDamagedFeedLengths().keySet()) {
      getFeed(author).getBranches().forEach(branch -> spans.addAll(branch.listLostSpans(author)));
    }
    return spans;
  }

  public synchronized boolean isForked(MemberId author) throws IOException {
    return mayHaveForks && getFeed(author).isForked();
  }

  public synchronized boolean isLostOrPruned(Extent extent, long sequence) throws IOException {
    Branch branch = getFeed(new MemberId(extent.getAuthor())).getBranches().get(extent.getBranch());
    return !branch.hasSequence(sequence) || branch.isLost(sequence);
  }

  /** Returns whether a message is lost, and peers have since reported a floor at or above it. */
  public synchronized boolean isLostBelowFloor(Extent extent, long sequence) throws IOException {
    List<Branch> branches = getFeed(new MemberId(extent.getAuthor())).getBranches();
    Branch owner = branches.get(extent.getBranch());
    return owner.hasSequence(sequence)
        && owner.isLost(sequence)
        && branches.stream()
            .anyMatch(
                branch ->
                    branch.hasFloor()
                        && sequence <= branch.getFloorSequence()
                        && (extent.getMaxTimestamp() <= branch.getFloorTimestamp()
                            || extent.getLastSequence() > branch.getFloorSequence()));
  }

  /** Returns whether a lost message and all that its feed has had before it are lost or pruned. */
  public synchronized boolean isLostFromStart(Extent extent, long sequence) throws IOException {
    return extent.getBranch() == 0
        && getFeed(new MemberId(extent.getAuthor())).getBranches().get(0).isLostUpTo(sequence);
  }

  /** Returns whether the gap of {@code extent} is not between two messages of one feed. */
  public synchronized boolean isLeadingGap(Extent extent) throws IOException {
    Feed feed = getFeed(new MemberId(extent.getAuthor()));
    Branch branch = feed.getBranches().get(extent.getBranch());
    if (extent.getArrival() == Arrival.BACKFILL) {
      // A result of startsUnreportedBackfill, or else of a possible repeat within a branch.
      return extent.getFirstSequence() == branch.getFirstSequence();
    }
    if (extent.getCount() > 0
        && extent.getFirstSequence() > branch.getFirstSequence()
        && feed.getBranches().stream()
            .anyMatch(
                other -> other.isPrunedGapPending() && other.getParent() == branch.getIndex())) {
      return false; // A result of passesUndeliveredFloor.
    }
    if (extent.getCount() > 0 && extent.getFirstSequence() > branch.getFirstHeldSequence()) {
      return false; // The message follows a held one, and merges a pruned branch.
    }
    // A gap before a message of a later branch also covers the gaps within other feeds.
    boolean isFirstBranch =
        branch.getIndex() == 0
            || (extent.getCount() == 0 && !feed.hadMessagesBefore(branch.getStartPosition()));
    // The history below the first branch's floor is on later branches.
    return extent.isDeferredGap()
        || (isFirstBranch && !feed.hadMessagesBelow(branch, extent.getPosition()));
  }

  /** Returns the chain that leads to {@code head}, or null if that is not available. */
  public synchronized @Nullable Chain findChain(FeedPosition head, RecordReader records)
      throws IOException {
    Feed feed = getFeed(head.author());
    Branch branch = new FeedMatcher(feed, records).findAvailableBranch(head, false);
    return branch == null ? null : feed.getChain(branch, head.sequence());
  }

  /** Returns whether readers must be told of a gap before {@code header}. One covers all floors. */
  public synchronized boolean needsGap(Feed feed, RecordHeader header) throws IOException {
    if (passesUndeliveredFloor(feed, header) || startsUnreportedBackfill(feed, header)) {
      return true;
    } else if (header.previousBranch() == Placement.NO_BRANCH) {
      return false;
    }
    Branch previous = feed.getBranches().get(header.previousBranch());
    return followsPartialHistory(feed, previous)
        || (previous.isGapPending()
            && previous.getStartPosition()
                >= (previous.getIndex() > 0 || feed.hadMessagesBelow(previous, end.position())
                    ? lastInnerGapPosition
                    : lastGapPosition));
  }

  /**
   * Returns whether {@code header} starts backfill of which no gap has told the readers. The floors
   * of a new follower have none.
   */
  private boolean startsUnreportedBackfill(Feed feed, RecordHeader header) throws IOException {
    int placement = header.placements()[0];
    if (hasGap
        || Placement.getArrival(placement) != Arrival.BACKFILL
        || Placement.isRepeated(placement)
        || Placement.getBranch(placement) < feed.getBranches().size()) {
      return false;
    }
    for (Branch branch : feed.getBranches()) {
      if (branch.getFirstSequence() > header.firstSequence() && !branch.isAfterGap()) {
        Extent first = findFirstExtent(feed, branch);
        if (first == null || first.getCount() > 0) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns whether readers have had only a part of the history below the pruned floor of the empty
   * {@code branch} since that was added.
   */
  private boolean followsPartialHistory(Feed feed, Branch branch) throws IOException {
    if (!branch.isEmpty() || !branch.hasOpenFloor() || !branch.isFloorFromRetention()) {
      return false;
    }
    for (Branch other : feed.getBranches()) {
      if (other.hasSequence(other.getLastSequence())
          && other.getLastSequence() < branch.getFloorSequence()) {
        long sequence =
            other.getIndex() > branch.getIndex()
                ? other.getFirstHeldSequence()
                : other.getLastSequence();
        Extent extent = view.getExtent(feed.getAuthor().value(), other.getIndex(), sequence);
        if (extent.getArrival() == Arrival.RECOVERED
            && extent.getPosition() > branch.getStartPosition()) {
          return true;
        }
      }
    }
    return false;
  }

  private @Nullable Extent findFirstExtent(Feed feed, Branch branch) throws IOException {
    return view.findFirstExtent(feed.getAuthor().value(), branch.getIndex(), 0, extent -> true);
  }

  /**
   * Returns whether {@code header} has the successor of a pruned floor that is stored without an
   * offset.
   */
  private boolean passesUndeliveredFloor(Feed feed, RecordHeader header) throws IOException {
    for (Branch branch : feed.getBranches()) {
      long index = branch.getFirstSequence() - header.firstSequence();
      if (!branch.isPrunedGapPending() || index < 0 || index >= header.getCount()) {
        continue;
      }
      if (index > 0) {
        int placement = header.placements()[(int) index - 1];
        return Placement.isFloor(placement) && Placement.isRepeated(placement);
      } else if (branch.getParent() != Placement.NO_BRANCH
          && branch.getParent() == header.previousBranch()) {
        long sequence = branch.getFloorSequence();
        return feed.getBranches().get(branch.getParent()).hasSequence(sequence)
            && !view.getExtent(feed.getAuthor().value(), branch.getParent(), sequence)
                .isDelivered();
      }
    }
    return false;
  }

  /**
   * Reads the checkpoint's feeds in one pass, if the store has room for them. The replay, the
   * vector and the first catch-up would otherwise each read most of them.
   */
  public synchronized void loadFeeds() throws IOException {
    if (context.pages().tryReserveFeeds(feeds.countRows())) {
      feeds.loadFeeds();
    }
  }

  /** Frees the memory of {@link #loadFeeds}. */
  public synchronized void evictFeeds() {
    feeds.evictFeeds();
  }

  /** Adds a feed of the floor, before a rebuild replays the records above it. */
  public synchronized void addFloorFeed(Feed feed) {
    feeds.markModified(feed);
  }

  /** Adds a stored record, unless it does not fit its feed. It does not update the vector. */
  public synchronized void replayRecord(RecordHeader header, long endPosition, long headerBytes)
      throws IOException {
    Feed feed = getFeed(header.author());
    Integer previousBranch =
        header.isFloor()
            ? Integer.valueOf(Placement.NO_BRANCH)
            : new FeedMatcher(feed, createRecordReader()).planReplay(header);
    setEnd(endPosition, headerBytes);
    if (previousBranch != null) {
      applyRecord(feed, header, previousBranch);
    }
  }

  /** Reads the heads of all feeds. No message may be lost yet. */
  public synchronized void buildVector() throws IOException {
    heads.ensureCapacity(feeds.countCachedFeeds());
    feeds.visitFeeds(this::addToVector);
  }

  /** Adds a planned record that has just been written. */
  public synchronized void addRecord(RecordHeader header, long endPosition, long headerBytes)
      throws IOException {
    Feed feed = getFeed(header.author());
    setEnd(endPosition, headerBytes);
    removeFromVector(feed);
    addToVector(applyRecord(feed, header, header.previousBranch()));
  }

  /** Removes the messages, and those that follow them, from the vector, or restores them. */
  public synchronized void setLost(List<SegmentCheck.LostSpan> spans, boolean isLost)
      throws IOException {
    Set<Feed> changedFeeds = new LinkedHashSet<>();
    for (SegmentCheck.LostSpan span : spans) {

      for (long sequence = span.firstSequence(); sequence <= span.lastSequence(); sequence++) {
        // A known loss changes no head, whose read could schedule the same check again.
        Branch branch = getFeed(span.author()).getBranches().get(span.branch());
        if (branch.hasSequence(sequence) && branch.isLost(sequence) != isLost) {
          beginChange(span.author(), changedFeeds)
              .getBranches()
              .get(span.branch())
              .setLost(sequence, isLost);
        }
      }
    }
    finishChanges(changedFeeds);
  }

  /** Reads the omitted heads again, and returns whether the vector has gained one. */
  public synchronized boolean restoreHeads() throws IOException {
    int previousCount = headlessAuthors.size();
    Set<Feed> changedFeeds = new LinkedHashSet<>();
    for (MemberId author : new ArrayList<>(headlessAuthors)) {
      beginChange(author, changedFeeds);
    }
    finishChanges(changedFeeds);
    return headlessAuthors.size() < previousCount;
  }

  /** Implements {@link ChannelLog#getDamagedFeedLength}. */
  public long getDamagedFeedLength(MemberId author) {
    return damagedFeedLengths.getOrDefault(author, 0L);
  }

  /** Raises the floors. The next checkpoint makes that durable. */
  public synchronized void applyPruning(Pruning pruning) throws IOException {
    Set<Feed> changedFeeds = new LinkedHashSet<>();
    for (Pruning.BranchFloor floor : pruning.branchFloors()) {
      beginChange(floor.author(), changedFeeds)
          .getBranches()
          .get(floor.branch())
          .raiseFloor(floor.sequence(), floor.hash(), floor.clock(), floor.timestampMillis());
    }
    view = new IndexView(checkpoint, memtables, pruning.floor());
    finishChanges(changedFeeds);
  }

  /** Starts a new memtable, and returns all that the current checkpoint lacks. */
  public synchronized CheckpointWriter.Changes freezeChanges() {
    CheckpointWriter.Changes changes =
        new CheckpointWriter.Changes(
            checkpoint, view.getFloor(), end, new ArrayList<>(memtables), feeds.freezeRows());
    if (getMemtable().getWeight() == 0) {
      changes.memtables().remove(getMemtable());
    } else {
      memtables.add(new Memtable());
      view = new IndexView(checkpoint, memtables, view.getFloor());
    }
    return changes;
  }

  /** Returns whether the checkpoint file lacks rows of this index. */
  public synchronized boolean hasUnwrittenRows() {
    return getMemtableWeight() > 0 || checkpoint.getMemoryBytes() > 0;
  }

  /** Takes the checkpoint of the last {@link #freezeChanges}. */
  public synchronized void installCheckpoint(Checkpoint written) {
    checkpoint = written;
    feeds.installRuns(written.feedRuns());
    memtables.subList(0, memtables.size() - 1).clear();
    view = new IndexView(checkpoint, memtables, view.getFloor());
  }

  private Memtable getMemtable() {
    return memtables.get(memtables.size() - 1);
  }

  private void setEnd(long position, long headerBytes) {
    end =
        new LogPrefix(
            position,
            headerBytes,
            end.lastOffset(),
            end.prefixHash(),
            end.payloadBytes(),
            end.newestClock(),
            end.newestTimestamp());
  }

  /** Applies the log's last record, and returns its feed. */
  private Feed applyRecord(Feed knownFeed, RecordHeader header, int previousBranch) {
    Feed feed =
        knownFeed.getBranches().isEmpty()
            ? new Feed(header.author(), header.credential())
            : knownFeed;
    if (header.isFloor()) {
      applyFloor(feed, header);
    }
    long bodyPosition = end.position() - header.bodyBytes();
    int parent = previousBranch;
    for (int start = 0, next; start < header.getCount(); start = next) {
      long sequence = header.firstSequence() + start;
      int branchIndex = Placement.getBranch(header.placements()[start]);
      Branch branch =
          branchIndex < feed.getBranches().size()
              ? feed.getBranches().get(branchIndex)
              : feed.addBranch(parent, sequence, end.position() - 1);
      parent = branchIndex;
      next = start + 1;
      if (sequence <= branch.getLastSequence()) {
        branch.setLost(sequence, false);
        getMemtable()
            .addRow(
                Rows.createRepairRow(
                    header.author().value(),
                    branchIndex,
                    sequence,
                    bodyPosition,
                    header.bodyBytes(),
                    start));
        continue;
      }
      branch.setKind(Placement.getKind(header.placements()[start]));
      while (next < header.getCount()
          && header.placements()[next] == header.placements()[start]
          && !Placement.isFloor(header.placements()[start])) {
        next++;
      }
      addExtent(feed, branch, header, start, next);
    }
    feed.updateAvailability();
    feeds.markModified(feed);
    return feed;
  }

  private void applyFloor(Feed feed, RecordHeader header) {
    long sequence = header.firstSequence() - 1;
    boolean isPruned = header.floorReason() == FeedFloor.Reason.PRUNED;
    boolean isNew =
        header.previousBranch() == Placement.NO_BRANCH
            || header.previousBranch() >= feed.getBranches().size();
    for (Branch branch : feed.getBranches()) {
      // A branch with later timestamps does not lead to the floor.
      if ((isPruned || !isNew)
          && branch.getLastSequence() < sequence
          && branch.getMaxTimestamp() <= header.floorTimestamp()) {
        branch.setSuperseded(isPruned);
      }
    }
    Branch branch =
        isNew
            ? feed.addBranch(Placement.NO_BRANCH, sequence + 1, end.position() - 1)
            : feed.getBranches().get(header.previousBranch());
    if (isNew) {
      branch.raiseFloor(sequence, header.lastHash(), header.floorClock(), header.floorTimestamp());
    }
    branch.setFloorMigrated(!isNew && isPruned && !header.isGap() && branch.isAfterUnmarkedFloor());
    branch.setOriginReason(header.floorReason());
    getMemtable().addFloorRecord();
    boolean hasReason = header.floorReason() != FeedFloor.Reason.UNKNOWN;
    if (hasReason ? header.isGapDeferred() : header.isGap()) {
      branch.markAfterGap();
      if (!isNew) {
        // The gaps since the branch's start do not cover this one.
        lastGapPosition = 0;
        lastInnerGapPosition = 0;
      }
    }
    if (hasReason && header.isGap()) {
      addGapExtent(branch, header);
    }
  }

  /** Assigns an offset to the floor of the empty {@code branch}. */
  private void addGapExtent(Branch branch, RecordHeader header) {
    hasGap = true;
    long offset = end.lastOffset() + 1;
    Extent byFeed = Extent.createFeedExtent(header, 0, 0, branch, end.position() - 1, offset);
    getMemtable().addExtent(byFeed, byFeed.createOffsetExtent(header, end.prefixHash()), header);
    end =
        new LogPrefix(
            end.position(),
            end.headerBytes(),
            offset,
            end.prefixHash() + byFeed.getGapSalt(),
            end.payloadBytes(),
            end.newestClock(),
            end.newestTimestamp());
  }

  private void addExtent(Feed feed, Branch branch, RecordHeader header, int start, int next) {
    long lastSequence = header.firstSequence() + next - 1;
    long maxTimestamp = 0;
    long newestClock = end.newestClock();
    long newestTimestamp = end.newestTimestamp();
    for (int index = start; index < next; index++) {
      maxTimestamp = Math.max(maxTimestamp, header.timestamps()[index]);
      if (header.clocks()[index] > newestClock) {
        newestClock = header.clocks()[index];
        newestTimestamp = header.timestamps()[index];
      }
    }
    // A branch ends with the record or at a floor. Elsewhere, the next extent replaces this hash.
    Hash lastHash = header.lastHash();
    if (Placement.isFloor(header.placements()[start])) {
      Branch above = feed.findBranchAbove(lastSequence, header.shortHashes()[start]);
      if (above != null) {
        above.setParent(branch.getIndex());
        lastHash = above.getOriginHash();
      }
    }
    branch.extendTo(lastSequence, lastHash, maxTimestamp);
    boolean isAfterGap = header.isGap() && start == 0;
    hasGap |= isAfterGap;
    if (isAfterGap && Placement.getArrival(header.placements()[0]) != Arrival.BACKFILL) {
      lastGapPosition = end.position();
      lastInnerGapPosition = branch.getIndex() > 0 ? lastGapPosition : lastInnerGapPosition;
    }
    long lastOffset =
        end.lastOffset()
            + (isAfterGap ? 1 : 0)
            + (Placement.isRepeated(header.placements()[start]) ? 0 : next - start);
    Extent byFeed =
        Extent.createFeedExtent(
            header, start, next, branch, end.position() - header.bodyBytes(), lastOffset);
    Extent byOffset = byFeed.createOffsetExtent(header, end.prefixHash());
    getMemtable().addExtent(byFeed, byOffset, header);
    end =
        new LogPrefix(
            end.position(),
            end.headerBytes(),
            lastOffset,
            byOffset.getPrefixHash(lastSequence),
            end.payloadBytes() + byFeed.getPayloadBytes(),
            newestClock,
            newestTimestamp);
  }

  private Feed beginChange(MemberId author, Set<Feed> changedFeeds) throws IOException {
    Feed feed = getFeed(author);
    if (changedFeeds.add(feed)) {
      feeds.markModified(feed);
      removeFromVector(feed);
    }
    return feed;
  }

  private void finishChanges(Set<Feed> changedFeeds) throws IOException {
    for (Feed feed : changedFeeds) {
      feed.updateAvailability();
      addToVector(feed);
    }
  }

  private void removeFromVector(Feed feed) {
    availableCount -= feed.countAvailableMessages();
    long author = feed.getAuthor().value();
    heads.removeItems(author);
    floorEnds.removeItems(author);
    supersededHeads.removeItems(author);
    openFloorAuthors.remove(feed.getAuthor());
    headlessAuthors.remove(feed.getAuthor());
    damagedFeedLengths.remove(feed.getAuthor());
  }

  /** Without a result, the check of that segment sets a lower head, or a later read succeeds. */
  private @Nullable Hash readHeadHash(Feed feed, Branch branch) throws IOException {
    Hash hash = null;
    try {
      hash =
          createRecordReader().readHash(feed.getAuthor(), branch, branch.getLastIntactSequence());
    } catch (UnreadableFileException expected) {
      // Handled like damage.
    }
    if (hash == null) {
      headlessAuthors.add(feed.getAuthor());
    }
    return hash;
  }

  /** Omits a branch with a lost message. That log is damaged, and so is not handed over. */
  private void addSupersededHead(Feed feed, Branch branch) {
    long author = feed.getAuthor().value();
    FeedPosition head =
        new FeedPosition(feed.getAuthor(), branch.getLastSequence(), branch.getLastHash());
    if (branch.getLastIntactSequence() == head.sequence()
        && !supersededHeads.getItems(author, author).contains(head)) {
      supersededHeads.addItem(head);
    }
  }

  /** Reads from the disk only for a head below a lost message. */
  private void addToVector(Feed feed) throws IOException {
    mayHaveForks |= feed.getBranches().size() > 1;
    availableCount += feed.countAvailableMessages();
    long maxHeadSequence = 0;
    for (Branch branch : feed.findHeadBranches()) {
      long sequence = branch.getLastIntactSequence();
      if (branch.isSuperseded()) {
        addSupersededHead(feed, branch);
        continue;
      }
      Hash hash =
          sequence == branch.getLastSequence() ? branch.getLastHash() : readHeadHash(feed, branch);
      FeedPosition head = hash == null ? null : new FeedPosition(feed.getAuthor(), sequence, hash);
      // A floor's branch has copies of the messages that follow a lost one.
      if (head != null
          && (sequence > maxHeadSequence || !getHeads(feed.getAuthor()).contains(head))) {
        heads.addItem(head);
        maxHeadSequence = Math.max(maxHeadSequence, sequence);
      }
    }
    FeedPosition floorEnd = null;
    for (Branch branch : feed.getBranches()) {
      long sequence = branch.getLastIntactSequence();
      hasMessageAboveHeads |= sequence > maxHeadSequence && branch.isAvailable(sequence);
      if (branch.getFloorSequence() > 0) {
        mayHaveFloors = true;
        maxFloorClock = Math.max(maxFloorClock, Math.max(1, branch.getFloorClock()));
      }
      if (branch.getKind() == Branch.Kind.HIDDEN) {
        hiddenAuthors.add(feed.getAuthor());
      }
      if (branch.hasLostMessages() && branch.getKind() != Branch.Kind.COPY) {
        damagedFeedLengths.merge(feed.getAuthor(), branch.getLastSequence(), Math::max);
      }
      if (branch.hasOpenFloor()) {
        openFloorAuthors.add(feed.getAuthor());
      }
      if (branch.hasFloor()
          && branch.getFloorSequence()
              > (floorEnd == null ? maxHeadSequence : floorEnd.sequence())) {
        floorEnd =
            new FeedPosition(feed.getAuthor(), branch.getFloorSequence(), branch.getFloorHash());
      }
    }
    if (floorEnd != null) {
      floorEnds.addItem(floorEnd);
    }
    if (feed.getBranches().size() > 1) {
      Set<Long> sequences = feed.findSequencesAfterUnmarkedGaps();
      sequencesAfterUnmarkedGaps.compute(
          feed.getAuthor(), (author, previous) -> sequences.isEmpty() ? null : sequences);
    }
  }
}
