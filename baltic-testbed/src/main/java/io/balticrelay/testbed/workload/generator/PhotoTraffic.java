package io.balticrelay.testbed.workload.generator;

import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.DeviceTimeline;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.WorkloadBuilder;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Random;

/**
 * Adds a photo to a tenth of a workload's posts, and has a tenth of the online followers open each.
 * The other events stay the same. Authors and readers stay online long enough to finish.
 */
public final class PhotoTraffic {
  private static final int PHOTO_BYTES = 300_000;
  private static final double POST_FRACTION = 0.1;
  private static final double READER_FRACTION = 0.1;

  /** A device that has just come online has no link yet. */
  private static final long JOIN_MICROS = 3 * Micros.SECOND;

  private static final long STAY_MICROS = 20 * Micros.SECOND;

  private final Workload workload;
  private final double openWindowSeconds;
  private final WorkloadBuilder builder;
  private final Random random;
  private final PriorityQueue<PlannedOpen> opens =
      new PriorityQueue<>(Comparator.comparingLong(PlannedOpen::timeMicros));
  private int photoCount;

  private record PlannedOpen(long timeMicros, int device, int attachment) {}

  private PhotoTraffic(Workload workload, double openWindowSeconds) {
    this.workload = workload;
    this.openWindowSeconds = openWindowSeconds;
    builder = new WorkloadBuilder(workload.getHeader());
    random = new Random(workload.getSeed());
  }

  /** Each reader opens a photo at a random time within {@code openWindowSeconds} of its post. */
  public static Workload addPhotos(Workload workload, double openWindowSeconds) {
    if (!(openWindowSeconds >= 0 && openWindowSeconds <= 86_400)) {
      throw new IllegalArgumentException(
          "the window for opening photos must be from 0 to 86400 s, got " + openWindowSeconds);
    }
    return new PhotoTraffic(workload, openWindowSeconds).buildWorkload();
  }

  private Workload buildWorkload() {
    workload.getChannelNames().forEach(builder::resolveChannel);
    workload.getDevices().forEach(builder::addDevice);
    workload.getHistories().forEach(builder::addHistory);
    for (Event event : workload.getEvents()) {
      addOpensBefore(event.timeMicros());
      if (event instanceof Event.Post post
          && random.nextDouble() < POST_FRACTION
          && post.size() <= WorkloadBuilder.MAX_REFERRING_POST_BYTES
          && staysOnline(post.device(), post.channel(), post.timeMicros())) {
        addPhoto(post);
      }
      builder.addEvent(event);
    }
    addOpensBefore(Micros.NEVER);
    return builder.build();
  }

  private void addOpensBefore(long endMicros) {
    while (!opens.isEmpty() && opens.element().timeMicros() < endMicros) {
      PlannedOpen open = opens.remove();
      builder.addOpen(open.timeMicros(), open.device(), open.attachment());
    }
  }

  private void addPhoto(Event.Post post) {
    builder.addPut(post.timeMicros(), post.device(), post.channel(), PHOTO_BYTES);
    for (Device reader : workload.getDevices()) {
      long timeMicros =
          post.timeMicros() + Micros.fromSeconds(random.nextDouble() * openWindowSeconds);
      if (random.nextDouble() < READER_FRACTION
          && reader.index() != post.device()
          && staysOnline(reader.index(), post.channel(), timeMicros)) {
        opens.add(new PlannedOpen(timeMicros, reader.index(), photoCount));
      }
    }
    photoCount++;
  }

  private boolean staysOnline(int device, int channel, long timeMicros) {
    DeviceTimeline timeline = workload.getTimeline(device);
    long endMicros = timeMicros + STAY_MICROS;
    return endMicros < workload.getDurationMicros()
        && timeline.findTime(
                timeMicros - JOIN_MICROS,
                state -> !state.isActive() || !state.channels().contains(channel))
            > endMicros;
  }
}
