package io.balticrelay.testbed.workload.generator;

import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.LocalNetwork;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.WorkloadBuilder;
import io.balticrelay.testbed.workload.generator.Population.Member;
import java.util.Random;
import java.util.function.IntSupplier;

/** The base of the workloads in which no two devices have the same link, queue and NAT. */
abstract class FieldFleet {
  static final String COMMON_CHANNEL = "all";
  static final int NIGHT_HOURS = 8;
  static final double NIGHT_SECONDS = NIGHT_HOURS * 3_600;
  static final double SYMMETRIC_PHONE_SHARE = 0.35;

  private static final double MIN_MESSAGE_BYTES = 100;

  /** Gives the bounded Pareto distribution of sizes a mean of 1 KB. */
  private static final double SIZE_EXPONENT = 0.81;

  final Random random;
  final Population population;
  final WorkloadBuilder builder;
  final Script script;
  final double durationSeconds;

  FieldFleet(Scenario scenario, GeneratorOptions options) {
    random = new Random(options.seed());
    population = new Population(options, random);
    durationSeconds = options.durationSeconds().orElse(scenario.defaultSeconds);
    long durationMicros = Micros.fromSeconds(durationSeconds);
    builder = new WorkloadBuilder(scenario.getName(), options.seed(), durationMicros);
    script = new Script(builder, durationMicros, random);
  }

  abstract Workload buildWorkload();

  final AccessLink drawLink(Member member) {
    boolean isWeakPhone = member.isPhone() && random.nextInt(12) == 0;
    boolean isSatelliteLaptop = !member.isPhone() && random.nextInt(50) == 0;
    double downMbitPerSecond = member.isPhone() ? drawLogUniform(8, 200) : drawLogUniform(15, 600);
    double delayMillis = isSatelliteLaptop ? 300 : member.link.delayMillis();
    double lossPercent = member.link.lossPercent();
    if (isWeakPhone) {
      downMbitPerSecond = drawLogUniform(1.5, 5);
      delayMillis = 100;
      lossPercent = 2;
    }
    return new AccessLink(
        roundToHundredths(downMbitPerSecond),
        roundToHundredths(downMbitPerSecond * random.nextDouble(0.1, 0.4)),
        delayMillis,
        lossPercent,
        random.nextInt(20) == 0 ? 0 : Math.rint(drawLogUniform(20, 2_000)));
  }

  final NatType drawNatType(double symmetricShare) {
    return random.nextDouble() < symmetricShare ? NatType.SYMMETRIC : NatType.CONE;
  }

  /** Returns a network that fits the NAT type of {@code member}. */
  final LocalNetwork drawNetwork(Member member) {
    boolean hasCarrierNat = member.isPhone() && member.natType == NatType.SYMMETRIC;
    return new LocalNetwork(
        hasCarrierNat ? (int) drawLogUniform(128, 2_049) : LocalNetwork.DEFAULT.natMappingLimit(),
        member.natType != NatType.PUBLIC && random.nextDouble() < 0.03,
        null);
  }

  /** Takes {@code member} offline by {@code suspend}, {@code silent} or {@code kill}, at random. */
  final void removeDevice(Member member) {
    if (random.nextInt(3) == 0) {
      script.takeOffline(member, Event.OfflineMode.SUSPEND);
    } else {
      script.dropDevice(member);
    }
  }

  /** Adds the history and the posts of the channel {@code name}, after the devices. */
  final void addChannel(String name, int hourCount, double postsPerSecond, IntSupplier sizes) {
    ChannelTraffic traffic =
        new ChannelTraffic(
            builder.resolveChannel(name),
            population.getMembers().stream()
                .filter(member -> member.channels.contains(name))
                .toList(),
            sizes,
            random);
    traffic.addHistory(builder, hourCount, postsPerSecond);
    traffic.schedulePosts(script, postsPerSecond);
  }

  final int drawMessageBytes(int maxBytes) {
    double minSurvival = Math.pow(MIN_MESSAGE_BYTES / maxBytes, SIZE_EXPONENT);
    return (int)
        (MIN_MESSAGE_BYTES * Math.pow(random.nextDouble(minSurvival, 1), -1 / SIZE_EXPONENT));
  }

  final double drawLogUniform(double minimum, double maximum) {
    return minimum * Math.pow(maximum / minimum, random.nextDouble());
  }

  static double roundToHundredths(double value) {
    return Math.rint(100 * value) / 100;
  }
}
