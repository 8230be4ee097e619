package io.balticrelay.testbed.simulator.network;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.testbed.simulator.engine.VirtualProcess;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sees everything that one device's protocol exchanges with its transport. */
public interface TrafficTap {
  /** Returns the frame to transmit, which has the same encoding as {@code frame}. */
  Frame onSend(@Nullable MemberId peer, Frame frame, int encodedBytes);

  /** Runs {@code delivery} to hand {@code frame} to the protocol: at once, later or never. */
  void onReceive(MemberId peer, Frame frame, VirtualProcess process, Runnable delivery);

  /** Reports a change of a connection; {@code peer} is null while it is unknown. */
  void onConnectionEvent(@Nullable MemberId peer, Supplier<String> description);

  default void onHandshakeCompleted() {}

  /** Reports a packet that the process sends or reads. */
  default void onPacket(boolean isTcp) {}
}
