package io.balticrelay.testbed.simulator.disk;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.Outbox;
import io.balticrelay.protocol.port.StateStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The outbox as an append-only list of records, with an index of its current state. */
final class SimulatedOutbox implements Outbox {
  /** A workload does not say who has acknowledged its history. These ids are no device's. */
  private static final List<MemberId> HISTORY_HOLDERS =
      List.of(new MemberId(-1), new MemberId(-2), new MemberId(-3));

  private final WriteCache writeCache;
  private final SimulatedState stateCopies;
  private final List<Consumer<SimulatedOutbox>> records = new ArrayList<>();
  private final Map<ChannelId, Map<Long, Post>> pendingPosts = new TreeMap<>();
  private final Map<PostKey, List<MemberId>> holdersByPost = new HashMap<>();

  private final Map<PostKey, List<MemberId>> writtenHolders = new HashMap<>();

  private record PostKey(ChannelId channel, long postId) {}

  SimulatedOutbox(WriteCache writeCache) {
    this.writeCache = writeCache;
    this.stateCopies = new SimulatedState(writeCache);
  }

  /** Copies the records of {@code source} into this empty outbox. */
  void copyFrom(SimulatedOutbox source) {
    records.addAll(source.records);
    stateCopies.copyFrom(source.stateCopies);
    rebuildIndex();
  }

  /** Records durably that a post of the workload's history was saved before the run. */
  void preloadSavedPost(ChannelId channel, long postId) {
    records.add(outbox -> outbox.holdersByPost.put(new PostKey(channel, postId), HISTORY_HOLDERS));
    rebuildIndex();
  }

  @Override
  public void addPost(ChannelId channel, Post post) {
    if (isPending(channel, post.id()) || !getHolders(channel, post.id()).isEmpty()) {
      throw new IllegalArgumentException("post id " + post.id() + " is already in the outbox");
    }
    replacePost(channel, post);
  }

  @Override
  public void replacePost(ChannelId channel, Post post) {
    recordWrite(
        outbox ->
            outbox
                .pendingPosts
                .computeIfAbsent(channel, key -> new LinkedHashMap<>())
                .put(post.id(), post));
  }

  @Override
  public List<ChannelId> getPendingChannels() {
    return List.copyOf(pendingPosts.keySet());
  }

  @Override
  public List<Post> getPendingPosts(ChannelId channel) {
    return List.copyOf(pendingPosts.getOrDefault(channel, Map.of()).values());
  }

  @Override
  public StateStore getStateCopies() {
    return stateCopies;
  }

  @Override
  public @Nullable Post findPendingPost(ChannelId channel, long postId) {
    return pendingPosts.getOrDefault(channel, Map.of()).get(postId);
  }

  /** A crash before {@link #markSaved} always loses this write, and a later one never does. */
  @Override
  public void writeHolders(ChannelId channel, long postId, List<MemberId> holders) {
    writeCache.requireSpace();
    writeCache.add(this, () -> {});
    writtenHolders.put(new PostKey(channel, postId), holders);
  }

  @Override
  public void markSaved(ChannelId channel, long postId, List<MemberId> holders) {
    List<MemberId> recordedHolders = List.copyOf(holders);
    Consumer<SimulatedOutbox> record =
        outbox -> {
          outbox.holdersByPost.put(new PostKey(channel, postId), recordedHolders);
          Map<Long, Post> posts = outbox.pendingPosts.get(channel);
          if (posts != null && posts.remove(postId) != null && posts.isEmpty()) {
            outbox.pendingPosts.remove(channel);
          }
        };
    if (holders.equals(writtenHolders.remove(new PostKey(channel, postId)))) {
      records.add(record);
      record.accept(this);
    } else {
      recordWrite(record);
    }
  }

  @Override
  public List<MemberId> getHolders(ChannelId channel, long postId) {
    return holdersByPost.getOrDefault(new PostKey(channel, postId), List.of());
  }

  private void recordWrite(Consumer<SimulatedOutbox> record) {
    writeCache.requireSpace();
    records.add(record);
    record.accept(this);
    writeCache.add(
        this,
        () -> {
          records.remove(records.lastIndexOf(record));
          rebuildIndex();
        });
  }

  private void rebuildIndex() {
    pendingPosts.clear();
    holdersByPost.clear();
    records.forEach(record -> record.accept(this));
  }
}
