package io.balticrelay.testbed.workload;

import static io.balticrelay.testbed.workload.Checks.requireValid;

import io.balticrelay.protocol.attachment.AttachmentId;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Assembles a workload in file order: devices, then history, then events. A method that would make
 * it invalid throws {@link IllegalArgumentException} with the cause.
 */
public final class WorkloadBuilder {
  public static final int MAX_DEVICE_COUNT = 1_000_000;
  private static final int MAX_CHANNEL_COUNT = 2_000_000;
  private static final long MAX_MESSAGE_COUNT = 100_000_000;
  private static final long MAX_DURATION_MICROS = 7 * 86_400 * Micros.SECOND;

  /** Leaves room for the reference that precedes the payload on real nodes. */
  public static final int MAX_REFERRING_POST_BYTES = 65_000;

  private final Workload.Header header;
  private final PostIds postIds;
  private final List<Device> devices = new ArrayList<>();
  private final List<DeviceState> states = new ArrayList<>();
  private final Map<String, Integer> deviceIndexes = new HashMap<>();
  private final Map<String, Integer> channelIndexes = new LinkedHashMap<>();
  private final Map<String, Device> gatewaysBySite = new HashMap<>();
  private final List<Integer> messageCounts = new ArrayList<>();
  private final List<History> histories = new ArrayList<>();
  private final List<Event> events = new ArrayList<>();
  private final List<Event.Put> puts = new ArrayList<>();
  private final Set<List<Integer>> devicesAndOpenedAttachments = new HashSet<>();
  private final BitSet devicesWithSnapshot = new BitSet();
  private long totalMessageCount;

  /** Starts a workload with a single phase. */
  public WorkloadBuilder(String name, long seed, long durationMicros) {
    this(new Workload.Header(name, seed, durationMicros, Phase.SINGLE));
  }

  public WorkloadBuilder(Workload.Header header) {
    requireValid(
        header.durationMicros() > 0 && header.durationMicros() <= MAX_DURATION_MICROS,
        "duration_s must be positive and at most 7 days, got %s",
        Micros.toSeconds(header.durationMicros()));
    long previousStart = -1;
    for (Phase phase : header.phases()) {
      requireValid(
          previousStart < 0 ? phase.startMicros() == 0 : phase.startMicros() > previousStart,
          "phases must ascend from from_s 0, got %s",
          Micros.toSeconds(phase.startMicros()));
      previousStart = phase.startMicros();
    }
    requireValid(previousStart >= 0, "phases must not be empty");
    this.header = header;
    postIds = new PostIds(header.seed());
  }

  /** Returns the index of the channel {@code name}, which is added on first use. */
  public int resolveChannel(String name) {
    requireValid(!name.isEmpty(), "a channel name must not be empty");
    if (channelIndexes.putIfAbsent(name, channelIndexes.size()) == null) {
      messageCounts.add(0);
      requireValid(
          messageCounts.size() <= MAX_CHANNEL_COUNT, "more than %d channels", MAX_CHANNEL_COUNT);
    }
    return Objects.requireNonNull(channelIndexes.get(name));
  }

  /** Returns the index of the device {@code id}. */
  public int resolveDevice(String id) {
    Integer index = deviceIndexes.get(id);
    requireValid(index != null, "unknown device \"%s\"", id);
    return Objects.requireNonNull(index);
  }

  public int getDeviceCount() {
    return devices.size();
  }

  /** Returns a device's state after the events so far. */
  public DeviceState getState(int device) {
    return states.get(device);
  }

  /** Adds a device, whose index must be {@link #getDeviceCount}. */
  public WorkloadBuilder addDevice(Device device) {
    requireValid(
        histories.isEmpty() && events.isEmpty(), "device records must precede history and events");
    requireValid(devices.size() < MAX_DEVICE_COUNT, "more than %d devices", MAX_DEVICE_COUNT);
    requireValid(
        device.index() == devices.size(),
        "index must be %d, got %d",
        devices.size(),
        device.index());
    requireValid(
        device.syncedUntilMicros() <= 0,
        "synced_until_s must be 0, negative or null, got %s",
        Micros.toSeconds(device.syncedUntilMicros()));
    int channelCount = device.channels().size();
    requireValid(
        channelCount <= PeerDescriptor.MAX_CHANNEL_COUNT,
        "channels must have at most %d entries, got %d",
        PeerDescriptor.MAX_CHANNEL_COUNT,
        channelCount);
    requireValid(
        new HashSet<>(device.channels()).size() == channelCount, "channels has a duplicate");
    requireValid(
        deviceIndexes.putIfAbsent(device.id(), device.index()) == null,
        "duplicate device id \"%s\"",
        device.id());
    String site = device.network().site();
    Device attached =
        site == null
            ? device
            : device.withGateway(gatewaysBySite.computeIfAbsent(site, unused -> device));
    requireValid(
        !attached.isPublic() || !attached.network().isUdpBlocked(),
        "udp_blocked needs a nat other than public, which accepts unsolicited packets");
    devices.add(attached);
    states.add(DeviceState.createInitial(attached));
    return this;
  }

