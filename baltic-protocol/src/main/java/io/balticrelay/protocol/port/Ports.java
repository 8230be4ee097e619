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
    RangeCompressor compressor,
    Counters counters) {

  /** Creates the ports of a new process, whose counters are zero. */
  public Ports(
      Scheduler scheduler,
      Transport transport,
      MessageStore store,
      Authenticator authenticator,
      Random random,
      RangeCompressor compressor) {
    this(scheduler, transport, store, authenticator, random, compressor, new Counters());
  }
}
