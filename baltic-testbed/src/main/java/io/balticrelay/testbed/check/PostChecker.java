package io.balticrelay.testbed.check;

import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.testbed.workload.DeviceState;
import io.balticrelay.testbed.workload.DeviceTimeline;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayList;
import java.util.List;

/**
 * Measures saving, and finds the gaps and false acknowledgements that only the authors' records
 * reveal.
 */
final class PostChecker {
  private static final long UNSAVED_MICROS = 10 * Micros.SECOND;

  private PostChecker() {}

  /** Returns the saves of the posts whose authors were active from the post until it was saved. */
  static List<Interval> checkPosts(MergedRecord run) {
    for (DeviceRecord device : run.getDevices()) {
      device.skips().forEach(skip -> checkSkip(run, device.device(), skip));
      device.refetches().forEach(refetch -> checkRefetch(run, device.device(), refetch));
      device.inversions().forEach(inversion -> checkInversion(run, device.device(), inversion));
    }
    List<Interval> saves = new ArrayList<>();
    for (Event event : run.workload.getEvents()) {
      if (event instanceof Event.Post post) {
        int index = run.workload.getPostIds().getMessageIndex(post.postId());
        long savedMicros = run.getSavedMicros(post.channel(), index);
        if (savedMicros < run.getTimeline(post.device()).findInactiveTime(post.timeMicros())) {
          saves.add(new Interval(post.timeMicros(), savedMicros));
        } else {
          reportUnsaved(run, post, index, savedMicros);
        }
      }
    }
    return saves;
  }

  private static void reportUnsaved(
      MergedRecord run, Event.Post post, int index, long savedMicros) {
    DeviceTimeline timeline = run.getTimeline(post.device());
    boolean isStored = run.findPost(post.channel(), index) != null;
    long retryEnd =
        isStored
            ? timeline.findDiskLossTime(post.timeMicros())
            : timeline.findInactiveTime(post.timeMicros());
    long end = Math.min(run.workload.getDurationMicros(), Math.min(retryEnd, savedMicros));
    boolean hadTime =
        timeline.findIntervals(end, DeviceState::isActive).stream()
            .anyMatch(
                active ->
                    active.endMicros() - Math.max(active.startMicros(), post.timeMicros())
                        >= UNSAVED_MICROS);
    run.getFindings()
        .add(
            hadTime ? Finding.UNSAVED_POST : Finding.INTERRUPTED_SAVE,
            post.timeMicros(),
            post.device(),
            post.channel(),
            run.workload.describeMessage(post.channel(), index)
                + (isStored ? " was stored" : " was not stored"));
  }

  private static void checkRefetch(
      MergedRecord run, int device, DeviceRecord.MessageEvent refetch) {
    long postMicros = run.workload.getMessages(refetch.channel()).getTimeMicros(refetch.index());
    DeviceRecord.OwnPost post = run.findPost(refetch.channel(), refetch.index());
    if (post != null
        && post.savedMicros() <= refetch.timeMicros()
        && post.holders().contains(device)
        && run.getTimeline(device).findDiskLossTime(postMicros) > refetch.timeMicros()) {
      run.getFindings()
          .add(
              Finding.LOST,
              refetch.timeMicros(),
              device,
              refetch.channel(),
              run.workload.describeMessage(refetch.channel(), refetch.index())
                  + " was not in its holder's store after a kill");
    }
  }

  /** What an author posts after it has recovered a message of a lost disk follows that message. */
  private static void checkInversion(
      MergedRecord run, int device, DeviceRecord.Inversion inversion) {
    DeviceRecord.MessageEvent delivery = inversion.delivery();
    ChannelMessages messages = run.workload.getMessages(delivery.channel());
    int author = messages.getAuthor(delivery.index());
    long postMicros = messages.getTimeMicros(inversion.laterIndex());
    if (run.getDevices().get(author).recoveries().stream()
        .anyMatch(
            recovery ->
                recovery.channel() == delivery.channel()
                    && recovery.index() == delivery.index()
                    && recovery.timeMicros() < postMicros
                    && run.getTimeline(author).findDiskLossTime(recovery.timeMicros())
                        > postMicros)) {
      run.getFindings()
          .add(
              Finding.ORDER,
              delivery.timeMicros(),
              device,
              delivery.channel(),
              run.workload.describeMessage(delivery.channel(), delivery.index())
                  + " arrived after "
                  + run.workload.describeMessage(delivery.channel(), inversion.laterIndex())
                  + ", which was posted after its recovery");
    }
  }

  private static void checkSkip(MergedRecord run, int device, DeviceRecord.MessageEvent skip) {
    if (run.findPost(skip.channel(), skip.index()) != null
        || run.getSavedMicros(skip.channel(), skip.index()) != Micros.NEVER) {
      run.getFindings()
          .add(
              Finding.GAP,
              skip.timeMicros(),
              device,
              skip.channel(),
              run.workload.describeMessage(skip.channel(), skip.index())
                  + " was stored, but its successor arrived without it");
    }
  }
}
