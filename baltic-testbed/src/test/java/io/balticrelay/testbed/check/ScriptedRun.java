package io.balticrelay.testbed.check;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.report.Report;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.DeviceState;
import io.balticrelay.testbed.workload.DeviceTimeline;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.History;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.WorkloadBuilder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Plays a workload as a perfect system would, for tests to break: a full mesh of links, posts saved
 * after 0.1 s, and each message delivered 0.2 s after its post or 2 s into a later session. A
 * device reports {@code caughtUp} while it has a link and lacks no message that is over 1 s old. It
 * does not refill a lost disk.
 */
public final class ScriptedRun {
  public static final int CHANNEL = 0;
  public static final int SIZE = 1_000;

  /** Changes a delivery's time, or drops it with NEVER. */
  public interface DeliveryRule {
    long getTime(int device, int index, long regularMicros);
  }

  /** Whether {@code device} reports a link to {@code peer}, given whether the link can work. */
  public interface LinkRule {
    boolean isReported(int device, int peer, double seconds, boolean isPossible);
  }

  private record Step(long timeMicros, int device, Consumer<DeviceObserver> action) {}

  public DeliveryRule deliveryRule = (device, index, time) -> time;
  public LinkRule linkRule = (device, peer, seconds, isPossible) -> isPossible;
  public BiPredicate<Integer, Integer> sharesChannel = (device, peer) -> true;
  public IntPredicate isSaved = index -> true;

  /** The devices whose {@code caughtUp} only the test reports. */
  public Set<Integer> manualClaimDevices = Set.of();

  public List<Outage> outages = List.of();

  private final Workload workload;
  private final ChannelMessages messages;
  private final List<Step> extraSteps = new ArrayList<>();

  public ScriptedRun(Workload workload) {
    this.workload = workload;
    messages = workload.getMessages(CHANNEL);
  }

  /** Starts a 200 s workload of five laptops, d0 public, and the offline phone d5, with history. */
  public static WorkloadBuilder createBuilder(AccessLink laptopLink, AccessLink phoneLink) {
    return createBuilder(laptopLink, phoneLink, NatType.CONE, NatType.CONE);
  }

  public static WorkloadBuilder createBuilder(
      AccessLink laptopLink, AccessLink phoneLink, NatType laptopNatType, NatType phoneNatType) {
    WorkloadBuilder builder = new WorkloadBuilder("test", 1, toMicros(200));
    builder.resolveChannel("crew");
    for (int index = 0; index < 5; index++) {
      builder.addDevice(
          new Device(
              index,
              "d" + index,
              DeviceClass.LAPTOP,
              index == 0 ? NatType.PUBLIC : laptopNatType,
              List.of(CHANNEL),
              laptopLink,
              true,
              0));
    }
    builder.addDevice(
        new Device(
            5,
            "d5",
            DeviceClass.PHONE,
            phoneNatType,
            List.of(CHANNEL),
            phoneLink,
            false,
            toMicros(-100)));
    return builder.addHistory(
        new History(CHANNEL, toMicros(-100), 0, SIZE, List.of(new History.AuthorCount(1, 100))));
  }

  /** Starts that workload with uncapped laptops and a phone that receives 100 kB/s. */
  public static WorkloadBuilder createBuilder() {
    return createBuilder(AccessLink.IDEAL, new AccessLink(0.8, 1, 0, 0));
  }

  public static long toMicros(double seconds) {
    return Micros.fromSeconds(seconds);
  }

  public void addStep(double seconds, int device, Consumer<DeviceObserver> action) {
    extraSteps.add(new Step(toMicros(seconds), device, action));
  }

