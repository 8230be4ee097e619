package io.balticrelay.testbed.simulator.disk;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.ChannelLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One device's log of a channel: its heads in the shared archive, and a bit for each message. */
final class SimulatedLog implements ChannelLog {
  private final ChannelArchive archive;
  private final MemberId owner;
  private final WriteCache writeCache;
  private final DeliveryListener listener;
  private HeadTable heads = new HeadTable();

  /** The messages that were appended inside a range, and so without their signature. */
  private BitSet unsignedMessages = new BitSet(0);

  /** The messages that were lost through damage after their delivery. */
  private BitSet damagedMessages = new BitSet(0);

  SimulatedLog(
      ChannelArchive archive, MemberId owner, WriteCache writeCache, DeliveryListener listener) {
    this.archive = archive;
    this.owner = owner;
    this.writeCache = writeCache;
    this.listener = listener;
  }

  /** Copies the durable contents of {@code source}. */
  void copyFrom(SimulatedLog source) {
    heads = source.heads.copyTable();
    unsignedMessages = (BitSet) source.unsignedMessages.clone();
    damagedMessages = (BitSet) source.damagedMessages.clone();
    for (Iterator<WriteCache.Write> writes = source.writeCache.iterateBackwards();
        writes.hasNext(); ) {
      if (writes.next() instanceof Append append && append.getFile() == source) {
        setHeads(append.last.branch.feed, append.previousHeads);
      }
    }
  }

  /** Stores the first {@code messageCount} history messages as durable and already delivered. */
  void preloadHistory(int messageCount) {
    heads = archive.computeHistoryHeads(messageCount);
  }

