package io.balticrelay.testbed.workload.generator;

import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.LocalNetwork;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.generator.Population.Member;
import java.util.List;

/** Generates {@link Scenario#SCARCE_RELAYS}. */
final class ScarceRelaysWorkload extends FieldFleet {
  private static final double SYMMETRIC_SHARE = 0.45;
  private static final double PUBLIC_SHARE = 0.003;
  private static final int MIN_PUBLIC_COUNT = 3;
  private static final AccessLink PUBLIC_LINK = new AccessLink(100, 20, 10, 0);
  private static final AccessLink HUB_LINK = new AccessLink(1_000, 1_000, 10, 0);
  private static final double SLOW_UP_MBIT_PER_SECOND = 0.5;

  /** No return starts in this last part of the run, so that each has its 60 s. */
  private static final double QUIET_SECONDS = 60;

  ScarceRelaysWorkload(GeneratorOptions options) {
    super(Scenario.SCARCE_RELAYS, options);
  }

  @Override
  Workload buildWorkload() {
    for (Member member : population.getMembers()) {
      member.link = drawLink(member);
      member.natType = drawNatType(SYMMETRIC_SHARE);
      member.network = drawNetwork(member);
      if (member.isPhone()) {
        scheduleSession(member);
      }
    }
    List<Member> laptops = population.shuffleMembers(member -> !member.isPhone());
    long publicCount =
        Math.max(MIN_PUBLIC_COUNT, Math.round(PUBLIC_SHARE * population.getMembers().size()));
    List<Member> hubs = laptops.stream().skip(publicCount).limit(publicCount).toList();
    hubs.forEach(hub -> hub.channels.addAll(population.getChannelNames()));
    scheduleFaults(laptops.stream().limit(publicCount).toList(), NatType.PUBLIC, PUBLIC_LINK);
    scheduleFaults(hubs, NatType.CONE, HUB_LINK);
    population.getMembers().forEach(member -> builder.addDevice(member.createDevice(builder)));
    for (String name : population.getChannelNames()) {
      addChannel(name, 1, Population.CHANNEL_POSTS_PER_SECOND, () -> Script.MESSAGE_BYTES);
    }
    script.runActions();
    return builder.build();
  }

  private void scheduleSession(Member phone) {
    double startSeconds = phone.sessionStartSeconds;
    if (startSeconds > 0 && startSeconds < durationSeconds - QUIET_SECONDS) {
      script.scheduleAction(startSeconds, () -> script.bringOnline(phone, Event.Disk.INTACT));
    }
    script.scheduleAction(startSeconds + Population.SESSION_SECONDS, () -> removeDevice(phone));
  }

  /** Configures {@code laptops}, of which a third slow down and a sixth pause. */
  private void scheduleFaults(List<Member> laptops, NatType natType, AccessLink link) {
    AccessLink slowLink =
        new AccessLink(link.downMbitPerSecond(), SLOW_UP_MBIT_PER_SECOND, link.delayMillis(), 0);
    for (int index = 0; index < laptops.size(); index++) {
      Member laptop = laptops.get(index);
      laptop.natType = natType;
      laptop.link = link;
      laptop.network = LocalNetwork.DEFAULT;
      if (index % 3 == 0) {
        scheduleEvent(new Event.LinkChange(40 * Micros.SECOND, laptop.index, slowLink));
      } else if (index % 6 == 1) {
        scheduleEvent(new Event.Pause(80 * Micros.SECOND, laptop.index));
        scheduleEvent(new Event.Resume(140 * Micros.SECOND, laptop.index));
      }
    }
  }

  private void scheduleEvent(Event event) {
    script.scheduleAction(Micros.toSeconds(event.timeMicros()), () -> script.addEvent(event));
  }
}
