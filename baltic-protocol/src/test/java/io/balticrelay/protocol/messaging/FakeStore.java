package io.balticrelay.protocol.messaging;

import io.balticrelay.protocol.FakeState;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.MessageStore;
import io.balticrelay.protocol.port.Outbox;
import io.balticrelay.protocol.port.Scheduler;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.port.StoreException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A store in memory, whose writes and syncs can be made to fail. */
final class FakeStore implements MessageStore, Outbox {
  private final Set<ChannelId> caches = new HashSet<>();
  int syncMillis = 3;
  boolean isDiskFull;
  boolean isSyncFailing;
  int syncCount;
  int passPostponementCount;
  boolean isOpeningFailing;
  boolean isOpeningCheckPending;
  boolean isSyncHung;
  Consumer<ChannelId> damageListener;

  private final MemberId self;
  private final Scheduler scheduler;
  private final Map<ChannelId, FakeLog> logs = new HashMap<>();
  private final Set<ChannelId> openLogs = new TreeSet<>();
  final Map<String, byte[]> states = new HashMap<>();
  final Map<String, byte[]> stateCopies = new HashMap<>();
  private Map<String, byte[]> syncedStates = Map.of();
  private final Map<ChannelId, Map<String, byte[]>> channelStates = new HashMap<>();
  private final Map<ChannelId, Map<Long, Post>> pendingPosts = new TreeMap<>();
  private final Map<Long, List<MemberId>> holdersByPostId = new HashMap<>();

  FakeStore(MemberId self, Scheduler scheduler) {
    this.self = self;
    this.scheduler = scheduler;
  }

  @Override
  public void postponeDailyPass() {
    passPostponementCount++;
  }

  @Override
  public boolean isSyncHung(ChannelId channel) {
    return isSyncHung;
  }

  @Override
  public boolean requestFeedCheck(ChannelId channel, MemberId author) {
    return isOpeningCheckPending;
  }

  @Override
  public FakeLog openLog(ChannelId channel) {
    if (isOpeningFailing) {
      throw new StoreException("cannot open the log of channel " + channel, false, null);
    }
    openLogs.add(channel);
    return logs.computeIfAbsent(
        channel,
        unused ->
            new FakeLog(channel, self, () -> isDiskFull, task -> scheduler.schedule(0, task)));
  }

  @Override
  public boolean isCache(ChannelId channel) {
    return caches.contains(channel);
  }

  @Override
  public void markCache(ChannelId channel) {
    caches.add(channel);
  }

  @Override
  public Outbox getOutbox() {
    return this;
  }

  @Override
  public void closeLog(ChannelId channel) {
    openLogs.remove(channel);
  }

  @Override
  public List<ChannelId> listOpenLogs() {
    return List.copyOf(openLogs);
  }

  @Override
  public List<ChannelId> listLogs() {
    return Stream.concat(
            logs.keySet().stream().filter(channel -> logs.get(channel).getAppendPosition() > 0),
            channelStates.keySet().stream()
                .filter(channel -> !channelStates.get(channel).isEmpty()))
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public long getLogBytes(ChannelId channel) {
    FakeLog log = logs.get(channel);
    // Damaged messages keep their bytes on the disk.
    return log == null ? 0 : log.getPayloadBytes() + log.damagedFeedLengths.size();
  }

  @Override
  public StateStore getState() {
    return new FakeState(states, () -> isDiskFull);
  }

  @Override
  public StateStore getChannelState(ChannelId channel) {
    return new FakeState(
        channelStates.computeIfAbsent(channel, unused -> new HashMap<>()), () -> isDiskFull);
  }

  @Override
  public void syncWrites(SyncCallback callback) {
    syncCount++;
    StoreException failure = isSyncFailing ? new StoreException("sync failed", false, null) : null;
    syncedStates = isSyncFailing ? syncedStates : Map.copyOf(states);
    scheduler.schedule(syncMillis, () -> callback.onResult(failure));
  }

  /** Keeps the channel's state. */
  void deleteLog(ChannelId channel) {
    logs.remove(channel);
  }

  void dropUnsyncedStates() {
    states.clear();
    states.putAll(syncedStates);
  }

  @Override
  public void setDamageListener(Consumer<ChannelId> listener) {
    damageListener = listener;
  }

  @Override
  public void addPost(ChannelId channel, Post post) {
    if (isDiskFull) {
      throw new StoreException("the disk is full", true, null);
    }
    getPending(channel).put(post.id(), post);
  }

  @Override
  public void replacePost(ChannelId channel, Post post) {
    addPost(channel, post);
  }

  @Override
  public List<ChannelId> getPendingChannels() {
    return pendingPosts.keySet().stream().filter(id -> !getPending(id).isEmpty()).toList();
  }

  @Override
  public List<Post> getPendingPosts(ChannelId channel) {
    return List.copyOf(getPending(channel).values());
  }

  @Override
  public StateStore getStateCopies() {
    return new FakeState(stateCopies, () -> isDiskFull);
  }

  @Override
  public @Nullable Post findPendingPost(ChannelId channel, long postId) {
    return getPending(channel).get(postId);
  }

  @Override
  public void writeHolders(ChannelId channel, long postId, List<MemberId> holders) {}

  @Override
  public void markSaved(ChannelId channel, long postId, List<MemberId> holders) {
    getPending(channel).remove(postId);
    holdersByPostId.put(postId, holders);
  }

  @Override
  public List<MemberId> getHolders(ChannelId channel, long postId) {
    return holdersByPostId.getOrDefault(postId, List.of());
  }

  private Map<Long, Post> getPending(ChannelId channel) {
    return pendingPosts.computeIfAbsent(channel, unused -> new LinkedHashMap<>());
  }
}
