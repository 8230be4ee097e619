package io.balticrelay.node;

import io.balticrelay.protocol.identity.ChannelId;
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

/** The persistent set of followed channels. Thread-safe; a change blocks until it is durable. */
final class FollowedChannels {
  private final NodeConfiguration configuration;
  private final Map<String, ChannelId> idsByName = new ConcurrentHashMap<>();

  FollowedChannels(NodeConfiguration configuration) throws IOException {
    this.configuration = configuration;
    List<String> names = configuration.readChannels();
    checkCount(new HashSet<>(names).size());
    names.forEach(name -> idsByName.put(name, ChannelId.fromName(name)));
  }

  /** Returns a snapshot, ordered by name. */
  Map<String, ChannelId> getAll() {
    return new TreeMap<>(idsByName);
  }

  /**
   * Returns {@code name} if a channel is followed under exactly that name, and else its normalized
   * form.
   *
   * @throws IllegalArgumentException if the name is invalid
   */
  String resolveName(String name) {
    return idsByName.containsKey(name) ? name : ChannelNames.normalizeName(name);
  }

  /** Returns the name of {@code channel}, or null if it is not followed. */
  @Nullable String findName(ChannelId channel) {
    for (Map.Entry<String, ChannelId> entry : idsByName.entrySet()) {
      if (entry.getValue().equals(channel)) {
        return entry.getKey();
      }
    }
    return null;
  }

  synchronized void addAll(Collection<String> names) {
    Set<String> allNames = new TreeSet<>(idsByName.keySet());
    if (allNames.addAll(names)) {
      checkCount(allNames.size());
      configuration.writeChannels(allNames);
      names.forEach(name -> idsByName.put(name, ChannelId.fromName(name)));
    }
  }

  synchronized void removeChannel(String name) {
    Set<String> allNames = new TreeSet<>(idsByName.keySet());
    if (allNames.remove(name)) {
      configuration.writeChannels(allNames);
      idsByName.remove(name);
    }
  }

  /** Throws {@link BalticException} unless {@code name} is followed. */
  void checkFollowed(String name) {
    if (!idsByName.containsKey(name)) {
      throw createNotFollowedException(name);
    }
  }

  static BalticException createNotFollowedException(String name) {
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
}
