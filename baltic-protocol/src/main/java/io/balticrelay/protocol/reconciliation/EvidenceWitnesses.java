package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.StatusFrame;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The members that have held a feed's {@link BacklogEvidence}, while nothing shows that it was
 * saved. A signature alone does not, and an unsaved message can be lost with its disks. Once the
 * author and all those members lack it, the evidence is retracted.
 *
 * <p>A feed without an entry has final evidence. That includes a backlog that peers have offered
 * for a long time, since a device must not be current without one that was in reach for 30 s.
 */
final class EvidenceWitnesses {
  /** The seconds of offers after which evidence is final. The rest of 30 s precedes a link. */
  private static final int MAX_OFFERED_TICK_COUNT = 15;

  private static final int MAX_WITNESS_COUNT = 8;

  /** With evidence of more feeds, it is final. This limits the size of the stored value. */
  private static final int MAX_FEED_COUNT = 64;

  /** The time within which a witness sends a status that includes what it has served. */
  private static final int STATUS_DELAY_MILLIS = 8_000;

  private final Channel channel;
  private final MissingFeeds missingFeeds;
  private final Runnable onChanged;
  private final Map<MemberId, Entry> entriesByAuthor = new LinkedHashMap<>();

  private static final class Entry {
    final Set<MemberId> witnesses = new TreeSet<>();

    /**
     * The only position that can be retracted, if the feed's other evidence is final. Such an entry
     * is not stored, so a restart makes it final too.
     */
    @Nullable FeedPosition sideBranch;

    int offeredTickCount;
    long minRetractionMillis;
  }

  /** Runs {@code onChanged} whenever {@link #writeTo} would write another value. */
  EvidenceWitnesses(Channel channel, MissingFeeds missingFeeds, Runnable onChanged) {
    this.channel = channel;
    this.missingFeeds = missingFeeds;
    this.onChanged = onChanged;
  }

  /** Returns whether evidence of {@code author} may still be retracted. */
  boolean hasFeed(MemberId author) {
    return entriesByAuthor.containsKey(author);
  }

  /** Begins the entry of a feed that has no evidence yet. */
  void addFeed(MemberId author) {
    removeFeed(author);
    if (entriesByAuthor.size() < MAX_FEED_COUNT) {
      entriesByAuthor.put(author, new Entry());
      addWitness(author, author);
    }
  }

  /** Begins an entry for {@code head} alone, unless its feed has an entry. */
  void addSideBranch(FeedPosition head) {
    if (!entriesByAuthor.containsKey(head.author())) {
      addFeed(head.author());
      Optional.ofNullable(entriesByAuthor.get(head.author()))
          .ifPresent(entry -> entry.sideBranch = head);
    }
  }

  /** Takes a saved sequence number of {@code author}, which says nothing of a side branch. */
  void recordSaved(MemberId author) {
    Entry entry = entriesByAuthor.get(author);
    if (entry != null && entry.sideBranch == null) {
      removeFeed(author);
    }
  }

  /** Makes the evidence of {@code author} final. */
  private void removeFeed(MemberId author) {
    if (entriesByAuthor.remove(author) != null) {
      onChanged.run();
    }
  }

  /** Forgets the feeds of the authors that meet {@code condition}, which have no evidence. */
  void removeFeeds(Predicate<MemberId> condition) {
    entriesByAuthor.keySet().removeIf(condition);
  }

  void addWitness(MemberId author, MemberId witness) {
    Entry entry = entriesByAuthor.get(author);
    if (entry == null || witness.equals(channel.getContext().getSelf())) {
      return;
    }
    entry.minRetractionMillis = channel.getContext().getTimeMillis() + STATUS_DELAY_MILLIS;
    if (entry.witnesses.add(witness)) {
      onChanged.run();
    }
    if (entry.witnesses.size() > MAX_WITNESS_COUNT) {
      removeFeed(author);
    }
  }

  /** Called once a second. */
  void recordOffers() {
    for (MemberId author : new ArrayList<>(entriesByAuthor.keySet())) {
      MissingFeed feed = missingFeeds.findFeed(author);
      Entry entry = entriesByAuthor.get(author);
      if (feed != null && entry != null && !feed.offers.isEmpty()) {
        feed.offers.forEach(offer -> addWitness(author, offer.peer.getId()));
        onChanged.run();
        if (++entry.offeredTickCount > MAX_OFFERED_TICK_COUNT) {
          removeFeed(author);
        }
      }
    }
  }

  /** Passes the evidence that all witnesses have retracted to {@code remover}, once. */
  void removeRetracted(BiConsumer<MemberId, Predicate<FeedPosition>> remover) {
    if (entriesByAuthor.isEmpty()) {
      return;
    }
    for (ChannelPeer peer : channel.getPeers()) {
      StatusFrame status = peer.getStatus();
      if (status != null
          && status.vectorHash() == channel.getLog().getVectorHash()
          && missingFeeds.getAnnouncer(peer).offerCount == 0) {
        removeWitness(peer.getId(), status.savedSequence());
      }
    }
    List<MemberId> authors = new ArrayList<>();
    entriesByAuthor.forEach(
        (author, entry) -> {
          if (entry.witnesses.isEmpty()) {
            authors.add(author);
            remover.accept(
                author, position -> entry.sideBranch == null || entry.sideBranch.equals(position));
          }
        });
    authors.forEach(this::removeFeed);
  }

  /** Takes a {@code member} that has the same heads as the log. */
  private void removeWitness(MemberId member, long savedSequence) {
    if (savedSequence > channel.getFeedEnd(member)) {
      removeFeed(member);
    }
    for (Entry entry : entriesByAuthor.values()) {
      if (channel.getContext().getTimeMillis() >= entry.minRetractionMillis
          && entry.witnesses.remove(member)) {
        onChanged.run();
      }
    }
  }

  void writeTo(WireWriter writer) {
    entriesByAuthor.forEach(
        (author, entry) -> {
          if (entry.sideBranch == null) {
            author.writeTo(writer);
            writer.writeVarint(entry.offeredTickCount);
            writer.writeList(entry.witnesses, MemberId::writeTo);
          }
        });
  }

  /** Reads one entry of {@link #writeTo}. */
  void readEntry(WireReader reader) {
    MemberId author = MemberId.readFrom(reader);
    Entry entry = new Entry();
    entry.offeredTickCount = reader.readCount(MAX_OFFERED_TICK_COUNT);
    entry.witnesses.addAll(reader.readList(MAX_WITNESS_COUNT, MemberId::readFrom));
    entriesByAuthor.put(author, entry);
  }
}
