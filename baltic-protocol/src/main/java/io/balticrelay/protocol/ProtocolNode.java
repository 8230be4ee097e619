package io.balticrelay.protocol;

import io.balticrelay.protocol.broadcast.EagerPeerPolicy;
import io.balticrelay.protocol.membership.Membership;
import io.balticrelay.protocol.membership.MembershipConfig;
import io.balticrelay.protocol.membership.MembershipService;
import io.balticrelay.protocol.messaging.Messaging;
import io.balticrelay.protocol.messaging.MessagingService;
import io.balticrelay.protocol.port.Counters;
import io.balticrelay.protocol.port.Ports;
import io.balticrelay.protocol.port.RevocationStore;
import io.balticrelay.protocol.transfer.TransferServices;
import java.util.Map;

/** One device's protocol: the membership and the messaging on top of it. Not thread-safe. */
public final class ProtocolNode {
  private final MembershipService membership;
  private final MessagingService messaging;
  private final Counters counters;

  /** Creates an offline node, and registers it with the transport and the store. */
  public ProtocolNode(
      MembershipConfig config,
      Ports ports,
      RevocationStore revocations,
      Membership.Listener membershipListener,
      Messaging.Listener messagingListener) {
    this(
        config,
        ports,
        revocations,
        membershipListener,
        messagingListener,
        EagerPeerPolicy.Factory.ROOTED);
  }

  /** Creates a node whose broadcast trees follow {@code treePolicy}, for experiments. */
  public ProtocolNode(
      MembershipConfig config,
      Ports ports,
      RevocationStore revocations,
      Membership.Listener membershipListener,
      Messaging.Listener messagingListener,
      EagerPeerPolicy.Factory treePolicy) {
    counters = ports.counters();
    membership = new MembershipService(config, ports, revocations, membershipListener);
    messaging = new MessagingService(ports, membership, messagingListener, treePolicy);
    membership.start(messaging);
  }

  public Membership getMembership() {
    return membership;
  }

  /** Returns whether the process has lately been short of CPU time. */
  public boolean isCpuLimited() {
    return membership.isCpuLimited();
  }

  public Messaging getMessaging() {
    return messaging;
  }

  public TransferServices getTransferServices() {
    return messaging.getTransferServices();
  }

  /** Returns every counter by its snake_case name. */
  public Map<String, Long> getCounters() {
    return counters.toMap();
  }
}
