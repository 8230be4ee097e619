package io.balticrelay.testbed.simulator.disk;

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
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.RangeQuery;
import io.balticrelay.protocol.port.RangeResult;
import io.balticrelay.protocol.port.ReadStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The contents of one device's log of a channel, and the queries on them: its heads in the shared
 * archive, and a few bits for each message.
 */
abstract class ReadableLog implements ChannelLog {
  final ChannelArchive archive;

  final MemberId owner;

  private final Executor callbackExecutor;

  HeadTable heads = new HeadTable();

  /** Built on first use, since most simulated devices are offline. */
  private @Nullable HeadIndex headIndex;

  /** Null after a change of a feed with floors. */
  private @Nullable HeadIndex floorEnds;

  @Nullable MessageHeader newestHeader;

  long messageCount;

  long payloadBytes;

  /** The messages that were appended inside a range, and so without their signature. */
  BitSet unsignedMessages = new BitSet(0);

  /** The floors of each feed that has ever had one. Other feeds hold all that leads to a head. */
  final Map<Feed, List<StoredMessage>> floors = new HashMap<>();

  // These cover only the feeds in floors.
  BitSet heldMessages = new BitSet(0);
  BitSet prunedMessages = new BitSet(0);

  /** The reasons of the floors that {@link #addFloor} has added. */
  final Map<StoredMessage, FeedFloor.Reason> floorReasons = new HashMap<>();

  ReadableLog(ChannelArchive archive, MemberId owner, Executor callbackExecutor) {
    this.archive = archive;
    this.owner = owner;
    this.callbackExecutor = callbackExecutor;
  }

  @Override
  public List<FeedPosition> getHeads(long fromAuthor, long toAuthor) {
    return getHeadIndex().getItems(fromAuthor, toAuthor);
  }

  @Override
  public List<FeedPosition> getHeads(MemberId author) {
    List<StoredMessage> feedHeads = getFeedHeads(author);
    return feedHeads.size() == 1
        ? List.of(feedHeads.get(0).position)
        : feedHeads.stream().map(StoredMessage::getPosition).toList();
  }

  @Override
  public SetSummary summarizeHeads(long fromAuthor, long toAuthor) {
    return getHeadIndex().summarizeItems(fromAuthor, toAuthor);
  }

  @Override
  public Hash getHeadHash(FeedPosition head) {
    StoredMessage message = findHeldMessage(head);
    if (message == null || !getFeedHeads(head.author()).contains(message)) {
      throw new IllegalArgumentException("head is not in the vector: " + head);
    }
    return message.hash;
  }

  @Override
  public boolean contains(FeedPosition position) {
    return findHeldMessage(position) != null;
  }

  @Override
  public @Nullable Credential getCredential(MemberId author) {
    List<StoredMessage> ends = getHeadsAndFloors(author);
    return ends.isEmpty() ? null : ends.get(0).branch.feed.credential;
  }

  @Override
  public @Nullable MessageHeader getNewestHeader() {
    return newestHeader;
  }

  @Override
  public int countBranches(MemberId author) {
    return getFeedHeads(author).size();
  }

  @Override
  public @Nullable MessageRange readRange(
      FeedPosition head, long firstSequence, long lastSequence, int maxPayloadBytes) {
    StoredMessage headMessage = findHeldMessage(head);
    if (headMessage == null
        || firstSequence < 1
        || firstSequence > head.sequence()
        || !isHeld(headMessage.getAncestor(firstSequence))) {
      return null;
    }
    StoredMessage parent = headMessage.getAncestor(firstSequence).getParent();
    StoredMessage end = findSignedEnd(headMessage, parent, lastSequence, maxPayloadBytes);
    if (end == null) {
      return null;
    }
    Post[] posts = new Post[end.sequence - (int) firstSequence + 1];
    Arrays.setAll(posts, index -> end.getAncestor(firstSequence + index).post);
    return new MessageRange(
        head.author(),
        firstSequence,
        parent == null ? Hash.ZERO : parent.hash,
        parent == null || !isHeld(parent) ? end.branch.feed.credential : null,
        List.of(posts),
        SimulatedAuthenticator.createSignature(end.hash.word0()));
  }

