package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.link.Backoff;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.MappingState;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Measures how long the present NAT keeps an idle mapping, and tells the budget. Until a mapping
 * has been seen to expire, the budget assumes the longest usual lifetime.
 */
final class MappingLifetime {
  /** Just above the timeouts of Linux and of most routers, and then those of RFC 4787. */
  private static final int[] IDLE_MILLIS = {31_000, 61_000, 121_000};

  /** A test lasts half a minute, and fails if its server leaves or is overloaded meanwhile. */
  private static final int FIRST_SERVER_COUNT = 3;

  /**
   * An interruption fails all tests that end during it. Further ones therefore start while the
   * first are running, at first at the initial delay.
   */
  private static final Backoff BACKOFF = new Backoff(8000, 600_000);

  private static final int UNDELAYED_ROUND_COUNT = 4;

  /** The tests of one idle time. Each round after the first has one test. */
  private static final class Step {
    final int index;
    final Set<InetSocketAddress> roundServers = new HashSet<>();
    int roundCount;
    long nextRoundMillis = Long.MAX_VALUE;

    Step(int index) {
      this.index = index;
    }
  }

  private final LocalMember self;
  private final SessionTable sessions;
  private final MappingBudget budget;
  private Step step = new Step(0);

  MappingLifetime(LocalMember self, SessionTable sessions, MappingBudget budget) {
    this.self = self;
    this.sessions = sessions;
    this.budget = budget;
  }

  /** Discards the running tests, because the device is behind another NAT. */
  void restartMeasurement() {
    step = new Step(0);
  }

  /** Starts the tests that are due, with relays and public peers as their servers. */
  void advanceMeasurement() {
    if (step.index == IDLE_MILLIS.length) {
      return;
    } else if (self.getTimeMillis() >= step.nextRoundMillis) {
      step.nextRoundMillis = Long.MAX_VALUE;
      step.roundServers.clear();
      step.roundCount++;
    }
    int missingCount = (step.roundCount == 0 ? FIRST_SERVER_COUNT : 1) - step.roundServers.size();
    if (missingCount > 0) {
      self.pickSample(listUntestedServers(), missingCount).forEach(this::startTest);
    }
  }

  private Set<InetSocketAddress> listUntestedServers() {
    Set<InetSocketAddress> servers = new LinkedHashSet<>();
    for (Session session : sessions.getAll()) {
      Candidate path = session.getConnection().getPath();
      if ((path.kind() == Candidate.Kind.RELAY
              || (PathSelector.isPublicSession(session) && !path.isTcp() && !session.isOnLan()))
          && PathSelector.isIpv4(path.address())
          && !step.roundServers.contains(path.address())) {
        servers.add(path.address());
      }
    }
    return servers;
  }

  @SuppressWarnings("ReferenceEquality")
  private void startTest(InetSocketAddress server) {
    if (step.roundServers.isEmpty()) {
      step.nextRoundMillis =
          self.getTimeMillis()
              + BACKOFF.getDelayMillis(step.roundCount - UNDELAYED_ROUND_COUNT, self.getRandom());
    }
    step.roundServers.add(server);
    long startMillis = budget.getTimeMillis();
    Step testedStep = step;
    self.getTransport()
        .testMapping(
            server,
            IDLE_MILLIS[step.index],
            state -> {
              if (testedStep == step) {
                onResult(state, budget.getTimeMillis() - startMillis);
              }
            });
  }

  /** {@code elapsedMillis} includes a suspension, in which the mapping has aged too. */
  private void onResult(MappingState state, long elapsedMillis) {
    int idleMillis = IDLE_MILLIS[step.index];
    if (state == MappingState.PRESENT) {
      step = new Step(step.index + 1);
      // A shorter lifetime is the hint of another NAT.
      if (step.index == IDLE_MILLIS.length
          || budget.getLifetimeMillis() < IDLE_MILLIS[step.index]) {
        budget.setLifetimeMillis(0);
      }
    } else if (state == MappingState.ABSENT && elapsedMillis < 2L * idleMillis) {
      step = new Step(IDLE_MILLIS.length);
      budget.setLifetimeMillis((int) elapsedMillis);
    }
  }
}
