package io.balticrelay.testbed.check;

import io.balticrelay.testbed.check.DeviceRecord.Session;
import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.testbed.workload.DeviceState;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.PayloadKind;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The least time in which the access link of a returning device can carry its backlog. */
final class TransferFloors {
  /** IP, UDP and the transport's header and tag take 60 bytes of a packet of 1,500. */
  private static final double PACKET_FACTOR = 1_500.0 / 1_440;

  private static final int MESSAGE_HEADER_BYTES = 28;

  /** IP bytes for each live payload byte, which travels with its own signature. */
  private static final double LIVE_FACTOR = 1.3;

  private static final double TEXT_COMPRESSION_RATIO = 3.3;

  private record Backlog(int device, Session session) {
    long getStartMicros() {
      return session.interval().startMicros();
    }
  }

  private final MergedRecord run;
  private final Backlogs backlogs;
  private final Map<Integer, Double> meanBytesByChannel = new HashMap<>();

  TransferFloors(MergedRecord run, Backlogs backlogs) {
    this.run = run;
    this.backlogs = backlogs;
  }

  /**
   * Returns the floor of the return at {@code startMicros}, or NEVER if live traffic fills the
   * link. The link of a site carries the backlogs in the order of the returns, and none in a
   * channel that a neighbor is already following.
   */
  long computeFloorMicros(int device, long startMicros) {
    List<Integer> siteDevices = run.workload.getSiteDevices(device);
    double bytesPerSecond = computeSpareBytesPerSecond(device, siteDevices, startMicros);
    if (bytesPerSecond <= 0) {
      return Micros.NEVER;
    }
    List<Backlog> ordered =
        siteDevices.stream()
            .flatMap(
                member ->
                    run.getDevices().get(member).sessions().stream()
                        .map(session -> new Backlog(member, session)))
            .filter(backlog -> backlog.getStartMicros() <= startMicros)
            .filter(backlog -> backlog.session().interval().endMicros() > startMicros)
            .sorted(Comparator.comparingLong(Backlog::getStartMicros))
            .toList();
    Map<Integer, Long> endMicrosByChannel = new HashMap<>();
    long idleMicros = Long.MIN_VALUE;
    long endMicros = startMicros;
    for (Backlog backlog : ordered) {
      int channel = backlog.session().channel();
      if (!endMicrosByChannel.containsKey(channel)) {
        idleMicros =
            Math.max(idleMicros, backlog.getStartMicros())
                + Micros.fromSeconds(countIpBytes(backlog.session()) / bytesPerSecond);
        endMicrosByChannel.put(channel, idleMicros);
      }
      if (backlog.device() == device) {
        endMicros = Math.max(endMicros, endMicrosByChannel.getOrDefault(channel, startMicros));
      }
    }
    return endMicros - startMicros;
  }

  private double computeSpareBytesPerSecond(int device, List<Integer> siteDevices, long micros) {
    DeviceState own = run.getTimeline(device).getState(micros);
    double liveBytesPerSecond =
        siteDevices.stream()
            .map(member -> run.getTimeline(member).getState(micros))
            .filter(DeviceState::isActive)
            .flatMap(state -> state.channels().stream())
            .distinct()
            .mapToDouble(run::getLiveBytesPerSecond)
            .sum();
    return own.link().getDownBytesPerSecond() * (1 - own.link().lossPercent() / 100)
        - LIVE_FACTOR * liveBytesPerSecond;
  }

  private double countIpBytes(Session session) {
    long payloadBytes = backlogs.countMissingBytes(session);
    double messageCount =
        payloadBytes
            / meanBytesByChannel.computeIfAbsent(session.channel(), this::computeMeanBytes);
    double ratio = run.workload.getPayloadKind() == PayloadKind.TEXT ? TEXT_COMPRESSION_RATIO : 1;
    return PACKET_FACTOR * (payloadBytes / ratio + MESSAGE_HEADER_BYTES * messageCount);
  }

  private double computeMeanBytes(int channel) {
    ChannelMessages messages = run.workload.getMessages(channel);
    return Math.max(
        1, IntStream.range(0, messages.getCount()).map(messages::getSize).average().orElse(0));
  }
}
