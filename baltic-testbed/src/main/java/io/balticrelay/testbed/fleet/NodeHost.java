package io.balticrelay.testbed.fleet;

import io.balticrelay.testbed.fleet.child.Command;
import java.io.IOException;

/** The process in which a device's node runs. A device calls it from one thread at a time. */
interface NodeHost {
  void startNode(int device, Command.Start start) throws IOException;

  void sendCommand(int device, Command command);

  /** Returns once the node's observations have arrived and its files and ports are free. */
  void killNode(int device);

  void setPaused(int device, boolean isPaused) throws IOException, InterruptedException;
}
