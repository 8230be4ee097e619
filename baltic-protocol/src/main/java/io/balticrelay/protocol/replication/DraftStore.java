package io.balticrelay.protocol.replication;

import com.google.protobuf.InvalidProtocolBufferException;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.Outbox;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.wire.schema.ReplicationSchema;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Stores drafts, each of which names the last post of every other channel, without repeating those
 * dependencies. A draft has either all of them, or its difference from a <i>shared frontier</i>,
 * which is stored in both the outbox and the state. No draft needs another draft, so a damaged one
 * costs only itself.
 */
final class DraftStore {
  private static final String KEY_PREFIX = "frontier-";

  /** A frontier with fewer dependencies is not worth two more writes. */
  private static final int MIN_SHARED_COUNT = 4;

  private final NodeContext context;
  private final Outbox outbox;
  private final List<StateStore> stores;
  private final Map<Long, SharedFrontier> frontiers = new TreeMap<>();

  /** The frontier to which new drafts refer. */
  private @Nullable SharedFrontier current;

  /** The encoding of {@link #current}, until both stores have it. */
  private byte @Nullable [] unwrittenValue;

  /** The dependencies that drafts have stored themselves since {@link #current} changed. */
  private int unsharedCount;

  private record PostKey(ChannelId channel, long postId) {}

  /** A frontier, and the {@code drafts} that refer to it and may be pending. */
  private record SharedFrontier(long id, List<FrontierEntry> entries, Queue<PostKey> drafts) {}

  DraftStore(NodeContext context) {
    this.context = context;
    this.outbox = context.getStore().getOutbox();
    this.stores = List.of(outbox.getStateCopies(), context.getStore().getState());
    for (StateStore store : stores) {
      for (String key : store.listKeys(KEY_PREFIX)) {
        loadFrontier(Objects.requireNonNull(store.readValue(key)));
      }
    }
    if (!frontiers.isEmpty()) {
      for (ChannelId channel : outbox.getPendingChannels()) {
        outbox.getPendingPosts(channel).forEach(draft -> addReference(channel, draft));
      }
    }
  }

  /** Also restores a lost copy. */
  private void loadFrontier(byte[] value) {
    List<FrontierEntry> entries = new ArrayList<>();
    try {
      ReplicationSchema.SharedFrontier.parseFrom(value)
          .getEntriesList()
          .forEach(fields -> entries.add(FrontierEntry.decodeEntry(fields)));
    } catch (InvalidProtocolBufferException e) {
      return; // The other copy replaces this one.
    }
    long id = addFrontier(value, entries).id();
    context.tryStoreOperation(() -> stores.forEach(store -> store.writeValue(getKey(id), value)));
  }

  private SharedFrontier addFrontier(byte[] value, List<FrontierEntry> entries) {
    // The id 0 stands for no frontier.
    return frontiers.computeIfAbsent(
        Identifiers.hashToLong(value) | 1,
        id -> new SharedFrontier(id, entries, new ArrayDeque<>()));
  }

  private static String getKey(long id) {
    return KEY_PREFIX + Long.toHexString(id);
  }

  /**
   * Adds {@code draft} with all its dependencies, the {@code entries}, and returns its stored form.
   */
  Post addDraft(ChannelId channel, Post draft, List<FrontierEntry> entries) {
    Post stored = subtractCurrent(draft, entries, updateCurrent(entries), true);
    outbox.addPost(channel, stored);
    addReference(channel, stored);
    return stored;
  }

  /**
   * Returns the stored drafts of {@code channel}. One of store format 4 or earlier names only the
   * channels that have advanced since its predecessor, and first gets that one's dependencies.
   */
  List<Post> loadDrafts(ChannelId channel) {
    List<Post> drafts = new ArrayList<>(outbox.getPendingPosts(channel));
    for (int index = 1; index < drafts.size(); index++) {
      Post draft = drafts.get(index);
      MessageHeader header = draft.header();
      if (header == null
          || HeaderExtension.isFrontierComplete(header)
          || HeaderExtension.getSharedFrontierId(header) != 0) {
        continue;
      }
      List<FrontierEntry> entries =
          DraftHeaders.mergeEntries(
              DraftHeaders.getEntries(expandDraft(drafts.get(index - 1)).header()),
              DraftHeaders.getEntries(header));
      if (entries.size() > header.dependencies().size()) {
        Post expanded = draft.withHeader(DraftHeaders.setEntries(header, entries, false));
        drafts.set(index, replaceDraft(channel, expanded));
      }
    }
    return drafts;
  }

  /** If the disk refuses a write, the next process expands the draft again. */
  private Post replaceDraft(ChannelId channel, Post draft) {
    List<FrontierEntry> entries = DraftHeaders.getEntries(draft.header());
    boolean isFrontierStored = context.tryStoreOperation(() -> updateCurrent(entries));
    Post stored = subtractCurrent(draft, entries, findDifference(entries), false);
    if (isFrontierStored) {
      context.tryStoreOperation(() -> outbox.replacePost(channel, stored));
    }
    addReference(channel, stored);
    return stored;
  }

