package io.balticrelay.transport;

import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.transport.packet.EchoPacket;
import io.balticrelay.transport.packet.Packet;
import io.balticrelay.transport.recovery.Traffic;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Detects a network that throttles UDP and not TCP.
 *
 * <pre>
 * if every busy UDP connection is slow and lossy, in one direction, for two periods:
 *     time some padding over TCP, to or from a public member
 *     if that is twice as fast as all UDP connections together: prefer TCP beyond the LAN
 * use UDP again after some minutes, on another network, or when no TCP connection is left
 * </pre>
 *
 * <p>The verdict isolates nobody: a peer's dial over UDP is still answered, packets are still
 * relayed, and an attempt that TCP does not complete falls back to UDP.
 */
final class UdpMonitor {
  private static final long PERIOD_MICROS = 2_000_000;
  private static final int REQUIRED_PERIOD_COUNT = 2;
  private static final long VERDICT_MICROS = 600_000_000;
  private static final long PEAK_HALF_LIFE_MICROS = 5_000_000;
  private static final int MIN_BUSY_BYTES = 4 * Packet.BASE_BYTES;
  private static final int MIN_LOSS_PERCENT = 10;

  /** Bytes per second. TCP's slow start could not show twice this rate within the padding. */
  private static final long MAX_LOSSY_RATE = 500_000;

  /** Below this rate a long queue is suspicious too: a shaper, unlike a policer, loses little. */
  private static final long MAX_QUEUED_RATE = 125_000;

  private static final long LONG_QUEUE_MICROS = 100_000;
  private static final int MIN_PADDING_COUNT = 100;
  private static final int MAX_PADDING_COUNT = 350;
  private static final long CONNECT_TIMEOUT_MICROS = 5_000_000;

  /** Between trials that get no response, as from a relay whose uplink is saturated. */
  private static final long TRIAL_RETRY_MICROS = 20_000_000;

  /** An attempt uses UDP after this time, which leaves it two probes before its timeout of 4 s. */
  private static final long FALLBACK_MICROS = 2_200_000;

  /** The busy connections of one period and direction. */
  private static final class Direction {
    final Set<InetAddress> hosts = new HashSet<>();
    long byteCount;
    boolean isLossy = true;
    boolean isQueued = true;

    void takeTraffic(Traffic traffic, InetAddress host, boolean hasBacklog, long queueMicros) {
      byteCount += traffic.deliveredBytes;
      long totalBytes = traffic.deliveredBytes + traffic.lostBytes;
      // Without a backlog, the rate says nothing about the path.
      if (hasBacklog && totalBytes >= MIN_BUSY_BYTES) {
        hosts.add(host);
        isLossy &= 100 * traffic.lostBytes > MIN_LOSS_PERCENT * totalBytes;
        isQueued &= queueMicros > LONG_QUEUE_MICROS;
      }
      traffic.deliveredBytes = 0;
      traffic.lostBytes = 0;
    }

    /**
     * One other peer may be slow itself, and then says nothing about {@code testedHost}. Neither do
     * several if this device is a contact, which serves the slowest peers of all.
     */
    boolean isImpaired(InetAddress testedHost, boolean isContact, long elapsedMicros) {
      long rate = byteCount * 1_000_000 / elapsedMicros;
      return ((hosts.size() > 1 && !isContact) || hosts.contains(testedHost))
          && ((isLossy && rate < MAX_LOSSY_RATE) || (isQueued && rate < MAX_QUEUED_RATE));
    }
  }

  /** A transfer of padding. It begins with the first response, once TCP has connected. */
  private static final class Trial {
    final Route route;
    final boolean isUpload;
    final long udpRate;
    boolean hasBegun;

    Trial(Route route, boolean isUpload, long udpRate) {
      this.route = route;
      this.isUpload = isUpload;
      this.udpRate = udpRate;
    }
  }

  private final PacedTransport transport;
  private @Nullable InetSocketAddress tcpAddress;
  private long periodStartMicros;
  private int impairedCount;
  private long peakRate;
  private @Nullable Trial trial;
  private long verdictEndMicros = Long.MIN_VALUE;
  private List<InetSocketAddress> verdictAddresses = List.of();
  private boolean isThrottled;
  private boolean hasUdpPath;
  private long throttleMicros;
  private long tcpSeenMicros;
  private long dialedMicros = Long.MIN_VALUE / 2;

