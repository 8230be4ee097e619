package io.balticrelay.testbed.workload.generator;

import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.LocalNetwork;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.WorkloadBuilder;
import io.balticrelay.testbed.workload.generator.Population.Member;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Generates {@code field}: the fleet of {@code steady}, in which no two devices are alike. */
final class FieldWorkload {
  private static final String COMMON_CHANNEL = "all";
  private static final int LONG_ABSENCE_HOURS = 8;
  private static final double LONG_ABSENCE_SECONDS = LONG_ABSENCE_HOURS * 3_600;
  private static final double CREW_POSTS_PER_SECOND = 1.0 / 60;
  private static final double MIN_MESSAGE_BYTES = 100;
  private static final double MAX_MESSAGE_BYTES = 60_000;

  /** Gives the bounded Pareto distribution of sizes a mean of 1 KB. */
  private static final double SIZE_EXPONENT = 0.81;

  private record Session(double startSeconds, double endSeconds) {}

  private final Random random;
  private final Population population;
  private final WorkloadBuilder builder;
  private final Script script;
  private final double durationSeconds;

  FieldWorkload(GeneratorOptions options) {
    random = new Random(options.seed());
    population = new Population(options, random);
    durationSeconds = options.durationSeconds().orElse(Scenario.FIELD.defaultSeconds);
    long durationMicros = Micros.fromSeconds(durationSeconds);
    builder = new WorkloadBuilder(Scenario.FIELD.getName(), options.seed(), durationMicros);
    script = new Script(builder, durationMicros, random);
  }

  Workload buildWorkload() {
    Map<String, List<Member>> crews = assignCrews();
    for (Member member : population.getMembers()) {
      member.channels.add(COMMON_CHANNEL);
      member.link = drawLink(member);
      drawNetwork(member);
      if (member.isPhone()) {
        scheduleSessions(member);
      }
      builder.addDevice(member.createDevice(builder));
    }
    addChannel(COMMON_CHANNEL, Population.CHANNEL_POSTS_PER_SECOND);
    for (int rank = 0; rank < population.getChannelNames().size(); rank++) {
      addChannel(population.getChannelNames().get(rank), population.getPostsPerSecond(rank));
    }
    // A crew has no history, because a workload cannot give that to three holders outside the crew.
    crews.forEach(
        (name, crew) -> createTraffic(name, crew).schedulePosts(script, CREW_POSTS_PER_SECOND));
    script.runActions();
    return builder.build();
  }

  private Map<String, List<Member>> assignCrews() {
    Map<String, List<Member>> crews = new LinkedHashMap<>();
    List<Member> members = population.shuffleMembers(member -> true);
    for (int start = 0; start < members.size(); ) {
      int remainingCount = members.size() - start;
      int size =
          remainingCount <= 10
              ? remainingCount
              : Math.min(remainingCount - 2, random.nextInt(2, 11));
      String name = "crew" + crews.size();
      List<Member> crew = members.subList(start, start + size);
      crew.forEach(member -> member.channels.add(name));
      crews.put(name, crew);
      start += size;
    }
    return crews;
  }

  private AccessLink drawLink(Member member) {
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

  private void drawNetwork(Member member) {
    if (member.isPhone()) {
      member.natType = random.nextDouble() < 0.35 ? NatType.SYMMETRIC : NatType.CONE;
    }
    boolean hasCarrierNat = member.isPhone() && member.natType == NatType.SYMMETRIC;
    member.network =
        new LocalNetwork(
            hasCarrierNat
                ? (int) drawLogUniform(128, 2_049)
                : LocalNetwork.DEFAULT.natMappingLimit(),
            member.natType != NatType.PUBLIC && random.nextDouble() < 0.03,
            null);
  }

  /** Starts a day early, so that the sessions and absences at time 0 have their long-run shares. */
  private void scheduleSessions(Member phone) {
    Deque<Session> sessions = new ArrayDeque<>();
    double startSeconds = -LONG_ABSENCE_SECONDS * random.nextDouble(3, 6);
    while (startSeconds < durationSeconds || sessions.isEmpty()) {
      double lengthSeconds = random.nextDouble(20, Population.SESSION_SECONDS);
      double endSeconds = startSeconds + lengthSeconds;
      if (endSeconds > 0) {
        sessions.add(new Session(startSeconds, endSeconds));
      } else {
        phone.syncedUntilSeconds = endSeconds;
      }
      startSeconds =
          endSeconds + (random.nextInt(20) == 0 ? LONG_ABSENCE_SECONDS : 5 * lengthSeconds);
    }
    phone.sessionStartSeconds = sessions.getFirst().startSeconds();
    if (phone.isOnlineAtStart()) {
      phone.syncedUntilSeconds = 0;
    }
    for (Session session : sessions) {
      if (session.startSeconds() > 0) {
        script.scheduleAction(
            session.startSeconds(), () -> script.bringOnline(phone, Event.Disk.INTACT));
      }
      script.scheduleAction(session.endSeconds(), () -> endSession(phone));
    }
  }

  private void endSession(Member phone) {
    if (random.nextInt(5) == 0) {
      script.dropDevice(phone);
    } else {
      script.takeOffline(phone, Event.OfflineMode.SUSPEND);
    }
  }

  private void addChannel(String name, double postsPerSecond) {
    ChannelTraffic traffic =
        createTraffic(
            name,
            population.getMembers().stream()
                .filter(member -> member.channels.contains(name))
                .toList());
    traffic.addHistory(builder, LONG_ABSENCE_HOURS, postsPerSecond);
    traffic.schedulePosts(script, postsPerSecond);
  }

  private ChannelTraffic createTraffic(String name, List<Member> followers) {
    return new ChannelTraffic(
        builder.resolveChannel(name), followers, this::drawMessageBytes, random);
  }

  private int drawMessageBytes() {
    double minSurvival = Math.pow(MIN_MESSAGE_BYTES / MAX_MESSAGE_BYTES, SIZE_EXPONENT);
    return (int)
        (MIN_MESSAGE_BYTES * Math.pow(random.nextDouble(minSurvival, 1), -1 / SIZE_EXPONENT));
  }

  private double drawLogUniform(double minimum, double maximum) {
    return minimum * Math.pow(maximum / minimum, random.nextDouble());
  }

  private static double roundToHundredths(double value) {
    return Math.rint(100 * value) / 100;
  }
}
