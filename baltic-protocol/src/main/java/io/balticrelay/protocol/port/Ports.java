package io.balticrelay.protocol.port;

import java.util.Random;

/**
 * Everything that the protocol uses from outside itself.
 *
 * @param random a secure generator on a device, a seeded one in simulation
 */
public record Ports(
    Scheduler scheduler,
    Transport transport,
    MessageStore store,
    Authenticator authenticator,
    Random random,
    RangeCompressor compressor) {
  /** Creates ports without compression. */
  public Ports(
      Scheduler scheduler,
      Transport transport,
      MessageStore store,
      Authenticator authenticator,
      Random random) {
    this(scheduler, transport, store, authenticator, random, RangeCompressor.NONE);
  }
}
