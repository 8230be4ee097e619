package io.balticrelay.testbed.nat;

import io.balticrelay.testbed.workload.Micros;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;

/**
 * The table of a cone or symmetric NAT, for both runners. A mapping is a pair of a socket and a
 * destination. It admits packets from that destination only, and only outbound packets renew it.
 */
public final class AddressTranslator {
  /** The result for a packet that the NAT drops. */
  public static final int DROPPED = -1;

  private static final int FIRST_PORT = 1_024;
  private static final int PORT_COUNT = 65_536 - FIRST_PORT;
  private static final long SWEEP_INTERVAL_MICROS = Micros.SECOND;

  /** {@code local} is a socket id or an external port. */
  private record Flow(int local, InetSocketAddress remote) {
    // The generated methods bootstrap method handles, which costs start-up time.
    @Override
    public boolean equals(Object other) {
      return other instanceof Flow flow && flow.local == local && flow.remote.equals(remote);
    }

    @Override
    public int hashCode() {
      return 31 * (65_599 * remote.getAddress().hashCode() + remote.getPort()) + local;
    }
  }

  private static final class Mapping {
    final int socketId;
    final int externalPort;
    long expiryMicros;

    Mapping(int socketId, int externalPort) {
      this.socketId = socketId;
      this.externalPort = externalPort;
    }
  }

  private final boolean isSymmetric;
  private final int mappingLimit;
  private final long timeoutMicros;
  private final IntSupplier ports;
  private final Map<Flow, Mapping> outboundMappings = new HashMap<>();
  private final Map<Flow, Mapping> inboundMappings = new HashMap<>();

  /** In a cone NAT, the mapping that each socket used last, whose port its others share. */
  private final Map<Integer, Mapping> lastMappingsBySocket = new HashMap<>();

  private long nextSweepMicros = Long.MIN_VALUE;

  /** {@code ports} draws the external port of each new mapping, usually with {@link #drawPort}. */
  public AddressTranslator(
      boolean isSymmetric, int mappingLimit, int timeoutSeconds, IntSupplier ports) {
    timeoutMicros = timeoutSeconds * Micros.SECOND;
    this.isSymmetric = isSymmetric;
    this.mappingLimit = mappingLimit;
    this.ports = ports;
  }

  public static int drawPort(SplittableRandom random) {
    return FIRST_PORT + random.nextInt(PORT_COUNT);
  }

  /**
   * Returns the external port of a packet to {@code remote}, or {@link #DROPPED} if the table is
   * full.
   */
  public int mapOutbound(int socketId, InetSocketAddress remote, long nowMicros) {
    Mapping mapping = outboundMappings.get(new Flow(socketId, remote));
    if (mapping == null || mapping.expiryMicros < nowMicros) {
      if (mapping != null || nowMicros >= nextSweepMicros) {
        removeMappingsBefore(nowMicros);
        nextSweepMicros = nowMicros + SWEEP_INTERVAL_MICROS;
      }
      Mapping last = lastMappingsBySocket.get(socketId);
      int port = last == null ? ports.getAsInt() : last.externalPort;
      // A port collision costs one packet, and the next one draws again.
      if (outboundMappings.size() >= mappingLimit
          || inboundMappings.containsKey(new Flow(port, remote))) {
        return DROPPED;
      }
      mapping = new Mapping(socketId, port);
      outboundMappings.put(new Flow(socketId, remote), mapping);
      inboundMappings.put(new Flow(mapping.externalPort, remote), mapping);
    }
    mapping.expiryMicros = nowMicros + timeoutMicros;
    if (!isSymmetric) {
      lastMappingsBySocket.put(socketId, mapping);
    }
    return mapping.externalPort;
  }

  /**
   * Returns the id of the socket that receives a packet from {@code remote}, or {@link #DROPPED}.
   */
  public int mapInbound(int externalPort, InetSocketAddress remote, long nowMicros) {
    Mapping mapping = inboundMappings.get(new Flow(externalPort, remote));
    return mapping == null || mapping.expiryMicros < nowMicros ? DROPPED : mapping.socketId;
  }

  /** Forgets all mappings, so that each socket gets another external port. */
  public void clear() {
    removeMappingsBefore(Micros.NEVER);
  }

  private void removeMappingsBefore(long timeMicros) {
    for (Map<?, Mapping> mappings :
        List.of(outboundMappings, inboundMappings, lastMappingsBySocket)) {
      mappings.values().removeIf(mapping -> mapping.expiryMicros < timeMicros);
    }
  }
}
