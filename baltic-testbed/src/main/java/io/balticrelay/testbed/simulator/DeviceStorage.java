package io.balticrelay.testbed.simulator;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.messaging.Messaging;
import io.balticrelay.testbed.simulator.disk.DeliveryListener;
import io.balticrelay.testbed.simulator.disk.SimulatedDisk;
import io.balticrelay.testbed.simulator.disk.StoredMessage;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Workload;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A device's disk, the application's streams from it, and its last snapshot. */
final class DeviceStorage implements DeliveryListener {
  /** The device stream keeps and searches every message, so only small simulations read it. */
  private static final int MAX_MERGING_DEVICE_COUNT = 100;

  private static final int MAX_MERGED_MESSAGE_COUNT = 5_000;

  private record Contents(SimulatedDisk disk, Map<Integer, DeliveryStream> streams) {
    Contents copy() {
      Map<Integer, DeliveryStream> copies = new HashMap<>();
      streams.forEach((channel, stream) -> copies.put(channel, stream.copyStream()));
      return new Contents(disk.copyDisk(), copies);
    }
  }

  private final DeviceContext context;

  /** Takes the id of each post that the app reads in a channel's stream. */
  private final LongConsumer postListener;

  private final boolean keepsReadMessages;
  private final boolean readsDeviceStream;

  /** The channels that the device follows at some time. Others it only replicates. */
  private final Map<ChannelId, Integer> readChannels = new HashMap<>();

  private Contents contents;
  private @Nullable Contents snapshot;
  private @Nullable SimulatedDeviceStream deviceStream;

  DeviceStorage(DeviceContext context, LongConsumer postListener) {
    this.postListener = postListener;
    this.context = context;
    Directory directory = context.directory();
    int device = context.device().index();
    List<Event.DeviceEvent> events = directory.getWorkload().getEvents(device);
    Workload workload = directory.getWorkload();
    readsDeviceStream =
        workload.getDevices().size() <= MAX_MERGING_DEVICE_COUNT
            && IntStream.of(workload.getTimeline(device).getChannels())
                    .map(channel -> workload.getMessages(channel).getCount())
                    .sum()
                <= MAX_MERGED_MESSAGE_COUNT;
    keepsReadMessages =
        readsDeviceStream || events.stream().anyMatch(Event.Snapshot.class::isInstance);
    for (Event event : events) {
      if (event instanceof Event.Follow follow) {
        readChannels.put(directory.getChannelId(follow.channel()), follow.channel());
      }
    }
    contents = createEmptyContents();
    for (int channel : context.device().channels()) {
      List<StoredMessage> messages = directory.getInitialMessages(device, channel);
      readChannels.put(directory.getChannelId(channel), channel);
      contents.disk().preloadHistory(directory.getChannelId(channel), messages.size());
      contents.streams().put(channel, new DeliveryStream(channel, messages, keepsReadMessages));
    }
  }

  SimulatedDisk getDisk() {
    return contents.disk();
  }

  void takeSnapshot() {
    snapshot = contents.copy();
  }

  void replaceDisk(Event.Disk disk) {
    if (disk != Event.Disk.INTACT) {
      deviceStream = null;
    }
    contents =
        switch (disk) {
          case INTACT -> contents;
          case EMPTY -> createEmptyContents();
          case SNAPSHOT -> Objects.requireNonNull(snapshot).copy();
        };
  }

  /** Resumes the device stream in a new process. */
  void openDeviceStream(Collection<Integer> followedChannels, Messaging messaging) {
    if (readsDeviceStream) {
      if (deviceStream == null) {
        deviceStream =
            new SimulatedDeviceStream(
                context, channel -> getStream(context.directory().findChannel(channel)));
      }
      deviceStream.open(followedChannels, messaging);
    }
  }

  void openStream(int channel) {
    getStream(channel)
        .open(context.getTimeMicros(), context.observer(), context.directory(), postListener);
    setMerged(channel, true);
  }

  void closeStream(int channel) {
    getStream(channel).close();
    setMerged(channel, false);
  }

  void onReleased() {
    if (deviceStream != null) {
      deviceStream.onReleased();
    }
  }

  void closeStreams() {
    contents.streams().values().forEach(DeliveryStream::close);
    if (deviceStream != null) {
      deviceStream.close();
    }
  }

  @Override
  public void onDelivered(ChannelId channelId, StoredMessage message) {
    Integer channel = readChannels.get(channelId);
    if (channel != null) {
      DeliveryStream stream = getStream(channel);
      stream.add(message);
      stream.readMessages(
          context.getTimeMicros(), context.observer(), context.directory(), postListener);
      if (deviceStream != null) {
        deviceStream.readMessages();
      }
    }
  }

  private void setMerged(int channel, boolean isFollowed) {
    if (deviceStream != null) {
      deviceStream.setFollowed(channel, isFollowed);
      deviceStream.readMessages();
    }
  }

  private DeliveryStream getStream(int channel) {
    DeliveryStream stream = contents.streams().get(channel);
    if (stream == null) {
      stream = new DeliveryStream(channel, List.of(), keepsReadMessages);
      contents.streams().put(channel, stream);
    }
    return stream;
  }

  private Contents createEmptyContents() {
    return new Contents(
        new SimulatedDisk(context.directory().getArchive(), context.getMemberId(), this),
        new HashMap<>());
  }
}
