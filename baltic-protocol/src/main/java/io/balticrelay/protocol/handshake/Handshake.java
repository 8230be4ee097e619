package io.balticrelay.protocol.handshake;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.Scheduler;
import org.jspecify.annotations.Nullable;

/** One ticket, from its offer until its connection is up or it is abandoned. Never persisted. */
public final class Handshake {
  /** The broker of a link that a contact ticketed itself. */
  static final String SELF_BROKER = "self";

  /** The broker of a link whose ticket was passed by hand. */
  static final String INVITE_BROKER = "invite";

  /** Receives the end of a handshake that this member offered. */
  public interface Callback {
    void onConnected(Session session);

    /** Takes the refusal, or null after a timeout or a lost connection. */
    void onFailed(@Nullable Refusal refusal);
  }

  final Offer offer;
  final boolean isOfferer;

  /** The connection that carries the ticket; null for an invite. */
  final @Nullable Session broker;

  @Nullable Callback callback;
  Scheduler.@Nullable Timer timeout;
  long startMillis;

  /** Known to the offerer from the answer on. */
  @Nullable PeerDescriptor peer;

  @Nullable Connection connection;
  boolean isRelayed;

  Handshake(Offer offer, boolean isOfferer, @Nullable Session broker) {
    this.offer = offer;
    this.isOfferer = isOfferer;
    this.broker = broker;
    this.peer = isOfferer ? null : offer.offerer();
  }

  public MemberId getPeerId() {
    return peer == null ? offer.target() : peer.id();
  }

  public Offer.Purpose getPurpose() {
    return offer.purpose();
  }

  public boolean isOfferer() {
    return isOfferer;
  }

  /** Returns the id of the member that carried the ticket, "self" or "invite". */
  public String getBrokerName() {
    if (broker == null) {
      return INVITE_BROKER;
    }
    return broker.getPeer().equals(getPeerId()) ? SELF_BROKER : broker.getPeer().toString();
  }
}
