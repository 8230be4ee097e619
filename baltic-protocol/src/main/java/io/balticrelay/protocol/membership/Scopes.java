package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.util.ArrayList;
import java.util.List;

/** The overlays that a member keeps connected: one for each carried channel, and the membership. */
final class Scopes {
  /** Beyond this, a beacon or a route for each scope takes more than a packet on each link. */
  static final int MANY_SCOPE_COUNT = 32;

  /** The pseudo-channel that every member carries. */
  static final ChannelId MEMBERSHIP = new ChannelId(0);

  /** The membership once more, with the opposite order of ranks and therefore another root. */
  static final ChannelId REVERSED_MEMBERSHIP = new ChannelId(1);

  /** The scopes whose roots keep a {@link ChannelDirectory}. */
  static final List<ChannelId> DIRECTORIES = List.of(MEMBERSHIP, REVERSED_MEMBERSHIP);

  private Scopes() {}

  static boolean isDirectory(ChannelId scope) {
    return scope.equals(MEMBERSHIP) || scope.equals(REVERSED_MEMBERSHIP);
  }

  static boolean includesPeer(PeerDescriptor member, ChannelId scope) {
    return isDirectory(scope) || member.carriesChannel(scope);
  }

  /** Returns the channels of {@code member}, and then the membership. */
  static List<ChannelId> listScopes(PeerDescriptor member) {
    List<ChannelId> scopes = new ArrayList<>(member.channels());
    scopes.add(MEMBERSHIP);
    return scopes;
  }
}
