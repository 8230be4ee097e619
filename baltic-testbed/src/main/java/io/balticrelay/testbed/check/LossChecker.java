package io.balticrelay.testbed.check;

import io.balticrelay.testbed.check.DeviceRecord.Session;
import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.testbed.workload.Interval;
import java.util.Comparator;
import java.util.List;

/** Checks promise 1: saved messages reach every follower that can reach a copy. */
final class LossChecker {
  private final MergedRecord run;
  private final Backlogs backlogs;
  private final HolderAvailability availability;
  private final CapacityModel capacity;

  LossChecker(
      MergedRecord run,
      Backlogs backlogs,
      HolderAvailability availability,
      CapacityModel capacity) {
    this.run = run;
    this.backlogs = backlogs;
    this.availability = availability;
    this.capacity = capacity;
  }

  /** A message is lost to a follower that leaves without it after 60 s within reach. */
  void checkSession(int device, Session session) {
    long endMicros = session.interval().endMicros();
    long savedByMicros = endMicros - Limits.CATCH_UP_MICROS;
    HolderReachability witness =
        availability.new Window(device, session.channel(), session.interval())
                .measureMessages(
                    backlogs.selectCandidates(
                        session.channel(), session.missingAtEnd(), savedByMicros))
                .stream()
                .max(Comparator.comparingLong(HolderReachability::getTotalMicros))
                .orElse(null);
    if (witness == null) {
      return;
    }
    Finding finding;
    if (witness.getTotalMicros() < Limits.CATCH_UP_MICROS) {
      finding = Finding.NO_REACHABLE_HOLDER;
    } else if (!run.reportsBehind(device, session.channel(), endMicros)) {
      finding = Finding.LOST;
    } else if (capacity.isSaturated(device, session)) {
      finding = Finding.SATURATED_FOLLOWER;
    } else {
      finding = capacity.findExemption(device, session, witness).orElse(Finding.LOST);
    }
    run.getFindings()
        .add(
            finding,
            endMicros,
            device,
            session.channel(),
            backlogs.describeMissing(session, session.missingAtEnd(), savedByMicros, witness));
  }

  /** Counts the posts of a session that were saved in time and that it did not deliver. */
  void countUndelivered(int device, Session session) {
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
}
