package io.balticrelay.protocol.context;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.Authenticator;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.port.MessageStore;
import io.balticrelay.protocol.port.Ports;
import io.balticrelay.protocol.port.RangeCompressor;
import io.balticrelay.protocol.port.Scheduler;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.port.Transport;
import java.util.Random;

/** A device's ports, as the contexts of the membership and of the data plane both offer them. */
public abstract class PortContext {
  private final Ports ports;

  protected PortContext(Ports ports) {
    this.ports = ports;
  }

  public Ports getPorts() {
    return ports;
  }

  public Transport getTransport() {
    return ports.transport();
  }

  public MessageStore getStore() {
    return ports.store();
  }

  public Authenticator getAuthenticator() {
    return ports.authenticator();
  }

  public RangeCompressor getCompressor() {
    return ports.compressor();
  }

  public Scheduler getScheduler() {
    return ports.scheduler();
  }

  public Random getRandom() {
    return ports.random();
  }

  public MemberId getSelf() {
    return ports.authenticator().getCredential().getMemberId();
  }

  public long getTimeMillis() {
    return ports.scheduler().getTimeMillis();
  }

  /**
   * Returns the clock of the timeouts that wait for a peer. It stands still while this process
   * stalls, and so cannot read the peer's reply.
   */
  public abstract long getRunningMillis();

  public long getWallTimeMillis() {
    return ports.scheduler().getWallTimeMillis();
  }

  public Timer createTimer(Runnable task) {
    return new Timer(ports.scheduler(), task);
  }

  /** Returns false, and counts the failure, if {@code operation} throws a store exception. */
  public boolean tryStoreOperation(Runnable operation) {
    try {
      operation.run();
      return true;
    } catch (StoreException e) {
      incrementCounter(Counter.STORE_FAILURES);
      return false;
    }
  }

  public void incrementCounter(Counter counter) {
    addToCounter(counter, 1);
  }

  public void addToCounter(Counter counter, long amount) {
    ports.counters().addAmount(counter, amount);
  }

  public void raiseCounter(Counter counter, long value) {
    ports.counters().raiseMaximum(counter, value);
  }
}