  @Override
  public void readRanges(
      List<RangeQuery> queries, int maxEncodedBytes, Consumer<List<RangeResult>> callback) {
    List<RangeResult> results =
        RangeResult.collectResults(queries, maxEncodedBytes, this::readFirstRange);
    callbackExecutor.execute(() -> callback.accept(results));
  }

  @Override
  public @Nullable FeedPosition findOwnPost(long postId) {
    return getHeadsAndFloors(owner).stream()
        .map(head -> findPost(head, 1, post -> post.id() == postId))
        .filter(Objects::nonNull)
        .max(Comparator.comparingInt(message -> message.sequence))
        .map(StoredMessage::getPosition)
        .orElse(null);
  }

  @Override
  public @Nullable FeedPosition findMessage(MemberId author, long minSequence, int tag) {
    FeedPosition first = null;
    for (StoredMessage end : getHeadsAndFloors(author)) {
      for (long sequence = Math.max(1, minSequence);
          sequence <= end.sequence && (first == null || sequence < first.sequence());
          sequence++) {
        StoredMessage message = end.getAncestor(sequence);
        if (message.post.getTag() == tag && isHeld(message)) {
          first = message.position;
        }
      }
    }
    return first;
  }

  @Override
  public void findNewestMessages(
      @Nullable ConversationPosition before,
      int maxCount,
      long maxBytes,
      Consumer<@Nullable List<FeedPosition>> callback) {
    // Conversation order agrees with the order of each chain, so a merge from the heads suffices.
    TreeMap<ConversationPosition, StoredMessage> candidates = new TreeMap<>();
    for (StoredMessage head : heads.getAllHeads()) {
      candidates.put(head.getConversationPosition(), head);
      if (before == null && candidates.size() > maxCount) {
        candidates.pollFirstEntry();
      }
    }
    List<FeedPosition> positions = new ArrayList<>();
    long byteCount = 0;
    while (positions.size() < maxCount && byteCount < maxBytes && !candidates.isEmpty()) {
      StoredMessage message = candidates.pollLastEntry().getValue();
      if (before == null || message.getConversationPosition().compareTo(before) < 0) {
        positions.add(message.position);
        byteCount += message.post.getMaxMessageBytes();
      }
      StoredMessage parent = message.getParent();
      if (parent != null && isHeld(parent)) {
        candidates.put(parent.getConversationPosition(), parent);
      }
    }
    callbackExecutor.execute(() -> callback.accept(positions));
  }

  @Override
  public List<FeedFloor> getFloors(MemberId author) {
    Feed feed = floors.isEmpty() ? null : archive.findFeed(author);
    return feed == null
        ? List.of()
        : getFloorMessages(feed).stream().map(this::describeFloor).toList();
  }

  @Override
  public List<FeedFloor> getOpenFloors() {
    return floors.values().stream()
        .flatMap(List::stream)
        .filter(floor -> !prunedMessages.get(floor.bitIndex))
        .map(this::describeFloor)
        .sorted(Comparator.comparing(floor -> floor.credential().getMemberId()))
        .toList();
  }

  @Override
  public PrefixIndex<FeedPosition> getFloorEnds() {
    if (floorEnds != null) {
      return floorEnds;
    }
    HeadIndex ends = new HeadIndex();
    floorEnds = ends;
    floors.forEach(
        (feed, feedFloors) ->
            feedFloors.stream()
                .max(Comparator.comparingInt(floor -> floor.sequence))
                .filter(
                    floor ->
                        heads.getHeads(feed.slot).stream()
                            .allMatch(head -> head.sequence < floor.sequence))
                .ifPresent(floor -> ends.addItem(floor.position)));
    return ends;
  }

