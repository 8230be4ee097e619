package io.balticrelay.testbed.check;

import io.balticrelay.testbed.check.DeviceRecord.Link;
import io.balticrelay.testbed.workload.DeviceState;
import io.balticrelay.testbed.workload.DeviceTimeline;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Replays the reported links in time order. A link works while both ends report it, are active and
 * are in one partition group. One that does not work for 30 s and is still reported is half done.
 */
final class LinkGraph {
  /** A link that ends this soon after a rebind is taken to have failed at the rebind. */
  private static final long REBIND_MICROS = 10 * Micros.SECOND;

  /** Receives a working link once, with the channels that each end reports. */
  interface Visitor {
    void visitLink(int first, int second, int[] firstChannels, int[] secondChannels);
  }

  /** One end's report, cut off at the end of its process. */
  private static final class End {
    final int device;
    final int peer;
    final int[] channels;
    final long upMicros;
    final long downMicros;
    final List<End> counterparts = new ArrayList<>(1);
    long lastWorkingMicros;

    End(int device, Link link, long downMicros) {
      this.device = device;
      this.downMicros = downMicros;
      peer = link.peer();
      channels = link.channels().stream().mapToInt(Integer::intValue).toArray();
      upMicros = link.upMicros();
      lastWorkingMicros = Math.max(0, upMicros);
    }

    @Nullable End findCounterpart(long timeMicros) {
      for (End other : counterparts) {
        if (other.upMicros <= timeMicros && timeMicros < other.downMicros) {
          return other;
        }
      }
      return null;
    }
  }

  private final MergedRecord run;
  private final List<End> ends = new ArrayList<>();
  private final List<End> openEnds = new ArrayList<>();
  private int nextEndIndex;

  LinkGraph(MergedRecord run) {
    this.run = run;
    List<Map<Integer, List<End>>> endsByPeer = new ArrayList<>();
    for (DeviceRecord device : run.getDevices()) {
      List<End> deviceEnds = createEnds(device);
      ends.addAll(deviceEnds);
      endsByPeer.add(deviceEnds.stream().collect(Collectors.groupingBy(end -> end.peer)));
    }
    for (End end : ends) {
      endsByPeer.get(end.peer).getOrDefault(end.device, List.of()).stream()
          .filter(other -> other.upMicros < end.downMicros && end.upMicros < other.downMicros)
          .forEach(end.counterparts::add);
    }
    ends.sort(Comparator.comparingLong(end -> end.upMicros));
  }

  /** Visits the working links at {@code timeMicros}, which must not decrease between calls. */
  void visitLinks(long timeMicros, DeviceState[] states, int[] groups, Visitor visitor) {
    while (nextEndIndex < ends.size() && ends.get(nextEndIndex).upMicros <= timeMicros) {
      openEnds.add(ends.get(nextEndIndex++));
    }
    openEnds.removeIf(end -> end.downMicros <= timeMicros);
    for (End end : openEnds) {
      End other = end.findCounterpart(timeMicros);
      if (other != null
          && states[end.device].isActive()
          && states[end.peer].isActive()
          && groups[end.device] == groups[end.peer]) {
        end.lastWorkingMicros = timeMicros;
        if (end.device < end.peer) {
          visitor.visitLink(end.device, end.peer, end.channels, other.channels);
        }
      } else if (states[end.device].isPaused()) {
        end.lastWorkingMicros = timeMicros;
      } else if (timeMicros - end.lastWorkingMicros > Limits.ISOLATION_MICROS) {
        run.getFindings()
            .add(
                Finding.HALF_DONE,
                timeMicros,
                end.device,
                Findings.NO_CHANNEL,
                "the link to "
                    + run.getDeviceId(end.peer)
                    + " has had no working other end since "
                    + Micros.toSeconds(end.lastWorkingMicros)
                    + " s");
        end.lastWorkingMicros = Micros.NEVER;
      }
    }
  }

  private List<End> createEnds(DeviceRecord device) {
    DeviceTimeline timeline = run.getTimeline(device.device());
    List<Long> rebindTimes =
        run.workload.getEvents(device.device()).stream()
            .filter(Event.Rebind.class::isInstance)
            .map(Event::timeMicros)
            .toList();
    List<End> deviceEnds = new ArrayList<>();
    for (Link link : device.links()) {
      long down =
          Math.min(
              link.downMicros(), timeline.findTime(link.upMicros(), state -> !state.isRunning()));
      for (long rebind : rebindTimes) {
        if (link.upMicros() < rebind
            && rebind < down
            && link.downMicros() <= rebind + REBIND_MICROS) {
          down = rebind;
        }
      }
      if (link.peer() >= 0) {
        deviceEnds.add(new End(device.device(), link, down));
      }
    }
    return deviceEnds;
  }
}
