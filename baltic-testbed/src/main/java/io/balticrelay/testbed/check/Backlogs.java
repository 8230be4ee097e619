package io.balticrelay.testbed.check;

import io.balticrelay.testbed.check.DeviceRecord.Missing;
import io.balticrelay.testbed.check.DeviceRecord.Session;
import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;

/** What each session had to fetch and when it was done, given the authors' save times. */
final class Backlogs {
  private final MergedRecord run;

  Backlogs(MergedRecord run) {
    this.run = run;
  }

  /** Returns the indexes of the missing posts that were saved by {@code savedByMicros}. */
  IntStream streamSavedPosts(int channel, Missing missing, long savedByMicros) {
    int historyCount = run.workload.getMessages(channel).getHistoryCount();
    return missing.posts().stream()
        .map(bit -> bit + historyCount)
        .filter(index -> run.getSavedMicros(channel, index) <= savedByMicros);
  }

  /**
   * Returns the most available of the missing messages that were saved by {@code savedByMicros}.
   * Whoever has a message has its predecessors, so those are each author's first.
   */
  List<Integer> selectCandidates(int channel, Missing missing, long savedByMicros) {
    List<Integer> candidates = new ArrayList<>();
    if (missing.historyCount() > 0) {
      candidates.add(missing.firstHistoryIndex());
    }
    ChannelMessages messages = run.workload.getMessages(channel);
    Set<Integer> authors = new HashSet<>();
    for (int index : streamSavedPosts(channel, missing, savedByMicros).toArray()) {
      int author = messages.getAuthor(index);
      if (authors.add(author) || run.getTimeline(author).hasDiskLoss()) {
        candidates.add(index);
      }
    }
    return candidates;
  }

  /**
   * Returns the detail text of a finding about {@code missing}, of which {@code witness} is one.
   */
  String describeMissing(
      Session session, Missing missing, long savedByMicros, HolderReachability witness) {
    return String.format(
        Locale.ROOT,
        "%d saved messages are missing in the session since %.3f s; %s was within reach for %.0f s",
        missing.historyCount()
            + streamSavedPosts(session.channel(), missing, savedByMicros).count(),
        Micros.toSeconds(session.interval().startMicros()),
        run.workload.describeMessage(session.channel(), witness.messageIndex()),
        Micros.toSeconds(witness.getTotalMicros()));
  }

  /** Returns the payload bytes that were saved and missing at the start of a session. */
  long countMissingBytes(Session session) {
    ChannelMessages messages = run.workload.getMessages(session.channel());
    long unsavedBytes =
        session.lastBacklogPosts().stream()
            .filter(delivery -> !isRequired(session, delivery))
            .mapToLong(delivery -> messages.getSize(delivery.index()))
            .sum();
    return Math.max(0, session.fetchedBytes() - unsavedBytes)
        + session.missingAtEnd().historyBytes()
        + streamUnfetchedPosts(session).mapToLong(messages::getSize).sum();
  }

  /** Returns the missing bytes of a device's sessions that start at {@code startMicros}. */
  long countReturnBytes(int device, long startMicros) {
    return findSessions(device, startMicros).stream().mapToLong(this::countMissingBytes).sum();
  }

  /** Returns when every message saved before the session had been delivered, or NEVER. */
  long findCompletionTime(Session session) {
    if (session.missingAtEnd().historyCount() > 0
        || streamUnfetchedPosts(session).findAny().isPresent()) {
      return Micros.NEVER;
    }
    return session.lastBacklogPosts().stream()
        .filter(delivery -> isRequired(session, delivery))
        .mapToLong(DeviceRecord.Delivery::timeMicros)
        .reduce(session.earlierBacklogMicros(), Math::max);
  }

  /**
   * Returns required messages that were missing 30 s into a session, each with the end of that
   * time.
   */
  List<DeviceRecord.Delivery> findLateMessages(Session session) {
    List<DeviceRecord.Delivery> lateMessages = new ArrayList<>(session.overdueDeliveries());
    lateMessages.removeIf(delivery -> !isRequired(session, delivery));
    Interval interval = session.interval();
    selectCandidates(session.channel(), session.missingAtEnd(), interval.startMicros())
        .forEach(index -> lateMessages.add(new DeviceRecord.Delivery(index, interval.endMicros())));
    return lateMessages;
  }

  /**
   * Returns the times in which a session lacked its backlog or a message that was not merely in
   * flight.
   */
  List<Interval> findIncompleteIntervals(Session session) {
    Interval interval = session.interval();
    List<Interval> intervals = new ArrayList<>(session.lags());
    intervals.add(new Interval(interval.startMicros(), findCompletionTime(session)));
    streamSavedPosts(session.channel(), session.missingAtEnd(), interval.endMicros())
        .mapToLong(index -> run.getSavedMicros(session.channel(), index))
        .min()
        .ifPresent(savedMicros -> intervals.add(new Interval(savedMicros, interval.endMicros())));
    return intervals;
  }

  /** Returns when the app could read the 50 newest messages saved before the session, or NEVER. */
  long findRecentReadyTime(Session session) {
    long startMicros = session.interval().startMicros();
    int oldestIndex =
        IntStream.iterate(
                run.workload.getMessages(session.channel()).countBefore(startMicros) - 1,
                index -> index >= 0,
                index -> index - 1)
            .filter(index -> run.getSavedMicros(session.channel(), index) <= startMicros)
            .limit(Limits.RECENT_MESSAGE_COUNT)
            .min()
            .orElse(0);
    return session.recentMessages().stream()
        .filter(message -> message.index() >= oldestIndex && isRequired(session, message))
        .mapToLong(DeviceRecord.Delivery::timeMicros)
        .reduce(startMicros, Math::max);
  }

  /** Returns a device's sessions, in all channels, that start at {@code startMicros}. */
  List<Session> findSessions(int device, long startMicros) {
    return run.getDevices().get(device).sessions().stream()
        .filter(session -> session.interval().startMicros() == startMicros)
        .toList();
  }

  private IntStream streamUnfetchedPosts(Session session) {
    return streamSavedPosts(
        session.channel(), session.missingAtEnd(), session.interval().startMicros());
  }

  /** Returns whether the message of {@code delivery} was saved before {@code session}. */
  boolean isRequired(Session session, DeviceRecord.Delivery delivery) {
    return run.getSavedMicros(session.channel(), delivery.index())
        <= session.interval().startMicros();
  }
}
