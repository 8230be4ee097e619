package io.balticrelay.protocol.messaging;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.ConversationPosition;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.HeadIndex;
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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A channel log in memory. */
final class FakeLog implements ChannelLog {
  final Map<MemberId, Long> damagedFeedLengths = new HashMap<>();

  /** Whether {@link #readRanges} reports a transient failure. */
  boolean isReadFailing;

  int rangeReadCount;
  int tagSearchCount;
  int lookupCount;

  /** Runs at the start of {@link #findFloor}, which a real log executes on another thread. */
  Runnable floorSearchHook = () -> {};

  boolean isPruningEnabled = true;

  LongPredicate isUnsaved = postId -> false;

  /** The number of floors that were added as gaps. */
  int gapCount;

  int deferredGapCount;

  /** The number of held messages when the last gap was added. */
  int messageCountAtGap;

  private final ChannelId channel;
  private final MemberId self;
  private final BooleanSupplier isDiskFull;
  private final Executor callbackExecutor;
  final List<VerifiedRange> ranges = new ArrayList<>();
  private final Map<FeedPosition, Message> messages = new LinkedHashMap<>();
  private final Map<MemberId, List<FeedPosition>> heads = new HashMap<>();
  private final HeadIndex headIndex = new HeadIndex();
  private final Map<MemberId, Credential> credentials = new HashMap<>();
  private final Map<FeedPosition, FeedFloor> floors = new LinkedHashMap<>();
  private final Set<FeedPosition> prunedPositions = new HashSet<>();

  /** The floors that were added as excluded, whatever their reason is now. */
  private final Set<FeedPosition> sinceFloors = new HashSet<>();

  private final Map<MemberId, Integer> floorCounts = new HashMap<>();
  private final List<DamagedSpan> damagedSpans = new ArrayList<>();
  private Predicate<FeedFloor> isHiddenFloor = floor -> false;
  private final List<Message> hiddenMessages = new ArrayList<>();
  private byte[] retentionProof = {};
  private MessageHeader newestHeader;
  private long payloadBytes;
  private long floorPosition;

  private static final class Message {
    FeedPosition position;
    FeedPosition previous;
    Hash previousHash;
    Hash hash;
    Post post;
    byte[] signature;
    int rangeIndex;
    boolean isDelivered;
    boolean isHidden;
    boolean isBackfill;

    ConversationPosition getOrder() {
      return ConversationPosition.of(position.author(), position.sequence(), post.header(), hash);
    }
  }

  FakeLog(ChannelId channel, MemberId self, BooleanSupplier isDiskFull, Executor callbackExecutor) {
    this.channel = channel;
    this.self = self;
    this.isDiskFull = isDiskFull;
    this.callbackExecutor = callbackExecutor;
  }

  /** Returns the ids of the posts that have offsets, backfill included, in append order. */
  List<Long> getPostIds() {
    return messages.values().stream()
        .filter(message -> message.isDelivered && !message.isHidden)
        .map(message -> message.post.id())
        .toList();
  }

  /** Returns the ids of the posts that a default stream has. */
  List<Long> getStreamedIds() {
    return messages.values().stream()
        .filter(message -> message.isDelivered && !message.isHidden && !message.isBackfill)
        .map(message -> message.post.id())
        .toList();
  }

  /** Returns the ids of the posts that only a reader of backfill gets. */
  List<Long> getBackfillIds() {
    return messages.values().stream()
        .filter(message -> message.isDelivered && message.isBackfill)
        .map(message -> message.post.id())
        .toList();
  }

  List<VerifiedRange> getRanges() {
    return List.copyOf(ranges);
  }

  @Override
  public long getDamagedFeedLength(MemberId author) {
    return damagedFeedLengths.getOrDefault(author, 0L);
  }

  @Override
  public List<DamagedSpan> getDamagedSpans() {
    return damagedSpans;
  }

  /** Replaces a lost message with {@code floor}. Its predecessor becomes a further head. */
  void replaceLostMessage(FeedFloor floor) {
    FeedPosition position = floor.getPosition();
    MemberId author = position.author();
    damagedSpans.add(new DamagedSpan(author, position.sequence(), position.sequence()));
    damagedFeedLengths.put(author, getHeads(author).get(0).sequence());
    FeedPosition previous = messages.remove(position).previous;
    addFloor(floor, false);
    updateHeads(author, list -> list.add(previous));
  }

