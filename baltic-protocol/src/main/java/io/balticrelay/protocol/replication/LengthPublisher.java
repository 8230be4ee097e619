package io.balticrelay.protocol.replication;

import com.google.protobuf.InvalidProtocolBufferException;
import io.balticrelay.protocol.channel.DependencyCipher;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.SharedStatements;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.context.StoredValue;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.ReplicationSchema;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Publishes how far the own feeds are saved in the <i>naming channels</i>, whose messages have
 * named an unsaved post, so that this device releases no saved post after the loss of its store.
 * Within a second of a save, each has the length in its next post or in one statement that they all
 * share.
 *
 * <p>A post names every other channel, so the order of the posts tells which lengths a channel
 * awaits. Only the set of naming channels is stored: one that is opened again awaits all lengths.
 */
final class LengthPublisher {
  /** The value of store format 4, which lists the naming channels of each named channel. */
  private static final String PREVIOUS_KEY = "naming-channels";

  /** The wait for the next post of a busy author, since a statement costs every follower more. */
  private static final int POST_TIMEOUT_MILLIS = 1_000;

  /** An author is busy for this long after it has published a length. */
  private static final int BUSY_MILLIS = 600_000;

  private final NodeContext context;
  private final Map<ChannelId, FeedWriter> writers;
  private final SharedStatements sharedStatements;
  private final StoredValue storedValue;
  private final Timer statementTimer;

  /** For each naming channel, the {@link #postIndex} of its last post that named an unsaved one. */
  private final Map<ChannelId, Long> namingIndexes = new TreeMap<>();

  /** The naming channels that may have named any channel. */
  private final Set<ChannelId> reopenedChannels = new HashSet<>();

  /** The naming channels that lack a length of {@link #unpublishedLengths}. */
  private final Set<ChannelId> outdatedChannels = new TreeSet<>();

  /** The channels that have had a statement since {@link #takeChannelsWithNewLengths}. */
  private final Set<ChannelId> signedChannels = new TreeSet<>();

  /** By alias, the feeds whose final length is not yet known. */
  private final Map<ChannelId, AwaitedFeed> awaitedFeeds = new HashMap<>();

  /** By alias, the highest known saved lengths, in the order of their last change. */
  private final Map<ChannelId, Long> maxLengths = new LinkedHashMap<>();

  private final Map<ChannelId, Long> unpublishedLengths = new TreeMap<>();
  private long postIndex;
  private long busyEndMillis;
  private long statementVersion;

  /** Random, so that no statement from after a loss of the store replaces an earlier one. */
  private long statementKey;

  /** Channels with a naming index from {@code firstIndex} on await more than {@code length}. */
  private record AwaitedFeed(long firstIndex, long length) {}

  /** Takes a view of the open channels' {@code writers}. */
  LengthPublisher(
      NodeContext context, Map<ChannelId, FeedWriter> writers, SharedStatements sharedStatements) {
    this.context = context;
    this.writers = writers;
    this.sharedStatements = sharedStatements;
    statementTimer = context.createTimer(this::signStatement);
    storedValue = new StoredValue(context, "naming-channel-set", this::writeTo);
    storedValue.readEntries(this::readChannels);
    if (context.getStore().readState(PREVIOUS_KEY) != null) {
      new StoredValue(context, PREVIOUS_KEY, writer -> {}).readEntries(this::readPreviousEntry);
      if (storedValue.tryWrite()) {
        context.tryStoreOperation(() -> context.getStore().getState().removeValue(PREVIOUS_KEY));
      }
    }
  }

  /** Takes any {@code statement} of an open channel, and returns the own lengths that it raises. */
  Map<ChannelId, Long> readStatement(Statement statement) {
    if (!context.getSelf().equals(statement.getSignerId())) {
      return Map.of();
    } else if (statement.kind().equals(SavedLengths.KIND)) {
      statementVersion = Math.max(statementVersion, statement.version());
    }
    Map<ChannelId, Long> raised =
        new TreeMap<>(SavedLengths.decodeStatement(statement, context.getPrivacyPolicy()));
    raised.entrySet().removeIf(entry -> !raiseMaxLength(entry.getKey(), entry.getValue()));
    return raised;
  }

