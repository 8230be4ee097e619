package io.balticrelay.testbed.simulator.disk;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The writes to a log: appends, floors, pruning and damage, which a crash may undo. */
final class SimulatedLog extends ReadableLog {
  private final WriteCache writeCache;
  private final DeliveryListener listener;

  /** The messages that were lost through damage after their delivery. */
  private final List<StoredMessage> damagedMessages = new ArrayList<>();

  private byte[] retentionProof = {};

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
    super(archive, owner, callbackExecutor);
    this.writeCache = writeCache;
    this.listener = listener;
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
    floorReasons.putAll(source.floorReasons);
    retentionProof = source.retentionProof;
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
  public boolean addFloor(FeedFloor floor, boolean isGap, boolean isGapDeferred) {
    Feed feed = archive.findFeed(floor.credential().getMemberId());
    StoredMessage message = feed == null ? null : feed.findMessage(floor.sequence(), floor.hash());
    if (feed == null || message == null || !canAddBranch(feed.getAuthor())) {
      return false; // The archive cannot represent a message that its author has never stored.
    }
    if (!isHeld(message)
        && (!getFloorMessages(feed).contains(message)
            || floorReasons.get(message) != floor.reason())) {
      writeCache.requireSpace();
      floorReasons.put(message, floor.reason());
      trackHeldMessages(feed);
      writeCache.add(new FeedWrite(feed));
      updateFloors(feed, other -> other == message, message);
      setHeads(
          feed,
          heads.getHeads(feed.slot).stream()
              .filter(head -> head.sequence >= message.sequence || !floor.isPruned())
              .toList());
    }
    return true;
  }

  @Override
  public void storeRetentionProof(byte[] proof) {
    retentionProof = proof;
  }

  @Override
  public byte[] getRetentionProof() {
    return retentionProof;
  }

  /** The simulator has no offsets, and reports no gaps. */
  @Override
  public long getLastOffset() {
    return getAppendPosition();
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

  private void undoWrite(FeedWrite write) {
    write.messages.forEach(message -> setHeld(message, false));
    if (!write.messages.isEmpty()) {
      appendedEnds.remove(appendedEnds.size() - 1);
    }
    floors.replace(write.feed, write.previousFloors);
    newestHeader = write.previousNewestHeader;
    setHeads(write.feed, write.previousHeads);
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
      if (!messages.isEmpty()) {
        syncedAppendCount++;
      }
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