  /** Loses the message at {@code head}, which must be the only one of its branch. */
  void loseMessage(FeedPosition head) {
    damagedSpans.add(new DamagedSpan(head.author(), head.sequence(), head.sequence()));
    damagedFeedLengths.put(head.author(), head.sequence());
    messages.remove(head);
    updateHeads(head.author(), list -> list.remove(head));
  }

  void truncateRanges(int rangeCount) {
    List<VerifiedRange> kept = List.copyOf(ranges.subList(0, rangeCount));
    ranges.clear();
    messages.clear();
    getHeads().forEach(headIndex::removeItem);
    heads.clear();
    credentials.keySet().removeIf(author -> getFloors(author).isEmpty());
    newestHeader = null;
    payloadBytes = 0;
    kept.forEach(this::appendRange);
  }

  @Override
  public List<FeedPosition> getHeads(long fromAuthor, long toAuthor) {
    return headIndex.getItems(fromAuthor, toAuthor);
  }

  @Override
  public List<FeedPosition> getHeads(MemberId author) {
    return List.copyOf(heads.getOrDefault(author, List.of()));
  }

  @Override
  public List<FeedPosition> getSupersededHeads() {
    Set<FeedPosition> ends = new LinkedHashSet<>(messages.keySet());
    messages.values().forEach(message -> ends.remove(message.previous));
    getHeads().forEach(ends::remove);
    return List.copyOf(ends);
  }

  @Override
  public SetSummary summarizeHeads(long fromAuthor, long toAuthor) {
    return headIndex.summarizeItems(fromAuthor, toAuthor);
  }

  @Override
  public Hash getHeadHash(FeedPosition head) {
    return messages.get(head).hash;
  }

  @Override
  public boolean contains(FeedPosition position) {
    lookupCount++;
    return messages.containsKey(position);
  }

  @Override
  public Credential getCredential(MemberId author) {
    return credentials.get(author);
  }

  @Override
  public long getMaxTimestamp(MemberId author) {
    return Stream.concat(
            getHeads(author).stream().map(head -> toFloor(messages.get(head))),
            getFloors(author).stream())
        .mapToLong(FeedFloor::timestampMillis)
        .max()
        .orElse(Long.MAX_VALUE);
  }

  @Override
  public MessageHeader getNewestHeader() {
    return newestHeader;
  }

  @Override
  public long getFirstClock() {
    return messages.isEmpty() || !prunedPositions.isEmpty()
        ? 0
        : messages.values().iterator().next().getOrder().clock();
  }

  @Override
  public AppendResult appendRange(VerifiedRange verified) {
    MessageRange range = verified.range();
    MemberId author = range.author();
    List<Message> newMessages = new ArrayList<>();
    for (int index = 0; index < range.posts().size(); index++) {
      Message message = new Message();
      message.hash = verified.hashes().get(index);
      message.previousHash = index == 0 ? range.previousHash() : verified.hashes().get(index - 1);
      message.position = new FeedPosition(author, range.firstSequence() + index, message.hash);
      message.previous =
          new FeedPosition(author, range.firstSequence() + index - 1, message.previousHash);
      message.post = range.posts().get(index);
      message.rangeIndex = ranges.size();
      message.isDelivered = !prunedPositions.contains(message.position);
      message.isBackfill = isBackfill(message);
      message.isHidden =
          getFloors(author).stream()
              .anyMatch(
                  floor ->
                      message.position.sequence() <= floor.sequence() && isHiddenFloor.test(floor));
      if (floors.containsKey(message.position)
          && (prunedPositions.contains(message.position)
              || !isAttachable((newMessages.isEmpty() ? message : newMessages.get(0)).previous))) {
        newMessages.clear();
      } else if (!contains(message.position)) {
        newMessages.add(message);
      }
    }
    if (newMessages.isEmpty()) {
      return AppendResult.DUPLICATE;
    }
    FeedPosition previous = newMessages.get(0).previous;
    if (!isAttachable(previous) || !hasDependencies(author, newMessages.get(0).post)) {
      return AppendResult.MISSING_PREDECESSOR;
    }
    if (!canAddBranch(author) && !getHeads(author).contains(previous)) {
      return AppendResult.TOO_MANY_BRANCHES;
    }
    requireSpace();
    ranges.add(verified);
    credentials.putIfAbsent(author, range.credential());
    newMessages.forEach(this::addMessage);
    messages.get(verified.getEnd()).signature = range.signature();
    return AppendResult.APPENDED;
  }

  @Override
  public void setHiddenFloorTest(Predicate<FeedFloor> isHiddenFloor) {
    this.isHiddenFloor = isHiddenFloor;
  }

