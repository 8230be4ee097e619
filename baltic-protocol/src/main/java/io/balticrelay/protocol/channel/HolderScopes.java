package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.overlay.Overlay;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Connects the holders of a channel across carriers that hold less: paused ones, full ones, and
 * those that follow with {@code since}. Such carriers do not forward what they exclude.
 *
 * <p>Each {@link Level} of a channel has a scope, which the membership connects like a channel. A
 * member of a level joins its scope while it has a peer below the level. The channel is connected,
 * so every component of the level has such a member, and the level becomes connected. A member
 * below the level that has no peer in it registers as an archive of the scope, so that its messages
 * reach the level. The level visits a registration once, so a member that forwards no new messages
 * registers again after it has signed or acknowledged one. A channel whose carriers hold everything
 * uses no scope.
 */
public final class HolderScopes {
  /** A scope is kept for this long after its condition ends, since peers come and go. */
  private static final int LINGER_MILLIS = 60_000;

  /** The minimum time between two registrations as an archive of one scope. */
  private static final int RENEWAL_INTERVAL_MILLIS = 15_000;

  private final Map<ChannelId, Registration> registrations = new TreeMap<>();
  private final Map<ChannelId, Long> carriedUntilMillis = new TreeMap<>();
  private final Map<ChannelId, Long> archivedUntilMillis = new TreeMap<>();

  /** A channel's values when this device last registered as an archive of its scope. */
  private record Registration(long timeMillis, long ownFeedLength, long acknowledgementCount) {}

  /** The carriers whose history starts no later than a given time. */
  private enum Level {
    NEW_MESSAGES(0, Channel.NO_HISTORY - 1),
    ALL_MESSAGES(1, 0);

    final int scopeIndex;
    final long maxStartMillis;

    Level(int scopeIndex, long maxStartMillis) {
      this.scopeIndex = scopeIndex;
      this.maxStartMillis = maxStartMillis;
    }

    ChannelId getScope(Channel channel) {
      return channel.getId().deriveScope(scopeIndex);
    }

    /**
     * A follower with {@code since} joins the level of all messages until it is current, and for as
     * long as it starts earliest among peers with different values. A limited one does only the
     * former.
     */
    boolean admitsDevice(Channel channel) {
      long startMillis = channel.getHistoryStartMillis();
      return (startMillis <= maxStartMillis && (this == NEW_MESSAGES || !channel.isLimited()))
          || (startMillis != Channel.NO_HISTORY
              && (!channel.isCaughtUp() || (!channel.isLimited() && hasEarliestSince(channel))));
    }

    private static boolean hasEarliestSince(Channel channel) {
      long startMillis = channel.getHistoryStartMillis();
      return channel.countPeers(peer -> peer.getHistoryStartMillis() < startMillis) == 0
          && channel.countPeers(
                  peer ->
                      peer.getHistoryStartMillis() > startMillis
                          && peer.getHistoryStartMillis() != Channel.NO_HISTORY)
              > 0;
    }

    /** Such a peer has searched only for its own history. It leaves the scope within a second. */
    boolean hasLaterMember(Channel channel) {
      long limitMillis = Math.max(maxStartMillis, channel.getHistoryStartMillis());
      return channel.countPeers(
              peer ->
                  peer.isCaughtUp()
                      && peer.getHistoryStartMillis() > limitMillis
                      && peer.getLink()
                          .getNeighbor()
                          .getDescriptor()
                          .carriesChannel(getScope(channel)))
          > 0;
    }

    boolean isScopeNeeded(Channel channel) {
      long limitMillis = Math.max(maxStartMillis, channel.getHistoryStartMillis());
      return admitsDevice(channel)
          && channel.countPeers(
                  peer ->
                      peer.getHistoryStartMillis() > limitMillis
                          && peer.getLink()
                              .getNeighbor()
                              .getDescriptor()
                              .carriesChannel(channel.getId()))
              > 0;
    }

    boolean isArchiveNeeded(Channel channel) {
      return (channel.getHistoryStartMillis() > maxStartMillis
              || (this == ALL_MESSAGES && channel.isLimited()))
          && channel.getLog().getMessageCount() > 0
          && channel.countPeers(ChannelPeer::isCompared) > 0
          && channel.countPeers(peer -> peer.getHistoryStartMillis() <= maxStartMillis) == 0;
    }
  }

  /** Returns {@code channel} and the scopes of its levels, in each of which a root may search. */
  public static List<ChannelId> listScopes(ChannelId channel) {
    List<ChannelId> scopes = new ArrayList<>(List.of(channel));
    for (Level level : Level.values()) {
      scopes.add(channel.deriveScope(level.scopeIndex));
    }
    return scopes;
  }

  /** Returns whether the membership expects no further link to a holder of {@code channel}. */
  public static boolean isSearchComplete(Channel channel) {
    Overlay overlay = channel.getContext().getOverlay();
    for (Level level : Level.values()) {
      ChannelId scope = level.getScope(channel);
      if (level.isScopeNeeded(channel)
          && (!overlay.getDescriptor().carriesChannel(scope)
              || !overlay.isSettled(scope)
              || level.hasLaterMember(channel))) {
        return false;
      }
    }
    return true;
  }

  public Set<ChannelId> getCarriedScopes() {
    return carriedUntilMillis.keySet();
  }

  public Set<ChannelId> getArchivedScopes() {
    return archivedUntilMillis.keySet();
  }

  /**
   * Recomputes the scopes of {@code channels}, which are carried. The scopes of other channels
   * expire. Returns whether any has changed.
   */
  public boolean updateScopes(Collection<Channel> channels, long nowMillis) {
    if (channels.isEmpty() && carriedUntilMillis.isEmpty() && archivedUntilMillis.isEmpty()) {
      return false;
    }
    Set<ChannelId> previousCarried = new TreeSet<>(getCarriedScopes());
    Set<ChannelId> previousArchived = new TreeSet<>(getArchivedScopes());
    for (Channel channel : channels) {
      for (Level level : Level.values()) {
        ChannelId scope = level.getScope(channel);
        if (level.isScopeNeeded(channel)) {
          carriedUntilMillis.put(scope, nowMillis + LINGER_MILLIS);
        } else if (!level.admitsDevice(channel)) {
          carriedUntilMillis.remove(scope);
        }
        if (level.isArchiveNeeded(channel)) {
          archivedUntilMillis.put(scope, nowMillis + LINGER_MILLIS);
          if (level == Level.NEW_MESSAGES) {
            withdrawStaleRegistration(channel, scope, nowMillis);
          }
        }
      }
    }
    carriedUntilMillis.values().removeIf(untilMillis -> untilMillis < nowMillis);
    archivedUntilMillis.values().removeIf(untilMillis -> untilMillis < nowMillis);
    registrations.keySet().retainAll(getArchivedScopes());
    return !previousCarried.equals(getCarriedScopes())
        || !previousArchived.equals(getArchivedScopes());
  }

  /** The next update registers again, under an archive id that no member has visited. */
  private void withdrawStaleRegistration(Channel channel, ChannelId scope, long nowMillis) {
    long ownFeedLength = channel.getFeedLength(channel.getContext().getSelf());
    long acknowledgementCount = channel.getAcknowledgementCount();
    Registration last =
        registrations.putIfAbsent(
            scope, new Registration(nowMillis, ownFeedLength, acknowledgementCount));
    if (last != null
        && nowMillis - last.timeMillis() >= RENEWAL_INTERVAL_MILLIS
        && (last.ownFeedLength() != ownFeedLength
            || last.acknowledgementCount() != acknowledgementCount)) {
      archivedUntilMillis.remove(scope);
    }
  }
}
