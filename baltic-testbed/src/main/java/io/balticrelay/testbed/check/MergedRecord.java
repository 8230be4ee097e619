package io.balticrelay.testbed.check;

import io.balticrelay.testbed.check.DeviceRecord.OwnPost;
import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.DeviceTimeline;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The records of all shards, indexed for the checks. */
final class MergedRecord {
  final Workload workload;
  private final Map<Integer, Double> liveBytesPerSecondByChannel = new HashMap<>();
  final ShardSummary summary;
  final Set<Integer> faultyDevices;
  final List<InjectedFaults.Damage> damages;
  final List<Outage> outages = new ArrayList<>();

  private final DeviceTimeline[] timelines;
  private final List<@Nullable OwnPost[]> postsByChannel = new ArrayList<>();
  private final List<List<Integer>> followersByChannel = new ArrayList<>();

  MergedRecord(Workload workload, List<ShardSummary> shards, InjectedFaults faults) {
    faultyDevices = faults.faultyDevices();
    damages = faults.damages();
    this.workload = workload;
    summary = ShardSummary.createEmpty(workload, List.of());
    timelines = new DeviceTimeline[workload.getDevices().size()];
    for (int channel = 0; channel < workload.getChannelNames().size(); channel++) {
      ChannelMessages messages = workload.getMessages(channel);
      postsByChannel.add(new OwnPost[messages.getCount() - messages.getHistoryCount()]);
      followersByChannel.add(new ArrayList<>());
    }
    shards.forEach(this::addShard);
    summary.findings.ignoreDevices(faultyDevices);
    List<String> missingIds =
        workload.getDevices().stream()
            .filter(device -> timelines[device.index()] == null)
            .map(Device::id)
            .toList();
    if (!missingIds.isEmpty()) {
      throw new IllegalArgumentException(
          "a shard is missing: no summary has "
              + missingIds.size()
              + " devices, the first of them "
              + missingIds.get(0));
    }
    summary.devices.sort(Comparator.comparingInt(DeviceRecord::device));
    outages.sort(Comparator.comparingLong(Outage::startMicros).thenComparingInt(Outage::device));
    for (DeviceRecord device : summary.devices) {
      device
          .posts()
          .forEach(
              post ->
                  postsByChannel.get(post.channel())[getPostIndex(post.channel(), post.index())] =
                      post);
      IntStream.of(getTimeline(device.device()).getChannels())
          .forEach(channel -> followersByChannel.get(channel).add(device.device()));
    }
  }

  private void addShard(ShardSummary shard) {
    if (shard.workloadFingerprint != summary.workloadFingerprint) {
      throw new IllegalArgumentException(
          "a summary is from another workload than " + workload.getName());
    }
    for (DeviceRecord device : shard.devices) {
      if (timelines[device.device()] != null) {
        throw new IllegalArgumentException(
            "two summaries have device " + getDeviceId(device.device()));
      }
      timelines[device.device()] = Outage.applyAll(workload, device.device(), shard.outages);
    }
    summary.devices.addAll(shard.devices);
    summary.findings.addAll(shard.findings);
    summary.liveLatency.addAll(shard.liveLatency);
    outages.addAll(shard.outages);
  }

  /** Returns the records by device index. */
  List<DeviceRecord> getDevices() {
    return summary.devices;
  }

  Findings getFindings() {
    return summary.findings;
  }

  String getDeviceId(int device) {
    return workload.getDevices().get(device).id();
  }

  /** Returns a device's timeline, with its outages. */
  DeviceTimeline getTimeline(int device) {
    return timelines[device];
  }

  /** Returns the devices that follow a channel at some time. */
  List<Integer> getFollowers(int channel) {
    return followersByChannel.get(channel);
  }

  /**
   * Returns the author's record of a post, or null for history and for a post that was not stored.
   */
  @Nullable OwnPost findPost(int channel, int index) {
    int postIndex = getPostIndex(channel, index);
    return postIndex < 0 ? null : postsByChannel.get(channel)[postIndex];
  }

  /** Returns when a message was saved, or NEVER. */
  long getSavedMicros(int channel, int index) {
    OwnPost post = findPost(channel, index);
    if (post != null) {
      return post.savedMicros();
    }
    return getPostIndex(channel, index) < 0
        ? workload.getMessages(channel).getTimeMicros(index)
        : Micros.NEVER;
  }

  /** Returns the times in which a device reported {@code caughtUp} for a channel. */
  List<Interval> findClaims(int device, int channel) {
    return getDevices().get(device).claims().stream()
        .filter(claim -> claim.channel() == channel)
        .map(DeviceRecord.Claim::interval)
        .toList();
  }

  /** Returns whether {@code caughtUp} was false throughout the 30 s before {@code timeMicros}. */
  boolean reportsBehind(int device, int channel, long timeMicros) {
    return findClaims(device, channel).stream()
        .noneMatch(new Interval(timeMicros - Limits.CLAIM_MICROS, timeMicros)::overlaps);
  }

  private int getPostIndex(int channel, int index) {
    return index - workload.getMessages(channel).getHistoryCount();
  }

  /** Returns the mean rate of the payload bytes that are posted to {@code channel} in the run. */
  double getLiveBytesPerSecond(int channel) {
    return liveBytesPerSecondByChannel.computeIfAbsent(
        channel,
        unused -> {
          ChannelMessages messages = workload.getMessages(channel);
          long bytes =
              IntStream.range(messages.getHistoryCount(), messages.getCount())
                  .mapToLong(messages::getSize)
                  .sum();
          return bytes / Micros.toSeconds(workload.getDurationMicros());
        });
  }
}
