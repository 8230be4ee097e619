package io.balticrelay.protocol;

import io.balticrelay.protocol.membership.Membership;
import io.balticrelay.protocol.membership.MembershipConfig;
import io.balticrelay.protocol.messaging.Messaging;
import io.balticrelay.protocol.port.Ports;

/** One device's protocol: the membership and the messaging on top of it. Not thread-safe. */
@SuppressWarnings("DoNotCallSuggester")
public final class ProtocolNode {
  /** Creates an offline node, and registers it with the transport and the store. */
  public ProtocolNode(
      MembershipConfig config,
      Ports ports,
      Membership.Listener membershipListener,
      Messaging.Listener messagingListener) {}

  public Membership getMembership() {
    throw new UnsupportedOperationException("the membership is not implemented");
  }

  public Messaging getMessaging() {
    throw new UnsupportedOperationException("the messaging is not implemented");
  }
}
