package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.Neighbor;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An entry of the active view. */
final class ActiveLink implements Neighbor {
  /** How the initiator chose the peer. */
  enum Origin {
    /** The peer chose this member. */
    ACCEPTED,
    /** A contact proposed the peer, or a search or a shuffle led to it. */
    DISTANT,
    /** The peer is a neighbor's neighbor, so the link closes a triangle. */
    LOCAL,
    /** A random walk ended at the peer. */
    RANDOM
  }

  final Session session;
  final String brokerName;
  final long openMillis;
  Origin origin = Origin.ACCEPTED;

  /** Until then, this end does not release the link as surplus. */
  long retainedUntilMillis;

  /** Until then, the link may be the only one between two former islands, and is not evicted. */
  long pinnedUntilMillis;

  /**
   * The membership's leader according to the peer's last heartbeat, and the cost of reaching it.
   */
  @Nullable MemberId leader;

  int leaderDistance;

  private final SessionTable sessions;

  ActiveLink(SessionTable sessions, Session session, String brokerName, long openMillis) {
    this.sessions = sessions;
    this.session = session;
    this.brokerName = brokerName;
    this.openMillis = openMillis;
  }

  MemberId getPeer() {
    return session.getPeer();
  }

  @Override
  public PeerDescriptor getDescriptor() {
    return Objects.requireNonNull(session.getDescriptor());
  }

  @Override
  public void sendFrame(Frame frame) {
    session.sendFrame(frame);
  }

  @Override
  public long getQueuedBytes(Lane lane) {
    return session.getConnection().getQueuedBytes(lane);
  }

  @Override
  public int getRoundTripMillis() {
    return session.getConnection().getRoundTripMillis();
  }

  @Override
  public boolean isCongested() {
    return session.isPeerCongested() || !sessions.isResponsive(session);
  }

  @Override
  public boolean isDormant() {
    return sessions.isDormant(session);
  }

  @Override
  public boolean isRelayed() {
    return session.isRelayed();
  }
}
