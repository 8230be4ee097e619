package io.balticrelay.protocol.messaging;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.StoreException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** A channel log in memory. */
final class FakeLog implements ChannelLog {
  private final MemberId self;
  private final BooleanSupplier isDiskFull;
  private final List<VerifiedRange> ranges = new ArrayList<>();
  private final Map<FeedPosition, Message> messages = new LinkedHashMap<>();
  private final Map<MemberId, List<FeedPosition>> heads = new TreeMap<>();
  private final Map<MemberId, Credential> credentials = new HashMap<>();
  private long payloadBytes;

  private static final class Message {
    FeedPosition position;
    Message previous;
    Hash hash;
    Post post;
    byte[] signature;
  }

  FakeLog(MemberId self, BooleanSupplier isDiskFull) {
    this.self = self;
    this.isDiskFull = isDiskFull;
  }

  /** Returns the post ids in append order. */
  List<Long> getPostIds() {
    return messages.values().stream().map(message -> message.post.id()).toList();
  }

  List<VerifiedRange> getRanges() {
    return List.copyOf(ranges);
  }

  void truncateRanges(int rangeCount) {
    List<VerifiedRange> kept = List.copyOf(ranges.subList(0, rangeCount));
    ranges.clear();
    messages.clear();
    heads.clear();
    credentials.clear();
    payloadBytes = 0;
    kept.forEach(this::appendRange);
  }

  @Override
  public List<FeedPosition> getHeads() {
    return heads.values().stream().flatMap(List::stream).toList();
  }

  @Override
  public List<FeedPosition> getHeads(MemberId author) {
    return List.copyOf(heads.getOrDefault(author, List.of()));
  }

  @Override
  public long getVectorHash() {
    return getHeads().stream().mapToLong(FeedPosition::getFingerprint).sum();
  }

  @Override
  public Hash getHeadHash(FeedPosition head) {
    return messages.get(head).hash;
  }

  @Override
  public boolean contains(FeedPosition position) {
    return messages.containsKey(position);
  }

  @Override
  public Credential getCredential(MemberId author) {
    return credentials.get(author);
  }

  @Override
  public AppendResult appendRange(VerifiedRange verified) {
    MessageRange range = verified.range();
    MemberId author = range.author();
    long sequence = range.firstSequence();
    Message previous = messages.get(new FeedPosition(author, sequence - 1, range.previousHash()));
    if (previous == null && sequence > 1) {
      return AppendResult.MISSING_PREDECESSOR;
    }
    if (contains(verified.getEnd())) {
      return AppendResult.DUPLICATE;
    }
    if (isDiskFull.getAsBoolean()) {
      throw new StoreException("the disk is full", true, null);
    }
    ranges.add(verified);
    credentials.putIfAbsent(author, range.credential());
    for (int index = 0; index < range.posts().size(); index++) {
      Hash hash = verified.hashes().get(index);
      FeedPosition position = new FeedPosition(author, sequence + index, hash);
      if (!contains(position)) {
        addMessage(position, previous, hash, range.posts().get(index));
      }
      previous = messages.get(position);
    }
    previous.signature = range.signature();
    return AppendResult.APPENDED;
  }

  private void addMessage(FeedPosition position, Message previous, Hash hash, Post post) {
    Message message = new Message();
    message.position = position;
    message.previous = previous;
    message.hash = hash;
    message.post = post;
    messages.put(position, message);
    payloadBytes += post.payload().remaining();
    List<FeedPosition> feedHeads =
        heads.computeIfAbsent(position.author(), unused -> new ArrayList<>());
    int index = previous == null ? -1 : feedHeads.indexOf(previous.position);
    if (index < 0) {
      feedHeads.add(position);
    } else {
      feedHeads.set(index, position);
    }
  }

  @Override
  public MessageRange readRange(
      FeedPosition head, long firstSequence, long lastSequence, int maxPayloadBytes) {
    ArrayDeque<Message> chain = new ArrayDeque<>();
    for (Message message = messages.get(head);
        message != null && message.position.sequence() >= firstSequence;
        message = message.previous) {
      chain.addFirst(message);
    }
    List<Post> posts = new ArrayList<>();
    Message end = null;
    int byteCount = 0;
    for (Message message : chain) {
      byteCount += message.post.payload().remaining();
      boolean isBeyondLimits =
          message.position.sequence() > lastSequence
              || byteCount > maxPayloadBytes
              || posts.size() == MessageRange.MAX_MESSAGE_COUNT;
      if (end != null && isBeyondLimits) {
        break;
      }
      posts.add(message.post);
      end = message.signature != null ? message : end;
    }
    if (end == null) {
      // The head is inside an appended range, whose end has the next signature.
      return ranges.stream()
          .filter(
              range ->
                  !chain.isEmpty()
                      && range.hashes().contains(chain.getLast().hash)
                      && !range.getEnd().equals(head))
          .findFirst()
          .map(range -> readRange(range.getEnd(), firstSequence, lastSequence, maxPayloadBytes))
          .orElse(null);
    }
    return new MessageRange(
        head.author(),
        firstSequence,
        firstSequence == 1 ? Hash.ZERO : chain.getFirst().previous.hash,
        firstSequence == 1 ? credentials.get(head.author()) : null,
        posts.subList(0, (int) (end.position.sequence() - firstSequence + 1)),
        end.signature);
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
  public long getMessageCount() {
    return messages.size();
  }

  @Override
  public long getPayloadBytes() {
    return payloadBytes;
  }
}