  public WorkloadBuilder addHistory(History history) {
    requireValid(events.isEmpty(), "history records must precede events");
    requireValid(
        history.fromMicros() < history.toMicros() && history.toMicros() <= 0,
        "history needs from_s < to_s <= 0, got %s and %s",
        Micros.toSeconds(history.fromMicros()),
        Micros.toSeconds(history.toMicros()));
    for (History.AuthorCount count : history.counts()) {
      Device author = devices.get(count.author());
      requireValid(
          author.channels().contains(history.channel()),
          "author \"%s\" does not follow the channel",
          author.id());
      requireValid(
          author.syncedUntilMicros() >= history.toMicros(),
          "author \"%s\" has synced_until_s before to_s",
          author.id());
      requireValid(
          count.messageCount() >= 0, "the count of \"%s\" must not be negative", author.id());
      addMessages(history.channel(), count.messageCount(), history.size());
    }
    histories.add(history);
    return this;
  }

  /** Adds a post under the next id of its channel. */
  public WorkloadBuilder addPost(long timeMicros, int device, int channel, int size) {
    long postId = postIds.getPostId(channel, messageCounts.get(channel));
    return addEvent(new Event.Post(timeMicros, device, channel, size, postId));
  }

  /** Adds a put, which {@link #addPost} must follow. */
  public WorkloadBuilder addPut(long timeMicros, int device, int channel, int size) {
    requireValid(
        size >= 0 && size <= AttachmentId.MAX_BYTES,
        "size must be from 0 to %d, got %d",
        AttachmentId.MAX_BYTES,
        size);
    long postId = postIds.getPostId(channel, messageCounts.get(channel));
    puts.add(new Event.Put(timeMicros, device, channel, size, postId));
    return addEvent(puts.get(puts.size() - 1));
  }

  /** Adds an open of the put with the index {@code attachment}, in file order. */
  public WorkloadBuilder addOpen(long timeMicros, int device, int attachment) {
    requireValid(
        attachment >= 0 && attachment < puts.size(),
        "attachment must be the index of one of the %d earlier puts, got %d",
        puts.size(),
        attachment);
    Event.Put put = puts.get(attachment);
    String id = devices.get(device).id();
    requireFollower(getState(device), id, put.channel());
    requireValid(
        devicesAndOpenedAttachments.add(List.of(device, attachment)),
        "device \"%s\" has already opened attachment %d",
        id,
        attachment);
    return addEvent(new Event.Open(timeMicros, device, put.postId()));
  }

  /** Adds a return, which starts the process if it is not running. */
  public WorkloadBuilder addOnline(long timeMicros, int device, Event.Disk disk) {
    return addOnline(timeMicros, device, disk, Event.Online.BUSIEST_CHANNEL);
  }

  /** Adds a return with {@code priorityChannel} on the screen. */
  public WorkloadBuilder addOnline(
      long timeMicros, int device, Event.Disk disk, int priorityChannel) {
    return addEvent(
        new Event.Online(
            timeMicros, device, disk, !states.get(device).isRunning(), priorityChannel));
  }

