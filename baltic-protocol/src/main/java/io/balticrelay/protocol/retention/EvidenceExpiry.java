package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Ends the evidence of a backlog that is one retention period old. Its messages are older still, so
 * the policy has ended them, even if no peer ever knew their feed. The age is measured with the
 * {@link HoldingClock}, which no step of the wall clock advances.
 */
public final class EvidenceExpiry {
  private static final String STATE_KEY = "evidence-times";

  /** Further feeds get an entry when these have ended. Bounds the size of the stored value. */
  private static final int MAX_FEED_COUNT = 16_384;

  /** One gap tells readers of all feeds, so a few floors suffice. */
  private static final int MAX_FLOOR_COUNT = 64;

  private final Channel channel;
  private final NodeContext context;
  private final RetentionProof proof;
  private final FloorSelector selector;
  private final HoldingClock clock;
  private final StateStore state;
  private final Map<MemberId, Entry> entries = new LinkedHashMap<>(0);

  /** The highest verified message of some of the feeds, as the floor that would replace it. */
  private final Map<MemberId, FeedFloor> floors = new LinkedHashMap<>(0);

  private boolean isDirty;

  /** States that the evidence has reached {@code sequence} no later than {@code time}. */
  private record Entry(long sequence, HoldingClock.Reading time) {}

  EvidenceExpiry(
      Channel channel, RetentionProof proof, FloorSelector selector, HoldingClock clock) {
    this.channel = channel;
    this.context = channel.getContext();
    this.proof = proof;
    this.selector = selector;
    this.clock = clock;
    state = context.getStore().getChannelState(channel.getId());
    byte[] value = state.readValue(STATE_KEY);
    try {
      if (value != null) {
        readFields(new WireReader(ByteBuffer.wrap(value)));
      }
    } catch (MalformedDataException e) {
      context.incrementCounter(Counter.STORE_FAILURES);
    }
  }

  /** Returns whether {@link #expireEvidence} can have an effect. */
  public boolean isEnabled() {
    return proof.getCurrentPeriodMillis() > 0;
  }

  /** Takes a verified {@code range} whose last message has become evidence. */
  public void addRange(VerifiedRange range) {
    FeedPosition end = range.getEnd();
    FeedFloor known = floors.get(end.author());
    List<Post> posts = range.range().posts();
    MessageHeader header = posts.get(posts.size() - 1).header();
    Credential sent = range.range().credential();
    Credential credential = sent != null ? sent : channel.getLog().getCredential(end.author());
    if (credential != null
        && (known == null ? floors.size() < MAX_FLOOR_COUNT : known.sequence() < end.sequence())) {
      floors.put(
          end.author(),
          new FeedFloor(
              credential,
              end.sequence(),
              range.getLastHash(),
              header == null ? 0 : header.clock(),
              header == null ? 0 : header.timestampMillis(),
              FeedFloor.Reason.PRUNED));
      isDirty = true;
    }
  }

  /**
   * Records the age of the evidence, and passes the authors whose evidence has ended to {@code
   * remover}. A verified message among it becomes a provisional floor, and so a gap for readers.
   *
   * @param missingSequences for each author, the highest sequence number that is evidence
   * @param isOffered accepts the authors whose messages a peer still has
   */
  public void expireEvidence(
      Map<MemberId, Long> missingSequences,
      Predicate<MemberId> isOffered,
      Consumer<MemberId> remover) {
    isDirty |= entries.keySet().retainAll(missingSequences.keySet());
    isDirty |= floors.keySet().retainAll(missingSequences.keySet());
    HoldingClock.Reading now = clock.getReading();
    missingSequences.forEach((author, sequence) -> updateEntry(author, sequence, now));
    // A compared peer has had the chance to supply a longer period.
    if (channel.isWritable() && channel.countPeers(ChannelPeer::isCompared) > 0) {
      for (Map.Entry<MemberId, Entry> entry : new ArrayList<>(entries.entrySet())) {
        MemberId author = entry.getKey();
        if (now.getMillisSince(entry.getValue().time()) >= proof.getCurrentPeriodMillis()
            && !isOffered.test(author)
            && context.tryStoreOperation(() -> addFloor(author))) {
          remover.accept(author);
        }
      }
    }
    if (isDirty && context.tryStoreOperation(this::writeState)) {
      isDirty = false;
      context.requestSync();
    }
  }

  private void updateEntry(MemberId author, long sequence, HoldingClock.Reading now) {
    Entry previous = entries.get(author);
    Entry next =
        previous == null || previous.sequence() < sequence
            ? new Entry(sequence, now)
            : new Entry(previous.sequence(), now.limitReading(previous.time()));
    if (previous == null ? entries.size() < MAX_FEED_COUNT : !next.equals(previous)) {
      entries.put(author, next);
      isDirty = true;
    }
  }

  private void addFloor(MemberId author) {
    FeedFloor floor = floors.get(author);
    if (floor != null && floor.sequence() > channel.getFeedEnd(author)) {
      selector.addExpiredFloor(floor);
    }
  }

  private void writeState() {
    if (entries.isEmpty()) {
      state.removeValue(STATE_KEY);
      return;
    }
    long epoch = clock.getEpoch();
    state.writeValue(
        STATE_KEY,
        WireWriter.encodeValue(
            writer -> {
              writer.writeLong(epoch);
              entries.forEach(
                  (author, entry) -> {
                    author.writeTo(writer);
                    writer.writeVarint(entry.sequence());
                    writer.writeVarint(entry.time().uptimeMillis());
                    writer.writeVarint(entry.time().confirmedMillis());
                    writer.writeOptional(floors.get(author), EvidenceExpiry::writeFloor);
                  });
            }));
  }

  private void readFields(WireReader reader) {
    boolean isComparable = clock.hasEpoch(reader.readLong());
    while (reader.hasRemaining()) {
      MemberId author = MemberId.readFrom(reader);
      long sequence = reader.readVarint();
      long uptimeMillis = reader.readVarint();
      long confirmedMillis = reader.readVarint();
      entries.put(
          author,
          new Entry(
              sequence,
              new HoldingClock.Reading(uptimeMillis, isComparable ? confirmedMillis : 0)));
      FeedFloor floor = reader.readOptional(EvidenceExpiry::readFloor);
      if (floor != null) {
        floors.put(author, floor);
      }
    }
  }

  private static void writeFloor(FeedFloor floor, WireWriter writer) {
    floor.credential().writeTo(writer);
    writer.writeVarint(floor.sequence());
    floor.hash().writeTo(writer);
    writer.writeVarint(floor.clock());
    writer.writeVarint(floor.timestampMillis());
  }

  private static FeedFloor readFloor(WireReader reader) {
    return new FeedFloor(
        Credential.readFrom(reader),
        reader.readVarint(),
        Hash.readFrom(reader),
        reader.readVarint(),
        reader.readVarint(),
        FeedFloor.Reason.PRUNED);
  }
}
