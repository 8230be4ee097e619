package io.balticrelay.protocol.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamMergerTest {
  private static final ChannelId JOBS = new ChannelId(0);
  private static final ChannelId CHAT = new ChannelId(1);
  private static final MemberId AUTHOR = new MemberId(1);

  private final FakeStreams streams = new FakeStreams();
  private final List<StreamEntry> delivered = new ArrayList<>();
  private final Set<ChannelId> channels = new TreeSet<>(List.of(JOBS, CHAT, new ChannelId(2)));
  private StreamMerger merger = new StreamMerger(streams);
  private int lastTag;

  @Test
  void holdsOnlyTheAuthorThatWaits() {
    StreamEntry first = createEntry(JOBS, AUTHOR, 1);
    streams.appendEntries(
        createEntry(CHAT, AUTHOR, 1, first),
        createEntry(CHAT, AUTHOR, 2),
        createEntry(CHAT, new MemberId(2), 1));
    assertThat(mergeAll()).containsExactly(4);
    assertThat(merger.countHeldMessages()).isEqualTo(Map.of(CHAT, 2L));

    streams.appendEntries(first);

    assertThat(mergeAll()).containsExactly(4, 1, 2, 3);
    assertThat(merger.countHeldMessages()).isEmpty();
  }

  @Test
  void waitsForChannelThatIsFollowedWhileTheMessageIsHeld() {
    StreamEntry job = createEntry(JOBS, AUTHOR, 1);
    StreamEntry plan = createEntry(new ChannelId(2), AUTHOR, 1);
    streams.appendEntries(createEntry(CHAT, AUTHOR, 1, job, plan));
    channels.remove(JOBS);
    assertThat(mergeAll()).isEmpty();

    channels.add(JOBS);
    streams.appendEntries(plan);
    assertThat(mergeAll()).containsExactly(2);

    streams.appendEntries(job);
    assertThat(mergeAll()).containsExactly(2, 1, 3);
  }

  @Test
  void stopsWaitingForAnUnfollowedChannel() {
    streams.appendEntries(createEntry(CHAT, AUTHOR, 1, createEntry(JOBS, AUTHOR, 1)));
    assertThat(mergeAll()).isEmpty();

    channels.remove(JOBS);

    assertThat(mergeAll()).containsExactly(2);
  }

  @Test
  void releaseKeepsTheOrderOfTheHeldMessagesAndCoversNoLaterOne() {
    StreamEntry chat = createEntry(CHAT, AUTHOR, 1, createEntry(new ChannelId(2), AUTHOR, 1));
    streams.appendEntries(chat, createEntry(JOBS, AUTHOR, 1, chat));
    assertThat(mergeAll()).isEmpty();

    merger.releaseMessages(AUTHOR);
    streams.appendEntries(createEntry(CHAT, AUTHOR, 2, createEntry(JOBS, AUTHOR, 2)));

    assertThat(mergeAll()).containsExactly(2, 3);
  }

  @Test
  void ordersEachBranchWhenTwoChannelsReceiveTheBranchesInOppositeOrder() {
    StreamEntry oldChat = createEntry(CHAT, AUTHOR, 1);
    StreamEntry oldJob = createEntry(JOBS, AUTHOR, 1, oldChat);
    StreamEntry newJob = createEntry(JOBS, AUTHOR, 1);
    StreamEntry newChat = createEntry(CHAT, AUTHOR, 1, newJob);
    streams.appendEntries(
        oldJob, newJob, newChat, oldChat, createEntry(JOBS, AUTHOR, 2, oldJob, newChat));

    assertThat(mergeAll()).hasSize(5).containsSubsequence(1, 2, 5).containsSubsequence(3, 4, 5);
  }

  @Test
  void keepsSignedOrderWhenAHeldMessageOfAnotherBranchLooksLikeAPredecessor() {
    StreamEntry firstChat = createEntry(CHAT, AUTHOR, 1);
    StreamEntry secondChat = createEntry(CHAT, AUTHOR, 2);
    StreamEntry job = createEntry(JOBS, AUTHOR, 1, secondChat);
    streams.appendEntries(job, createEntry(CHAT, AUTHOR, 1, job), firstChat, secondChat);

    assertThat(mergeAll()).containsExactly(1, 2, 3, 4);
  }

  @Test
  void deliversMessageAboveFloorWhenTheScanCompletesTheOtherChannel() {
    createEntry(CHAT, AUTHOR, 1);
    streams.incompleteChannels.add(JOBS);
    streams.appendEntries(createEntry(CHAT, AUTHOR, 2));
    assertThat(mergeAll()).isEmpty();

    streams.isCompletedByRead = true;
    streams.appendEntries(createEntry(JOBS, new MemberId(2), 1));

    assertThat(mergeAll()).containsExactly(3, 2);
  }

  @Test
  void holdsNoMessageAboveFloorForTheMissingKeyOfAnotherAuthor() {
    createEntry(CHAT, AUTHOR, 1);
    streams.incompleteChannels.add(JOBS);
    streams.isAwaitingKey = true;

    streams.appendEntries(createEntry(CHAT, AUTHOR, 2));

    assertThat(mergeAll()).containsExactly(2);
  }

  @Test
  void checksNoOtherChannelForEachMessageOfBacklog() {
    int channelCount = 100;
    int messageCount = 100 * channelCount;
    StreamEntry previous = createEntry(JOBS, AUTHOR, 1);
    streams.appendEntries(previous);
    for (int index = 1; index < messageCount; index++) {
      ChannelId channel = new ChannelId(index % channelCount);
      channels.add(channel);
      previous = createEntry(channel, AUTHOR, 1 + index / channelCount, previous);
      streams.appendEntries(previous);
    }

    assertThat(mergeAll()).hasSize(messageCount).isSorted();
    assertThat(streams.versionReadCount).isLessThan(2 * messageCount);
  }

  @Test
  void keepsTheOrderOfAChannelBetweenBranchesThatAreBothDeliverable() {
    StreamEntry job = createEntry(JOBS, AUTHOR, 1);
    StreamEntry afterRepeat = createEntry(CHAT, AUTHOR, 2, job);
    streams.appendEntries(
        createEntry(CHAT, AUTHOR, 1, job), createEntry(CHAT, AUTHOR, 2), afterRepeat);
    assertThat(mergeAll()).isEmpty();

    streams.appendEntries(job);

    assertThat(mergeAll()).containsExactly(1, 3, 4, 2);
  }

  @Test
  void ordersMessageAboveFloorAfterEarlierMessagesOfOtherChannels() {
    StreamEntry job = createEntry(JOBS, AUTHOR, 1);
    createEntry(CHAT, AUTHOR, 1, job);
    StreamEntry chat = createEntry(CHAT, AUTHOR, 2);
    StreamEntry laterJob = createEntry(JOBS, AUTHOR, 2, chat);
    streams.incompleteChannels.add(JOBS);
    streams.appendEntries(chat);
    assertThat(mergeAll()).isEmpty();

    streams.appendEntries(job, laterJob);
    streams.incompleteChannels.clear();

    assertThat(mergeAll()).containsExactly(1, 3, 4);
  }

  @Test
  void ordersMessageAfterHeldPredecessorsOfSkippedDependency() {
    StreamEntry absent = createEntry(new ChannelId(2), AUTHOR, 1);
    StreamEntry job = createEntry(JOBS, AUTHOR, 1, absent);
    StreamEntry skipped = createEntry(JOBS, AUTHOR, 2);
    streams.skippedTags.add(skipped.tag());
    streams.appendEntries(job, createEntry(CHAT, AUTHOR, 1, skipped));
    assertThat(mergeAll()).isEmpty();

    streams.appendEntries(absent);

    assertThat(mergeAll()).containsExactly(1, 2, 4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForPredecessorsBeyondDamage(boolean isAboveFloor) {
    StreamEntry job = createEntry(JOBS, AUTHOR, 1);
    StreamEntry skipped = createEntry(JOBS, AUTHOR, 2);
    streams.skippedTags.add(skipped.tag());
    streams.damagedChannels.add(JOBS);
    streams.appendEntries(
        job, isAboveFloor ? createEntry(CHAT, AUTHOR, 2) : createEntry(CHAT, AUTHOR, 1, skipped));
    assertThat(mergeAll()).isEmpty();

    streams.damagedChannels.clear();

    assertThat(mergeAll()).containsExactly(1, 3);
  }

  @Test
  void emitsGapThatArrivesDuringTheLookupBeforeTheWaitingMessage() {
    StreamEntry pruned = createEntry(JOBS, AUTHOR, 1);
    streams.appendEntries(createEntry(CHAT, AUTHOR, 1, pruned));
    assertThat(mergeAll()).isEmpty();

    streams.appendEntries(createEntry(JOBS, new MemberId(2), 1));
    streams.lookupHook =
        () -> {
          if (streams.skippedTags.add(pruned.tag())) {
            streams.appendEntries(pruned);
            streams.floorOffsets.put(JOBS, 2L);
          }
        };

    assertThat(mergeAll()).containsExactly(3, 0, 2);
  }

  @Test
  void releasedMessageFollowsHeldPredecessorAboveAFloor() {
    StreamEntry job = createEntry(JOBS, AUTHOR, 2);
    StreamEntry absent = createEntry(JOBS, AUTHOR, 3);
    streams.incompleteChannels.add(CHAT);
    streams.appendEntries(job, createEntry(CHAT, AUTHOR, 1, absent));
    assertThat(mergeAll()).isEmpty();

    merger.releaseMessages(null);

    assertThat(mergeAll()).containsExactly(1, 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emitsGapAfterCrashOnlyIfPrunedMessagesWereNotDelivered(boolean isAllDelivered) {
    streams.appendEntries(createEntry(CHAT, AUTHOR, 1), createEntry(CHAT, AUTHOR, 2));
    mergeAll();
    streams.appendEntries(createEntry(CHAT, AUTHOR, 3));
    if (isAllDelivered) {
      mergeAll();
    }
    streams.floorOffsets.put(CHAT, 3L);
    streams.appendEntries(createEntry(CHAT, AUTHOR, 4));

    merger = new StreamMerger(streams);
    delivered.forEach(
        entry -> merger.replayDelivery(CHAT, entry.offset(), AUTHOR, false, entry.offset()));

    assertThat(mergeAll()).containsExactly(1, 2, isAllDelivered ? 3 : 0, 4);
  }

  @Test
  void emitsNoGapForPrunedMessageThatWasDeliveredAfterLaterOne() {
    MemberId otherAuthor = new MemberId(2);
    streams.appendEntries(createEntry(CHAT, AUTHOR, 1), createEntry(CHAT, otherAuthor, 1));
    streams.floorOffsets.put(CHAT, 1L);

    merger.replayDelivery(CHAT, 2, otherAuthor, false, 2);
    merger.replayDelivery(CHAT, 1, AUTHOR, false, 2);

    assertThat(mergeAll()).isEmpty();
  }

  @Test
  void replaysNoFurtherThanRecordedOffset() {
    streams.appendEntries(createEntry(CHAT, AUTHOR, 1), createEntry(CHAT, AUTHOR, 2));

    merger.replayDelivery(CHAT, 1, AUTHOR, false, 1);

    assertThat(merger.countHeldMessages()).isEmpty();
  }

  @Test
  void emitsGapForHeldMessagesThatWerePruned() {
    StreamEntry job = createEntry(JOBS, AUTHOR, 1);
    streams.appendEntries(createEntry(CHAT, AUTHOR, 1, job), createEntry(CHAT, AUTHOR, 2));
    assertThat(mergeAll()).isEmpty();
    byte[] checkpoint = WireWriter.encodeValue(merger::writeTo);
    merger = StreamMerger.readFrom(new WireReader(ByteBuffer.wrap(checkpoint)), streams);

    streams.floorOffsets.put(CHAT, 1L);

    assertThat(mergeAll()).containsExactly(0, 3);
  }

  @Test
  void breaksTheCycleOfAFaultyAuthor() {
    StreamEntry job = createEntry(JOBS, AUTHOR, 1);
    StreamEntry chat = createEntry(CHAT, AUTHOR, 1, job);
    lastTag = 0;
    streams.appendEntries(createEntry(JOBS, AUTHOR, 1, chat), chat);

    assertThat(mergeAll()).containsExactly(1, 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsAConstantStateForManyHeldMessages(int branchCount) {
    StreamEntry first = createEntry(JOBS, AUTHOR, 1);
    for (int index = 0; index < 100_000; index++) {
      streams.appendEntries(createEntry(CHAT, AUTHOR, 1 + index / branchCount, first));
    }
    assertThat(mergeAll()).isEmpty();
    assertThat(WireWriter.countBytes(merger::writeTo)).isLessThan(512);

    streams.appendEntries(first);

    assertThat(mergeAll()).hasSize(100_001).isSorted();
  }

  @Test
  void keepsEachAuthorsOrderUnderRandomArrivalsAndCrashes() {
    for (int seed = 0; seed < 100; seed++) {
      new StreamMergerTest().runRandomHistory(seed);
    }
  }

  private void runRandomHistory(int seed) {
    Random random = new Random(seed);
    List<Deque<StreamEntry>> feeds = new ArrayList<>();
    for (int author = 0; author < 4; author++) {
      feeds.addAll(createFeeds(new MemberId(author), random));
    }
    byte[] checkpoint = WireWriter.encodeValue(merger::writeTo);
    int checkpointCount = 0;
    while (!feeds.isEmpty()) {
      Deque<StreamEntry> feed = feeds.get(random.nextInt(feeds.size()));
      for (int count = random.nextInt(30); count > 0 && !feed.isEmpty(); count--) {
        streams.appendEntries(feed.remove());
      }
      feeds.removeIf(Deque::isEmpty);
      merger.setChannels(channels);
      switch (random.nextInt(5)) {
        case 0 -> {
          checkpoint = WireWriter.encodeValue(merger::writeTo);
          checkpointCount = delivered.size();
        }
        case 1 -> {
          merger = StreamMerger.readFrom(new WireReader(ByteBuffer.wrap(checkpoint)), streams);
          for (StreamEntry entry : delivered.subList(checkpointCount, delivered.size())) {
            assertThat(
                    merger.replayDelivery(
                        entry.channel(),
                        entry.offset(),
                        entry.author(),
                        entry.isGap(),
                        entry.offset()))
                .isTrue();
          }
        }
        default -> delivered.addAll(merger.mergeMessages(1 + random.nextInt(50)).entries());
      }
    }
    assertThat(mergeAll()).as("seed %d", seed).hasSize(lastTag).doesNotHaveDuplicates();
    delivered.stream()
        .collect(Collectors.groupingBy(StreamEntry::author))
        .forEach(
            (author, entries) ->
                assertThat(entries).as("seed %d", seed).extracting(StreamEntry::tag).isSorted());
  }

  /** Each message depends on the heads that have advanced since its predecessor in its channel. */
  private Collection<Deque<StreamEntry>> createFeeds(MemberId author, Random random) {
    Map<ChannelId, Deque<StreamEntry>> feeds = new TreeMap<>();
    for (int index = 0; index < 300; index++) {
      ChannelId channel = new ChannelId(random.nextInt(channels.size()));
      Deque<StreamEntry> feed = feeds.getOrDefault(channel, new ArrayDeque<>());
      int previousTag = feed.isEmpty() ? 0 : feed.getLast().tag();
      StreamEntry[] heads =
          feeds.values().stream()
              .map(Deque::getLast)
              .filter(head -> head.tag() > previousTag)
              .toArray(StreamEntry[]::new);
      feed.add(createEntry(channel, author, feed.size() + 1L, heads));
      feeds.put(channel, feed);
    }
    return feeds.values();
  }

  /** Tags and timestamps count from 1, in the order of the calls. */
  private StreamEntry createEntry(
      ChannelId channel, MemberId author, long sequence, StreamEntry... predecessors) {
    List<Dependency> dependencies =
        Arrays.stream(predecessors)
            .map(entry -> new Dependency(entry.channel(), entry.sequence(), entry.tag()))
            .toList();
    lastTag++;
    return new StreamEntry(channel, 0, author, sequence, lastTag, lastTag, dependencies, 0, 0);
  }

  /** Returns the tags of the whole device stream. */
  private List<Integer> mergeAll() {
    merger.setChannels(channels);
    StreamMerger.Step step;
    do {
      step = merger.mergeMessages(1_000);
      delivered.addAll(step.entries());
    } while (!step.isIdle());
    return delivered.stream().map(StreamEntry::tag).toList();
  }

  private static final class FakeStreams implements ChannelStreams {
    private final Map<ChannelId, List<StreamEntry>> logs = new HashMap<>();
    final Map<ChannelId, Long> floorOffsets = new HashMap<>();
    final Set<ChannelId> incompleteChannels = new TreeSet<>();
    final Set<Integer> skippedTags = new TreeSet<>();

    /** As in a private channel, whose key is found to have arrived only by a read. */
    boolean isCompletedByRead;

    final Set<ChannelId> damagedChannels = new TreeSet<>();
    Runnable lookupHook = () -> {};

    boolean isAwaitingKey;
    int versionReadCount;

    void appendEntries(StreamEntry... entries) {
      for (StreamEntry entry : entries) {
        List<StreamEntry> log = getLog(entry.channel());
        log.add(
            new StreamEntry(
                entry.channel(),
                log.size() + 1L,
                entry.author(),
                entry.sequence(),
                entry.tag(),
                entry.timestampMillis(),
                entry.dependencies(),
                0,
                0));
      }
    }

    private List<StreamEntry> getLog(ChannelId channel) {
      return logs.computeIfAbsent(channel, key -> new ArrayList<>());
    }

    @Override
    public long getFloorOffset(ChannelId channel) {
      return floorOffsets.getOrDefault(channel, 0L);
    }

    @Override
    public StreamEntry getFloorEntry(ChannelId channel) {
      return StreamEntry.createGap(channel, getFloorOffset(channel), 0);
    }

    @Override
    public boolean followsFloor(StreamEntry entry) {
      return entry.offset() == 1 && entry.sequence() > 1;
    }

    @Override
    public Set<ChannelId> getIncompleteChannels() {
      return Set.copyOf(incompleteChannels);
    }

    @Override
    public boolean isCompleteFor(ChannelId channel, MemberId author, long afterOffset) {
      return isAwaitingKey && findNextOffset(channel, author, afterOffset) == ABSENT;
    }

    @Override
    public long getLastOffset(ChannelId channel) {
      return getLog(channel).size();
    }

    @Override
    public long getVersion(ChannelId channel) {
      versionReadCount++;
      return getLastOffset(channel);
    }

    @Override
    public List<StreamEntry> readEntries(ChannelId channel, long afterOffset, int maxCount) {
      if (damagedChannels.contains(channel)) {
        return List.of();
      }
      return listEntries(channel, afterOffset, maxCount);
    }

    private List<StreamEntry> listEntries(ChannelId channel, long afterOffset, int maxCount) {
      if (isCompletedByRead) {
        incompleteChannels.remove(channel);
      }
      return getLog(channel)
          .subList(
              (int) afterOffset, (int) Math.min(getLastOffset(channel), afterOffset + maxCount));
    }

    @Override
    public long findNextOffset(ChannelId channel, MemberId author, long afterOffset) {
      return findOffset(channel, afterOffset, entry -> entry.author().equals(author));
    }

    @Override
    public List<Long> findDependency(MemberId author, Dependency dependency) {
      lookupHook.run();
      return List.of(
          skippedTags.contains(dependency.tag())
              ? SKIPPED
              : findOffset(dependency.channel(), 0, entry -> entry.tag() == dependency.tag()));
    }

    private long findOffset(ChannelId channel, long afterOffset, Predicate<StreamEntry> filter) {
      return listEntries(channel, Math.max(afterOffset, getFloorOffset(channel)), Integer.MAX_VALUE)
          .stream()
          .filter(filter)
          .mapToLong(StreamEntry::offset)
          .findFirst()
          .orElse(ABSENT);
    }
  }
}