  @Override
  public boolean hasHiddenMessages(long sinceMillis) {
    return hiddenMessages.stream()
        .anyMatch(message -> message.getOrder().timestampMillis() >= sinceMillis);
  }

  @Override
  public boolean deliverHiddenMessages(long sinceMillis) {
    if (!hasHiddenMessages(sinceMillis)) {
      return false;
    }
    Message message = hiddenMessages.remove(0);
    message.isHidden = false;
    messages.put(message.position, messages.remove(message.position));
    return true;
  }

  @Override
  public boolean hasHeldMessages(MemberId author) {
    return Stream.concat(messages.keySet().stream(), prunedPositions.stream())
        .anyMatch(position -> position.author().equals(author));
  }

  @Override
  public int countBranches(MemberId author) {
    return Math.max(
        getHeads(author).size(), floorCounts.getOrDefault(author, getFloors(author).size()));
  }

  @Override
  public PrefixIndex<FeedPosition> getFloorEnds() {
    Map<MemberId, FeedPosition> ends = new HashMap<>();
    for (FeedPosition floor : floors.keySet()) {
      if (getHeads(floor.author()).stream().allMatch(head -> head.sequence() < floor.sequence())) {
        ends.merge(
            floor.author(),
            floor,
            (left, right) -> left.sequence() < right.sequence() ? right : left);
      }
    }
    HeadIndex index = new HeadIndex();
    ends.values().forEach(index::addItem);
    return index;
  }

  @Override
  public List<FeedFloor> getOpenFloors() {
    return floors.values().stream()
        .filter(floor -> !prunedPositions.contains(floor.getPosition()))
        .toList();
  }

  @Override
  public TombstoneResult findTombstone(FeedPosition position, long contentHash) {
    if (prunedPositions.contains(position)) {
      return TombstoneResult.PRUNED;
    }
    return floorCounts.containsKey(position.author())
        ? TombstoneResult.UNKNOWN
        : TombstoneResult.NEVER_HELD;
  }

  @Override
  public long getLastOffset() {
    return (long) messages.size() + prunedPositions.size() + gapCount;
  }

  @Override
  public void storeRetentionProof(byte[] proof) {
    retentionProof = proof;
  }

  @Override
  public byte[] getRetentionProof() {
    return retentionProof;
  }

  @Override
  public MessageRange readRange(
      FeedPosition head, long firstSequence, long lastSequence, int maxPayloadBytes) {
    ArrayDeque<Message> chain = getChain(head, firstSequence);
    if (chain.isEmpty() || chain.getFirst().position.sequence() != firstSequence) {
      return null;
    }
    List<Post> posts = new ArrayList<>();
    Message end = null;
    int byteCount = 0;
    int headerBytes = 0;
    for (Message message : chain) {
      byteCount += message.post.payload().remaining();
      headerBytes += message.post.getHeaderBytes();
      boolean isBeyondLimits =
          message.position.sequence() > lastSequence
              || byteCount > maxPayloadBytes
              || headerBytes > MessageRange.MAX_HEADER_BYTES
              || message.post.hasDependencyIn(channel)
              || posts.size() == MessageRange.MAX_MESSAGE_COUNT;
      if (end != null && isBeyondLimits) {
        break;
      }
      posts.add(message.post);
      end = message.signature != null ? message : end;
    }
    if (end == null) {
      // The head is inside an appended range, whose end has the next signature.
      return readRange(
          ranges.get(chain.getLast().rangeIndex).getEnd(),
          firstSequence,
          lastSequence,
          maxPayloadBytes);
    }
    return new MessageRange(
        head.author(),
        firstSequence,
        chain.getFirst().previousHash,
        contains(chain.getFirst().previous) ? null : credentials.get(head.author()),
        posts.subList(0, (int) (end.position.sequence() - firstSequence + 1)),
        end.signature);
  }

  @Override
  public void readRanges(
      List<RangeQuery> queries, int maxPayloadBytes, Consumer<List<RangeResult>> callback) {
    rangeReadCount++;
    List<RangeResult> results =
        RangeResult.collectResults(queries, maxPayloadBytes, this::readFirstRange);
    callbackExecutor.execute(() -> callback.accept(results));
  }

  @Override
  public Map<MemberId, Long> getDamagedFeedLengths() {
    return damagedFeedLengths;
  }

