package io.balticrelay.testbed.simulator.disk;

import io.balticrelay.protocol.attachment.AttachmentId;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.port.ChannelLog;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;

/** A device's files. They outlive its processes, except for writes that a crash finds unsynced. */
public final class SimulatedDisk {
  final WriteCache writeCache = new WriteCache();
  final SimulatedOutbox outbox = new SimulatedOutbox(writeCache);
  final SimulatedState state = new SimulatedState(writeCache);
  final Map<AttachmentId, SimulatedAttachmentStore.StoredAttachment> attachments =
      new LinkedHashMap<>();
  private final Archive archive;
  private final MemberId owner;
  private final DeliveryListener listener;
  private final Map<ChannelId, SimulatedLog> logs = new LinkedHashMap<>();
  private final Map<ChannelId, SimulatedState> channelStates = new HashMap<>();

  /** Runs the callbacks of reads in the current process. */
  Executor callbackExecutor = Runnable::run;

  /** Creates an empty disk. */
  public SimulatedDisk(Archive archive, MemberId owner, DeliveryListener listener) {
    this.archive = archive;
    this.owner = owner;
    this.listener = listener;
  }

  /** Returns a backup: the durable messages, and the outbox and state as last written. */
  public SimulatedDisk copyDisk() {
    SimulatedDisk copy = new SimulatedDisk(archive, owner, listener);
    logs.forEach((channel, log) -> copy.openLog(channel).copyFrom(log));
    copy.outbox.copyFrom(outbox);
    copy.state.copyFrom(state);
    channelStates.forEach((channel, values) -> copy.getChannelState(channel).copyFrom(values));
    return copy;
  }

  /**
   * Stores the first {@code messageCount} messages of a channel's history, as already delivered and
   * saved.
   */
  public void preloadHistory(ChannelId channel, int messageCount) {
    SimulatedLog log = openLog(channel);
    log.preloadHistory(messageCount);
    for (FeedPosition head : log.getHeads(owner)) {
      outbox.preloadSavedPost(channel, Objects.requireNonNull(log.readPost(head)).id());
    }
  }

  /** Loses a random suffix of each file's unsynced writes, as a power failure would. */
  public void discardUnsyncedWrites(Random random) {
    double lossProbability = random.nextDouble();
    writeCache.discardSuffixes(write -> random.nextDouble() < lossProbability);
  }

  /** Makes every write fail, or succeed again. */
  public void setFull(boolean isFull) {
    writeCache.setFull(isFull);
  }

  public Archive getArchive() {
    return archive;
  }

  public MemberId getOwner() {
    return owner;
  }

  public ChannelLog getLog(ChannelId channel) {
    return openLog(channel);
  }

  SimulatedLog openLog(ChannelId channel) {
    SimulatedLog log = logs.get(channel);
    if (log == null) {
      log =
          new SimulatedLog(
              archive.getChannel(channel),
              owner,
              writeCache,
              listener,
              task -> callbackExecutor.execute(task));
      logs.put(channel, log);
    }
    return log;
  }

  List<ChannelId> getChannels() {
    return List.copyOf(logs.keySet());
  }

  List<ChannelId> listStoredChannels() {
    Set<ChannelId> channels = new TreeSet<>(logs.keySet());
    channels.addAll(channelStates.keySet());
    return channels.stream()
        .filter(channel -> openLog(channel).hasFiles() || !getChannelState(channel).isEmpty())
        .toList();
  }

  SimulatedState getChannelState(ChannelId channel) {
    return channelStates.computeIfAbsent(channel, unused -> new SimulatedState(writeCache));
  }
}