  @Override
  public TombstoneResult findTombstone(FeedPosition position, long contentHash) {
    Feed feed = archive.findFeed(position.author());
    boolean isPruned =
        feed != null
            && getFloorMessages(feed).stream()
                .filter(floor -> position.sequence() <= floor.sequence)
                .map(floor -> floor.getAncestor(position.sequence()))
                .anyMatch(
                    message ->
                        message.position.equals(position) && prunedMessages.get(message.bitIndex));
    return isPruned ? TombstoneResult.PRUNED : TombstoneResult.UNKNOWN;
  }

  private FeedFloor describeFloor(StoredMessage message) {
    FeedFloor.Reason reason =
        isHeld(message)
            ? FeedFloor.Reason.EXCLUDED
            : prunedMessages.get(message.bitIndex)
                ? FeedFloor.Reason.PRUNED
                : floorReasons.getOrDefault(message, FeedFloor.Reason.UNKNOWN);
    return message.toFloor().withReason(reason);
  }

  @Override
  public @Nullable FeedFloor findChainFloor(FeedPosition position) {
    StoredMessage end = findHeldMessage(position);
    for (int sequence = end == null ? 0 : end.sequence; end != null && sequence > 0; sequence--) {
      if (!isHeld(end.getAncestor(sequence))) {
        return describeFloor(end.getAncestor(sequence));
      }
    }
    return null;
  }

  @Override
  public void findFloor(
      FeedPosition head,
      long sinceMillis,
      long endPosition,
      Consumer<@Nullable FeedFloor> callback) {
    StoredMessage end = findHeldMessage(head);
    StoredMessage floor = null;
    for (int sequence = 1; end != null && sequence <= end.sequence; sequence++) {
      StoredMessage message = end.getAncestor(sequence);
      if (isHeld(message) && message.getConversationPosition().timestampMillis() >= sinceMillis) {
        break;
      }
      floor = message;
    }
    FeedFloor result = floor == null ? null : describeFloor(floor);
    callbackExecutor.execute(() -> callback.accept(result));
  }

  @Override
  public long getMessageCount() {
    return messageCount;
  }

  @Override
  public long getPayloadBytes() {
    return payloadBytes;
  }

  boolean isHeld(StoredMessage message) {
    Feed feed = message.branch.feed;
    if (floors.containsKey(feed)) {
      return heldMessages.get(message.bitIndex);
    }
    for (StoredMessage head : heads.getHeads(feed.slot)) {
      if (head.includesMessage(message)) {
        return true;
      }
    }
    return false;
  }

  void setHeld(StoredMessage message, boolean isHeld) {
    if (floors.containsKey(message.branch.feed)) {
      heldMessages.set(message.bitIndex, isHeld);
    }
    messageCount += isHeld ? 1 : -1;
    payloadBytes += (isHeld ? 1L : -1L) * message.post.payload().remaining();
  }

  void updateNewestHeader(StoredMessage message) {
    MessageHeader header = message.post.header();
    if (header != null && (newestHeader == null || header.clock() > newestHeader.clock())) {
      newestHeader = header;
    }
  }

  List<StoredMessage> getFeedHeads(MemberId author) {
    Feed feed = archive.findFeed(author);
    return feed == null ? List.of() : heads.getHeads(feed.slot);
  }

  List<StoredMessage> getFloorMessages(Feed feed) {
    return floors.getOrDefault(feed, List.of());
  }

  /** Returns messages whose chains include all held messages of the feed. */
  List<StoredMessage> getHeadsAndFloors(MemberId author) {
    Feed feed = floors.isEmpty() ? null : archive.findFeed(author);
    return feed == null
        ? getFeedHeads(author)
        : Stream.concat(getFeedHeads(author).stream(), getFloorMessages(feed).stream()).toList();
  }

