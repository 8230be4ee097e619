package io.balticrelay.testbed.workload.generator;

import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Phase;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.WorkloadBuilder;
import io.balticrelay.testbed.workload.generator.Population.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Generates the standard workloads. Equal options give an equal workload. */
public final class WorkloadGenerator {
  private static final int OVERNIGHT_HOURS = 8;
  private static final AccessLink FAST_PHONE_LINK = new AccessLink(100, 10, 25, 0.1);
  private static final AccessLink HUB_LINK = new AccessLink(1_000, 1_000, 10, 0);
  private static final AccessLink SLOW_HUB_LINK = new AccessLink(0.5, 0.5, 10, 0);

  /** A phase, and what happens at its start. */
  private record Step(Phase phase, BiConsumer<Faults, Script> action) {}

  private final Scenario scenario;
  private final GeneratorOptions options;
  private final double timeScale;
  private final Random random;
  private final Population population;
  private final List<Step> steps = new ArrayList<>();
  private final List<String> overnightChannels = new ArrayList<>();
  private final Map<String, List<Member>> crews = new LinkedHashMap<>();

  private WorkloadGenerator(Scenario scenario, GeneratorOptions options) {
    this.scenario = scenario;
    this.options = options;
    timeScale = options.durationSeconds().orElse(scenario.defaultSeconds) / scenario.defaultSeconds;
    random = new Random(options.seed());
    population = new Population(options, random);
  }

  /** Generates the {@link Scenario} {@code name}. */
  public static Workload generateWorkload(String name, GeneratorOptions options) {
    Scenario scenario = Scenario.fromName(name);
    return switch (scenario) {
      case FIELD -> new FieldWorkload(options).buildWorkload();
      case MORNING, MORNING_FAULTS, MORNING_SATELLITE ->
          new MorningWorkload(scenario, options).buildWorkload();
      case SCARCE_RELAYS -> new ScarceRelaysWorkload(options).buildWorkload();
      case DIRECT_CHANNELS, DIRECT_CHANNELS_BUSY, STORM ->
          new DirectChannelsWorkload(scenario, options).buildWorkload();
      default -> new WorkloadGenerator(scenario, options).buildWorkload();
    };
  }

  private void planScenario() {
    addPhase("steady", 0);
    switch (scenario) {
      case CHURN30 -> {
        addFault("churn30", 240, faults -> faults.startChurn(scaleTime(60)));
        addPhase("recovery", 330);
      }
      case OVERNIGHT -> planOvernightReturns(scaleTime(600));
      case HUBS -> planHubs();
      case FAULTS -> {
        planCrews();
        addFault("partition", 60, faults -> faults.startPartition(scaleTime(60)));
        addFault("contacts_down", 200, faults -> faults.killContacts(scaleTime(60)));
        addFault("pauses", 340, faults -> faults.pauseDevices(scaleTime(45)));
        addFault("rebinds", 420, faults -> faults.rebindDevices(scaleTime(20)));
        addFault("disks", 480, faults -> faults.replaceDisks(scaleTime(60)));
        addFault("offline_posts", 620, faults -> faults.postOffline(scaleTime(20)));
        addFault("follows", 660, Faults::switchChannels);
        addFault("flash_crowd", 740, faults -> faults.startFlashCrowd(scaleTime(60)));
      }
      case PHASES -> {
        planOvernightReturns(scaleTime(240));
        addFault("churn30", 300, faults -> faults.startChurn(scaleTime(60)));
        addFault("power_loss", 440, faults -> faults.cutPower(scaleTime(30)));
        addFault("partition", 560, faults -> faults.startPartition(scaleTime(60)));
        addPhase("recovery", 620);
      }
      default -> {}
    }
  }

  /** 1% of the phones follow three channels with a long history, and as many follow one. */
  private void planOvernightReturns(double spreadSeconds) {
    IntStream.range(0, population.getChannelNames().size())
        .boxed()
        .sorted(
            Comparator.comparingDouble(
                rank ->
                    Math.abs(
                        population.getPostsPerSecond(rank) - Population.CHANNEL_POSTS_PER_SECOND)))
        .limit(3)
        .forEach(rank -> overnightChannels.add(population.getChannelNames().get(rank)));
    List<Member> phones = population.shuffleMembers(Member::isPhone);
    int groupSize = (int) Math.max(1, Math.round(phones.size() * 0.01));
    for (int index = 0; index < 2 * groupSize; index++) {
      Member phone = phones.get(index);
      phone.channels.clear();
      if (index < groupSize) {
        phone.channels.addAll(overnightChannels);
        phone.link = FAST_PHONE_LINK;
      } else {
        phone.channels.add(overnightChannels.get(index % overnightChannels.size()));
      }
      phone.sessionStartSeconds = random.nextDouble(0.001, spreadSeconds);
      phone.syncedUntilSeconds = -OVERNIGHT_HOURS * Population.CYCLE_SECONDS;
    }
  }

