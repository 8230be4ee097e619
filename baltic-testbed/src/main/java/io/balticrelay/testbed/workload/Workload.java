package io.balticrelay.testbed.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** A valid workload and its deterministic expansion. Immutable and thread-safe. */
public final class Workload {
  private static final int CONTACT_COUNT = 8;

  /** The fields of the {@code workload} record. {@code phases} starts at time 0. */
  public record Header(
      String name, long seed, long durationMicros, List<Phase> phases, PayloadKind payloadKind) {
    public Header(String name, long seed, long durationMicros, List<Phase> phases) {
      this(name, seed, durationMicros, phases, PayloadKind.RANDOM);
    }
  }

  private final Header header;
  private final List<Device> devices;
  private final List<String> channelNames;
  private final List<History> histories;
  private final List<Event> events;
  private final PostIds postIds;
  private final PartitionTimeline partitions;
  private final DeviceTimeline[] timelines;
  private final List<Device> publicDevices;
  private final Map<Integer, List<History>> historiesByChannel = new HashMap<>();
  private final Map<Integer, List<Event.Post>> postsByChannel = new HashMap<>();
  private final Map<Long, Event.Put> putsByPostId = new HashMap<>();
  private final Map<Integer, List<Event.DeviceEvent>> eventsByDevice = new HashMap<>();
  private final Map<String, List<Integer>> devicesBySite = new HashMap<>();
  private final AtomicReferenceArray<@Nullable ChannelMessages> messagesByChannel;

  Workload(
      Header header,
      List<Device> devices,
      List<String> channelNames,
      List<History> histories,
      List<Event> events) {
    this.header = header;
    this.devices = List.copyOf(devices);
    this.channelNames = List.copyOf(channelNames);
    this.histories = List.copyOf(histories);
    this.events = List.copyOf(events);
    postIds = new PostIds(header.seed());
    publicDevices = devices.stream().filter(Device::isPublic).toList();
    messagesByChannel = new AtomicReferenceArray<>(channelNames.size());
    for (Device device : devices) {
      String site = device.network().site();
      if (site != null) {
        devicesBySite.computeIfAbsent(site, unused -> new ArrayList<>()).add(device.index());
      }
    }
    histories.forEach(history -> addToGroup(historiesByChannel, history.channel(), history));
    for (Event event : events) {
      if (event instanceof Event.DeviceEvent deviceEvent) {
        for (int device : findAffectedDevices(deviceEvent)) {
          addToGroup(eventsByDevice, device, deviceEvent);
        }
      }
      if (event instanceof Event.Post post) {
        addToGroup(postsByChannel, post.channel(), post);
      } else if (event instanceof Event.Put put) {
        putsByPostId.put(put.postId(), put);
      }
    }
    partitions = new PartitionTimeline(events, devices.size());
    timelines = new DeviceTimeline[devices.size()];
    Arrays.setAll(timelines, device -> new DeviceTimeline(computeStates(device)));
  }

  private static <T> void addToGroup(Map<Integer, List<T>> groups, int key, T item) {
    groups.computeIfAbsent(key, unused -> new ArrayList<>()).add(item);
  }

  public Header getHeader() {
    return header;
  }

  public String getName() {
    return header.name();
  }

  public long getSeed() {
    return header.seed();
  }

  public long getDurationMicros() {
    return header.durationMicros();
  }

  public List<Phase> getPhases() {
    return header.phases();
  }

  public List<Device> getDevices() {
    return devices;
  }

  /** Returns this workload with other payloads. */
  public Workload withPayloadKind(PayloadKind kind) {
    return new Workload(
        new Header(getName(), getSeed(), getDurationMicros(), getPhases(), kind),
        devices,
        channelNames,
        histories,
        events);
  }

  public PayloadKind getPayloadKind() {
    return header.payloadKind();
  }

  /**
   * Returns the devices that share the LAN of {@code device}, itself included, in ascending order.
   */
  public List<Integer> getSiteDevices(int device) {
    return Collections.unmodifiableList(
        devicesBySite.getOrDefault(devices.get(device).network().site(), List.of(device)));
  }

