package io.balticrelay.testbed.workload.generator;

import io.balticrelay.testbed.workload.History;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.WorkloadBuilder;
import io.balticrelay.testbed.workload.generator.Population.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.function.Predicate;

/** The history and the posts of one regular channel, Zipf-distributed over its followers. */
final class ChannelTraffic {
  private static final int RECENT_SLICE_SECONDS = 300;
  private static final int HOUR_SECONDS = 3_600;
  private static final int MAX_DRAW_COUNT = 1_000;

  private record Draw(int author, int size) {}

  private final int channel;
  private final List<Member> authorsByRank;
  private final Zipf authorPopularity;
  private final IntSupplier sizes;
  private final Random random;

  ChannelTraffic(int channel, List<Member> followers, IntSupplier sizes, Random random) {
    this.sizes = sizes;
    this.channel = channel;
    this.random = random;
    authorsByRank = new ArrayList<>(followers);
    Collections.shuffle(authorsByRank, random);
    authorPopularity = new Zipf(followers.size(), 1);
  }

  /** Adds the history in slices, each by the authors whose stores reach to its end. */
  void addHistory(WorkloadBuilder builder, int hourCount, double postsPerSecond) {
    int from = -hourCount * HOUR_SECONDS;
    while (from < 0) {
      int to = from + (from < -HOUR_SECONDS ? HOUR_SECONDS : RECENT_SLICE_SECONDS);
      Map<Integer, List<Draw>> drawsBySizeClass = new TreeMap<>();
      for (long remaining = Math.round((to - from) * postsPerSecond); remaining > 0; remaining--) {
        int size = sizes.getAsInt();
        drawAuthor(member -> member.syncedUntilSeconds >= to)
            .ifPresent(
                author ->
                    drawsBySizeClass
                        .computeIfAbsent(Integer.highestOneBit(size), unused -> new ArrayList<>())
                        .add(new Draw(author.index, size)));
      }
      for (List<Draw> draws : drawsBySizeClass.values()) {
        builder.addHistory(createHistory(from, to, draws));
      }
      from = to;
    }
  }

  /** A record has one size, so its messages get their mean. */
  private History createHistory(int fromSeconds, int toSeconds, List<Draw> draws) {
    Map<Integer, Integer> counts = new TreeMap<>();
    draws.forEach(draw -> counts.merge(draw.author(), 1, Integer::sum));
    return new History(
        channel,
        fromSeconds * Micros.SECOND,
        toSeconds * Micros.SECOND,
        (int) draws.stream().mapToInt(Draw::size).average().orElseThrow(),
        counts.entrySet().stream()
            .map(entry -> new History.AuthorCount(entry.getKey(), entry.getValue()))
            .toList());
  }

  /** Schedules posts by the followers that are online at the time. */
  void schedulePosts(Script script, double postsPerSecond) {
    script.repeatAction(
        postsPerSecond,
        () ->
            drawAuthor(script::isActive)
                .ifPresent(author -> script.addPost(author, channel, sizes.getAsInt())));
  }

  private Optional<Member> drawAuthor(Predicate<Member> isEligible) {
    for (int attempt = 0; attempt < MAX_DRAW_COUNT; attempt++) {
      Member author = authorsByRank.get(authorPopularity.drawRank(random));
      if (isEligible.test(author)) {
        return Optional.of(author);
      }
    }
    return Optional.empty();
  }
}
