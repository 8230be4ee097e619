package io.balticrelay.testbed.simulator.engine;

import java.util.Locale;

/** An event threw an exception, which on a real device would have ended the process. */
public final class SimulationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  SimulationException(String deviceName, long timeMicros, Throwable cause) {
    super(
        String.format(
            Locale.ROOT, "device %s failed at t = %.6f s: %s", deviceName, timeMicros / 1e6, cause),
        cause);
  }
}