  UdpMonitor(PacedTransport transport) {
    this.transport = transport;
  }

  boolean isThrottled() {
    return isThrottled;
  }

  /** Tells whether UDP has lately delivered packets from beyond the LAN, and is not throttled. */
  boolean isUdpWorking() {
    return hasUdpPath && !isThrottled;
  }

  /** Tells whether a connection with {@code host} needs the fallback to use UDP. */
  boolean isForbidden(InetAddress host) {
    return isThrottled && !transport.network.isOnLink(host);
  }

  /** Tells whether an attempt that began at {@code startMicros} has waited long enough for TCP. */
  boolean isFallbackDue(long startMicros, long nowMicros) {
    return isThrottled && nowMicros - Math.max(startMicros, throttleMicros) >= FALLBACK_MICROS;
  }

  /** Records that a member beyond the LAN has dialed this device as its contact. */
  void recordInboundDial(long nowMicros) {
    dialedMicros = nowMicros;
  }

  /** Remembers where a member that has just answered listens on TCP. */
  void setTcpAddress(InetSocketAddress address) {
    tcpAddress = address;
  }

  /** Ends the current period if it is due. */
  void updateState(long nowMicros) {
    long elapsedMicros = nowMicros - periodStartMicros;
    if (elapsedMicros < PERIOD_MICROS) {
      return;
    }
    periodStartMicros = nowMicros;
    Direction inbound = new Direction();
    Direction outbound = new Direction();
    hasUdpPath = false;
    for (PacedConnection connection : transport.connections.getAll()) {
      Candidate path = connection.getPath();
      if (connection.isEstablished() && path.isTcp()) {
        tcpSeenMicros = Math.max(tcpSeenMicros, connection.receivedMicros);
      } else if (connection.isEstablished() && connection.usesUplink()) {
        hasUdpPath |=
            path.kind() != Candidate.Kind.TUNNEL
                && nowMicros - connection.receivedMicros < CONNECT_TIMEOUT_MICROS;
        InetAddress host = path.address().getAddress();
        long queueMicros = connection.sender.getRoundTrip().getInboundQueueMicros();
        // A busy relay drops packets itself, whereas its padding would pass its scheduler.
        boolean isDirect = !path.isRelayed();
        boolean hasBulkData =
            isDirect && nowMicros - connection.paths.bulkMicros < PERIOD_MICROS / 2;
        inbound.takeTraffic(connection.inboundTraffic, host, hasBulkData, queueMicros);
        outbound.takeTraffic(
            connection.sender.traffic, host, isDirect && !connection.sender.isWritable(), 0);
      }
    }
    if (nowMicros < verdictEndMicros
        && !verdictAddresses.equals(transport.network.getLocalAddresses())) {
      verdictEndMicros = nowMicros;
    }
    isThrottled &= nowMicros < verdictEndMicros && !hasLostTcp(nowMicros);
    long rate = Math.max(inbound.byteCount, outbound.byteCount) * 1_000_000 / elapsedMicros;
    peakRate =
        Math.max(
            rate,
            (long)
                ((double) peakRate
                    * Math.pow(0.5, (double) elapsedMicros / PEAK_HALF_LIFE_MICROS)));
    InetSocketAddress address = tcpAddress;
    if (address == null || nowMicros < verdictEndMicros) {
      return;
    }
    boolean isContact = nowMicros - dialedMicros < VERDICT_MICROS;
    boolean isUpload = !inbound.isImpaired(address.getAddress(), isContact, elapsedMicros);
    Direction direction = isUpload ? outbound : inbound;
    // Packets that wait for this process's CPU time look like those behind a shaper.
    boolean hasStalled = transport.stalls.hasLongStallSince(nowMicros - elapsedMicros);
    impairedCount =
        !hasStalled && direction.isImpaired(address.getAddress(), isContact, elapsedMicros)
            ? impairedCount + 1
            : 0;
    if (impairedCount == REQUIRED_PERIOD_COUNT) {
      impairedCount = 0;
      // The end of a fast transfer is slow, too.
      if (peakRate < MAX_LOSSY_RATE) {
        startTrial(address, isUpload, Math.max(1, peakRate), nowMicros);
      }
    } else if (impairedCount > 0) {
      transport.stalls.sampleUntil(nowMicros + PERIOD_MICROS);
    }
  }

