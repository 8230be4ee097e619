package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.link.Backoff;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.MappingState;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Measures how long the present NAT keeps an idle mapping, and tells the budget. Until a mapping
 * has been seen to expire, the budget assumes the longest usual lifetime.
 */
final class MappingLifetime {
  /** Just above the timeouts of Linux and of most routers, and then those of RFC 4787. */
  private static final int[] IDLE_MILLIS = {31_000, 61_000, 121_000};

  private static final Backoff BACKOFF = new Backoff(5000, 600_000);

  private final LocalMember self;
  private final PathSelector paths;
  private final MappingBudget budget;
  private List<InetAddress> mappedHosts = List.of();
  private int stepIndex;
  private int failureCount;
  private boolean isTesting;
  private long nextTestMillis;

  MappingLifetime(LocalMember self, PathSelector paths, MappingBudget budget) {
    this.self = self;
    this.paths = paths;
    this.budget = budget;
  }

  /** Starts the test that is due, with the relay of one of {@code relayedLinks} as its server. */
  void advanceMeasurement(Collection<Session> relayedLinks) {
    List<InetAddress> hosts = paths.getMappedHosts();
    if (!hosts.containsAll(mappedHosts) || !mappedHosts.containsAll(hosts)) {
      mappedHosts = hosts;
      stepIndex = 0;
      budget.forgetMeasurements();
    }
    if (isTesting || stepIndex == IDLE_MILLIS.length || self.getTimeMillis() < nextTestMillis) {
      return;
    }
    List<InetSocketAddress> servers = new ArrayList<>();
    for (Session link : relayedLinks) {
      Candidate path = link.getConnection().getPath();
      if (path.kind() == Candidate.Kind.RELAY && PathSelector.isIpv4(path.address())) {
        servers.add(path.address());
      }
    }
    InetSocketAddress server = self.pickRandom(servers);
    if (server != null) {
      isTesting = true;
      long startMillis = budget.getTimeMillis();
      List<InetAddress> testedHosts = mappedHosts;
      self.getTransport()
          .testMapping(
              server,
              IDLE_MILLIS[stepIndex],
              state ->
                  onResult(
                      testedHosts.equals(mappedHosts) ? state : MappingState.UNKNOWN,
                      budget.getTimeMillis() - startMillis));
    }
  }

  /** {@code elapsedMillis} includes a suspension, in which the mapping has aged too. */
  private void onResult(MappingState state, long elapsedMillis) {
    isTesting = false;
    if (state == MappingState.PRESENT) {
      stepIndex++;
    } else if (state == MappingState.ABSENT && elapsedMillis < 2L * IDLE_MILLIS[stepIndex]) {
      stepIndex = IDLE_MILLIS.length;
      budget.setLifetimeMillis(elapsedMillis);
    } else {
      nextTestMillis =
          self.getTimeMillis() + BACKOFF.getDelayMillis(++failureCount, self.getRandom());
    }
  }
}