  /** Adds an event. Posts, puts, opens and returns have methods that compute their fields. */
  public WorkloadBuilder addEvent(Event event) {
    checkPutSuccessor(event);
    long earliest = events.isEmpty() ? 0 : events.get(events.size() - 1).timeMicros();
    requireValid(
        event.timeMicros() >= earliest && event.timeMicros() <= header.durationMicros(),
        "t must ascend from %s to duration_s %s, got %s",
        Micros.toSeconds(earliest),
        Micros.toSeconds(header.durationMicros()),
        Micros.toSeconds(event.timeMicros()));
    if (event instanceof Event.DeviceEvent deviceEvent) {
      DeviceState state = states.get(deviceEvent.device());
      checkEvent(deviceEvent, state, devices.get(deviceEvent.device()).id());
      states.set(deviceEvent.device(), state.applyEvent(deviceEvent));
      if (event instanceof Event.LinkChange change) {
        changeSiteLink(change);
      }
    } else if (event instanceof Event.Partition partition) {
      Set<Integer> listed = new HashSet<>();
      partition.groups().stream()
          .flatMap(List::stream)
          .forEach(
              device ->
                  requireValid(
                      listed.add(device), "groups lists \"%s\" twice", devices.get(device).id()));
    }
    if (event instanceof Event.Post post) {
      addMessages(post.channel(), 1, post.size());
    } else if (event instanceof Event.Snapshot snapshot) {
      devicesWithSnapshot.set(snapshot.device());
    }
    events.add(event);
    return this;
  }

  /** Takes null at the end of the events. */
  private void checkPutSuccessor(@Nullable Event event) {
    if (!events.isEmpty() && events.get(events.size() - 1) instanceof Event.Put put) {
      requireValid(
          event instanceof Event.Post post
              && post.postId() == put.postId()
              && post.device() == put.device()
              && post.size() <= MAX_REFERRING_POST_BYTES,
          "a put must be followed by a post of its device and channel, of at most %d bytes",
          MAX_REFERRING_POST_BYTES);
    }
  }

  private static void requireFollower(DeviceState state, String id, int channel) {
    requireValid(
        state.channels().contains(channel), "device \"%s\" does not follow the channel", id);
  }

  public Workload build() {
    checkPutSuccessor(null);
    requireValid(!devices.isEmpty(), "the workload has no device");
    return new Workload(
        header, devices, new ArrayList<>(channelIndexes.keySet()), histories, events);
  }

  private void changeSiteLink(Event.LinkChange change) {
    String site = devices.get(change.device()).network().site();
    if (site != null) {
      devices.stream()
          .filter(device -> site.equals(device.network().site()))
          .forEach(
              device -> states.set(device.index(), getState(device.index()).applyEvent(change)));
    }
  }

  private void checkEvent(Event.DeviceEvent event, DeviceState state, String id) {
    if (event instanceof Event.Post
        || event instanceof Event.Put
        || event instanceof Event.Open
        || event instanceof Event.Follow
        || event instanceof Event.Unfollow
        || event instanceof Event.Pause) {
      requireValid(state.isRunning(), "device \"%s\" has no running process", id);
      requireValid(!state.isPaused(), "device \"%s\" is paused", id);
      requireValid(!state.isSuspended(), "device \"%s\" is suspended", id);
    }
    if (event instanceof Event.Post post) {
      requireFollower(state, id, post.channel());
    } else if (event instanceof Event.Resume) {
      requireValid(state.isPaused(), "device \"%s\" is not paused", id);
    } else if (event instanceof Event.Offline offline) {
      requireValid(state.isRunning(), "device \"%s\" has no running process", id);
      requireValid(
          state.isOnline() || offline.mode() == Event.OfflineMode.KILL,
          "device \"%s\" is already offline",
          id);
    } else if (event instanceof Event.Online online) {
      requireValid(!state.isOnline(), "device \"%s\" is already online", id);
      requireValid(
          online.priorityChannel() == Event.Online.BUSIEST_CHANNEL
              || state.channels().contains(online.priorityChannel()),
          "device \"%s\" does not follow priority_channel",
          id);
      requireValid(
          online.disk() == Event.Disk.INTACT || !state.isRunning(),
          "disk needs a kill of device \"%s\" first",
          id);
      requireValid(
          online.disk() != Event.Disk.SNAPSHOT || devicesWithSnapshot.get(online.device()),
          "device \"%s\" has no snapshot",
          id);
    }
  }

  private void addMessages(int channel, int count, int size) {
    requireValid(
        size >= 0 && size <= Post.MAX_PAYLOAD_BYTES,
        "size must be from 0 to %d, got %d",
        Post.MAX_PAYLOAD_BYTES,
        size);
    totalMessageCount += count;
    requireValid(
        totalMessageCount <= MAX_MESSAGE_COUNT, "more than %d messages", MAX_MESSAGE_COUNT);
    messageCounts.set(channel, messageCounts.get(channel) + count);
  }
}
