package io.balticrelay.testbed.fleet;

import io.balticrelay.testbed.fleet.child.Command;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Runs several devices in one process, which lasts for the whole run. A kill silences the node's
 * network and aborts it, and a pause blocks its event loop.
 */
final class SharedHost implements NodeHost {
  private final ChildProcess child;
  private final Map<Integer, CompletableFuture<Void>> pendingAborts = new ConcurrentHashMap<>();

  SharedHost(ChildProcess child) {
    this.child = child;
  }

  @Override
  public void startNode(int device, Command.Start start) {
    child.sendCommand(device, start);
  }

  @Override
  public void sendCommand(int device, Command command) {
    child.sendCommand(device, command);
  }

  @Override
  public void killNode(int device) {
    CompletableFuture<Void> abort = new CompletableFuture<>();
    pendingAborts.put(device, abort);
    child.sendCommand(device, Command.Action.ABORT);
    CompletableFuture.anyOf(abort, child.getTermination()).join();
  }

  @Override
  public void setPaused(int device, boolean isPaused) {
    child.sendCommand(device, isPaused ? Command.Action.PAUSE : Command.Action.RESUME);
  }

  void onAborted(int device) {
    Objects.requireNonNull(pendingAborts.remove(device)).complete(null);
  }
}