  /** Loses a random suffix of a random feed. The log must have no unsynced writes. */
  boolean damageFeed(Random random) {
    List<StoredMessage> allHeads = heads.getAllHeads();
    if (allHeads.isEmpty()) {
      return false;
    }
    StoredMessage head = allHeads.get(random.nextInt(allHeads.size()));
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
      damagedMessages.set(head.getAncestor(sequence).bitIndex);
    }
    setHeads(head.branch.feed, List.copyOf(remaining));
    return true;
  }

  @Override
  public List<FeedPosition> getHeads() {
    return getPositions(heads.getAllHeads());
  }

  @Override
  public List<FeedPosition> getHeads(MemberId author) {
    List<StoredMessage> feedHeads = getFeedHeads(author);
    return feedHeads.size() == 1 ? List.of(feedHeads.get(0).position) : getPositions(feedHeads);
  }

  @Override
  public long getVectorHash() {
    return heads.getVectorHash();
  }

  @Override
  public Hash getHeadHash(FeedPosition head) {
    StoredMessage message = findMessage(head);
    if (message == null || !getFeedHeads(head.author()).contains(message)) {
      throw new IllegalArgumentException("head is not in the vector: " + head);
    }
    return message.hash;
  }

  @Override
  public boolean contains(FeedPosition position) {
    return findMessage(position) != null;
  }

  @Override
  public @Nullable Credential getCredential(MemberId author) {
    List<StoredMessage> feedHeads = getFeedHeads(author);
    return feedHeads.isEmpty() ? null : feedHeads.get(0).branch.feed.credential;
  }

  @Override
  public AppendResult appendRange(VerifiedRange verified) {
    MessageRange range = verified.range();
    Feed feed = Objects.requireNonNull(archive.findFeed(range.author()), "unregistered author");
    List<StoredMessage> previousHeads = heads.getHeads(feed.slot);
    StoredMessage parent = null;
    if (range.firstSequence() > 1) {
      parent = feed.findMessage(range.firstSequence() - 1, range.previousHash());
      if (parent == null || HeadTable.findLastHeld(previousHeads, parent) != parent) {
        return AppendResult.MISSING_PREDECESSOR;
      }
    }
    StoredMessage last = feed.findMessage(range.getLastSequence(), verified.getLastHash());
    if (last != null && HeadTable.findLastHeld(previousHeads, last) == last) {
      return AppendResult.DUPLICATE;
    }
    writeCache.requireSpace();
    if (last == null) {
      if (!range.author().equals(owner)) {
        throw new IllegalStateException("its author has never stored " + verified.getEnd());
      }
      last = parent;
      for (int index = 0; index < range.posts().size(); index++) {
        Hash hash = verified.hashes().get(index);
        StoredMessage known = feed.findMessage(range.firstSequence() + index, hash);
        last = known != null ? known : feed.addMessage(last, range.posts().get(index), hash);
      }
    }
    writeCache.add(new Append(previousHeads, Objects.requireNonNull(last)));
    return AppendResult.APPENDED;
  }

  @Override
  public @Nullable MessageRange readRange(
      FeedPosition head, long firstSequence, long lastSequence, int maxPayloadBytes) {
    StoredMessage headMessage = findMessage(head);
    if (headMessage == null || firstSequence > head.sequence()) {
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
        parent == null ? end.branch.feed.credential : null,
        List.of(posts),
        SimulatedAuthenticator.createSignature(end.hash.word0()));
  }

  @Override
  public @Nullable FeedPosition findOwnPost(long postId) {
    return getFeedHeads(owner).stream()
        .map(head -> findPost(head, 1, post -> post.id() == postId))
        .filter(Objects::nonNull)
        .max(Comparator.comparingInt(message -> message.sequence))
        .map(StoredMessage::getPosition)
        .orElse(null);
  }

  @Override
  public long getMessageCount() {
    return heads.getMessageCount();
  }

  @Override
  public long getPayloadBytes() {
    return heads.getPayloadBytes();
  }

  private @Nullable StoredMessage findSignedEnd(
      StoredMessage head, @Nullable StoredMessage parent, long lastSequence, int maxPayloadBytes) {
    int firstSequence = getNextSequence(parent);
    long sequenceLimit =
        Math.min(lastSequence, firstSequence + MessageRange.MAX_MESSAGE_COUNT - 1L);
    long byteLimit =
        (parent == null ? 0 : parent.prefixPayloadBytes)
            + Math.min(maxPayloadBytes, MessageRange.MAX_PAYLOAD_BYTES);
    StoredMessage end = null;
    for (int sequence = firstSequence; sequence <= head.sequence; sequence++) {
      StoredMessage message = head.getAncestor(sequence);
      if (end != null && (sequence > sequenceLimit || message.prefixPayloadBytes > byteLimit)) {
        return end;
      }
      if (!unsignedMessages.get(message.bitIndex)) {
        end = message;
      }
    }
    if (end == null) {
      // The head is inside an appended range, whose end has the next signature.
      for (StoredMessage descendant : heads.getHeads(head.branch.feed.slot)) {
        if (end == null && descendant != head && descendant.includesMessage(head)) {
          end = findSignedEnd(descendant, parent, lastSequence, maxPayloadBytes);
        }
      }
    }
    return end;
  }

  private List<StoredMessage> getFeedHeads(MemberId author) {
    Feed feed = archive.findFeed(author);
    return feed == null ? List.of() : heads.getHeads(feed.slot);
  }

  private void setHeads(Feed feed, List<StoredMessage> feedHeads) {
    heads.setHeads(feed.slot, archive.getFeedCount(), feedHeads);
  }

  private @Nullable StoredMessage findMessage(FeedPosition position) {
    for (StoredMessage head : getFeedHeads(position.author())) {
      if (position.sequence() >= 1 && position.sequence() <= head.sequence) {
        StoredMessage message = head.getAncestor(position.sequence());
        if (message.position.equals(position)) {
          return message;
        }
      }
    }
    return null;
  }

  private static @Nullable StoredMessage findPost(
      StoredMessage head, int firstSequence, Predicate<Post> isMatch) {
    for (int sequence = head.sequence; sequence >= firstSequence; sequence--) {
      if (isMatch.test(head.getAncestor(sequence).post)) {
        return head.getAncestor(sequence);
      }
    }
    return null;
  }

  private static int getNextSequence(@Nullable StoredMessage message) {
    return message == null ? 1 : message.sequence + 1;
  }

  private static List<FeedPosition> getPositions(List<StoredMessage> messages) {
    List<FeedPosition> positions = new ArrayList<>(messages.size());
    messages.forEach(message -> positions.add(message.position));
    return positions;
  }

  /** The append of the messages up to {@code last} that the log lacked. */
  private final class Append implements WriteCache.Write {
    private final List<StoredMessage> previousHeads;
    private final StoredMessage last;
    private final int firstSequence;

    Append(List<StoredMessage> previousHeads, StoredMessage last) {
      this.previousHeads = previousHeads;
      this.last = last;
      this.firstSequence = getNextSequence(HeadTable.findLastHeld(previousHeads, last));
      for (int sequence = firstSequence; sequence <= last.sequence; sequence++) {
        unsignedMessages.set(last.getAncestor(sequence).bitIndex, sequence < last.sequence);
      }
      List<StoredMessage> newHeads = new ArrayList<>(previousHeads);
      newHeads.replaceAll(head -> last.includesMessage(head) ? last : head);
      if (!newHeads.contains(last)) {
        newHeads.add(last);
      }
      setHeads(last.branch.feed, List.copyOf(newHeads));
    }

    @Override
    public Object getFile() {
      return SimulatedLog.this;
    }

    @Override
    public void undo() {
      setHeads(last.branch.feed, previousHeads);
    }

    @Override
    public void commit() {
      for (int sequence = firstSequence; sequence <= last.sequence; sequence++) {
        StoredMessage message = last.getAncestor(sequence);
        if (!damagedMessages.get(message.bitIndex) && !isOnOtherBranch(message)) {
          listener.onDelivered(archive.getChannel(), message);
        }
      }
    }

    private boolean isOnOtherBranch(StoredMessage message) {
      for (StoredMessage head : previousHeads) {
        if (!last.includesMessage(head)) {
          int forkSequence = getNextSequence(HeadTable.findLastHeld(List.of(head), last));
          if (findPost(head, forkSequence, message.post::equals) != null) {
            return true;
          }
        }
      }
      return false;
    }
  }
}
