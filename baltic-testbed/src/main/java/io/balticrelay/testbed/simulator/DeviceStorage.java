package io.balticrelay.testbed.simulator;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.testbed.simulator.disk.DeliveryListener;
import io.balticrelay.testbed.simulator.disk.SimulatedDisk;
import io.balticrelay.testbed.simulator.disk.StoredMessage;
import io.balticrelay.testbed.workload.Event;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A device's disk, the application's streams from it, and its last snapshot. */
final class DeviceStorage implements DeliveryListener {
  private record Contents(SimulatedDisk disk, Map<Integer, DeliveryStream> streams) {
    Contents copy() {
      Map<Integer, DeliveryStream> copies = new HashMap<>();
      streams.forEach((channel, stream) -> copies.put(channel, stream.copyStream()));
      return new Contents(disk.copyDisk(), copies);
    }
  }

  private final DeviceContext context;
  private final boolean takesSnapshots;

  /** The channels that the device follows at some time. Others it only replicates. */
  private final Map<ChannelId, Integer> readChannels = new HashMap<>();

  private Contents contents;
  private @Nullable Contents snapshot;

  DeviceStorage(DeviceContext context) {
    this.context = context;
    Directory directory = context.directory();
    int device = context.device().index();
    List<Event.DeviceEvent> events = directory.getWorkload().getEvents(device);
    takesSnapshots = events.stream().anyMatch(Event.Snapshot.class::isInstance);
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
      contents.streams().put(channel, new DeliveryStream(channel, messages, takesSnapshots));
    }
  }

  SimulatedDisk getDisk() {
    return contents.disk();
  }

  void takeSnapshot() {
    snapshot = contents.copy();
  }

  void replaceDisk(Event.Disk disk) {
    contents =
        switch (disk) {
          case INTACT -> contents;
          case EMPTY -> createEmptyContents();
          case SNAPSHOT -> Objects.requireNonNull(snapshot).copy();
        };
  }

  void openStream(int channel) {
    getStream(channel).open(context.getTimeMicros(), context.observer(), context.directory());
  }

  void closeStream(int channel) {
    getStream(channel).close();
  }

  void closeStreams() {
    contents.streams().values().forEach(DeliveryStream::close);
  }

  @Override
  public void onDelivered(ChannelId channelId, StoredMessage message) {
    Integer channel = readChannels.get(channelId);
    if (channel != null) {
      DeliveryStream stream = getStream(channel);
      stream.add(message);
      stream.readMessages(context.getTimeMicros(), context.observer(), context.directory());
    }
  }

  private DeliveryStream getStream(int channel) {
    DeliveryStream stream = contents.streams().get(channel);
    if (stream == null) {
      stream = new DeliveryStream(channel, List.of(), takesSnapshots);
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
