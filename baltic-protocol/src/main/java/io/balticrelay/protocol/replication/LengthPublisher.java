package io.balticrelay.protocol.replication;

import com.google.protobuf.InvalidProtocolBufferException;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.StoredValue;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.ReplicationSchema;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Passes each saved length to the {@link SavedLengths} of the <i>naming channels</i>, whose
 * messages have named an unsaved post. It stores which channels those are, but not what they have
 * named: one that is opened again publishes the lengths of all other channels.
 */
final class LengthPublisher {
  /** The value of store format 4, which lists the naming channels of each named channel. */
  private static final String PREVIOUS_KEY = "naming-channels";

  private final NodeContext context;
  private final Map<ChannelId, FeedWriter> writers;
  private final StoredValue storedValue;

  /** In the order of their last posts. */
  private final Set<ChannelId> namingChannels = new LinkedHashSet<>();

  /** The naming channels that may have named any channel. */
  private final Set<ChannelId> reopenedChannels = new LinkedHashSet<>();

  /** The aliases whose final length some open channel awaits. */
  private final Set<ChannelId> awaitedAliases = new HashSet<>();

  /** By alias, the highest length that any channel of this process has had. */
  private final Map<ChannelId, Long> maxLengths = new HashMap<>();

  /** Takes a view of the open channels' {@code writers}. */
  LengthPublisher(NodeContext context, Map<ChannelId, FeedWriter> writers) {
    this.context = context;
    this.writers = writers;
    storedValue = new StoredValue(context, "naming-channel-set", this::writeTo);
    storedValue.readEntries(this::readChannels);
    if (context.getStore().readState(PREVIOUS_KEY) != null) {
      new StoredValue(context, PREVIOUS_KEY, writer -> {}).readEntries(this::readPreviousEntry);
      if (storedValue.tryWrite()) {
        context.tryStoreOperation(() -> context.getStore().getState().removeValue(PREVIOUS_KEY));
      }
    }
  }

  /** Takes the {@code writer} of a channel that has just been opened, before its drafts. */
  void addWriter(FeedWriter writer) {
    for (ChannelId channel : reopenedChannels) {
      awaitLength(channel, getAlias(writer));
    }
    ChannelId channel = writer.getChannel().getId();
    if (namingChannels.contains(channel)) {
      reopenedChannels.add(channel);
      writers.values().forEach(other -> awaitLength(channel, getAlias(other)));
    }
  }

  /** Takes the {@code unsaved} dependencies of a post in the open {@code channel}. */
  void addDependencies(ChannelId channel, List<Dependency> unsaved) {
    if (unsaved.isEmpty()) {
      return;
    }
    unsaved.forEach(dependency -> awaitLength(channel, dependency.channel()));
    if (!namingChannels.remove(channel)) {
      storedValue.markDirty();
    }
    namingChannels.add(channel);
    // The post's sync covers a new naming channel.
    storedValue.flush();
  }

  private void awaitLength(ChannelId channel, ChannelId alias) {
    FeedWriter naming = writers.get(channel);
    if (naming != null && !alias.equals(channel) && !alias.equals(getAlias(naming))) {
      naming.getSavedLengths().awaitLength(alias);
      awaitedAliases.add(alias);
    }
  }

  /** Takes a {@code writer} whose watermark has risen. */
  void onSaved(FeedWriter writer) {
    ChannelId alias = getAlias(writer);
    if (!awaitedAliases.contains(alias)) {
      return;
    }
    boolean isFinal = isLengthFinal(writer);
    SavedLengths newest = null;
    for (ChannelId channel : namingChannels) {
      FeedWriter naming = writers.get(channel);
      if (naming != null && naming.getSavedLengths().isAwaited(alias)) {
        newest = naming.getSavedLengths();
        newest.addAwaitedLength(alias, writer.getSavedLength(), isFinal);
      }
    }
    if (newest != null) {
      newest.schedulePromptStatement();
    }
    if (isFinal) {
      awaitedAliases.remove(alias);
    }
  }

  private static boolean isLengthFinal(FeedWriter writer) {
    return !writer.hasPendingPosts() && writer.isFeedComplete();
  }

  void raiseMaxLength(ChannelId alias, long length) {
    maxLengths.merge(alias, length, Math::max);
  }

  /** Returns how far the own feed in the channel {@code alias} is known to have been saved. */
  long getMaxLength(ChannelId alias) {
    return maxLengths.getOrDefault(alias, 0L);
  }

  /** Called once a second. Forgets a naming channel once it has published all of its lengths. */
  void runMaintenance() {
    for (FeedWriter writer : writers.values()) {
      if (awaitedAliases.contains(getAlias(writer)) && isLengthFinal(writer)) {
        onSaved(writer);
      }
    }
    // A reopened channel does not yet await the unsaved posts of a log that has failed to open.
    if (!namingChannels.isEmpty()
        && writers.keySet().containsAll(context.getStore().getOutbox().getPendingChannels())
        && namingChannels.removeIf(this::hasPublishedLengths)) {
      reopenedChannels.retainAll(namingChannels);
      storedValue.markDirty();
    }
    storedValue.flush();
  }

  private boolean hasPublishedLengths(ChannelId channel) {
    FeedWriter writer = writers.get(channel);
    return writer != null && writer.getSavedLengths().isComplete();
  }

  private ChannelId getAlias(FeedWriter writer) {
    return context.getPrivacyPolicy().getAlias(writer.getChannel().getId());
  }

  private void readPreviousEntry(WireReader reader) {
    reader.readLong();
    namingChannels.addAll(reader.readList(Integer.MAX_VALUE, ChannelId::readFrom));
  }

  private void readChannels(WireReader reader) {
    try {
      ReplicationSchema.NamingChannels.parseFrom(reader.readBuffer(Integer.MAX_VALUE))
          .getChannelsList()
          .forEach(id -> namingChannels.add(new ChannelId(id)));
    } catch (InvalidProtocolBufferException e) {
      namingChannels.addAll(context.getStore().listLogs());
    }
  }

  private void writeTo(WireWriter writer) {
    ReplicationSchema.NamingChannels.Builder fields = ReplicationSchema.NamingChannels.newBuilder();
    namingChannels.forEach(channel -> fields.addChannels(channel.value()));
    writer.writeBuffer(ByteBuffer.wrap(fields.build().toByteArray()));
  }
}