  void setHeads(Feed feed, List<StoredMessage> feedHeads) {
    floorEnds = floors.isEmpty() ? floorEnds : null;
    HeadIndex index = headIndex;
    if (index != null) {
      heads.getHeads(feed.slot).forEach(head -> index.removeItem(head.position));
      feedHeads.forEach(head -> index.addItem(head.position));
    }
    heads.setHeads(feed.slot, archive.getFeedCount(), feedHeads);
  }

  @Nullable StoredMessage findPost(StoredMessage head, int firstSequence, Predicate<Post> isMatch) {
    for (int sequence = head.sequence; sequence >= firstSequence; sequence--) {
      StoredMessage message = head.getAncestor(sequence);
      if (isMatch.test(message.post) && isHeld(message)) {
        return message;
      }
    }
    return null;
  }

  static int getNextSequence(@Nullable StoredMessage message) {
    return message == null ? 1 : message.sequence + 1;
  }

  private RangeResult readFirstRange(RangeQuery query) {
    FeedPosition head = query.head();
    MessageRange range =
        readRange(
            head, query.firstSequence(), query.lastSequence(), MessageRange.MAX_PAYLOAD_BYTES);
    if (range != null) {
      return new RangeResult(ReadStatus.OK, List.of(range));
    }
    boolean isPruned =
        isBelowFloor(
            contains(head)
                ? new FeedPosition(head.author(), query.firstSequence(), Hash.ZERO)
                : head);
    return new RangeResult(isPruned ? ReadStatus.PRUNED : ReadStatus.NOT_FOUND, List.of());
  }

  private @Nullable StoredMessage findSignedEnd(
      StoredMessage head, @Nullable StoredMessage parent, long lastSequence, int maxPayloadBytes) {
    int firstSequence = getNextSequence(parent);
    long sequenceLimit =
        Math.min(lastSequence, firstSequence + MessageRange.MAX_MESSAGE_COUNT - 1L);
    long byteLimit =
        (parent == null ? 0 : parent.prefixPayloadBytes)
            + Math.min(maxPayloadBytes, MessageRange.MAX_PAYLOAD_BYTES);
    int headerBytes = 0;
    StoredMessage end = null;
    for (int sequence = firstSequence; sequence <= head.sequence; sequence++) {
      StoredMessage message = head.getAncestor(sequence);
      headerBytes += message.post.getHeaderBytes();
      if (end != null
          && (sequence > sequenceLimit
              || message.prefixPayloadBytes > byteLimit
              || headerBytes > MessageRange.MAX_HEADER_BYTES
              || message.post.hasDependencyIn(archive.getChannel())
              || (!floors.isEmpty() && !isHeld(message)))) {
        return end;
      }
      if (!unsignedMessages.get(message.bitIndex)) {
        end = message;
      }
    }
    if (end == null) {
      // The head is inside an appended range, whose end has the next signature.
      for (StoredMessage descendant : getHeadsAndFloors(head.position.author())) {
        if (end == null && descendant != head && descendant.includesMessage(head)) {
          end = findSignedEnd(descendant, parent, lastSequence, maxPayloadBytes);
        }
      }
    }
    return end;
  }

  private HeadIndex getHeadIndex() {
    if (headIndex == null) {
      headIndex = new HeadIndex();
      for (StoredMessage head : heads.getAllHeads()) {
        headIndex.addItem(head.position);
      }
    }
    return headIndex;
  }

  private @Nullable StoredMessage findHeldMessage(FeedPosition position) {
    for (StoredMessage end : getHeadsAndFloors(position.author())) {
      if (position.sequence() >= 1 && position.sequence() <= end.sequence) {
        StoredMessage message = end.getAncestor(position.sequence());
        if (message.position.equals(position) && (floors.isEmpty() || isHeld(message))) {
          return message;
        }
      }
    }
    return null;
  }
}
