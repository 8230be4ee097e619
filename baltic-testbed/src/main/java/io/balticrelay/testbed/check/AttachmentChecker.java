package io.balticrelay.testbed.check;

import io.balticrelay.testbed.check.DeviceRecord.AttachmentEvent;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;

/** Measures the saving and opening of attachments, and finds lost and corrupt ones. */
final class AttachmentChecker {
  /** From each put until it was saved, if its author was active throughout. */
  final List<Interval> saves = new ArrayList<>();

  /** From each open, or from the later arrival of its reference, until the last byte. */
  final List<Interval> opens = new ArrayList<>();

  private final MergedRecord run;
  private final HolderAvailability availability;
  private final Map<Key, AttachmentEvent> firstEvents = new HashMap<>();

  private record Key(int device, long postId, AttachmentEvent.Type type) {}

  AttachmentChecker(MergedRecord run, HolderAvailability availability) {
    this.run = run;
    this.availability = availability;
  }

  void checkRun() {
    for (DeviceRecord device : run.getDevices()) {
      for (AttachmentEvent event : device.attachmentEvents()) {
        firstEvents.putIfAbsent(new Key(device.device(), event.postId(), event.type()), event);
      }
    }
    for (Event event : run.workload.getEvents()) {
      if (event instanceof Event.Put put) {
        checkPut(put);
      } else if (event instanceof Event.Open open) {
        checkOpen(open, Objects.requireNonNull(run.workload.findPut(open.postId())));
      }
    }
  }

  private long findTime(int device, long postId, AttachmentEvent.Type type) {
    AttachmentEvent event = firstEvents.get(new Key(device, postId, type));
    return event == null ? Micros.NEVER : event.timeMicros();
  }

  private List<Integer> listHolders(Event.Put put) {
    AttachmentEvent saved =
        firstEvents.get(new Key(put.device(), put.postId(), AttachmentEvent.Type.SAVED));
    return saved == null ? List.of() : saved.holders();
  }

  private void checkPut(Event.Put put) {
    long savedMicros = findTime(put.device(), put.postId(), AttachmentEvent.Type.SAVED);
    if (savedMicros != Micros.NEVER && listHolders(put).size() < DeviceRecorder.HOLDER_COUNT) {
      reportFinding(
          Finding.LOST,
          savedMicros,
          put.device(),
          put,
          "is saved on " + listHolders(put).size() + " others");
    }
    if (savedMicros < run.getTimeline(put.device()).findInactiveTime(put.timeMicros())) {
      saves.add(new Interval(put.timeMicros(), savedMicros));
    } else {
      reportFinding(
          Finding.UNSAVED_ATTACHMENT, put.timeMicros(), put.device(), put, "is not saved");
    }
  }

  private void checkOpen(Event.Open open, Event.Put put) {
    int reader = open.device();
    long startMicros =
        Math.max(
            open.timeMicros(), findTime(reader, put.postId(), AttachmentEvent.Type.REFERENCE_READ));
    long openedMicros = findTime(reader, put.postId(), AttachmentEvent.Type.INTACT);
    long corruptMicros = findTime(reader, put.postId(), AttachmentEvent.Type.CORRUPT);
    long timeoutMicros = findTime(reader, put.postId(), AttachmentEvent.Type.TIMED_OUT);
    if (corruptMicros != Micros.NEVER) {
      reportFinding(Finding.CORRUPT, corruptMicros, reader, put, "has wrong bytes");
    } else if (timeoutMicros != Micros.NEVER && wasReachable(put, reader, timeoutMicros)) {
      reportFinding(Finding.LOST, timeoutMicros, reader, put, "has made no progress for 60 s");
    } else if (openedMicros < run.getTimeline(reader).findInactiveTime(startMicros)) {
      opens.add(new Interval(startMicros, openedMicros));
    } else {
      reportFinding(Finding.UNOPENED_ATTACHMENT, open.timeMicros(), reader, put, "is not opened");
    }
  }

  /** Returns whether one holder has been within reach throughout the get's timeout. */
  private boolean wasReachable(Event.Put put, int reader, long endMicros) {
    long startMicros = endMicros - 1_000L * OpenOutcome.TIMEOUT_MILLIS;
    return findTime(put.device(), put.postId(), AttachmentEvent.Type.SAVED) <= startMicros
        && listHolders(put).stream()
            .filter(holder -> !run.faultyDevices.contains(holder))
            .filter(
                holder -> run.getTimeline(holder).findDiskLossTime(put.timeMicros()) > endMicros)
            .anyMatch(
                holder ->
                    LongStream.iterate(
                            startMicros, time -> time < endMicros, time -> time + Micros.SECOND)
                        .allMatch(time -> availability.canReach(reader, holder, time)));
  }

  private void reportFinding(
      Finding finding, long timeMicros, int device, Event.Put put, String detail) {
    int index = run.workload.getPostIds().getMessageIndex(put.postId());
    run.getFindings()
        .add(
            finding,
            timeMicros,
            device,
            put.channel(),
            "the attachment of "
                + run.workload.describeMessage(put.channel(), index)
                + " "
                + detail);
  }
}