  @Override
  public FeedPosition findOwnPost(long postId) {
    return messages.values().stream()
        .filter(message -> message.post.id() == postId && message.position.author().equals(self))
        .map(message -> message.position)
        .reduce((earlier, later) -> later)
        .orElse(null);
  }

  @Override
  public FeedPosition findMessage(MemberId author, long minSequence, int tag) {
    tagSearchCount++;
    return messages.values().stream()
        .filter(message -> message.post.getTag() == tag)
        .map(message -> message.position)
        .filter(position -> position.author().equals(author) && position.sequence() >= minSequence)
        .min(Comparator.comparingLong(FeedPosition::sequence))
        .orElse(null);
  }

  @Override
  public void findNewestMessages(
      ConversationPosition before,
      int maxCount,
      long maxBytes,
      Consumer<List<FeedPosition>> callback) {
    List<Message> newest =
        messages.values().stream()
            .filter(message -> before == null || message.getOrder().compareTo(before) < 0)
            .sorted(Comparator.comparing(Message::getOrder).reversed())
            .limit(maxCount)
            .toList();
    List<FeedPosition> positions = new ArrayList<>();
    long byteCount = 0;
    for (int index = 0; index < newest.size() && byteCount < maxBytes; index++) {
      positions.add(newest.get(index).position);
      byteCount += newest.get(index).post.getMaxMessageBytes();
    }
    callbackExecutor.execute(() -> callback.accept(positions));
  }

  @Override
  public List<FeedFloor> getFloors(MemberId author) {
    return floors.values().stream()
        .filter(floor -> floor.getPosition().author().equals(author))
        .toList();
  }

  @Override
  public boolean addFloor(FeedFloor floor, boolean isGap, boolean isGapDeferred) {
    FeedPosition position = floor.getPosition();
    if (!canAddBranch(position.author())) {
      return false;
    }
    FeedFloor previous = floors.get(position);
    if (!contains(position)
        && (previous == null
            || (previous.reason() != floor.reason() && !prunedPositions.contains(position)))) {
      requireSpace();
      floors.put(position, floor);
      if (previous == null && !floor.isPruned()) {
        sinceFloors.add(position);
      }
      floorCounts.merge(position.author(), previous == null ? 1 : 0, Integer::sum);
      gapCount += isGap ? 1 : 0;
      deferredGapCount += isGapDeferred ? 1 : 0;
      messageCountAtGap = isGap ? messages.size() : messageCountAtGap;
      credentials.put(position.author(), floor.credential());
      updateHeads(
          position.author(),
          list -> list.removeIf(head -> floor.isPruned() && head.sequence() < floor.sequence()));
    }
    return true;
  }

  @Override
  public FeedFloor findChainFloor(FeedPosition position) {
    return contains(position) ? floors.get(getChain(position, 1).getFirst().previous) : null;
  }

  @Override
  public void findFloor(
      FeedPosition head, long sinceMillis, long endPosition, Consumer<FeedFloor> callback) {
    floorSearchHook.run();
    ArrayDeque<Message> chain = getChain(head, 1);
    FeedFloor floor =
        chain.stream()
            .takeWhile(message -> message.rangeIndex < endPosition)
            .takeWhile(message -> message.post.header() != null || sinceMillis == Long.MAX_VALUE)
            .takeWhile(message -> message.getOrder().timestampMillis() < sinceMillis)
            .reduce((earlier, later) -> later)
            .map(message -> toFloor(message).withReason(FeedFloor.Reason.EXCLUDED))
            .orElse(chain.isEmpty() ? null : floors.get(chain.getFirst().previous));
    callbackExecutor.execute(() -> callback.accept(floor));
  }

  @Override
  public long getFloorPosition() {
    return floorPosition;
  }

  @Override
  public long getAppendPosition() {
    return ranges.size();
  }

  @Override
  public int hashMessagesBefore(long position) {
    int count = (int) Math.min(position, ranges.size());
    return count == 0 ? 0 : ranges.get(count - 1).getEnd().hashCode();
  }

  @Override
  public void pruneBefore(long position) {
    for (Message message : List.copyOf(messages.values())) {
      if (message.position.author().equals(self) && isUnsaved.test(message.post.id())) {
        return;
      }
      if (isPruningEnabled && message.rangeIndex < position) {
        messages.remove(message.position);
        payloadBytes -= message.post.payload().remaining();
        prunedPositions.add(message.position);
        floorPosition = Math.max(floorPosition, message.rangeIndex + 1L);
        floors.remove(message.previous);
        floors.put(message.position, toFloor(message).withReason(FeedFloor.Reason.PRUNED));
        updateHeads(message.position.author(), list -> list.remove(message.position));
      }
    }
  }

