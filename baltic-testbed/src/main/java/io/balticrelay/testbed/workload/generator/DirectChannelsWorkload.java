package io.balticrelay.testbed.workload.generator;

import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.History;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Phase;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.WorkloadBuilder;
import io.balticrelay.testbed.workload.generator.Population.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;

/** Generates {@link Scenario#DIRECT_CHANNELS} and the scenarios that add busy channels to it. */
final class DirectChannelsWorkload {
  private static final int DIRECT_CHANNELS_PER_DEVICE = 24;
  private static final int JOBS_PER_DEVICE = 6;
  private static final double POSTS_PER_DEVICE_SECOND = 30.0 / 3_600;
  private static final int STORM_DIRECT_CHANNELS_PER_DEVICE = 6;
  private static final int STORM_JOBS_PER_DEVICE = 2;
  private static final double STORM_BUSY_POSTS_PER_DEVICE_SECOND = 90.0 / 3_600;
  private static final double MIN_SESSION_SECONDS = 30;
  private static final double MIN_ABSENCE_SECONDS = 10;
  private static final double MEAN_ABSENCE_SECONDS = 950;
  private static final double SCHEDULE_START_SECONDS = -6 * 3_600;
  private static final long DAY_MICROS = 86_400 * Micros.SECOND;
  private static final int MAX_DRAW_COUNT = 100;

  private final boolean hasBusyChannels;
  private final boolean isStorm;
  private final Random random;
  private final Population population;
  private final double durationSeconds;
  private final WorkloadBuilder builder;
  private final Script script;
  private final List<SmallChannel> channels = new ArrayList<>();

  private record SmallChannel(String name, List<Member> followers) {}

  DirectChannelsWorkload(Scenario scenario, GeneratorOptions options) {
    hasBusyChannels = scenario != Scenario.DIRECT_CHANNELS;
    isStorm = scenario == Scenario.STORM;
    random = new Random(options.seed());
    population = new Population(options, random);
    durationSeconds = options.durationSeconds().orElse(scenario.defaultSeconds);
    long durationMicros = Micros.fromSeconds(durationSeconds);
    builder =
        new WorkloadBuilder(
            new Workload.Header(scenario.getName(), options.seed(), durationMicros, Phase.SINGLE));
    script = new Script(builder, durationMicros, random);
  }

  Workload buildWorkload() {
    if (!hasBusyChannels) {
      population.getMembers().forEach(member -> member.channels.clear());
    }
    addChannels("crew", 1, 3, 12);
    addChannels("job", isStorm ? STORM_JOBS_PER_DEVICE : JOBS_PER_DEVICE, 3, 6);
    addChannels(
        "direct", isStorm ? STORM_DIRECT_CHANNELS_PER_DEVICE : DIRECT_CHANNELS_PER_DEVICE, 2, 2);
    for (Member member : population.getMembers()) {
      if (member.isPhone()) {
        scheduleSessions(member);
      }
      builder.addDevice(member.createDevice(builder));
    }
    channels.forEach(this::addHistory);
    Collections.shuffle(channels, random);
    Zipf popularity = new Zipf(channels.size(), 1);
    script.repeatAction(
        POSTS_PER_DEVICE_SECOND * population.getMembers().size(), () -> addPost(popularity));
    if (hasBusyChannels) {
      population.getChannelNames().forEach(this::scheduleBusyPosts);
    }
    script.runActions();
    return builder.build();
  }

  /** Partitions the fleet {@code partitionCount} times into channels of the given sizes. */
  private void addChannels(String prefix, int partitionCount, int minSize, int maxSize) {
    for (int count = 0; count < partitionCount; count++) {
      List<Member> members = population.shuffleMembers(member -> true);
      for (int start = 0; start + minSize <= members.size(); ) {
        int end = Math.min(members.size(), start + random.nextInt(minSize, maxSize + 1));
        SmallChannel channel =
            new SmallChannel(prefix + channels.size(), List.copyOf(members.subList(start, end)));
        channel.followers.forEach(member -> member.channels.add(channel.name));
        channels.add(channel);
        start = end;
      }
    }
  }

  /** Starts hours early, so that the sessions and absences at time 0 have their long-run shares. */
  private void scheduleSessions(Member phone) {
    phone.sessionStartSeconds = durationSeconds;
    phone.syncedUntilSeconds = 0;
    for (double end = SCHEDULE_START_SECONDS; end < durationSeconds; ) {
      double start = end + MIN_ABSENCE_SECONDS + random.nextExponential() * MEAN_ABSENCE_SECONDS;
      end =
          start
              + MIN_SESSION_SECONDS
                  * Math.pow(Population.SESSION_SECONDS / MIN_SESSION_SECONDS, random.nextDouble());
      if (end > 0) {
        phone.sessionStartSeconds = Math.min(phone.sessionStartSeconds, start);
        if (start > 0) {
          script.scheduleAction(start, () -> script.bringOnline(phone, Event.Disk.INTACT));
        }
        script.scheduleAction(end, () -> script.dropDevice(phone));
      }
    }
  }

  private void addHistory(SmallChannel channel) {
    builder.addHistory(
        new History(
            builder.resolveChannel(channel.name),
            -2 * DAY_MICROS,
            -DAY_MICROS,
            Script.MESSAGE_BYTES,
            channel.followers.stream()
                .limit(2)
                .sorted(Comparator.comparingInt(author -> author.index))
                .map(author -> new History.AuthorCount(author.index, random.nextInt(1, 4)))
                .toList()));
  }

  /** Draws channels until one has an online follower. */
  private void addPost(Zipf popularity) {
    for (int count = 0; count < MAX_DRAW_COUNT; count++) {
      SmallChannel channel = channels.get(popularity.drawRank(random));
      List<Member> authors = channel.followers.stream().filter(script::isActive).toList();
      if (!authors.isEmpty()) {
        script.addPost(
            authors.get(random.nextInt(authors.size())), builder.resolveChannel(channel.name));
        return;
      }
    }
  }

  private void scheduleBusyPosts(String name) {
    List<Member> followers = population.shuffleMembers(member -> member.channels.contains(name));
    double postsPerSecond =
        isStorm
            ? STORM_BUSY_POSTS_PER_DEVICE_SECOND
                * population.getMembers().size()
                / population.getChannelNames().size()
            : Population.CHANNEL_POSTS_PER_SECOND;
    new ChannelTraffic(builder.resolveChannel(name), followers, () -> Script.MESSAGE_BYTES, random)
        .schedulePosts(script, postsPerSecond);
  }
}
