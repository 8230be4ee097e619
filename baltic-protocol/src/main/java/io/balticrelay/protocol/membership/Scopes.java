package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.util.ArrayList;
import java.util.List;

/** The overlays that a member keeps connected: one per carried channel, and the membership. */
final class Scopes {
  /** The pseudo-channel that every member carries. */
  static final ChannelId MEMBERSHIP = new ChannelId(0);

  private Scopes() {}

  static boolean includesPeer(PeerDescriptor member, ChannelId scope) {
    return scope.equals(MEMBERSHIP) || member.carriesChannel(scope);
  }

  /** Returns the channels of {@code member}, and then the membership. */
  static List<ChannelId> listScopes(PeerDescriptor member) {
    List<ChannelId> scopes = new ArrayList<>(member.channels());
    scopes.add(MEMBERSHIP);
    return scopes;
  }

  static List<ChannelId> getSharedChannels(PeerDescriptor first, PeerDescriptor second) {
    List<ChannelId> shared = new ArrayList<>(first.channels());
    shared.removeIf(channel -> !second.carriesChannel(channel));
    return shared;
  }
}