  /**
   * Returns the {@code stored} draft with all of its dependencies. If both copies of its shared
   * frontier are lost, it has only its own, and is marked as incomplete.
   */
  Post expandDraft(Post stored) {
    MessageHeader header = stored.header();
    long id = HeaderExtension.getSharedFrontierId(header);
    if (header == null || id == 0) {
      return stored;
    }
    SharedFrontier frontier = frontiers.get(id);
    List<FrontierEntry> entries =
        DraftHeaders.mergeEntries(
            frontier == null ? List.of() : frontier.entries(), DraftHeaders.getEntries(header));
    Set<ChannelId> omittedChannels = HeaderExtension.getOmittedChannels(header);
    entries.removeIf(entry -> omittedChannels.contains(entry.getChannel()));
    return stored.withHeader(
        DraftHeaders.setEntries(
            HeaderExtension.setSharedFrontier(header, 0, List.of()),
            entries,
            frontier != null && HeaderExtension.isFrontierComplete(header)));
  }

  /**
   * Shares {@code entries} once the drafts' differences have cost as much as two copies. Returns
   * their difference from the frontier that is then current.
   */
  private List<FrontierEntry> updateCurrent(List<FrontierEntry> entries) {
    List<FrontierEntry> difference = findDifference(entries);
    if (entries.size() >= MIN_SHARED_COUNT) {
      unsharedCount += difference.size();
      if (unsharedCount > stores.size() * entries.size()) {
        ReplicationSchema.SharedFrontier.Builder fields =
            ReplicationSchema.SharedFrontier.newBuilder();
        entries.forEach(entry -> fields.addEntries(entry.encodeEntry()));
        unwrittenValue = fields.build().toByteArray();
        current = addFrontier(unwrittenValue, entries);
        unsharedCount = 0;
        difference = List.of();
      }
    }
    if (current != null && unwrittenValue != null) {
      for (StateStore store : stores) {
        store.writeValue(getKey(current.id()), unwrittenValue);
      }
      unwrittenValue = null;
    }
    return difference;
  }

  private Post subtractCurrent(
      Post draft, List<FrontierEntry> entries, List<FrontierEntry> difference, boolean isComplete) {
    MessageHeader header =
        DraftHeaders.setEntries(Objects.requireNonNull(draft.header()), difference, isComplete);
    if (current == null) {
      return draft.withHeader(header);
    }
    Set<ChannelId> omittedChannels = new LinkedHashSet<>(2 * entries.size());
    current.entries().forEach(entry -> omittedChannels.add(entry.getChannel()));
    entries.forEach(entry -> omittedChannels.remove(entry.getChannel()));
    return draft.withHeader(
        HeaderExtension.setSharedFrontier(header, current.id(), omittedChannels));
  }

  /** Returns the {@code entries} of each channel for which {@link #current} has other entries. */
  private List<FrontierEntry> findDifference(List<FrontierEntry> entries) {
    if (current == null) {
      return entries;
    }
    Set<FrontierEntry> unmatched = new HashSet<>(current.entries());
    Set<ChannelId> changedChannels = new HashSet<>();
    for (FrontierEntry entry : entries) {
      if (!unmatched.remove(entry)) {
        changedChannels.add(entry.getChannel());
      }
    }
    unmatched.forEach(entry -> changedChannels.add(entry.getChannel()));
    List<FrontierEntry> difference = new ArrayList<>(entries);
    difference.removeIf(entry -> !changedChannels.contains(entry.getChannel()));
    return difference;
  }

  private void addReference(ChannelId channel, Post stored) {
    SharedFrontier frontier = frontiers.get(HeaderExtension.getSharedFrontierId(stored.header()));
    if (frontier != null) {
      frontier.drafts().add(new PostKey(channel, stored.id()));
    }
  }

  /** Removes the frontiers whose drafts are all saved. The outbox records those saves first. */
  void removeUnusedFrontiers() {
    for (SharedFrontier frontier : new ArrayList<>(frontiers.values())) {
      Queue<PostKey> drafts = frontier.drafts();
      while (!drafts.isEmpty()
          && !outbox.isPending(drafts.element().channel(), drafts.element().postId())) {
        drafts.remove();
      }
      if (drafts.isEmpty()) {
        context.tryStoreOperation(() -> removeFrontier(frontier.id()));
      }
    }
    if (frontiers.isEmpty() && outbox.getPendingChannels().isEmpty()) {
      unsharedCount = 0;
    }
  }

  private void removeFrontier(long id) {
    if (current != null && current.id() == id) {
      current = null;
    }
    stores.forEach(store -> store.removeValue(getKey(id)));
    frontiers.remove(id);
  }
}
