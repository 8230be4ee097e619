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
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The dependencies of recovered own headers on messages that this device lacks. They supply the
 * saved messages that {@link EvidencedHeads} cannot: those of closed channels, and those that were
 * named before their save. Channels are identified as in headers.
 */
final class RecoveredDependencies {
  /** The limit on unsaved dependencies in all channels, which one stored value can hold. */
  private static final int MAX_ENTRY_COUNT = 32_768;

  private final NodeContext context;
  private final LengthPublisher lengthPublisher;
  private final Function<ChannelId, @Nullable FeedWriter> findWriter;
  private final StoredValue storedValue;
  private final Map<ChannelId, List<Entry>> entriesByAlias = new TreeMap<>();

  /** A dependency, and whether its header marks it as saved. */
  private record Entry(Dependency dependency, boolean isSaved) {
    long getSequence() {
      return dependency.sequence();
    }
  }

  /** Takes {@code findWriter}, the lookup of an open channel's writer by its alias. */
  RecoveredDependencies(
      NodeContext context,
      LengthPublisher lengthPublisher,
      Function<ChannelId, @Nullable FeedWriter> findWriter) {
    this.context = context;
    this.lengthPublisher = lengthPublisher;
    this.findWriter = findWriter;
    storedValue = new StoredValue(context, "recovered-dependencies", this::writeTo);
    storedValue.readEntries(this::readEntry);
  }

  /** Takes an own {@code post} of {@code channel} from before the loss of the store. */
  void addPost(ChannelId channel, Post post) {
    List<Dependency> saved = new ArrayList<>(HeaderExtension.getSavedDependencies(post.header()));
    saved.addAll(HeaderExtension.getSavedInheritedDependencies(post.header()));
    saved.removeIf(dependency -> dependency.channel().equals(channel));
    saved.stream()
        .collect(Collectors.groupingBy(Dependency::channel))
        .forEach((alias, heads) -> mergeSavedHeads(getEntries(alias), heads));
    int entryCount = entriesByAlias.values().stream().mapToInt(List::size).sum();
    for (Dependency dependency : HeaderExtension.getUnsavedDependencies(post.header())) {
      if (!dependency.channel().equals(channel)
          && !containsHead(dependency)
          && entryCount++ < MAX_ENTRY_COUNT) {
        getEntries(dependency.channel()).add(new Entry(dependency, false));
      }
    }
    storedValue.markDirty();
  }

  private List<Entry> getEntries(ChannelId alias) {
    return entriesByAlias.computeIfAbsent(alias, unused -> new ArrayList<>());
  }

  /**
   * Takes the {@code heads} that one header names in one channel, one for each branch. Those of the
   * header with the highest sequence number replace the others.
   */
  private static void mergeSavedHeads(List<Entry> entries, List<Dependency> heads) {
    long sequence = getMaxSequence(heads);
    long previousSequence = getMaxSequence(getSavedHeads(entries));
    if (sequence > previousSequence) {
      entries.removeIf(entry -> entry.getSequence() < sequence);
    }
    if (sequence >= previousSequence) {
      for (Dependency head : heads) {
        entries.removeIf(entry -> entry.dependency().tag() == head.tag());
        entries.add(new Entry(head, true));
      }
    }
  }

  private static List<Dependency> getSavedHeads(List<Entry> entries) {
    return entries.stream()
        .filter(Entry::isSaved)
        .map(Entry::dependency)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static long getMaxSequence(List<Dependency> heads) {
    return heads.stream().mapToLong(Dependency::sequence).max().orElse(0);
  }

  boolean containsHead(Dependency head) {
    return containsTag(entriesByAlias.getOrDefault(head.channel(), List.of()), head.tag());
  }

  private static boolean containsTag(List<Entry> entries, int tag) {
    return entries.stream().anyMatch(entry -> entry.dependency().tag() == tag);
  }

  /**
   * Returns the last missing saved messages of each channel other than {@code channel}, unless
   * {@code chain} already reaches them.
   */
  List<Dependency> getHeads(ChannelId channel, FrontierChain chain) {
    updateEntries();
    List<Dependency> heads = new ArrayList<>();
    Map<ChannelId, Long> namedSequences =
        entriesByAlias.isEmpty() ? Map.of() : chain.getSequences();
    entriesByAlias.forEach(
        (alias, entries) -> {
          FeedWriter writer = findWriter.apply(alias);
          List<Dependency> saved = getSavedHeads(entries);
          saved.removeIf(head -> writer != null && writer.hasDraft(head.tag()));
          if (!alias.equals(context.getPrivacyPolicy().getAlias(channel))
              && getMaxSequence(saved) > namedSequences.getOrDefault(alias, 0L)) {
            heads.addAll(saved);
          }
        });
    return heads;
  }

  /** Marks the entries that a saved length covers as saved, and removes the obsolete ones. */
  private void updateEntries() {
    entriesByAlias.forEach(
        (alias, entries) -> {
          for (Entry entry : new ArrayList<>(entries)) {
            if (!entry.isSaved() && entry.getSequence() <= lengthPublisher.getMaxLength(alias)) {
              entries.remove(entry);
              mergeSavedHeads(entries, List.of(entry.dependency()));
              storedValue.markDirty();
            }
          }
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
        || (entry.isSaved() && !writer.hasOwnEvidence());
  }

  void flush() {
    updateEntries();
    storedValue.flush();
  }

  private void readEntry(WireReader reader) {
    Dependency dependency = Dependency.readFrom(reader).withTimestamp(reader.readVarint());
    getEntries(dependency.channel()).add(new Entry(dependency, reader.readBoolean()));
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
