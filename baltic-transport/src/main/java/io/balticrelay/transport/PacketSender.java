package io.balticrelay.transport;

import io.netty.buffer.ByteBuf;
import java.net.InetSocketAddress;

/** The socket, as paths and relays see it. Packets leave at the end of the event-loop turn. */
interface PacketSender {
  /** Takes ownership of {@code packet}. */
  void sendPacket(ByteBuf packet, InetSocketAddress recipient);

  void sendPunch(long receiverId, InetSocketAddress recipient);
}
