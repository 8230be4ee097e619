package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.StoredValue;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The dependencies of recovered own headers on messages that this device lacks. They supply the
 * saved messages that {@link EvidencedHeads} cannot: those of closed channels, and those that were
 * named before their save. Channels are identified as in headers.
 */
final class RecoveredDependencies {
  /** Beyond this many saved, or unsaved, dependencies on one channel, the lowest is dropped. */
  private static final int MAX_ENTRY_COUNT = 16;

  private final NodeContext context;
  private final Map<ChannelId, FeedWriter> writers;
  private final Function<ChannelId, @Nullable FeedWriter> findWriter;
  private final StoredValue storedValue;
  private final Map<ChannelId, List<Entry>> entriesByAlias = new TreeMap<>();

  /** A dependency, and whether its header marks it as saved. */
  private record Entry(Dependency dependency, boolean isSaved) {
    long getSequence() {
      return dependency.sequence();
    }
  }

  /** Takes a view of the open channels' {@code writers}, and their lookup by alias. */
  RecoveredDependencies(
      NodeContext context,
      Map<ChannelId, FeedWriter> writers,
      Function<ChannelId, @Nullable FeedWriter> findWriter) {
    this.context = context;
    this.writers = writers;
    this.findWriter = findWriter;
    storedValue = new StoredValue(context, "recovered-dependencies", this::writeTo);
    storedValue.readEntries(this::readEntry);
  }

  /** Takes an own {@code post} of {@code channel} from before the loss of the store. */
  void addPost(ChannelId channel, Post post) {
    List<Dependency> unsaved = HeaderExtension.getUnsavedDependencies(post.header());
    for (Dependency dependency : DraftHeaders.getDependencies(post.header())) {
      if (!dependency.channel().equals(channel)) {
        addEntry(new Entry(dependency, !unsaved.contains(dependency)));
        storedValue.markDirty();
      }
    }
  }

  private void addEntry(Entry entry) {
    List<Entry> entries =
        entriesByAlias.computeIfAbsent(entry.dependency().channel(), unused -> new ArrayList<>());
    List<Entry> sameState = new ArrayList<>(entries);
    sameState.removeIf(other -> other.isSaved() != entry.isSaved());
    if (!containsTag(sameState, entry.dependency().tag())) {
      entries.add(entry);
      sameState.add(entry);
      if (sameState.size() > MAX_ENTRY_COUNT) {
        entries.remove(Collections.min(sameState, Comparator.comparingLong(Entry::getSequence)));
      }
    }
  }

  boolean containsHead(Dependency head) {
    return containsTag(entriesByAlias.getOrDefault(head.channel(), List.of()), head.tag());
  }

  private static boolean containsTag(List<Entry> entries, int tag) {
    return entries.stream().anyMatch(entry -> entry.dependency().tag() == tag);
  }

  /** Returns the last missing saved message of each channel other than {@code channel}. */
  List<Dependency> getHeads(ChannelId channel) {
    removeObsoleteEntries();
    List<Dependency> heads = new ArrayList<>();
    entriesByAlias.forEach(
        (alias, entries) -> {
          FeedWriter writer = findWriter.apply(alias);
          if (!alias.equals(context.getPrivacyPolicy().getAlias(channel))) {
            entries.stream()
                .filter(entry -> isKnownSaved(entry, writer))
                .filter(entry -> writer == null || !writer.hasDraft(entry.dependency().tag()))
                .max(Comparator.comparingLong(Entry::getSequence))
                .ifPresent(entry -> heads.add(entry.dependency()));
          }
        });
    return heads;
  }

  /**
   * A saved length may cover the sequence number of a lost post. It therefore counts only for an
   * open channel, whose {@code writer} can release that post.
   */
  private boolean isKnownSaved(Entry entry, @Nullable FeedWriter writer) {
    ChannelId alias = entry.dependency().channel();
    return entry.isSaved()
        || (writer != null
            && writers.values().stream()
                .anyMatch(
                    other -> other.getSavedLengths().getLength(alias) >= entry.getSequence()));
  }

  private void removeObsoleteEntries() {
    entriesByAlias.forEach(
        (alias, entries) -> {
          FeedWriter writer = findWriter.apply(alias);
          if (writer != null && entries.removeIf(entry -> isObsolete(entry, writer))) {
            storedValue.markDirty();
          }
        });
    entriesByAlias.values().removeIf(List::isEmpty);
  }

  /** The feed has reached the message, or it is released, or its evidence has been erased. */
  private boolean isObsolete(Entry entry, FeedWriter writer) {
    return entry.getSequence() <= writer.getChannel().getFeedEnd(context.getSelf())
        || writer.getReleases().findSurvivingSequence(context.getSelf(), entry.dependency()) >= 0
        || (isKnownSaved(entry, writer) && !writer.hasOwnEvidence());
  }

  void flush() {
    removeObsoleteEntries();
    storedValue.flush();
  }

  private void readEntry(WireReader reader) {
    Dependency dependency = Dependency.readFrom(reader).withTimestamp(reader.readVarint());
    addEntry(new Entry(dependency, reader.readBoolean()));
  }

  private void writeTo(WireWriter writer) {
    for (List<Entry> entries : entriesByAlias.values()) {
      for (Entry entry : entries) {
        entry.dependency().writeTo(writer);
        writer.writeVarint(entry.dependency().timestampMillis());
        writer.writeBoolean(entry.isSaved());
      }
    }
  }
}
