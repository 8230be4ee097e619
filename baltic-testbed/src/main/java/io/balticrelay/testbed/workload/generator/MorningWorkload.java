package io.balticrelay.testbed.workload.generator;

import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.LocalNetwork;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.generator.Population.Member;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Predicate;

/** Generates {@link Scenario#MORNING} and its two variants. */
final class MorningWorkload extends FieldFleet {
  private static final int MIN_PUBLIC_COUNT = 4;
  private static final double RETURNING_SHARE = 0.3;
  private static final double COMMON_POSTS_PER_SECOND = 0.5;
  private static final int SITE_MAPPING_LIMIT = 4_096;
  private static final int MAX_MESSAGE_BYTES = 65_536;
  private static final double PEAK_SECONDS = 50;

  private final Scenario scenario;

  MorningWorkload(Scenario scenario, GeneratorOptions options) {
    super(scenario, options);
    this.scenario = scenario;
  }

  @Override
  Workload buildWorkload() {
    List<Member> laptops = population.shuffleMembers(member -> !member.isPhone());
    long publicCount =
        Math.max(MIN_PUBLIC_COUNT, laptops.stream().filter(Member::isPublic).count());
    for (Member member : population.getMembers()) {
      assignChannels(List.of(member));
      member.link = drawLink(member);
      member.natType = drawNatType(member.isPhone() ? SYMMETRIC_PHONE_SHARE : 0.2);
      member.syncedUntilSeconds = 0;
    }
    laptops.stream().limit(publicCount).forEach(member -> member.natType = NatType.PUBLIC);
    List<String> channelNames = population.getChannelNames();
    for (int rank = 0; rank < channelNames.size(); rank++) {
      laptops.get(rank).channels.add(channelNames.get(rank));
    }
    population.getMembers().forEach(member -> member.network = drawNetwork(member));
    schedulePhones();
    scheduleDepartures(Member::isPublic);
    scheduleDepartures(member -> !member.isPhone() && !member.isPublic());
    scheduleDepartures(member -> member.isPhone() && member.isOnlineAtStart());
    population.getMembers().forEach(member -> builder.addDevice(member.createDevice(builder)));
    IntSupplier sizes = () -> Script.MESSAGE_BYTES;
    if (scenario == Scenario.MORNING_FAULTS) {
      sizes = () -> drawMessageBytes(MAX_MESSAGE_BYTES);
      script.scheduleAction(PEAK_SECONDS, this::failAtPeak);
    }
    addChannel(COMMON_CHANNEL, NIGHT_HOURS + 1, COMMON_POSTS_PER_SECOND, sizes);
    for (String name : channelNames) {
      addChannel(name, NIGHT_HOURS + 1, Population.CHANNEL_POSTS_PER_SECOND, sizes);
    }
    script.runActions();
    return builder.build();
  }

  private void assignChannels(List<Member> crew) {
    List<String> names = population.getChannelNames();
    List<String> channels = List.of(COMMON_CHANNEL, names.get(random.nextInt(names.size())));
    for (Member member : crew) {
      member.channels.clear();
      member.channels.addAll(channels);
    }
  }

  /** A sixth of the phones is online. Those that do not return are authors of the history. */
  private void schedulePhones() {
    List<Member> phones = population.shuffleMembers(Member::isPhone);
    int onlineCount = phones.size() / 6;
    for (int index = 0; index < phones.size(); index++) {
      phones.get(index).sessionStartSeconds = index < onlineCount ? 0 : Double.POSITIVE_INFINITY;
    }
    int endIndex = onlineCount + (int) Math.round(RETURNING_SHARE * population.getMembers().size());
    for (int index = onlineCount; index < endIndex; ) {
      List<Member> crew = phones.subList(index, Math.min(endIndex, index + random.nextInt(2, 11)));
      scheduleCrew(crew);
      index += crew.size();
    }
  }

  private void scheduleCrew(List<Member> crew) {
    assignChannels(crew);
    if (random.nextInt(3) == 0) {
      AccessLink link = drawSiteLink();
      for (Member phone : crew) {
        phone.natType = NatType.CONE;
        phone.link = link;
        phone.network = new LocalNetwork(SITE_MAPPING_LIMIT, false, "site" + crew.get(0).index);
      }
    }
    double arrivalSeconds = random.nextDouble(10, 60);
    for (Member phone : crew) {
      boolean isNew = scenario == Scenario.MORNING_FAULTS && random.nextInt(5) == 0;
      phone.syncedUntilSeconds = isNew ? Double.NEGATIVE_INFINITY : -NIGHT_SECONDS;
      script.scheduleAction(
          arrivalSeconds + random.nextDouble(10),
          () -> script.bringOnline(phone, Event.Disk.INTACT));
    }
  }

  private AccessLink drawSiteLink() {
    if (scenario == Scenario.MORNING_SATELLITE) {
      double downMbitPerSecond = roundToHundredths(drawLogUniform(25, 100));
      return new AccessLink(downMbitPerSecond, 3, 300, 0.5, 1_000);
    }
    double downMbitPerSecond = roundToHundredths(drawLogUniform(30, 300));
    return new AccessLink(downMbitPerSecond, roundToHundredths(downMbitPerSecond / 4), 15, 0.1);
  }

  private void scheduleDepartures(Predicate<Member> filter) {
    List<Member> members = population.shuffleMembers(filter);
    for (Member member : members.subList(0, members.size() / 2)) {
      script.scheduleAction(random.nextDouble(10, 70), () -> removeDevice(member));
    }
  }

  /** Kills a third of the online public members, and interrupts half of the cellular links. */
  private void failAtPeak() {
    population
        .drawMembers(1.0 / 3, member -> member.isPublic() && script.isActive(member))
        .forEach(member -> script.takeOffline(member, Event.OfflineMode.KILL));
    for (Member phone :
        population.drawMembers(
            0.5,
            member ->
                member.isPhone() && member.network.site() == null && script.isActive(member))) {
      script.interruptDevice(
          phone, Event.OfflineMode.SILENT, random.nextDouble(10, 40), Event.Disk.INTACT);
    }
  }
}