  /** Returns the device of {@code event}, or its whole site for a link change or a rebind. */
  public List<Integer> findAffectedDevices(Event.DeviceEvent event) {
    return event instanceof Event.LinkChange || event instanceof Event.Rebind
        ? getSiteDevices(event.device())
        : List.of(event.device());
  }

  /** Returns the channel on the screen at a return, or nothing if the device follows none. */
  public Optional<Integer> findPriorityChannel(Event.Online online) {
    return online.priorityChannel() != Event.Online.BUSIEST_CHANNEL
        ? Optional.of(online.priorityChannel())
        : getTimeline(online.device()).getState(online.timeMicros()).channels().stream()
            .max(Comparator.comparingInt(channel -> getMessages(channel).getCount()));
  }

  public List<Device> getPublicDevices() {
    return publicDevices;
  }

  /** Returns the channels' names by index, in order of first use. */
  public List<String> getChannelNames() {
    return channelNames;
  }

  public List<History> getHistories() {
    return histories;
  }

  /** Returns all events in execution order. */
  public List<Event> getEvents() {
    return events;
  }

  /**
   * Returns one device's events in execution order, with its site's link changes and rebinds, and
   * without partitions.
   */
  public List<Event.DeviceEvent> getEvents(int device) {
    return Collections.unmodifiableList(eventsByDevice.getOrDefault(device, List.of()));
  }

  /** Computes a device's successive states, starting with the initial one. */
  public List<DeviceState> computeStates(int device) {
    DeviceState state = DeviceState.createInitial(devices.get(device));
    List<DeviceState> states = new ArrayList<>(List.of(state));
    for (Event.DeviceEvent event : getEvents(device)) {
      DeviceState next = state.applyEvent(event);
      if (!next.equals(state)) {
        states.add(next);
        state = next;
      }
    }
    return states;
  }

  public DeviceTimeline getTimeline(int device) {
    return timelines[device];
  }

  public PartitionTimeline getPartitions() {
    return partitions;
  }

  /** Names a message in a way that a reader can find in the workload file. */
  public String describeMessage(int channel, int index) {
    ChannelMessages messages = getMessages(channel);
    return "message "
        + messages.getSequence(index)
        + " of "
        + devices.get(messages.getAuthor(index)).id()
        + " (t="
        + Micros.toSeconds(messages.getTimeMicros(index))
        + ")";
  }

  /** Returns the put whose reference the post {@code postId} has, or null. */
  public Event.@Nullable Put findPut(long postId) {
    return putsByPostId.isEmpty() ? null : putsByPostId.get(postId);
  }

  public PostIds getPostIds() {
    return postIds;
  }

  /** Returns a channel's messages, which are expanded on first use. */
  public ChannelMessages getMessages(int channel) {
    ChannelMessages messages = messagesByChannel.get(channel);
    if (messages == null) {
      messages =
          new ChannelMessages(
              channel,
              postIds,
              historiesByChannel.getOrDefault(channel, List.of()),
              postsByChannel.getOrDefault(channel, List.of()));
      messagesByChannel.set(channel, messages);
    }
    return messages;
  }

  /** Returns how many of a channel's first messages the device's store starts with. */
  public int getInitialMessageCount(int device, int channel) {
    Device initial = devices.get(device);
    return initial.channels().contains(channel)
        ? getMessages(channel).countBefore(initial.syncedUntilMicros())
        : 0;
  }

  /** Returns the contacts that a device is configured with: up to 8 other public devices. */
  public List<Device> getContacts(int device) {
    int count =
        Math.min(CONTACT_COUNT, publicDevices.size() - (devices.get(device).isPublic() ? 1 : 0));
    if (count == 0) {
      return List.of();
    }
    return new Random(Payloads.mixBits(postIds.getPostId(-1, device)))
        .ints(0, publicDevices.size())
        .distinct()
        .mapToObj(publicDevices::get)
        .filter(contact -> contact.index() != device)
        .limit(count)
        .toList();
  }

  /** Returns whether {@code postId} is a message of the history from before {@code t} = 0. */
  public boolean isHistory(long postId) {
    int channel = getPostIds().getChannel(postId);
    if (channel < 0 || channel >= getChannelNames().size()) {
      return false;
    }
    int index = getMessages(channel).findIndex(postId);
    return index >= 0 && index < getMessages(channel).getHistoryCount();
  }
}
