package io.balticrelay.testbed.workload.generator;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.LocalNetwork;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.WorkloadBuilder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The devices of {@code steady}, which a scenario adjusts before they enter the workload. */
final class Population {
  static final double SESSION_SECONDS = 600;
  static final double CYCLE_SECONDS = 3_600;
  static final double CHANNEL_POSTS_PER_SECOND = 4;

  private static final AccessLink LAPTOP_LINK = new AccessLink(100, 20, 10, 0);
  private static final AccessLink PHONE_LINK = new AccessLink(50, 10, 25, 0.1);
  private static final int DEVICES_PER_LAPTOP = 5;
  private static final int CHANNELS_PER_DEVICE = 3;
  private static final int MIN_PUBLIC_COUNT = 3;

  /** One device. Channels are given by name. */
  static final class Member {
    final int index;
    final DeviceClass deviceClass;
    final Set<String> channels = new TreeSet<>();
    NatType natType = NatType.CONE;
    AccessLink link;
    LocalNetwork network = LocalNetwork.DEFAULT;

    /** When a phone's first session starts; negative if it is in progress at time 0. */
    double sessionStartSeconds;

    double syncedUntilSeconds;

    private Member(int index, DeviceClass deviceClass) {
      this.index = index;
      this.deviceClass = deviceClass;
      link = isPhone() ? PHONE_LINK : LAPTOP_LINK;
    }

    Device createDevice(WorkloadBuilder builder) {
      return new Device(
          index,
          "d" + index,
          deviceClass,
          natType,
          channels.stream().map(builder::resolveChannel).toList(),
          link,
          isOnlineAtStart(),
          Micros.fromSeconds(syncedUntilSeconds),
          network);
    }

    boolean isPhone() {
      return deviceClass == DeviceClass.PHONE;
    }

    boolean isPublic() {
      return natType == NatType.PUBLIC;
    }

    boolean isOnlineAtStart() {
      return sessionStartSeconds <= 0;
    }

    /** Sets the start of the first session, which follows an absence of 50 minutes. */
    void setSessionStart(double seconds) {
      sessionStartSeconds = seconds;
      syncedUntilSeconds = isOnlineAtStart() ? 0 : seconds - (CYCLE_SECONDS - SESSION_SECONDS);
    }
  }

  private final List<Member> members = new ArrayList<>();
  private final List<String> channelNames;
  private final Zipf channelPopularity;
  private final Random random;

  Population(GeneratorOptions options, Random random) {
    this.random = random;
    channelNames =
        IntStream.rangeClosed(1, computeChannelCount(options.deviceCount()))
            .mapToObj(number -> String.format(Locale.ROOT, "c%02d", number))
            .toList();
    channelPopularity = new Zipf(channelNames.size(), 0.5);
    createMembers(options.deviceCount());
    assignChannels();
    assignNatTypes(options);
  }

  /** Returns 1 channel per 400 devices up to 20,000, and from there 500 at 100,000 devices. */
  private static int computeChannelCount(int deviceCount) {
    double count =
        deviceCount <= 20_000 ? deviceCount / 400.0 : 50 + (deviceCount - 20_000) * 450.0 / 80_000;
    return (int) Math.max(4, Math.min(PeerDescriptor.MAX_CHANNEL_COUNT, Math.round(count)));
  }

  List<Member> getMembers() {
    return members;
  }

  /** Returns the names of the regular channels, the busiest first. */
  List<String> getChannelNames() {
    return channelNames;
  }

  double getPostsPerSecond(int channelRank) {
    return CHANNEL_POSTS_PER_SECOND
        * channelNames.size()
        * channelPopularity.getProbability(channelRank);
  }

  /** Returns the members that pass {@code filter}, in random order. */
  List<Member> shuffleMembers(Predicate<Member> filter) {
    List<Member> selected = new ArrayList<>(members.stream().filter(filter).toList());
    Collections.shuffle(selected, random);
    return selected;
  }

  /**
   * Returns {@code share} of the members that pass {@code filter}: at least one, if there is one.
   */
  List<Member> drawMembers(double share, Predicate<Member> filter) {
    List<Member> candidates = shuffleMembers(filter);
    return candidates.stream().limit(Math.max(1, Math.round(share * candidates.size()))).toList();
  }

  /** Puts one laptop in each five consecutive devices, so that any split into shards is even. */
  private void createMembers(int deviceCount) {
    int laptopIndex = 0;
    for (int index = 0; index < deviceCount; index++) {
      if (index % DEVICES_PER_LAPTOP == 0) {
        laptopIndex = index + random.nextInt(DEVICES_PER_LAPTOP);
      }
      Member member =
          new Member(index, index == laptopIndex ? DeviceClass.LAPTOP : DeviceClass.PHONE);
      if (member.isPhone()) {
        member.setSessionStart(random.nextDouble(CYCLE_SECONDS) - SESSION_SECONDS);
      }
      members.add(member);
    }
  }

  /** Gives every channel a laptop first, so that it always has an online follower. */
  private void assignChannels() {
    List<Member> laptops = shuffleMembers(member -> !member.isPhone());
    for (int rank = 0; rank < channelNames.size(); rank++) {
      laptops.get(rank).channels.add(channelNames.get(rank));
    }
    for (Member member : members) {
      while (member.channels.size() < CHANNELS_PER_DEVICE) {
        member.channels.add(channelNames.get(random.nextInt(channelNames.size())));
      }
    }
  }

  private void assignNatTypes(GeneratorOptions options) {
    long publicCount =
        Math.max(MIN_PUBLIC_COUNT, Math.round(members.size() * options.publicPercent() / 100));
    shuffleMembers(member -> !member.isPhone()).stream()
        .limit(publicCount)
        .forEach(member -> member.natType = NatType.PUBLIC);
    shuffleMembers(member -> member.natType != NatType.PUBLIC).stream()
        .limit(Math.round(members.size() * options.symmetricPercent() / 100))
        .forEach(member -> member.natType = NatType.SYMMETRIC);
  }
}
