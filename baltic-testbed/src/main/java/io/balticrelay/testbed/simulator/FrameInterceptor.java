package io.balticrelay.testbed.simulator;

import io.balticrelay.protocol.wire.Frame;

/** Lets a test watch, delay or drop frames. It runs on the receiver's thread. */
public interface FrameInterceptor {
  long DROP = -1;

  /**
   * Returns 0 to deliver {@code frame} now, {@link #DROP}, or a delay, which also holds up the
   * sender's later frames on that lane.
   */
  long getDelayMillis(int sender, int receiver, Frame frame);
}