  /** Makes up to 20 laptops hubs, of which a quarter slow down and a quarter pause. */
  private void planHubs() {
    List<Member> laptops = population.shuffleMembers(member -> !member.isPhone());
    laptops.sort(Comparator.comparing(member -> member.natType == NatType.PUBLIC));
    int quarter = Math.max(1, Math.min(5, laptops.size() / 40));
    List<Member> hubs = laptops.subList(0, 4 * quarter);
    for (Member hub : hubs) {
      hub.channels.addAll(population.getChannelNames());
      hub.link = HUB_LINK;
    }
    addStep(
        "slow_hubs",
        200,
        (faults, script) ->
            hubs.subList(0, quarter)
                .forEach(
                    hub ->
                        script.addEvent(
                            new Event.LinkChange(
                                script.getNowMicros(), hub.index, SLOW_HUB_LINK))));
    addStep(
        "paused_hubs",
        400,
        (faults, script) ->
            hubs.subList(quarter, 2 * quarter)
                .forEach(
                    hub -> script.addEvent(new Event.Pause(script.getNowMicros(), hub.index))));
  }

  /** Pairs phones in crews of two. In every other crew, one leaves before the other returns. */
  private void planCrews() {
    List<Member> phones = population.shuffleMembers(Member::isPhone);
    for (int index = 0; index < Math.max(2, options.deviceCount() / 200); index++) {
      List<Member> crew = phones.subList(2 * index, 2 * index + 2);
      double leaveSeconds =
          Math.min(Population.SESSION_SECONDS, scaleTime(random.nextDouble(280, 500)));
      crew.get(0).setSessionStart(leaveSeconds - Population.SESSION_SECONDS);
      crew.get(1).setSessionStart(leaveSeconds + scaleTime(index % 2 == 0 ? 60 : -240));
      String name = "crew" + index;
      crew.forEach(member -> member.channels.add(name));
      crews.put(name, crew);
    }
  }

  private void addPhase(String name, double startSeconds) {
    addFault(name, startSeconds, faults -> {});
  }

  private void addFault(String name, double startSeconds, Consumer<Faults> action) {
    addStep(name, startSeconds, (faults, script) -> action.accept(faults));
  }

  private void addStep(String name, double startSeconds, BiConsumer<Faults, Script> action) {
    steps.add(
        new Step(new Phase(name, Math.round(scaleTime(startSeconds) * 1_000) * 1_000), action));
  }

  private double scaleTime(double seconds) {
    return seconds * timeScale;
  }

  private Workload buildWorkload() {
    planScenario();
    long duration = Micros.fromSeconds(scaleTime(scenario.defaultSeconds));
    List<Phase> phases =
        steps.size() == 1 ? Phase.SINGLE : steps.stream().map(Step::phase).toList();
    WorkloadBuilder builder =
        new WorkloadBuilder(
            new Workload.Header(scenario.getName(), options.seed(), duration, phases));
    Script script = new Script(builder, duration, random);
    Map<String, List<Member>> followers = new HashMap<>();
    for (Member member : population.getMembers()) {
      builder.addDevice(member.createDevice(builder));
      member.channels.forEach(
          name -> followers.computeIfAbsent(name, unused -> new ArrayList<>()).add(member));
      if (member.isPhone()) {
        scheduleSessions(member, script, Micros.toSeconds(duration));
      }
    }
    for (int rank = 0; rank < population.getChannelNames().size(); rank++) {
      String name = population.getChannelNames().get(rank);
      ChannelTraffic traffic =
          new ChannelTraffic(
              builder.resolveChannel(name),
              Objects.requireNonNull(followers.get(name)),
              () -> Script.MESSAGE_BYTES,
              random);
      if (overnightChannels.contains(name)) {
        traffic.addHistory(builder, OVERNIGHT_HOURS, Population.CHANNEL_POSTS_PER_SECOND);
      } else {
        traffic.addHistory(builder, 1, population.getPostsPerSecond(rank));
      }
      traffic.schedulePosts(script, population.getPostsPerSecond(rank));
    }
    crews.forEach(
        (name, crew) ->
            crew.forEach(
                member ->
                    script.repeatAction(
                        0.1, () -> script.addPost(member, builder.resolveChannel(name)))));
    Faults faults = new Faults(population, script, random);
    steps.forEach(
        step ->
            script.scheduleAction(
                Micros.toSeconds(step.phase().startMicros()),
                () -> step.action().accept(faults, script)));
    script.runActions();
    return builder.build();
  }

  private static void scheduleSessions(Member phone, Script script, double durationSeconds) {
    for (double start = phone.sessionStartSeconds;
        start < durationSeconds;
        start += Population.CYCLE_SECONDS) {
      if (start > 0) {
        script.scheduleAction(start, () -> script.bringOnline(phone, Event.Disk.INTACT));
      }
      script.scheduleAction(start + Population.SESSION_SECONDS, () -> script.dropDevice(phone));
    }
  }
}