  /** Records the run in {@code shardCount} shards. */
  public List<ShardSummary> recordShards(int shardCount) {
    List<ShardSummary> summaries = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      List<Integer> devices =
          IntStream.iterate(
                  shard,
                  device -> device < workload.getDevices().size(),
                  device -> device + shardCount)
              .boxed()
              .toList();
      ShardRecorder recorder =
          new ShardRecorder(
              workload,
              devices,
              outages.stream().filter(outage -> devices.contains(outage.device())).toList());
      devices.forEach(
          device ->
              planSteps(device)
                  .forEach(step -> step.action().accept(recorder.getObserver(device))));
      summaries.add(recorder.finishSummary());
    }
    return summaries;
  }

  public JsonNode createReport() {
    return Report.fromResult(RunChecker.checkRun(workload, recordShards(2)), "test").getJson();
  }

  private List<Step> planSteps(int device) {
    List<Step> steps = new ArrayList<>();
    List<Interval> incomplete = planDeliveries(device, steps);
    planPosts(device, steps);
    BitSet linkedSeconds = new BitSet();
    IntStream.range(0, workload.getDevices().size())
        .filter(peer -> peer != device)
        .forEach(peer -> planLink(device, peer, steps, linkedSeconds));
    if (!manualClaimDevices.contains(device)) {
      planClaims(device, incomplete, linkedSeconds, steps);
    }
    extraSteps.stream().filter(step -> step.device() == device).forEach(steps::add);
    steps.sort(Comparator.comparingLong(Step::timeMicros));
    return steps;
  }

  private void planClaims(
      int device, List<Interval> incomplete, BitSet linkedSeconds, List<Step> steps) {
    boolean wasCaughtUp = false;
    for (int second = 0; second < 200; second++) {
      long time = toMicros(second);
      boolean isCaughtUp =
          linkedSeconds.get(second)
              && getTimeline(device).getState(time).diskGeneration() == 0
              && incomplete.stream().noneMatch(interval -> interval.contains(time));
      if (isCaughtUp != wasCaughtUp) {
        steps.add(
            new Step(
                time, device, observer -> observer.onCaughtUpChanged(time, CHANNEL, isCaughtUp)));
      }
      wasCaughtUp = isCaughtUp;
    }
  }

  /** Returns the times in which a message is over 1 s old and undelivered. */
  private List<Interval> planDeliveries(int device, List<Step> steps) {
    List<long[]> deliveries = new ArrayList<>();
    int initialCount = workload.getInitialMessageCount(device, CHANNEL);
    for (int index = initialCount; index < messages.getCount(); index++) {
      long postTime = messages.getTimeMicros(index);
      long activeTime = getTimeline(device).findTime(postTime, DeviceState::isActive);
      if (activeTime != Micros.NEVER) {
        long time =
            deliveryRule.getTime(
                device, index, activeTime + toMicros(activeTime == postTime ? 0.2 : 2));
        deliveries.add(new long[] {time, index});
      }
    }
    List<Interval> incomplete =
        deliveries.stream()
            .map(
                delivery ->
                    new Interval(
                        messages.getTimeMicros((int) delivery[1]) + Micros.SECOND, delivery[0]))
            .toList();
    deliveries.removeIf(delivery -> delivery[0] == Micros.NEVER);
    deliveries.sort(Comparator.comparingLong(delivery -> delivery[0]));
    for (int position = 0; position < deliveries.size(); position++) {
      long time = deliveries.get(position)[0];
      int index = (int) deliveries.get(position)[1];
      long offset = initialCount + position + 1L;
      steps.add(
          new Step(
              time,
              device,
              observer ->
                  observer.onDelivered(
                      time,
                      CHANNEL,
                      offset,
                      messages.getAuthor(index),
                      messages.getSequence(index),
                      messages.getPostId(index),
                      messages.getSize(index))));
    }
    return incomplete;
  }

  private void planPosts(int device, List<Step> steps) {
    int[] holders = IntStream.range(0, 4).filter(holder -> holder != device).limit(3).toArray();
    for (Event event : workload.getEvents(device)) {
      if (event instanceof Event.Post post && isSaved.test(messages.findIndex(post.postId()))) {
        long time = post.timeMicros() + toMicros(0.1);
        steps.add(
            new Step(time, device, observer -> observer.onPostSaved(time, post.postId(), holders)));
      }
    }
  }

  /** A link follows the devices' state after one second. */
  private void planLink(int device, int peer, List<Step> steps, BitSet linkedSeconds) {
    int[] channels = sharesChannel.test(device, peer) ? new int[] {CHANNEL} : new int[0];
    boolean isUp = false;
    for (int second = -1; second < 200; second++) {
      long time = toMicros(second);
      long earlier = time - Micros.SECOND;
      boolean isPossible =
          getTimeline(device).findInactiveTime(earlier) > time
              && getTimeline(peer).getState(earlier).isActive()
              && !workload.getPartitions().areSeparated(device, peer, earlier, earlier);
      if (linkRule.isReported(device, peer, second, isPossible) != isUp) {
        isUp = !isUp;
        steps.add(
            new Step(
                time,
                device,
                isUp
                    ? observer -> observer.onLinkUp(time, peer, channels)
                    : observer -> observer.onLinkDown(time, peer)));
      }
      if (isUp && second >= 0) {
        linkedSeconds.set(second);
      }
    }
  }

  private DeviceTimeline getTimeline(int device) {
    return Outage.applyAll(workload, device, outages);
  }
}
