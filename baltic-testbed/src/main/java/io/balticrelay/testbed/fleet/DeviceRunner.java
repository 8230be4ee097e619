package io.balticrelay.testbed.fleet;

import io.balticrelay.testbed.fleet.child.AddressSet;
import io.balticrelay.testbed.fleet.child.Command;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.DeviceState;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Executes one device's events. Until {@link #activateDevice} it starts no process, so that a
 * restarted shard can first apply the events that it has missed. Not thread-safe.
 */
final class DeviceRunner {
  private final Workload workload;
  private final Device device;
  private final FleetLayout layout;
  private final int mtuBytes;
  private final DataDirectory data;
  private final NodeHost host;
  private final ClientState client;
  private final long executedUntilMicros;
  private final Set<Integer> channels;
  private AccessLink link;
  private @Nullable AddressSet blocked;
  private AddressSet vanished = AddressSet.copyOf(List.of());
  private int priorityChannel = -1;
  private boolean isActivated;
  private boolean isRunning;
  private boolean isConnected = true;
  private boolean isSilent;
  private boolean isPaused;
  private boolean isSuspended;

  /**
   * Creates the runner in the device's initial state.
   *
   * @param executedUntilMicros events up to this time have changed the disk before a restart
   */
  DeviceRunner(
      ShardPlan plan,
      int index,
      DataDirectory data,
      NodeHost host,
      ClientState client,
      long executedUntilMicros) {
    workload = plan.workload();
    layout = plan.layout();
    mtuBytes = plan.mtuBytes();
    device = workload.getDevices().get(index);
    this.data = data;
    this.host = host;
    this.client = client;
    this.executedUntilMicros = executedUntilMicros;
    channels = new LinkedHashSet<>(device.channels());
    link = device.link();
    isRunning = device.isOnline();
  }

  /** Starts the process if the device has one at this point of the workload. */
  void activateDevice() throws IOException, InterruptedException {
    isActivated = true;
    if (isRunning) {
      startNode();
      if (isSuspended) {
        sendCommand(Command.Action.SUSPEND);
      }
      if (isPaused) {
        host.setPaused(device.index(), true);
      }
    }
  }

  void setPartition(@Nullable AddressSet blocked) {
    this.blocked = blocked;
    sendCommand(new Command.SetPartition(blocked));
  }

  void setVanished(AddressSet vanished) {
    this.vanished = vanished;
    sendCommand(new Command.SetVanished(vanished));
  }

  void executeEvent(Event.DeviceEvent event) throws IOException, InterruptedException {
    if (event instanceof Event.Post post) {
      Command.Post command = new Command.Post(post.channel(), post.postId(), post.size());
      client.addPost(command);
      sendCommand(command);
    } else if (event instanceof Event.Put put) {
      client.addPut(put.postId());
      sendCommand(new Command.Put(put.channel(), put.postId(), put.size()));
    } else if (event instanceof Event.Open open) {
      int size = Objects.requireNonNull(workload.findPut(open.postId())).size();
      sendCommand(new Command.Open(open.postId(), size, client.findReference(open.postId())));
    } else if (event instanceof Event.Offline offline) {
      goOffline(offline.mode());
    } else if (event instanceof Event.Online online) {
      goOnline(online);
    } else if (event instanceof Event.Snapshot) {
      if (event.timeMicros() > executedUntilMicros) {
        data.takeSnapshot(device.index());
      }
    } else if (event instanceof Event.Pause || event instanceof Event.Resume) {
      isPaused = event instanceof Event.Pause;
      if (!isPaused && !isSuspended) {
        // Sent first, so that the request waits for the process.
        sendCommand(Command.Action.REPORT_FIRST_STATUS);
      }
      if (isActivated) {
        host.setPaused(device.index(), isPaused);
      }
    } else if (event instanceof Event.Follow follow) {
      if (channels.add(follow.channel())) {
        sendCommand(createFollowCommand(follow.channel()));
      }
    } else if (event instanceof Event.Unfollow unfollow) {
      if (channels.remove(unfollow.channel())) {
        sendCommand(new Command.Unfollow(unfollow.channel()));
      }
    } else if (event instanceof Event.LinkChange change) {
      link = change.link();
      sendCommand(new Command.SetLink(link));
    } else if (event instanceof Event.Rebind) {
      sendCommand(Command.Action.REBIND);
    }
  }

  private void goOffline(Event.OfflineMode mode) {
    switch (mode) {
      case GRACEFUL -> {
        isConnected = false;
        sendCommand(Command.Action.DISCONNECT);
      }
      case SILENT -> {
        isSilent = true;
        sendCommand(Command.Action.DROP_NETWORK);
      }
      case SUSPEND -> {
        isSuspended = true;
        sendCommand(Command.Action.SUSPEND);
      }
      case KILL -> {
        isSuspended = false;
        isRunning = false;
        isPaused = false;
        if (isActivated) {
          host.killNode(device.index());
        }
      }
    }
  }

  private void goOnline(Event.Online online) throws IOException {
    isConnected = true;
    isSilent = false;
    priorityChannel = workload.findPriorityChannel(online).orElse(-1);
    if (isRunning) {
      sendCommand(new Command.SetPriority(priorityChannel));
      sendCommand(isSuspended ? Command.Action.WAKE : Command.Action.GO_ONLINE);
      isSuspended = false;
      return;
    }
    isRunning = true;
    if (online.disk() != Event.Disk.INTACT) {
      replaceStore(online);
    }
    if (isActivated) {
      startNode();
    }
  }

  private void replaceStore(Event.Online online) throws IOException {
    if (online.timeMicros() <= executedUntilMicros) {
      client.resetOffsets(online.timeMicros());
      return;
    }
    client.resetOffsets(Long.MAX_VALUE);
    if (online.disk() == Event.Disk.EMPTY) {
      data.eraseStore(device.index());
    } else {
      data.restoreSnapshot(device.index());
    }
  }

  private void startNode() throws IOException {
    int index = device.index();
    List<Integer> contacts = workload.getContacts(index).stream().map(Device::index).toList();
    boolean isEverFrozen =
        workload.getTimeline(index).findTime(0, DeviceState::isFrozen) != Micros.NEVER;
    host.startNode(
        index,
        new Command.Start(
            data.getDeviceDirectory(index),
            layout.getListenAddress(index),
            layout.getPlacement(index, data.getSiteDirectory()),
            mtuBytes,
            device.natType(),
            device.network(),
            layout.getAddresses(contacts),
            link,
            workload.getPayloadKind(),
            isConnected,
            isSilent,
            /* sharesThreads= */ !isEverFrozen,
            blocked,
            vanished,
            channels.stream().map(this::createFollowCommand).toList(),
            priorityChannel,
            readsDeviceStream() ? client.getDeviceStreamCursor() : null,
            client.getUnsavedPosts()));
    for (long postId : client.getUnsavedPuts()) {
      sendCommand(new Command.AwaitAttachment(postId, client.findReference(postId)));
    }
  }

  /**
   * Selects, of the devices that start online, each that returns later and a tenth of the others.
   * The rest would merge their initial history during a measured catch-up.
   */
  private boolean readsDeviceStream() {
    return device.isOnline()
        && (device.index() % 10 == 0
            || workload.getEvents(device.index()).stream()
                .anyMatch(Event.Online.class::isInstance));
  }

  private Command.Follow createFollowCommand(int channel) {
    return new Command.Follow(
        channel, workload.getChannelNames().get(channel), client.getOffset(channel));
  }

  private void sendCommand(Command command) {
    if (isActivated && isRunning) {
      host.sendCommand(device.index(), command);
    }
  }
}
