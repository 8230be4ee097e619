package io.balticrelay.testbed.simulator;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.testbed.history.HistoryHeaders;
import io.balticrelay.testbed.simulator.disk.Archive;
import io.balticrelay.testbed.simulator.disk.ChannelArchive;
import io.balticrelay.testbed.simulator.disk.SimulatedAuthenticator;
import io.balticrelay.testbed.simulator.disk.StoredMessage;
import io.balticrelay.testbed.simulator.engine.VirtualProcess;
import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** The identities of a workload's devices and channels, and its history. Read-only once built. */
public final class Directory {
  private final Workload workload;
  private final Archive archive = new Archive();
  private final List<Credential> credentials = new ArrayList<>();
  private final Map<MemberId, Integer> deviceIndexes = new HashMap<>();
  private final List<ChannelId> channelIds = new ArrayList<>();
  private final Map<ChannelId, Integer> channelIndexes = new HashMap<>();

  Directory(Workload workload, Random random) {
    this.workload = workload;
    for (Device device : workload.getDevices()) {
      credentials.add(SimulatedAuthenticator.createCredential(random));
      deviceIndexes.put(getMemberId(device.index()), device.index());
    }
    HistoryHeaders headers = new HistoryHeaders(workload, VirtualProcess.EPOCH_MILLIS);
    for (String name : workload.getChannelNames()) {
      int channel = channelIds.size();
      channelIds.add(ChannelId.fromName(name));
      channelIndexes.put(getChannelId(channel), channel);
      archiveChannel(channel, headers);
    }
  }

  public MemberId getMemberId(int device) {
    return getCredential(device).getMemberId();
  }

  /** Returns the index of the device {@code member}, or -1. */
  public int findDevice(MemberId member) {
    return deviceIndexes.getOrDefault(member, -1);
  }

  public ChannelId getChannelId(int channel) {
    return channelIds.get(channel);
  }

  /** Returns the index of {@code channel}, or -1. */
  public int findChannel(ChannelId channel) {
    return channelIndexes.getOrDefault(channel, -1);
  }

  Workload getWorkload() {
    return workload;
  }

  Archive getArchive() {
    return archive;
  }

  Credential getCredential(int device) {
    return credentials.get(device);
  }

  /** Returns the messages with which a device's log of {@code channel} starts, in time order. */
  List<StoredMessage> getInitialMessages(int device, int channel) {
    return archive
        .getChannel(getChannelId(channel))
        .getHistory()
        .subList(0, workload.getInitialMessageCount(device, channel));
  }

  /** Returns the workload's name of the device or channel with identifier {@code id}, or null. */
  @Nullable String findName(long id) {
    int device = findDevice(new MemberId(id));
    int channel = findChannel(new ChannelId(id));
    if (device >= 0) {
      return workload.getDevices().get(device).id();
    }
    return channel >= 0 ? workload.getChannelNames().get(channel) : null;
  }

  private void archiveChannel(int channel, HistoryHeaders headers) {
    ChannelMessages messages = workload.getMessages(channel);
    ChannelArchive channelArchive = archive.getChannel(getChannelId(channel));
    for (int index = 0; index < messages.getCount(); index++) {
      channelArchive.registerAuthor(getCredential(messages.getAuthor(index)));
    }
    for (int index = 0; index < messages.getHistoryCount(); index++) {
      Post post = archive.createPost(messages.getPostId(index), messages.getSize(index));
      channelArchive.addHistory(
          getMemberId(messages.getAuthor(index)),
          new Post(post.id(), headers.createHeader(channel, index), post.payload()));
    }
  }
}
