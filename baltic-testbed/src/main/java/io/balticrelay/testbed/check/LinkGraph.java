package io.balticrelay.testbed.check;

import io.balticrelay.testbed.check.DeviceRecord.Link;
import io.balticrelay.testbed.workload.DeviceTimeline;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.PartitionTimeline;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds when the reported links worked: while both ends report one, are active and are in one
 * partition group. One that does not work for 30 s and is still reported is half done.
 */
final class LinkGraph {
  /**
   * A link that ends this soon after a rebind is taken to have failed at the rebind. The longest
   * lease is 24 s, and is checked once a second.
   */
  private static final long REBIND_MICROS = 25 * Micros.SECOND;

  /** The same for a link that ends with its process, which is no sign of an expired lease. */
  private static final long REBIND_BEFORE_KILL_MICROS = 10 * Micros.SECOND;

  /**
   * A frame that is sampled later than this after a fault was not already on its way, so the link
   * survived.
   */
  private static final long IN_FLIGHT_MICROS = 4 * Micros.SECOND;

  /** A link during an interval in which it worked, with the channels that both ends report. */
  record Edge(int first, int second, Interval interval, List<Integer> channels) {}

  private final MergedRecord run;
  private final List<Map<Integer, List<Link>>> linksByDeviceAndPeer = new ArrayList<>();

  private LinkGraph(MergedRecord run) {
    this.run = run;
    for (DeviceRecord device : run.getDevices()) {
      linksByDeviceAndPeer.add(clipLinks(device).collect(Collectors.groupingBy(Link::peer)));
    }
  }

  /** Reports the half-done links, and returns the edges in order of their start. */
  static List<Edge> findEdges(MergedRecord run) {
    LinkGraph graph = new LinkGraph(run);
    List<Edge> edges = new ArrayList<>();
    for (int device = 0; device < run.getDevices().size(); device++) {
      for (List<Link> links : graph.linksByDeviceAndPeer.get(device).values()) {
        for (Link link : links) {
          graph.addEdges(device, link, edges);
        }
      }
    }
    edges.sort(Comparator.comparingLong(edge -> edge.interval().startMicros()));
    return edges;
  }

  /** Checks one end's report. The end with the lower index adds the edges. */
  private void addEdges(int device, Link link, List<Edge> edges) {
    long lastWorkingMicros = link.upMicros();
    for (Link other : linksByDeviceAndPeer.get(link.peer()).getOrDefault(device, List.of())) {
      Interval overlap =
          new Interval(
              Math.max(link.upMicros(), other.upMicros()),
              Math.min(link.downMicros(), other.downMicros()));
      for (Interval working :
          findWorkingIntervals(
              device,
              link.peer(),
              overlap,
              Math.max(link.lastFrameMicros(), other.lastFrameMicros()))) {
        checkOneSided(device, link, lastWorkingMicros, working.startMicros());
        lastWorkingMicros = working.endMicros();
        if (device < link.peer()) {
          edges.add(
              new Edge(
                  device,
                  link.peer(),
                  working,
                  link.channels().stream().filter(other.channels()::contains).toList()));
        }
      }
    }
    checkOneSided(device, link, lastWorkingMicros, link.downMicros());
  }

  private List<Interval> findWorkingIntervals(
      int first, int second, Interval reported, long lastFrameMicros) {
    DeviceTimeline firstTimeline = run.getTimeline(first);
    DeviceTimeline secondTimeline = run.getTimeline(second);
    PartitionTimeline partitions = run.workload.getPartitions();
    List<Interval> intervals = new ArrayList<>();
    long time = reported.startMicros();
    while (time < reported.endMicros()) {
      long next =
          Math.min(
              Math.min(reported.endMicros(), partitions.findNextChange(time)),
              Math.min(firstTimeline.findNextChange(time), secondTimeline.findNextChange(time)));
      if (firstTimeline.getState(time).isActive()
          && secondTimeline.getState(time).isActive()
          && (!partitions.areSeparated(first, second, time, time)
              || isRelayed(reported, lastFrameMicros, time))) {
        intervals.add(new Interval(time, next));
      }
      time = next;
    }
    return intervals;
  }

