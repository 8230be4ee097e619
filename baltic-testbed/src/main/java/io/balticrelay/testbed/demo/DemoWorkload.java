package io.balticrelay.testbed.demo;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.History;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.WorkloadBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** The demo's devices and events. Most authors of the history are offline and have no process. */
final class DemoWorkload {
  static final int PROCESS_COUNT = 20;
  static final int AUTHOR_COUNT = 1_200;
  static final int HISTORY_MESSAGE_COUNT = 115_200;
  static final int HISTORY_CHANNEL = 0;
  static final int RETURNING_PHONE = PROCESS_COUNT - 1;
  static final long RETURN_MICROS = Micros.SECOND;
  static final AccessLink RETURNING_LINK = new AccessLink(100, 10, 25, 0.1);
  static final int PAYLOAD_BYTES = 1_024;

  private static final List<String> CHANNEL_NAMES = List.of("operations", "deck", "engine");
  private static final int CONTACT_COUNT = 3;
  private static final int LAPTOP_COUNT = 10;
  private static final int FIRST_SYMMETRIC_PHONE = 16;
  private static final AccessLink LAPTOP_LINK = new AccessLink(100, 20, 10, 0);
  private static final AccessLink PHONE_LINK = new AccessLink(50, 10, 25, 0.1);
  private static final long HISTORY_MICROS = 8 * 3_600 * Micros.SECOND;
  private static final long POST_PERIOD_MICROS = Micros.SECOND / 4;
  private static final long CHURN_PERIOD_MICROS = 30 * Micros.SECOND;
  private static final long CHURN_ABSENCE_MICROS = 15 * Micros.SECOND;
  private static final int CHURN_STRIDE = 4;
  private static final long SEED = 1;

  private DemoWorkload() {}

  static Workload createWorkload(int durationSeconds) {
    long durationMicros = durationSeconds * Micros.SECOND;
    WorkloadBuilder builder = new WorkloadBuilder("demo", SEED, durationMicros);
    CHANNEL_NAMES.forEach(builder::resolveChannel);
    for (int index = 0; index <= AUTHOR_COUNT; index++) {
      builder.addDevice(createDevice(index));
    }
    builder.addHistory(
        new History(HISTORY_CHANNEL, -HISTORY_MICROS, 0, PAYLOAD_BYTES, countMessages()));
    Random random = new Random(SEED);
    for (long time = 0; time < durationMicros; time += POST_PERIOD_MICROS) {
      if (time == RETURN_MICROS) {
        builder.addOnline(time, RETURNING_PHONE, Event.Disk.INTACT);
      }
      addChurn(builder, time);
      addPosts(builder, time, random);
    }
    return builder.build();
  }

  private static Device createDevice(int index) {
    boolean isLaptop = index < LAPTOP_COUNT;
    boolean isOnline = index < RETURNING_PHONE;
    NatType natType = NatType.CONE;
    if (index < CONTACT_COUNT) {
      natType = NatType.PUBLIC;
    } else if (isOnline && index >= FIRST_SYMMETRIC_PHONE) {
      natType = NatType.SYMMETRIC;
    }
    AccessLink phoneLink = index == RETURNING_PHONE ? RETURNING_LINK : PHONE_LINK;
    return new Device(
        index,
        (isLaptop ? "laptop-" : "phone-") + index,
        isLaptop ? DeviceClass.LAPTOP : DeviceClass.PHONE,
        natType,
        isOnline ? List.of(HISTORY_CHANNEL, 1 + index % 2) : List.of(HISTORY_CHANNEL),
        isLaptop ? LAPTOP_LINK : phoneLink,
        isOnline,
        index == RETURNING_PHONE ? -HISTORY_MICROS : 0);
  }

  private static List<History.AuthorCount> countMessages() {
    List<History.AuthorCount> counts = new ArrayList<>();
    for (int index = 0; index <= AUTHOR_COUNT; index++) {
      if (index != RETURNING_PHONE) {
        counts.add(new History.AuthorCount(index, HISTORY_MESSAGE_COUNT / AUTHOR_COUNT));
      }
    }
    return counts;
  }

  /** In each period after the first, kills a quarter of the devices and later restarts them. */
  private static void addChurn(WorkloadBuilder builder, long timeMicros) {
    long round = timeMicros / CHURN_PERIOD_MICROS;
    long offsetMicros = timeMicros % CHURN_PERIOD_MICROS;
    if (round == 0) {
      return;
    }
    for (int device = (int) (round % CHURN_STRIDE);
        device < RETURNING_PHONE;
        device += CHURN_STRIDE) {
      if (offsetMicros == 0) {
        builder.addEvent(new Event.Offline(timeMicros, device, Event.OfflineMode.KILL));
      } else if (offsetMicros == CHURN_ABSENCE_MICROS) {
        builder.addOnline(timeMicros, device, Event.Disk.INTACT);
      }
    }
  }

  private static void addPosts(WorkloadBuilder builder, long timeMicros, Random random) {
    for (int channel = 0; channel < CHANNEL_NAMES.size(); channel++) {
      List<Integer> authors = new ArrayList<>();
      for (int device = 0; device < RETURNING_PHONE; device++) {
        if (builder.getState(device).isOnline()
            && builder.getState(device).channels().contains(channel)) {
          authors.add(device);
        }
      }
      builder.addPost(
          timeMicros, authors.get(random.nextInt(authors.size())), channel, PAYLOAD_BYTES);
    }
  }
}