  /** The protocol closes the connections that fall silent, and dials anew. */
  private boolean hasLostTcp(long nowMicros) {
    for (PacedConnection connection : transport.connections.getAll()) {
      if (connection.isEstablished() && connection.getPath().isTcp()) {
        return false;
      }
    }
    return nowMicros - tcpSeenMicros > CONNECT_TIMEOUT_MICROS;
  }

  private void startTrial(
      InetSocketAddress address, boolean isUpload, long udpRate, long nowMicros) {
    verdictEndMicros = nowMicros + VERDICT_MICROS;
    verdictAddresses = transport.network.getLocalAddresses();
    Network.Socket socket = transport.tcpPool.openSocket(address, nowMicros);
    if (socket != null) {
      Trial started = new Trial(new Route(socket, address), isUpload, udpRate);
      trial = started;
      sendPackets(started.route, 0, new EchoPacket(EchoPacket.Step.REQUEST, 0));
      transport.network.scheduleTask(
          CONNECT_TIMEOUT_MICROS,
          () -> {
            if (!started.hasBegun) {
              endTrial(started);
              verdictEndMicros = Math.min(verdictEndMicros, nowMicros + TRIAL_RETRY_MICROS);
            }
          });
    }
  }

  /** Handles a packet that a TCP connection has delivered. */
  void onEcho(EchoPacket packet, Route source) {
    Trial current = trial;
    if (packet.step() == EchoPacket.Step.REQUEST) {
      // Padding bypasses the scheduler, so it would always beat the requester's share of UDP. A
      // request without padding opens a stripe.
      if ((packet.requestedCount() == 0 || !transport.uplink.isSaturatedRelay())
          && transport.tcpPool.admitOptionalSocket(source.socket())) {
        int paddingCount = Math.min(MAX_PADDING_COUNT, packet.requestedCount());
        sendPackets(source, paddingCount, new EchoPacket(EchoPacket.Step.RESPONSE, 0));
      }
    } else if (packet.step() == EchoPacket.Step.RESPONSE
        && current != null
        && current.route.socket().equals(source.socket())) {
      if (current.hasBegun) {
        endTrial(current);
        abandonUdp();
      } else {
        beginTransfer(current);
      }
    }
  }

  private void beginTransfer(Trial current) {
    current.hasBegun = true;
    long packetCount = 2 * current.udpRate * PERIOD_MICROS / 1_000_000 / Packet.BASE_BYTES;
    int count = (int) Math.max(MIN_PADDING_COUNT, Math.min(MAX_PADDING_COUNT, packetCount));
    sendPackets(
        current.route,
        current.isUpload ? count : 0,
        new EchoPacket(EchoPacket.Step.REQUEST, current.isUpload ? 0 : count));
    long timeoutMicros = 1_000_000L * count * Packet.BASE_BYTES / (2 * current.udpRate);
    transport.network.scheduleTask(
        Math.min(timeoutMicros, CONNECT_TIMEOUT_MICROS), () -> endTrial(current));
  }

  private void sendPackets(Route route, int paddingCount, EchoPacket last) {
    Packet padding = new EchoPacket(EchoPacket.Step.PADDING, 0);
    for (int index = 0; index <= paddingCount; index++) {
      transport.sendPacket(index < paddingCount ? padding : last, route.socket(), route.address());
    }
  }

  private void endTrial(Trial ended) {
    if (ended.equals(trial)) {
      trial = null;
      transport.tcpPool.closeSocket(ended.route.socket());
    }
  }

  /** The protocol replaces the closed connections, as on a network that blocks UDP. */
  private void abandonUdp() {
    isThrottled = true;
    throttleMicros = transport.network.getTimeMicros();
    tcpSeenMicros = throttleMicros;
    for (PacedConnection connection : transport.connections.getAll()) {
      if (connection.isEstablished() && connection.usesUplink() && !connection.getPath().isTcp()) {
        connection.failConnection("the network throttles UDP");
      }
    }
  }
}
