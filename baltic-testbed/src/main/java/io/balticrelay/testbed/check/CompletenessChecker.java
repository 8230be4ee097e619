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
import org.jspecify.annotations.Nullable;

/** Checks promises 1 and 2: saved messages reach every follower that can reach a copy. */
final class CompletenessChecker {
  /** The missing message that was available for the longest, among {@code missingCount}. */
  private record Witness(int index, long availableMicros, long missingCount) {}

  private final MergedRecord run;
  private final Backlogs backlogs;
  private final HolderAvailability availability;
  private final CapacityModel capacity;

  CompletenessChecker(MergedRecord run, Backlogs backlogs, HolderAvailability availability) {
    this.run = run;
    this.backlogs = backlogs;
    this.availability = availability;
    capacity = new CapacityModel(run, backlogs, availability);
  }

  void checkRun() {
    for (DeviceRecord device : run.getDevices()) {
      for (Session session : device.sessions()) {
        countUndelivered(device.device(), session);
        if (session.interval().getLengthMicros() >= Limits.CATCH_UP_MICROS) {
          checkDeadline(device.device(), session);
          checkEnd(device.device(), session);
        }
      }
    }
  }

  /** Promise 2. The capacity exemptions cover only the time in which a holder was reachable. */
  private void checkDeadline(int device, Session session) {
    long start = session.interval().startMicros();
    Interval window = new Interval(start, start + Limits.CATCH_UP_MICROS);
    Witness witness = findWitness(device, session.channel(), session.overdue(), start, window);
    if (witness == null) {
      return;
    }
    Finding finding = Finding.NO_REACHABLE_HOLDER;
    if (witness.availableMicros() > 0) {
      // A capacity exemption requires the node to admit that it is behind.
      finding =
          capacity
              .findExemption(device, session, witness.availableMicros())
              .filter(exemption -> session.claimMicros() >= window.endMicros())
              .orElse(Finding.INCOMPLETE_AFTER_60_S);
    }
    reportFinding(finding, window.endMicros(), device, session, witness);
  }

  /** Promise 1. A message is lost to a follower that leaves without it after 60 s within reach. */
  private void checkEnd(int device, Session session) {
    long end = session.interval().endMicros();
    Witness witness =
        findWitness(
            device,
            session.channel(),
            session.missingAtEnd(),
            end - Limits.CATCH_UP_MICROS,
            session.interval());
    if (witness == null) {
      return;
    }
    Finding finding;
    if (witness.availableMicros() < Limits.CATCH_UP_MICROS) {
      finding = Finding.NO_REACHABLE_HOLDER;
    } else if (capacity.isSaturated(device, session)) {
      finding = Finding.SATURATED_FOLLOWER;
    } else {
      finding =
          capacity.findExemption(device, session, witness.availableMicros()).orElse(Finding.LOST);
    }
    reportFinding(finding, end, device, session, witness);
  }

  private void countUndelivered(int device, Session session) {
    Interval interval = session.interval();
    ChannelMessages messages = run.workload.getMessages(session.channel());
    int[] indexes =
        backlogs
            .streamSavedPosts(
                session.channel(),
                session.missingAtEnd(),
                interval.endMicros() - Limits.HEALTH_MARGIN_MICROS)
            .filter(index -> messages.getTimeMicros(index) >= interval.startMicros())
            .toArray();
    if (indexes.length > 0) {
      String detail =
          indexes.length
              + " messages, the first being "
              + run.workload.describeMessage(session.channel(), indexes[0]);
      run.getFindings()
          .addAll(
              Finding.UNDELIVERED_LIVE_MESSAGE,
              indexes.length,
              List.of(
                  new Findings.Example(interval.endMicros(), device, session.channel(), detail)));
    }
  }

  /** Returns null if nothing that was saved by {@code savedByMicros} is missing. */
  private @Nullable Witness findWitness(
      int device, int channel, Missing missing, long savedByMicros, Interval interval) {
    int[] posts = backlogs.streamSavedPosts(channel, missing, savedByMicros).toArray();
    long missingCount = (long) posts.length + missing.historyCount();
    if (missingCount == 0) {
      return null;
    }
    // Whoever has a message has its predecessors, so each author's first one is the most available.
    ChannelMessages messages = run.workload.getMessages(channel);
    Set<Integer> authors = new HashSet<>();
    List<Integer> candidates =
        new ArrayList<>(
            missing.historyCount() > 0 ? List.of(missing.firstHistoryIndex()) : List.of());
    for (int index : posts) {
      int author = messages.getAuthor(index);
      if (authors.add(author) || run.getTimeline(author).hasDiskLoss()) {
        candidates.add(index);
      }
    }
    HolderAvailability.Window window = availability.new Window(device, channel, interval);
    Witness best = new Witness(candidates.get(0), 0, missingCount);
    for (int index : candidates) {
      long availableMicros = window.measureAvailability(index);
      if (availableMicros > best.availableMicros()) {
        best = new Witness(index, availableMicros, missingCount);
      }
      if (availableMicros > interval.getLengthMicros() - Micros.SECOND) {
        break;
      }
    }
    return best;
  }

  private void reportFinding(
      Finding finding, long timeMicros, int device, Session session, Witness witness) {
    String detail =
        String.format(
            Locale.ROOT,
            "%d saved messages are missing in the session since %.3f s; %s was within reach for %.0f s",
            witness.missingCount(),
            Micros.toSeconds(session.interval().startMicros()),
            run.workload.describeMessage(session.channel(), witness.index()),
            Micros.toSeconds(witness.availableMicros()));
    run.getFindings().add(finding, timeMicros, device, session.channel(), detail);
  }
}
