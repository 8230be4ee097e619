package io.balticrelay.node.internal.state;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.ChannelNames;
import io.balticrelay.node.ChannelOptions;
import io.balticrelay.node.NodeConfiguration;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.messaging.Messaging;
import io.balticrelay.protocol.port.StoreException;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The persistent set of followed channels. Thread-safe; a change blocks until it is durable. */
public final class FollowedChannels {
  /** The year 5138. An earlier release stored larger values, in microseconds, without a check. */
  private static final long MAX_STORED_SINCE_MILLIS = 100_000_000_000_000L;

  private final NodeConfiguration configuration;
  private final Map<String, ChannelId> idsByName = new ConcurrentHashMap<>();
  private final Map<ChannelId, String> namesById = new ConcurrentHashMap<>();

  private final ChannelOptionMap<FetchPriority> priorities;
  private final ChannelOptionMap<Long> sinceMillis;
  private final ChannelOptionMap<Long> maxBytes;

  public FollowedChannels(NodeConfiguration configuration) throws IOException {
    this.configuration = configuration;
    List<String> names = configuration.readChannels();
    checkCount(new HashSet<>(names).size());
    names.forEach(this::indexName);
    priorities =
        new ChannelOptionMap<>(
            configuration.readPriorities(), FetchPriority.NORMAL, configuration::writePriorities);
    maxBytes =
        new ChannelOptionMap<>(configuration.readMaxBytes(), 0L, configuration::writeMaxBytes);
    Map<String, Long> storedSinceMillis = new TreeMap<>(configuration.readSinceMillis());
    storedSinceMillis.values().removeIf(millis -> millis > MAX_STORED_SINCE_MILLIS);
    sinceMillis = new ChannelOptionMap<>(storedSinceMillis, 0L, configuration::writeSinceMillis);
    try {
      removeUnfollowedOptions();
    } catch (StoreException e) {
      // Every follow repeats it first.
      LoggerFactory.getLogger(BalticNode.class).warn("{}", e.getMessage());
    }
  }

  /** Returns a snapshot, ordered by name. */
  public Map<String, ChannelId> getAll() {
    return new TreeMap<>(idsByName);
  }

  /**
   * Returns {@code name} if a channel is followed under exactly that name, and else its normalized
   * form.
   *
   * @throws IllegalArgumentException if the name is invalid
   */
  public String resolveName(String name) {
    return idsByName.containsKey(name) ? name : ChannelNames.normalizeName(name);
  }

  public String resolveName(String name, ChannelOptions options) {
    return options.isExactName() ? ChannelNames.checkExactName(name) : resolveName(name);
  }

  /** Returns the name of {@code channel}, or null if it is not followed. */
  public @Nullable String findName(ChannelId channel) {
    return namesById.get(channel);
  }

  /** Returns the id of the channel with exactly {@code name}, or null if it is not followed. */
  public @Nullable ChannelId findId(String name) {
    return idsByName.get(name);
  }

  /** Returns a snapshot, ordered by id. */
  public Map<ChannelId, String> getNames() {
    return new TreeMap<>(namesById);
  }

  /** Returns the priority of the backlog, which is paused for a channel that is on demand. */
  public FetchPriority getPriority(String name) {
    FetchPriority priority = getConfiguredPriority(name);
    return priority.isFetched() ? priority : FetchPriority.PAUSED;
  }

  public FetchPriority getConfiguredPriority(String name) {
    return priorities.getValue(name);
  }

  public synchronized void addChannel(String name, ChannelOptions options) {
    boolean isNew = !idsByName.containsKey(name);
    if (isNew) {
      checkCount(idsByName.size() + 1);
      removeUnfollowedOptions();
    }
    sinceMillis.setValue(name, options.getSinceMillis());
    priorities.setValue(name, options.getPriority());
    maxBytes.setValue(name, options.getMaxBytes());
    if (isNew) {
      writeNames(List.of(name));
    }
  }

  /** A failed call, a crash or an edit of the files can leave options without their channel. */
  private void removeUnfollowedOptions() {
    List.of(sinceMillis, priorities, maxBytes)
        .forEach(option -> option.retainChannels(idsByName.keySet()));
  }

  public long getSinceMillis(String name) {
    return sinceMillis.getValue(name);
  }

  public long getMaxBytes(String name) {
    return maxBytes.getValue(name);
  }

  private void indexName(String name) {
    if (!ChannelNames.isNormalized(name)) {
      LoggerFactory.getLogger(BalticNode.class)
          .warn(
              "channel name '{}' is not normalized; only followers of its exact bytes share it",
              name);
    }
    ChannelId id = ChannelId.fromName(name);
    namesById.put(id, name);
    idsByName.put(name, id);
  }

  /** Tells the protocol to follow {@code name} with its options. Runs on the protocol thread. */
  public void applyChannel(String name, Messaging messaging) {
    ChannelId id = ChannelId.fromName(name);
    messaging.followChannel(id);
    messaging.setMaxBytes(id, getMaxBytes(name));
    messaging.setSince(id, getSinceMillis(name));
    messaging.setPriority(id, getConfiguredPriority(name));
  }

  public synchronized void addAll(Collection<String> names) {
    if (!idsByName.keySet().containsAll(names)) {
      removeUnfollowedOptions();
      writeNames(names);
    }
  }

  private void writeNames(Collection<String> addedNames) {
    Set<String> allNames = new TreeSet<>(idsByName.keySet());
    allNames.addAll(addedNames);
    checkCount(allNames.size());
    configuration.writeChannels(allNames);
    addedNames.forEach(this::indexName);
  }

  public synchronized void removeChannel(String name) {
    Set<String> allNames = new TreeSet<>(idsByName.keySet());
    if (allNames.remove(name)) {
      configuration.writeChannels(allNames);
      idsByName.remove(name);
      namesById.remove(ChannelId.fromName(name));
      removeUnfollowedOptions();
    }
  }

  /** Like {@link #resolveName(String)}, but throws unless the channel is followed. */
  public String resolveFollowedName(String name) {
    String resolvedName = resolveName(name);
    checkFollowed(resolvedName);
    return resolvedName;
  }

  /** Throws {@link BalticException} unless {@code name} is followed. */
  public void checkFollowed(String name) {
    if (!idsByName.containsKey(name)) {
      throw createNotFollowedException(name);
    }
  }

  public static BalticException createNotFollowedException(String name) {
    return new BalticException(
        BalticException.Reason.NOT_FOLLOWED, "channel '" + name + "' is not followed");
  }

  private static void checkCount(int channelCount) {
    if (channelCount > BalticNode.MAX_CHANNEL_COUNT) {
      throw new BalticException(
          BalticException.Reason.TOO_MANY_CHANNELS,
          "a device follows at most "
              + BalticNode.MAX_CHANNEL_COUNT
              + " channels, got "
              + channelCount);
    }
  }

  /** Returns whether {@code channel} is followed with {@code max_bytes} or on demand. */
  public boolean isLimited(ChannelId channel) {
    String name = findName(channel);
    return name != null
        && (getMaxBytes(name) > 0 || getConfiguredPriority(name) == FetchPriority.ON_DEMAND);
  }
}
