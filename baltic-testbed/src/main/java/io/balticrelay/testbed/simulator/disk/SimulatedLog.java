package io.balticrelay.testbed.simulator.disk;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.ConversationPosition;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.HeadIndex;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.SetSummary;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.RangeQuery;
import io.balticrelay.protocol.port.RangeResult;
import io.balticrelay.protocol.port.ReadStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One device's log of a channel: its heads in the shared archive, and a few bits for each message.
 */
final class SimulatedLog implements ChannelLog {
  private final ChannelArchive archive;
  private final MemberId owner;
  private final WriteCache writeCache;
  private final DeliveryListener listener;
  private final Executor callbackExecutor;
  private HeadTable heads = new HeadTable();

  /** Built on first use, since most simulated devices are offline. */
  private @Nullable HeadIndex headIndex;

  private @Nullable MessageHeader newestHeader;
  private long messageCount;
  private long payloadBytes;

  /** The messages that were appended inside a range, and so without their signature. */
  private BitSet unsignedMessages = new BitSet(0);

  /** The messages that were lost through damage after their delivery. */
  private final List<StoredMessage> damagedMessages = new ArrayList<>();

  /** The floors of each feed that has ever had one. Other feeds hold all that leads to a head. */
  private final Map<Feed, List<StoredMessage>> floors = new HashMap<>();

  // These two cover only the feeds in floors.
  private BitSet heldMessages = new BitSet(0);
  private BitSet prunedMessages = new BitSet(0);

  // A position counts the preloaded messages, and then the appends.
  private int preloadedCount;
  private final List<StoredMessage> appendedEnds = new ArrayList<>();
  private int syncedAppendCount;
  private int prunedPosition;

  SimulatedLog(
      ChannelArchive archive,
      MemberId owner,
      WriteCache writeCache,
      DeliveryListener listener,
      Executor callbackExecutor) {
    this.archive = archive;
    this.owner = owner;
    this.writeCache = writeCache;
    this.listener = listener;
    this.callbackExecutor = callbackExecutor;
  }

  /** Copies the durable contents of {@code source}. */
  void copyFrom(SimulatedLog source) {
    heads = source.heads.copyTable();
    newestHeader = source.newestHeader;
    messageCount = source.messageCount;
    payloadBytes = source.payloadBytes;
    unsignedMessages = (BitSet) source.unsignedMessages.clone();
    damagedMessages.addAll(source.damagedMessages);
    floors.putAll(source.floors);
    heldMessages = (BitSet) source.heldMessages.clone();
    prunedMessages = (BitSet) source.prunedMessages.clone();
    preloadedCount = source.preloadedCount;
    appendedEnds.addAll(source.appendedEnds);
    syncedAppendCount = source.syncedAppendCount;
    prunedPosition = source.prunedPosition;
    for (Iterator<WriteCache.Write> writes = source.writeCache.iterateBackwards();
        writes.hasNext(); ) {
      if (writes.next() instanceof FeedWrite write && write.getFile() == source) {
        undoWrite(write);
      }
    }
  }

  /** Stores the first {@code count} history messages as durable and already delivered. */
  void preloadHistory(int count) {
    heads = archive.computeHistoryHeads(count);
    preloadedCount = count;
    messageCount = count;
    for (StoredMessage head : heads.getAllHeads()) {
      payloadBytes += head.prefixPayloadBytes;
      updateNewestHeader(head);
    }
  }

  /** Loses a random suffix of a random feed. The log must have no unsynced writes. */
  boolean damageFeed(Random random) {
    List<StoredMessage> allHeads = heads.getAllHeads();
    if (allHeads.isEmpty()) {
      return false;
    }
    StoredMessage head = allHeads.get(random.nextInt(allHeads.size()));
    if (floors.containsKey(head.branch.feed)) {
      return false;
    }
    List<StoredMessage> remaining = new ArrayList<>(heads.getHeads(head.branch.feed.slot));
    remaining.remove(head);
    StoredMessage kept = head.getAncestor(1 + random.nextInt(head.sequence)).getParent();
    // Only a signed message can end a chain, and no other branch loses its prefix.
    while (kept != null && unsignedMessages.get(kept.bitIndex)) {
      kept = kept.getParent();
    }
    if (kept != null && HeadTable.findLastHeld(remaining, kept) != kept) {
      remaining.add(kept);
    }
    StoredMessage lastHeld = HeadTable.findLastHeld(remaining, head);
    for (int sequence = getNextSequence(lastHeld); sequence <= head.sequence; sequence++) {
      damagedMessages.add(head.getAncestor(sequence));
      setHeld(head.getAncestor(sequence), false);
    }
    setHeads(head.branch.feed, List.copyOf(remaining));
    return true;
  }