  @Override
  public void evictMessages(long maxBytes) {
    for (int position = 1; position <= ranges.size() && payloadBytes > maxBytes; position++) {
      pruneBefore(position);
    }
  }

  @Override
  public long getMessageCount() {
    return messages.size();
  }

  @Override
  public long getPayloadBytes() {
    return payloadBytes;
  }

  private boolean isAttachable(FeedPosition previous) {
    return previous.sequence() == 0 || contains(previous) || floors.containsKey(previous);
  }

  private boolean isBackfill(Message message) {
    MemberId author = message.position.author();
    ConversationPosition order = message.getOrder();
    return findTombstone(message.position, 0) == TombstoneResult.UNKNOWN
        && getFloors(author).stream()
            .filter(
                floor ->
                    message.position.sequence() < floor.sequence()
                        || message.position.equals(floor.getPosition()))
            .filter(floor -> floor.coversTimes(order.clock(), order.timestampMillis()))
            .min(Comparator.comparingLong(FeedFloor::sequence))
            .filter(floor -> !sinceFloors.contains(floor.getPosition()))
            .filter(
                floor ->
                    prunedPositions.contains(floor.getPosition())
                        || getHeads(author).stream()
                            .anyMatch(head -> head.sequence() > floor.sequence()))
            .isPresent();
  }

  private void addMessage(Message message) {
    messages.put(message.position, message);
    if (message.isHidden) {
      hiddenMessages.add(message);
    }
    payloadBytes += message.post.payload().remaining();
    MessageHeader header = message.post.header();
    if (header != null && (newestHeader == null || header.clock() > newestHeader.clock())) {
      newestHeader = header;
    }
    boolean hasSuccessor =
        floors.remove(message.position) != null
            && messages.values().stream()
                .anyMatch(other -> other.previous.equals(message.position));
    updateHeads(
        message.position.author(),
        list -> {
          int index = list.indexOf(message.previous);
          list.remove(message.previous);
          if (!hasSuccessor) {
            list.add(index < 0 ? list.size() : index, message.position);
          }
        });
  }

  private void updateHeads(MemberId author, Consumer<List<FeedPosition>> update) {
    List<FeedPosition> feedHeads = heads.computeIfAbsent(author, unused -> new ArrayList<>());
    feedHeads.forEach(headIndex::removeItem);
    update.accept(feedHeads);
    feedHeads.forEach(headIndex::addItem);
  }

  private boolean hasDependencies(MemberId author, Post post) {
    return !post.hasDependencyIn(channel)
        || post.header().dependencies().stream()
            .filter(dependency -> dependency.channel().equals(channel))
            .allMatch(
                dependency ->
                    findMessage(author, dependency.sequence(), dependency.tag()) != null
                        || isBelowFloor(
                            new FeedPosition(author, dependency.sequence(), Hash.ZERO)));
  }

  private RangeResult readFirstRange(RangeQuery query) {
    FeedPosition head = query.head();
    MessageRange range =
        readRange(
            head, query.firstSequence(), query.lastSequence(), MessageRange.MAX_PAYLOAD_BYTES);
    if (range != null) {
      return isReadFailing
          ? new RangeResult(ReadStatus.RETRY, List.of())
          : new RangeResult(ReadStatus.OK, List.of(range));
    }
    boolean isPruned =
        isBelowFloor(
            contains(head)
                ? new FeedPosition(head.author(), query.firstSequence(), Hash.ZERO)
                : head);
    return new RangeResult(isPruned ? ReadStatus.PRUNED : ReadStatus.NOT_FOUND, List.of());
  }

  private ArrayDeque<Message> getChain(FeedPosition head, long firstSequence) {
    ArrayDeque<Message> chain = new ArrayDeque<>();
    for (Message message = messages.get(head);
        message != null && message.position.sequence() >= firstSequence;
        message = messages.get(message.previous)) {
      chain.addFirst(message);
    }
    return chain;
  }

  private FeedFloor toFloor(Message message) {
    FeedPosition position = message.position;
    return new FeedFloor(
        credentials.get(position.author()),
        position.sequence(),
        message.hash,
        message.getOrder().clock(),
        message.getOrder().timestampMillis());
  }

  private void requireSpace() {
    if (isDiskFull.getAsBoolean()) {
      throw new StoreException("the disk is full", true, null);
    }
  }
}
