package io.balticrelay.testbed.fleet;

import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * A range of loopback UDP ports that no other run on this machine takes. Nodes bind their ports
 * only while they run, so a free port proves nothing; each run therefore also holds the first TCP
 * port of every block in its range, without listening on it. The system releases those if the run
 * dies.
 */
final class PortReservation implements Closeable {
  private static final int BLOCK_PORT_COUNT = 100;

  /** Ranges are sought below the ephemeral ports of common systems. */
  private static final int MIN_PORT = 10_000;

  private static final int FIRST_EPHEMERAL_PORT = 32_768;
  private static final int MAX_ATTEMPT_COUNT = 200;

  private final int firstPort;
  private final List<Socket> locks = new ArrayList<>();

  private PortReservation(int firstPort) {
    this.firstPort = firstPort;
  }

  /** Reserves {@code portCount} consecutive ports at a position drawn from {@code random}. */
  static PortReservation reservePorts(int portCount, Random random) throws IOException {
    int choiceCount = Math.max(1, (FIRST_EPHEMERAL_PORT - MIN_PORT - portCount) / BLOCK_PORT_COUNT);
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      PortReservation reservation =
          new PortReservation(MIN_PORT + BLOCK_PORT_COUNT * random.nextInt(choiceCount));
      if (reservation.tryAcquirePorts(portCount)) {
        return reservation;
      }
      reservation.close();
    }
    throw new IOException("found no " + portCount + " consecutive free UDP ports");
  }

  private boolean tryAcquirePorts(int portCount) throws IOException {
    int endPort = Math.min(FleetLayout.MAX_PORT + 1, firstPort + portCount);
    try {
      for (int port = firstPort; port < endPort; port++) {
        InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
        if (port % BLOCK_PORT_COUNT == 0) {
          Socket lock = new Socket();
          locks.add(lock);
          lock.bind(address);
        }
        new DatagramSocket(address).close();
      }
      return true;
    } catch (BindException e) {
      return false;
    }
  }

  int getFirstPort() {
    return firstPort;
  }

  @Override
  public void close() throws IOException {
    for (Socket lock : locks) {
      lock.close();
    }
  }
}
