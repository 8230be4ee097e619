package io.balticrelay.protocol.sync;

import org.jspecify.annotations.Nullable;

/**
 * Application state that is reconciled between a channel's followers, beside the channel's log.
 * There is no message buffer: neighbors exchange summaries and fetch the difference from the state
 * itself. Every method runs on the protocol thread and must not block. The byte arrays come from
 * other members, so a method may throw to reject one. Each holds at most {@link #MAX_BYTES}.
 */
public interface Digest {
  int MAX_BYTES = 192 * 1024;

  /** Describes the local state. */
  byte[] summarize();

  /** Returns a request for what a neighbor with {@code remoteSummary} may add, or null. */
  byte @Nullable [] compare(byte[] remoteSummary);

  /**
   * Returns the data that a neighbor's {@code request} asks for. A part is enough, provided that it
   * changes the neighbor's state: the exchange then repeats. Put first what the neighbor has lacked
   * longest, or busy data keeps the rest from ever being sent. While the local state keeps
   * changing, a neighbor that catches up takes less than half of {@link #MAX_BYTES} for the last
   * part, and waits for that for at most 15 s.
   */
  byte[] fetch(byte[] request);

  /**
   * Applies the result of a neighbor's {@link #fetch}. Merging must be idempotent, commutative and
   * associative.
   *
   * @return whether the local state has changed
   */
  boolean merge(byte[] delta);
}