  /** Takes the {@code writer} of a channel that has just been opened, before its drafts. */
  void addWriter(FeedWriter writer) {
    ChannelId channel = writer.getChannel().getId();
    if (namingIndexes.containsKey(channel)) {
      reopenedChannels.add(channel);
      writers.values().forEach(other -> awaitedFeeds.put(getAlias(other), new AwaitedFeed(0, 0)));
    } else if (!reopenedChannels.isEmpty()) {
      awaitedFeeds.put(getAlias(writer), new AwaitedFeed(0, 0));
    }
  }

  /** Takes the {@code unsaved} dependencies of a post in the open {@code channel}. */
  void addDependencies(ChannelId channel, List<Dependency> unsaved) {
    if (unsaved.isEmpty()) {
      return;
    }
    AwaitedFeed awaited = new AwaitedFeed(++postIndex, 0);
    for (Dependency dependency : unsaved) {
      // A recovered post may name a feed whose present length has already been published.
      awaitedFeeds.merge(
          dependency.channel(), awaited, (first, last) -> new AwaitedFeed(first.firstIndex, 0));
    }
    if (namingIndexes.put(channel, postIndex) == null) {
      storedValue.markDirty();
    }
    // The post's sync covers a new naming channel.
    storedValue.flush();
  }

  /** Takes a {@code writer} whose watermark has risen. */
  void onSaved(FeedWriter writer) {
    ChannelId alias = getAlias(writer);
    AwaitedFeed awaited = awaitedFeeds.get(alias);
    long length = writer.getSavedLength();
    if (awaited != null && length > awaited.length) {
      awaitedFeeds.put(alias, new AwaitedFeed(awaited.firstIndex, length));
      Map<ChannelId, Long> lengths = Map.of(alias, length);
      namingIndexes.forEach(
          (channel, index) -> {
            if (index >= awaited.firstIndex && !channel.equals(writer.getChannel().getId())) {
              publishLengths(channel, lengths);
            }
          });
    }
    if (awaited != null && isLengthFinal(writer)) {
      awaitedFeeds.remove(alias);
    }
  }

  private static boolean isLengthFinal(FeedWriter writer) {
    return !writer.hasPendingPosts() && writer.isFeedComplete();
  }

  /** Takes the {@code lengths} in the header of a recovered own post of {@code channel}. */
  void addRecoveredLengths(ChannelId channel, Map<ChannelId, Long> lengths) {
    Map<ChannelId, Long> raised = new TreeMap<>(lengths);
    raised.entrySet().removeIf(entry -> entry.getValue() <= getMaxLength(entry.getKey()));
    publishLengths(channel, raised);
  }

  /** Publishes {@code lengths} in {@code channel} within {@link #POST_TIMEOUT_MILLIS}. */
  void publishLengths(ChannelId channel, Map<ChannelId, Long> lengths) {
    lengths.forEach(
        (alias, length) -> {
          raiseMaxLength(alias, length);
          unpublishedLengths.merge(alias, length, Math::max);
        });
    if (!lengths.isEmpty()) {
      outdatedChannels.add(channel);
      statementTimer.scheduleWithin(
          context.getTimeMillis() < busyEndMillis ? POST_TIMEOUT_MILLIS : 0);
    }
  }

  /** Returns the lengths that the next post in {@code channel} has to carry. */
  Map<ChannelId, Long> getUnpublishedLengths(ChannelId channel) {
    if (!outdatedChannels.contains(channel)) {
      return Map.of();
    }
    Map<ChannelId, Long> lengths = new TreeMap<>(unpublishedLengths);
    lengths.remove(context.getPrivacyPolicy().getAlias(channel));
    return lengths;
  }

  /** Reports a post or a statement in {@code channel} that has {@link #getUnpublishedLengths}. */
  void markPublished(ChannelId channel) {
    if (outdatedChannels.remove(channel)) {
      busyEndMillis = context.getTimeMillis() + BUSY_MILLIS;
    }
    if (outdatedChannels.isEmpty()) {
      unpublishedLengths.clear();
      statementTimer.cancel();
    }
  }

  /**
   * Signs the unpublished lengths, and returns the channels with a statement since the last call.
   */
  Set<ChannelId> takeChannelsWithNewLengths() {
    runMaintenance();
    if (!outdatedChannels.isEmpty()) {
      signStatement();
    }
    Set<ChannelId> channels = new TreeSet<>(signedChannels);
    signedChannels.clear();
    return channels;
  }

