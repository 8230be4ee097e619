package io.balticrelay.testbed.workload.generator;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The standard workloads. Times in a scenario scale with the requested duration. */
public enum Scenario {
  /**
   * 80% phones, online for 10 minutes per hour, which leave without notice; 20% laptops. Three
   * channels per device. 4 posts/s per channel on average, of 1,024 bytes, Zipf over channels (s =
   * 0.5) and online authors (s = 1). One hour of history. Laptops have 100/20 Mbit/s and 10 ms;
   * phones 50/10 Mbit/s, 25 ms and 0.1% loss. There is one channel per 400 devices, at least 4;
   * above 20,000 devices the count rises to 500 at 100,000. Every channel has a laptop.
   */
  STEADY(600),

  /**
   * From 240 to 300 s, 30% of the online devices and of the contacts vanish, and as many phones
   * return.
   */
  CHURN30(600),

  /**
   * Three channels have eight hours of history. 1% of the phones, on 100 Mbit/s, return to all
   * three (345,600 messages), and as many on 50 Mbit/s to one.
   */
  OVERNIGHT(660),

  /**
   * Up to 20 laptops on 1,000 Mbit/s follow every channel. A quarter drop to 0.5 Mbit/s at 200 s,
   * and a quarter pause at 400 s.
   */
  HUBS(600),

  /**
   * In turn: a partition, all contacts down, pauses, rebinds, empty and old disks, posts made
   * offline, channel changes, and ten times the join rate. One crew of two phones per 200 devices;
   * in every other crew they are never online together.
   */
  FAULTS(900),

  /**
   * {@code overnight} returns; the {@code churn30} minute at 300 s; 5% of the devices killed for 30
   * s at 440 s, in blocks of 20; 30% partitioned from 560 to 620 s.
   */
  PHASES(720),

  /**
   * No two devices are alike. Downlinks are log-uniform (phones 8 to 200 Mbit/s, laptops 15 to
   * 600), and uplinks 10% to 40% of them. One phone in 12 has 1.5 to 5 Mbit/s, 100 ms and 2% loss;
   * one laptop in 50 has 300 ms. Queues are log-uniform from 20 ms to 2 s, and 5% are policers. 35%
   * of the phones are symmetric, with 128 to 2,048 mappings; 3% of the devices have no UDP. One
   * more channel has every device, and each is in a crew of 2 to 10 with one post a minute. Sizes
   * are Pareto from 100 B to 60 KB, with a mean of 1 KB. Sessions last 20 s to 10 minutes, and 80%
   * end in {@code suspend}. An absence lasts five times its session, and one in 20 eight hours.
   */
  FIELD(600),

  /**
   * On the links of {@code field}, 30% of the fleet returns after eight hours, from 10 to 70 s,
   * while half of the online devices leave. Each device follows one channel of 4 posts/s, and a
   * common one of 0.5. Phones return in crews of 2 to 10, and a third of the crews share a LAN and
   * a link of 30 to 300 Mbit/s. The times do not scale.
   */
  MORNING(300),

  /**
   * {@code morning}, with sizes up to 64 KB. A fifth of the arriving phones have empty stores. At
   * 50 s a third of the online public members are killed, and half of the cellular links fail for
   * 10 to 40 s.
   */
  MORNING_FAULTS(300),

  /**
   * {@code morning}, in which each site has a satellite link: 25 to 100 / 3 Mbit/s, 300 ms and 0.5%
   * loss.
   */
  MORNING_SATELLITE(300),

  /**
   * The sessions of {@code steady} on the links of {@code field}, with 0.3% public and 45%
   * symmetric devices, and as many hubs as public ones. Of those two groups, a third drop to 0.5
   * Mbit/s upstream at 40 s, and a sixth pause from 80 to 140 s. The times do not scale.
   */
  SCARCE_RELAYS(240),

  /**
   * The devices of {@code steady}, each in 24 channels of two followers, 6 of 3 to 6, and one of 3
   * to 12. Each channel starts with 2 to 6 messages and without replicas. The fleet posts 30 times
   * per device and hour, Zipf over channels (s = 1). Phones are online a sixth of the time, in
   * log-uniform sessions of 30 s to 10 minutes.
   */
  DIRECT_CHANNELS(600),

  /** {@code direct-channels}, with the three channels of {@code steady} but not their history. */
  DIRECT_CHANNELS_BUSY(600),

  /**
   * {@code direct-channels-busy} with 6 channels of two followers and 2 of 3 to 6 for each device.
   * The busy channels bring the fleet to 120 posts per device and hour: 2,000 a second at 60,000
   * devices.
   */
  STORM(120);

  final double defaultSeconds;

  Scenario(double defaultSeconds) {
    this.defaultSeconds = defaultSeconds;
  }

  /** Returns the scenario {@code name}, or throws {@link IllegalArgumentException}. */
  public static Scenario fromName(String name) {
    List<String> names = Stream.of(values()).map(Scenario::getName).toList();
    if (!names.contains(name)) {
      throw new IllegalArgumentException("the workload must be one of " + names + ", got " + name);
    }
    return values()[names.indexOf(name)];
  }

  public String getName() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
