package io.balticrelay.testbed.histories;

import io.balticrelay.protocol.FrameCodec;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.testbed.simulator.engine.VirtualProcess;
import io.balticrelay.testbed.simulator.network.TrafficTap;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Passes each frame of a device through its encoding, so that nodes share no object. */
record WireTap(World world, Device device) implements TrafficTap {
  /** Selects the frames to trace, by their text. */
  private static final String FRAME_PATTERN = System.getProperty("baltic.histories.frames");

  private static final int MAX_TRACED_LENGTH = 400;

  @Override
  public Frame onSend(MemberId peer, Frame frame, int encodedBytes) {
    ByteBuffer bytes = ByteBuffer.allocate(encodedBytes);
    FrameCodec.encodeFrame(frame, bytes);
    return world
        .frameRewriters
        .getOrDefault(device, UnaryOperator.identity())
        .apply(FrameCodec.decodeFrame(bytes.flip()));
  }

  @Override
  public void onReceive(MemberId peer, Frame frame, VirtualProcess process, Runnable delivery) {
    if (FRAME_PATTERN != null) {
      String text = device + " from " + world.getDevice(peer) + ": " + frame;
      if (Pattern.compile(FRAME_PATTERN).matcher(text).find()) {
        world.traceStep("  %s", text.substring(0, Math.min(text.length(), MAX_TRACED_LENGTH)));
      }
    }
    delivery.run();
  }

  @Override
  public void onConnectionEvent(MemberId peer, Supplier<String> description) {}
}