  boolean hasFiles() {
    return getAppendPosition() > 0 || !floors.isEmpty();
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
  public AppendResult appendRange(VerifiedRange verified) {
    MessageRange range = verified.range();
    Feed feed = Objects.requireNonNull(archive.findFeed(range.author()), "unregistered author");
    // The index of the first message that is neither held nor pruned.
    int firstIndex = 0;
    while (firstIndex < range.posts().size()) {
      StoredMessage message =
          feed.findMessage(range.firstSequence() + firstIndex, verified.hashes().get(firstIndex));
      if (message == null || !(isHeld(message) || prunedMessages.get(message.bitIndex))) {
        break;
      }
      firstIndex++;
    }
    if (firstIndex == range.posts().size()) {
      return AppendResult.DUPLICATE;
    }
    StoredMessage parent = null;
    if (range.firstSequence() + firstIndex > 1) {
      Hash previousHash =
          firstIndex == 0 ? range.previousHash() : verified.hashes().get(firstIndex - 1);
      parent = feed.findMessage(range.firstSequence() + firstIndex - 1, previousHash);
      if (parent == null || !(isHeld(parent) || getFloorMessages(feed).contains(parent))) {
        return AppendResult.MISSING_PREDECESSOR;
      }
    }
    if (!hasDependencies(range.author(), range.posts().get(firstIndex).header())) {
      return AppendResult.MISSING_PREDECESSOR;
    }
    if (!canAddBranch(range.author())
        && (parent == null || !getHeadsAndFloors(range.author()).contains(parent))) {
      return AppendResult.TOO_MANY_BRANCHES;
    }
    writeCache.requireSpace();
    FeedWrite write = new FeedWrite(feed);
    StoredMessage last = parent;
    for (int index = firstIndex; index < range.posts().size(); index++) {
      Hash hash = verified.hashes().get(index);
      StoredMessage known = feed.findMessage(range.firstSequence() + index, hash);
      if (known == null && !range.author().equals(owner)) {
        throw new IllegalStateException("its author has never stored " + verified.getEnd());
      }
      last = known != null ? known : feed.addMessage(last, range.posts().get(index), hash);
      if (!isHeld(last) && !prunedMessages.get(last.bitIndex)) {
        write.messages.add(last);
      }
    }
    addMessages(feed, parent, write.messages);
    writeCache.add(write);
    return AppendResult.APPENDED;
  }

  @Override
  public boolean canAddBranch(MemberId author) {
    return getFeedHeads(author).size() < MAX_BRANCH_COUNT;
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
      List<RangeQuery> queries, int maxPayloadBytes, Consumer<List<RangeResult>> callback) {
    List<RangeResult> results =
        RangeResult.collectResults(queries, maxPayloadBytes, this::readFirstRange);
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
  public void findNewestMessages(int maxCount, Consumer<List<FeedPosition>> callback) {
    // Conversation order agrees with the order of each chain, so a merge from the heads suffices.
    TreeMap<ConversationPosition, StoredMessage> candidates = new TreeMap<>();
    for (StoredMessage head : heads.getAllHeads()) {
      candidates.put(head.getConversationPosition(), head);
      if (candidates.size() > maxCount) {
        candidates.pollFirstEntry();
      }
    }
    List<FeedPosition> positions = new ArrayList<>();
    while (positions.size() < maxCount && !candidates.isEmpty()) {
      StoredMessage message = candidates.pollLastEntry().getValue();
      positions.add(message.position);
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
        : getFloorMessages(feed).stream().map(StoredMessage::toFloor).toList();
  }

  @Override
  public boolean addFloor(FeedFloor floor, boolean isGap) {
    Feed feed = archive.findFeed(floor.credential().getMemberId());
    StoredMessage message = feed == null ? null : feed.findMessage(floor.sequence(), floor.hash());
    if (feed == null || message == null || !canAddBranch(feed.getAuthor())) {
      return false; // The archive cannot represent a message that its author has never stored.
    }
    if (!isHeld(message) && !getFloorMessages(feed).contains(message)) {
      writeCache.requireSpace();
      trackHeldMessages(feed);
      writeCache.add(new FeedWrite(feed));
      updateFloors(feed, other -> false, message);
      setHeads(
          feed,
          heads.getHeads(feed.slot).stream()
              .filter(head -> head.sequence >= message.sequence)
              .toList());
    }
    return true;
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
    FeedFloor result = floor == null ? null : floor.toFloor();
    callbackExecutor.execute(() -> callback.accept(result));
  }

  @Override
  public long getAppendPosition() {
    return (long) preloadedCount + appendedEnds.size();
  }

  @Override
  public void pruneBefore(long position) {
    for (;
        prunedPosition < Math.min(position, preloadedCount + syncedAppendCount);
        prunedPosition++) {
      StoredMessage end =
          prunedPosition < preloadedCount
              ? archive.getHistory().get(prunedPosition)
              : appendedEnds.get(prunedPosition - preloadedCount);
      if (isHeld(end)) {
        pruneAppend(end);
      }
    }
  }

  @Override
  public long getMessageCount() {
    return messageCount;
  }

  @Override
  public long getPayloadBytes() {
    return payloadBytes;
  }

  private void addMessages(
      Feed feed, @Nullable StoredMessage parent, List<StoredMessage> messages) {
    StoredMessage last = messages.get(messages.size() - 1);
    for (StoredMessage message : messages) {
      unsignedMessages.set(message.bitIndex, message != last);
      setHeld(message, true);
      updateNewestHeader(message);
    }
    appendedEnds.add(last);
    List<StoredMessage> newHeads = new ArrayList<>(heads.getHeads(feed.slot));
    newHeads.replaceAll(
        head ->
            head.sequence >= getNextSequence(parent) - 1 && last.includesMessage(head)
                ? last
                : head);
    if (!newHeads.contains(last)) {
      newHeads.add(last);
    }
    if (floors.containsKey(feed)) {
      floors.put(feed, getFloorMessages(feed).stream().filter(floor -> !isHeld(floor)).toList());
      boolean hasSuccessor =
          newHeads.stream()
              .anyMatch(
                  head ->
                      head != last
                          && head.includesMessage(last)
                          && isHeld(head.getAncestor(last.sequence + 1L)));
      newHeads =
          newHeads.stream().distinct().filter(head -> head != last || !hasSuccessor).toList();
    }
    setHeads(feed, List.copyOf(newHeads));
  }

  /** Prunes the messages from the previous signed one to {@code end}. */
  private void pruneAppend(StoredMessage end) {
    Feed feed = end.branch.feed;
    trackHeldMessages(feed);
    StoredMessage message = end;
    do {
      setHeld(message, false);
      prunedMessages.set(message.bitIndex);
      message = message.getParent();
    } while (message != null && isHeld(message) && unsignedMessages.get(message.bitIndex));
    StoredMessage previous = message;
    updateFloors(feed, floor -> floor == previous, end);
    setHeads(feed, heads.getHeads(feed.slot).stream().filter(this::isHeld).toList());
  }

  private void updateFloors(Feed feed, Predicate<StoredMessage> isRemoved, StoredMessage added) {
    List<StoredMessage> updated = new ArrayList<>(getFloorMessages(feed));
    updated.removeIf(isRemoved);
    updated.add(added);
    floors.put(feed, updated);
  }

  private void trackHeldMessages(Feed feed) {
    if (floors.putIfAbsent(feed, List.of()) == null) {
      for (StoredMessage head : heads.getHeads(feed.slot)) {
        for (int sequence = 1; sequence <= head.sequence; sequence++) {
          heldMessages.set(head.getAncestor(sequence).bitIndex);
        }
      }
    }
  }

  private boolean isHeld(StoredMessage message) {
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

  private void setHeld(StoredMessage message, boolean isHeld) {
    if (floors.containsKey(message.branch.feed)) {
      heldMessages.set(message.bitIndex, isHeld);
    }
    messageCount += isHeld ? 1 : -1;
    payloadBytes += (isHeld ? 1L : -1L) * message.post.payload().remaining();
  }

  private void updateNewestHeader(StoredMessage message) {
    MessageHeader header = message.post.header();
    if (header != null && (newestHeader == null || header.clock() > newestHeader.clock())) {
      newestHeader = header;
    }
  }

  private boolean hasDependencies(MemberId author, @Nullable MessageHeader header) {
    for (Dependency dependency : header == null ? List.<Dependency>of() : header.dependencies()) {
      if (dependency.channel().equals(archive.getChannel())
          && findMessage(author, dependency.sequence(), dependency.tag()) == null
          && !isBelowFloor(new FeedPosition(author, dependency.sequence(), Hash.ZERO))) {
        return false;
      }
    }
    return true;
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

  private List<StoredMessage> getFeedHeads(MemberId author) {
    Feed feed = archive.findFeed(author);
    return feed == null ? List.of() : heads.getHeads(feed.slot);
  }

  private List<StoredMessage> getFloorMessages(Feed feed) {
    return floors.getOrDefault(feed, List.of());
  }

  /** Returns messages whose chains include all held messages of the feed. */
  private List<StoredMessage> getHeadsAndFloors(MemberId author) {
    Feed feed = floors.isEmpty() ? null : archive.findFeed(author);
    return feed == null
        ? getFeedHeads(author)
        : Stream.concat(getFeedHeads(author).stream(), getFloorMessages(feed).stream()).toList();
  }

  private void setHeads(Feed feed, List<StoredMessage> feedHeads) {
    HeadIndex index = headIndex;
    if (index != null) {
      heads.getHeads(feed.slot).forEach(head -> index.removeItem(head.position));
      feedHeads.forEach(head -> index.addItem(head.position));
    }
    heads.setHeads(feed.slot, archive.getFeedCount(), feedHeads);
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

  private @Nullable StoredMessage findPost(
      StoredMessage head, int firstSequence, Predicate<Post> isMatch) {
    for (int sequence = head.sequence; sequence >= firstSequence; sequence--) {
      StoredMessage message = head.getAncestor(sequence);
      if (isMatch.test(message.post) && isHeld(message)) {
        return message;
      }
    }
    return null;
  }

  private void undoWrite(FeedWrite write) {
    write.messages.forEach(message -> setHeld(message, false));
    if (!write.messages.isEmpty()) {
      appendedEnds.remove(appendedEnds.size() - 1);
    }
    floors.replace(write.feed, write.previousFloors);
    newestHeader = write.previousNewestHeader;
    setHeads(write.feed, write.previousHeads);
  }

  private static int getNextSequence(@Nullable StoredMessage message) {
    return message == null ? 1 : message.sequence + 1;
  }

  /** An append or a new floor. Its constructor captures the state before the write. */
  private final class FeedWrite implements WriteCache.Write {
    final Feed feed;
    final List<StoredMessage> previousHeads;
    final List<StoredMessage> previousFloors;
    final @Nullable MessageHeader previousNewestHeader = newestHeader;
    final List<StoredMessage> messages = new ArrayList<>(1);

    FeedWrite(Feed feed) {
      this.feed = feed;
      previousHeads = heads.getHeads(feed.slot);
      previousFloors = getFloorMessages(feed);
    }

    @Override
    public Object getFile() {
      return SimulatedLog.this;
    }

    @Override
    public void undo() {
      undoWrite(this);
    }

    @Override
    public void commit() {
      for (StoredMessage message : messages) {
        if (!hasDamagedCopy(message) && !isOnOtherBranch(message.post)) {
          listener.onDelivered(archive.getChannel(), message);
        }
      }
    }

    /** As on a disk, the index keeps the post id and the payload's digest of a damaged message. */
    private boolean hasDamagedCopy(StoredMessage message) {
      for (StoredMessage damaged : damagedMessages) {
        if (damaged.branch.feed == message.branch.feed
            && damaged.post.id() == message.post.id()
            && damaged.post.payload().equals(message.post.payload())) {
          return true;
        }
      }
      return false;
    }

    private boolean isOnOtherBranch(Post post) {
      StoredMessage last = messages.get(messages.size() - 1);
      for (StoredMessage head : previousHeads) {
        if (!last.includesMessage(head)) {
          int forkSequence = getNextSequence(HeadTable.findLastHeld(List.of(head), last));
          if (findPost(
                  head,
                  forkSequence,
                  other -> other.id() == post.id() && other.payload().equals(post.payload()))
              != null) {
            return true;
          }
        }
      }
      return false;
    }
  }
}