  /** A link across a partial partition is relayed if it began in it or carries a later frame. */
  private boolean isRelayed(Interval reported, long lastFrameMicros, long timeMicros) {
    PartitionTimeline partitions = run.workload.getPartitions();
    long startMicros = partitions.findLastChange(timeMicros);
    return partitions.isPartial(timeMicros)
        && (reported.startMicros() > startMicros
            || lastFrameMicros > startMicros + IN_FLIGHT_MICROS);
  }

  /** A frozen process cannot drop a link, so its time starts again when it resumes. */
  private void checkOneSided(int device, Link link, long fromMicros, long toMicros) {
    if (toMicros - fromMicros <= Limits.ISOLATION_MICROS) {
      return;
    }
    for (Interval unpaused :
        run.getTimeline(device).findIntervals(toMicros, state -> !state.isFrozen())) {
      long start = Math.max(fromMicros, unpaused.startMicros());
      if (unpaused.endMicros() - start > Limits.ISOLATION_MICROS) {
        run.getFindings()
            .add(
                Finding.HALF_DONE,
                start,
                device,
                Findings.NO_CHANNEL,
                "the link to "
                    + run.getDeviceId(link.peer())
                    + " had no working other end until "
                    + Micros.toSeconds(unpaused.endMicros())
                    + " s");
      }
    }
  }

  /**
   * Cuts each report off at the end of the run or of its process, and at a rebind that broke it.
   */
  private Stream<Link> clipLinks(DeviceRecord device) {
    DeviceTimeline timeline = run.getTimeline(device.device());
    List<Long> rebindTimes =
        run.workload.getEvents(device.device()).stream()
            .filter(Event.Rebind.class::isInstance)
            .map(Event::timeMicros)
            .toList();
    return device.links().stream()
        .filter(link -> link.peer() >= 0)
        .map(
            link -> {
              long down =
                  Math.min(
                      link.downMicros(),
                      timeline.findTime(link.upMicros(), state -> !state.isRunning()));
              long limitMicros =
                  down < link.downMicros() ? REBIND_BEFORE_KILL_MICROS : REBIND_MICROS;
              for (long rebind : rebindTimes) {
                if (rebind < down && isBrokenByRebind(device, link, rebind, limitMicros)) {
                  down = Math.max(link.upMicros(), rebind);
                }
              }
              return new Link(
                  link.peer(),
                  Math.max(0, link.upMicros()),
                  Math.min(down, run.workload.getDurationMicros()),
                  link.lastFrameMicros(),
                  link.channels());
            });
  }

  /**
   * A change of the shared channels splits the report of one link, so all its parts count. A link
   * that replaces an earlier one may come from a handshake that was in flight at the rebind, so it
   * too must carry a later frame.
   */
  private static boolean isBrokenByRebind(
      DeviceRecord device, Link part, long rebindMicros, long limitMicros) {
    Link first = part;
    Link last = part;
    List<Link> links = device.links();
    for (int index = links.size() - 1; index >= 0; index--) {
      first = isAdjacent(links.get(index), first) ? links.get(index) : first;
    }
    for (Link other : links) {
      last = isContinuation(last, other) ? other : last;
    }
    return first.upMicros() < rebindMicros
        && last.lastFrameMicros() <= rebindMicros + IN_FLIGHT_MICROS
        && last.downMicros() <= rebindMicros + limitMicros;
  }

  private static boolean isAdjacent(Link earlier, Link later) {
    return earlier.peer() == later.peer() && earlier.downMicros() == later.upMicros();
  }

  private static boolean isContinuation(Link earlier, Link later) {
    return isAdjacent(earlier, later) && !earlier.channels().equals(later.channels());
  }
}
