package io.balticrelay.testbed.simulator.engine;

import org.jspecify.annotations.Nullable;

/** Work that runs on one {@link EventLoop} at a virtual time. It is in at most one queue. */
public abstract class Event {
  long timeMicros;

  /** Breaks ties: the index of the scheduling loop, then that loop's sequence number. */
  long order;

  @Nullable Event nextInInbox;

  /** Runs the event on the loop that it was scheduled for. It may schedule itself again. */
  protected abstract void run();
}