  private void signStatement() {
    if (statementKey == 0) {
      statementKey = context.getRandom().nextLong();
      storedValue.tryWrite();
    }
    Map<ChannelId, Long> lengths = new LinkedHashMap<>();
    maxLengths.entrySet().stream()
        .skip(Math.max(0, maxLengths.size() - DraftHeaders.MAX_DEPENDENCY_COUNT))
        .forEach(entry -> lengths.put(entry.getKey(), entry.getValue()));
    Set<ChannelId> channels = new TreeSet<>(outdatedChannels);
    channels.forEach(this::markPublished);
    channels.retainAll(writers.keySet());
    signedChannels.addAll(channels);
    DependencyCipher cipher =
        SavedLengths.createCipher(
            context.getPrivacyPolicy(), context.getSelf(), statementKey, ++statementVersion);
    sharedStatements.addStatement(
        Statement.signShared(
            context.getAuthenticator(),
            channels,
            SavedLengths.KIND,
            statementKey,
            statementVersion,
            HeaderExtension.encodeLengths(cipher.encryptLengths(lengths)).toByteString()),
        null);
  }

  private boolean raiseMaxLength(ChannelId alias, long length) {
    if (length <= getMaxLength(alias)) {
      return false;
    }
    maxLengths.remove(alias);
    maxLengths.put(alias, length);
    return true;
  }

  /** Returns how far the own feed in the channel {@code alias} is known to have been saved. */
  long getMaxLength(ChannelId alias) {
    return maxLengths.getOrDefault(alias, 0L);
  }

  /** Called once a second. Forgets a naming channel once it has published all of its lengths. */
  void runMaintenance() {
    if (!awaitedFeeds.isEmpty() || !namingIndexes.isEmpty()) {
      removePublishedChannels();
    }
    storedValue.flush();
  }

  private void removePublishedChannels() {
    for (FeedWriter writer : writers.values()) {
      if (awaitedFeeds.containsKey(getAlias(writer)) && isLengthFinal(writer)) {
        onSaved(writer);
      }
    }
    long firstIndex =
        awaitedFeeds.values().stream()
            .mapToLong(AwaitedFeed::firstIndex)
            .min()
            .orElse(postIndex + 1);
    // A reopened channel does not yet await the unsaved posts of a log that has failed to open.
    if (!namingIndexes.isEmpty()
        && writers.keySet().containsAll(context.getStore().getOutbox().getPendingChannels())
        && namingIndexes
            .entrySet()
            .removeIf(entry -> entry.getValue() < firstIndex && isUpToDate(entry.getKey()))) {
      reopenedChannels.retainAll(namingIndexes.keySet());
      storedValue.markDirty();
    }
  }

  private boolean isUpToDate(ChannelId channel) {
    return writers.containsKey(channel) && !outdatedChannels.contains(channel);
  }

  private ChannelId getAlias(FeedWriter writer) {
    return context.getPrivacyPolicy().getAlias(writer.getChannel().getId());
  }

  private void readPreviousEntry(WireReader reader) {
    reader.readLong();
    reader.readList(Integer.MAX_VALUE, ChannelId::readFrom).forEach(this::addStoredChannel);
  }

  private void addStoredChannel(ChannelId channel) {
    namingIndexes.put(channel, 0L);
  }

  private void readChannels(WireReader reader) {
    try {
      ReplicationSchema.NamingChannels fields =
          ReplicationSchema.NamingChannels.parseFrom(reader.readBuffer(Integer.MAX_VALUE));
      fields.getChannelsList().forEach(id -> addStoredChannel(new ChannelId(id)));
      statementKey = fields.getStatementKey();
    } catch (InvalidProtocolBufferException e) {
      context.getStore().listLogs().forEach(this::addStoredChannel);
    }
  }

  private void writeTo(WireWriter writer) {
    ReplicationSchema.NamingChannels.Builder fields =
        ReplicationSchema.NamingChannels.newBuilder().setStatementKey(statementKey);
    namingIndexes.keySet().forEach(channel -> fields.addChannels(channel.value()));
    writer.writeBuffer(ByteBuffer.wrap(fields.build().toByteArray()));
  }
}
