package io.balticrelay.testbed.fleet;

import io.balticrelay.testbed.fleet.child.Command;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gives one device a new process for each start. A kill is SIGKILL, and a pause is SIGSTOP. */
final class DedicatedHost implements NodeHost {
  private final ChildLauncher launcher;
  private @Nullable ChildProcess child;

  DedicatedHost(ChildLauncher launcher) {
    this.launcher = launcher;
  }

  @Override
  public void startNode(int device, Command.Start start) throws IOException {
    child = launcher.launchDedicated(device);
    child.sendCommand(device, start);
  }

  @Override
  public void sendCommand(int device, Command command) {
    getChild().sendCommand(device, command);
  }

  @Override
  public void killNode(int device) {
    getChild().killProcess();
    getChild().getTermination().join();
  }

  @Override
  public void setPaused(int device, boolean isPaused) throws IOException, InterruptedException {
    getChild().sendSignal(isPaused ? "STOP" : "CONT");
  }

  private ChildProcess getChild() {
    return Objects.requireNonNull(child, "the device has no process");
  }
}
