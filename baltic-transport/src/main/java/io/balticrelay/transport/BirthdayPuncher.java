package io.balticrelay.transport;

import java.util.ArrayList;
import io.balticrelay.protocol.port.Candidate;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import io.balticrelay.transport.packet.PunchPacket;
/**
 * Opens a direct path between a symmetric NAT and a cone NAT. The symmetric end creates many
 * mappings towards the cone end, which probes random ports until it hits one.
 *
 * <p>Each socket and each probe occupies a mapping of its own NAT for about 30 s, so both have a
 * budget for that period. Carriers limit mappings more tightly than home routers do, so the
 * symmetric end opens few: 64 sockets and 4,096 probes succeed 98 times in 100.
 */
final class BirthdayPuncher {
  static final int SOCKET_COUNT = 64;
  static final int SOCKET_BUDGET = 4 * SOCKET_COUNT;
  static final int MAX_PROBE_COUNT = 4096;

  private static final int PROBE_BUDGET = 3 * MAX_PROBE_COUNT;
  private static final long BUDGET_PERIOD_MICROS = 30_000_000;
  private static final long TICK_MICROS = 25_000;
  private static final int PROBES_PER_TICK = 50;
  private static final long PUNCH_DURATION_MICROS = 8_000_000;
  private static final long FIRST_REPEAT_MICROS = 700_000;
  private static final int PROBE_IP_BYTES = 37;
  private static final int FIRST_PORT = 1024;
  private static final int PORT_COUNT = 65_536 - FIRST_PORT;

  /** Coprime to {@link #PORT_COUNT} and near its golden section: no repeats, and even gaps. */
  private static final int PORT_STRIDE = 39_871;

  private final PacedTransport transport;
  private final List<SocketPunch> socketPunches = new ArrayList<>();
  private final List<PortSearch> portSearches = new ArrayList<>();
  private long budgetEndMicros;
  private int socketBudget;
  private int probeBudget;
  private boolean isTickScheduled;

  private static final class SocketPunch {
    final PacedConnection connection;
    final InetSocketAddress target;
    final List<Network.Socket> sockets = new ArrayList<>();
    final long endMicros;
    long nextSendMicros;
    long intervalMicros = FIRST_REPEAT_MICROS;

    SocketPunch(PacedConnection connection, InetSocketAddress target, long endMicros) {
      this.connection = connection;
      this.target = target;
      this.endMicros = endMicros;
    }
  }

  private static final class PortSearch {
    final PacedConnection connection;
    final InetAddress target;
    final long endMicros;
    int portIndex;
    int probeCount;

    PortSearch(PacedConnection connection, InetAddress target, long endMicros, int portIndex) {
      this.connection = connection;
      this.target = target;
      this.endMicros = endMicros;
      this.portIndex = portIndex;
    }
  }

  BirthdayPuncher(PacedTransport transport) {
    this.transport = transport;
  }

  void openSockets(PacedConnection connection, InetSocketAddress conePeer) {
    if (needsPunch(connection) && socketPunches.stream().noneMatch(punch -> punch.connection.equals(connection))) {
      socketPunches.add(new SocketPunch(connection, conePeer, getEndMicros()));
      connection.paths.allowPrompts();
      scheduleTick(0);
    }
  }

  void probePorts(PacedConnection connection, InetAddress symmetricPeer) {
    if (needsPunch(connection) && portSearches.stream().noneMatch(search -> search.connection.equals(connection))) {
      int portIndex = (int) ((transport.security.generateRandomLong() >>> 1) % PORT_COUNT);
      portSearches.add(new PortSearch(connection, symmetricPeer, getEndMicros(), portIndex));
      connection.paths.allowPrompts();
      scheduleTick(0);
    }
  }

  private long getEndMicros() {
    return transport.network.getTimeMicros() + PUNCH_DURATION_MICROS;
  }

  private static boolean needsPunch(PacedConnection connection) {
    return connection.isEstablished() && connection.getPath().kind() != Candidate.Kind.DIRECT;
  }

  private void scheduleTick(long delayMicros) {
    if (!isTickScheduled) {
      isTickScheduled = true;
      transport.network.scheduleTask(delayMicros, this::runTick);
    }
  }

  private void runTick() {
    isTickScheduled = false;
    long nowMicros = transport.network.getTimeMicros();
    if (nowMicros >= budgetEndMicros) {
      budgetEndMicros = nowMicros + BUDGET_PERIOD_MICROS;
      socketBudget = SOCKET_BUDGET;
      probeBudget = PROBE_BUDGET;
    }
    socketPunches.removeIf(punch -> !advancePunch(punch, nowMicros));
    portSearches.removeIf(search -> !needsPunch(search.connection) || nowMicros >= search.endMicros || search.probeCount >= MAX_PROBE_COUNT);
    // On a saturated uplink the probes take a quarter of the rate.
    long rateLimit = transport.uplink.getRateLimit();
    long probeCount = rateLimit == 0 ? PROBES_PER_TICK : Math.min(PROBES_PER_TICK, 1 + rateLimit * TICK_MICROS / 1_000_000 / (4 * PROBE_IP_BYTES));
    for (; probeCount > 0 && probeBudget > 0 && !portSearches.isEmpty(); probeCount--) {
      PortSearch search = portSearches.get(probeBudget-- % portSearches.size());
      search.portIndex = (search.portIndex + PORT_STRIDE) % PORT_COUNT;
      if (search.probeCount++ < MAX_PROBE_COUNT) {
        sendPunch(search.connection, transport.network.getMainSocket(), new InetSocketAddress(search.target, FIRST_PORT + search.portIndex));
      }
    }
    if (!socketPunches.isEmpty() || !portSearches.isEmpty()) {
      scheduleTick(TICK_MICROS);
    }
  }

  /** Returns false once the punch has ended. The sockets that the peer has reached stay open. */
  private boolean advancePunch(SocketPunch punch, long nowMicros) {
    PacedConnection connection = punch.connection;
    if (!needsPunch(connection) || nowMicros >= punch.endMicros) {
      for (Network.Socket socket : punch.sockets) {
        if (connection.isEstablished() && connection.paths.usesSocket(socket)) {
          connection.adoptSocket(socket);
        } else {
          socket.close();
        }
      }
      return false;
    }
    if (punch.sockets.isEmpty() && socketBudget >= SOCKET_COUNT) {
      socketBudget -= SOCKET_COUNT;
      for (Network.Socket socket; punch.sockets.size() < SOCKET_COUNT && (socket = transport.network.openUdpSocket()) != null; ) {
        punch.sockets.add(socket);
      }
    }
    // A repeat passes the cone NAT if a probe of its port was lost or came before the mapping.
    if (!punch.sockets.isEmpty() && nowMicros >= punch.nextSendMicros) {
      punch.sockets.forEach(socket -> sendPunch(connection, socket, punch.target));
      punch.nextSendMicros = nowMicros + punch.intervalMicros;
      punch.intervalMicros *= 2;
    }
    return true;
  }

  private void sendPunch(PacedConnection connection, Network.Socket socket, InetSocketAddress target) {
    transport.sendPacket(new PunchPacket(ConnectionIds.toPeerId(connection.localId)), socket, target);
  }
}
