package io.balticrelay.testbed.workload.generator;

import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.generator.Population.Member;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;

/** Generates {@code field}: the fleet of {@code steady}, in which no two devices are alike. */
final class FieldWorkload extends FieldFleet {
  private static final double CREW_POSTS_PER_SECOND = 1.0 / 60;
  private static final int MAX_MESSAGE_BYTES = 60_000;

  private record Session(double startSeconds, double endSeconds) {}

  FieldWorkload(GeneratorOptions options) {
    super(Scenario.FIELD, options);
  }

  @Override
  Workload buildWorkload() {
    Map<String, List<Member>> crews = assignCrews();
    for (Member member : population.getMembers()) {
      member.channels.add(COMMON_CHANNEL);
      member.link = drawLink(member);
      if (member.isPhone()) {
        member.natType = drawNatType(SYMMETRIC_PHONE_SHARE);
      }
      member.network = drawNetwork(member);
      if (member.isPhone()) {
        scheduleSessions(member);
      }
      builder.addDevice(member.createDevice(builder));
    }
    IntSupplier sizes = () -> drawMessageBytes(MAX_MESSAGE_BYTES);
    addChannel(COMMON_CHANNEL, NIGHT_HOURS, Population.CHANNEL_POSTS_PER_SECOND, sizes);
    for (int rank = 0; rank < population.getChannelNames().size(); rank++) {
      addChannel(
          population.getChannelNames().get(rank),
          NIGHT_HOURS,
          population.getPostsPerSecond(rank),
          sizes);
    }
    // A crew has no history, because a workload cannot give that to three holders outside the crew.
    crews.forEach(
        (name, crew) ->
            new ChannelTraffic(builder.resolveChannel(name), crew, sizes, random)
                .schedulePosts(script, CREW_POSTS_PER_SECOND));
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

  /** Starts a day early, so that the sessions and absences at time 0 have their long-run shares. */
  private void scheduleSessions(Member phone) {
    Deque<Session> sessions = new ArrayDeque<>();
    double startSeconds = -NIGHT_SECONDS * random.nextDouble(3, 6);
    while (startSeconds < durationSeconds || sessions.isEmpty()) {
      double lengthSeconds = random.nextDouble(20, Population.SESSION_SECONDS);
      double endSeconds = startSeconds + lengthSeconds;
      if (endSeconds > 0) {
        sessions.add(new Session(startSeconds, endSeconds));
      } else {
        phone.syncedUntilSeconds = endSeconds;
      }
      startSeconds = endSeconds + (random.nextInt(20) == 0 ? NIGHT_SECONDS : 5 * lengthSeconds);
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
}
