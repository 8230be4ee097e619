package io.balticrelay.testbed.firewall;

import io.balticrelay.transport.packet.ConnectionIds;
import io.netty.buffer.ByteBuf;
import java.util.LinkedHashMap;
import java.util.Map;

/** Recognizes the packets of ticketed links by their connection ids. */
final class TicketGate {
  private static final int MAX_LINK_COUNT = 4096;

  /** In access order, so that a link in use is never the one forgotten. */
  private final Map<Long, Boolean> allowedIds = new LinkedHashMap<>(16, 0.75f, true);

  void allowNonce(long nonce) {
    allowedIds.put(ConnectionIds.fromNonce(nonce), true);
    if (allowedIds.size() > MAX_LINK_COUNT) {
      allowedIds.remove(allowedIds.keySet().iterator().next());
    }
  }

  boolean allowsOutbound(ByteBuf packet, boolean mayAnswerSignaling) {
    long receiverId = ConnectionIds.readReceiverId(packet);
    if (ConnectionIds.isLink(receiverId)) {
      return allowedIds.get(ConnectionIds.toDialerId(receiverId)) != null;
    }
    // Any device may dial a contact, but only a public device or one on the same LAN may answer.
    return ConnectionIds.isAcceptor(receiverId) || mayAnswerSignaling;
  }
}
