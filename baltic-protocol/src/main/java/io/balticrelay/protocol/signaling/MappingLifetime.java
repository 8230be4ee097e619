package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.link.Backoff;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.MappingState;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Measures how long the present NAT keeps an idle mapping, and tells the budget. Until a mapping
 * has been seen to expire, the budget assumes the longest usual lifetime.
 */
final class MappingLifetime {
  /** Just above the timeouts of Linux and of most routers, and then those of RFC 4787. */
  private static final int[] IDLE_MILLIS = {31_000, 61_000, 121_000};

  private static final Backoff BACKOFF = new Backoff(5000, 600_000);

  /** A test lasts half a minute, and fails if its server leaves or is overloaded meanwhile. */
  private static final int MAX_SERVER_COUNT = 3;

  private final LocalMember self;
  private final SessionTable sessions;
  private final PathSelector paths;
  private final MappingBudget budget;

  /** The servers of the present step's running tests. Each step has its own set. */
  private Set<InetSocketAddress> servers = new HashSet<>();

  private List<InetAddress> mappedHosts = List.of();
  private int stepIndex;
  private int failureCount;
  private long nextTestMillis;

  MappingLifetime(
      LocalMember self, SessionTable sessions, PathSelector paths, MappingBudget budget) {
    this.self = self;
    this.sessions = sessions;
    this.paths = paths;
    this.budget = budget;
  }

  /** Starts the tests that are due, with relays and public peers as their servers. */
  void advanceMeasurement() {
    List<InetAddress> hosts = paths.getMappedHosts();
    if (!hosts.containsAll(mappedHosts) || !mappedHosts.containsAll(hosts)) {
      mappedHosts = hosts;
      startStep(0);
      budget.resetMeasurements();
    }
    if (stepIndex == IDLE_MILLIS.length || self.getTimeMillis() < nextTestMillis) {
      return;
    }
    for (Session session : sessions.getAll()) {
      Candidate path = session.getConnection().getPath();
      if (servers.size() < MAX_SERVER_COUNT
          && (path.kind() == Candidate.Kind.RELAY
              || (PathSelector.isPublicSession(session) && !path.isTcp() && !session.isOnLan()))
          && PathSelector.isIpv4(path.address())
          && servers.add(path.address())) {
        startTest(path.address());
      }
    }
  }

  private void startStep(int index) {
    stepIndex = index;
    servers = new HashSet<>();
  }

  @SuppressWarnings("ReferenceEquality")
  private void startTest(InetSocketAddress server) {
    long startMillis = budget.getTimeMillis();
    Set<InetSocketAddress> stepServers = servers;
    self.getTransport()
        .testMapping(
            server,
            IDLE_MILLIS[stepIndex],
            state -> {
              if (stepServers == servers) {
                servers.remove(server);
                onResult(state, budget.getTimeMillis() - startMillis);
              }
            });
  }

  /** {@code elapsedMillis} includes a suspension, in which the mapping has aged too. */
  private void onResult(MappingState state, long elapsedMillis) {
    if (state == MappingState.PRESENT) {
      startStep(stepIndex + 1);
    } else if (state == MappingState.ABSENT && elapsedMillis < 2L * IDLE_MILLIS[stepIndex]) {
      startStep(IDLE_MILLIS.length);
      budget.setLifetimeMillis(elapsedMillis);
    } else {
      nextTestMillis =
          self.getTimeMillis() + BACKOFF.getDelayMillis(++failureCount, self.getRandom());
    }
  }
}
