package io.balticrelay.testbed.simulator.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class RandomFaultRunTest {
  static LongStream listFirstSeeds() {
    return LongStream.rangeClosed(1, 20);
  }

  @ParameterizedTest
  @MethodSource("listFirstSeeds")
  void keepsThePromisesUnderRandomFaults(long seed) {
    assertThat(new RandomFaultRun(seed).findProblems()).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listFirstSeeds")
  void keepsThePromisesWithAFaultyMember(long seed) {
    assertThat(new RandomFaultRun(seed, FaultSet.EXTENDED).findProblems()).isEmpty();
  }

  @ParameterizedTest(name = "seed {0}: {1}")
  @CsvSource({
    "207, an author whose log had lost its own messages forked its feed",
    "1108, an author whose log had lost an unsaved post delivered it twice",
    "17234, an author forked after damage soon after a restart",
    "42985, a forked author changed branches after damage",
    "51751, an author that restarted after damage forgot the loss and forked",
    "127181, a replica forgot at a kill that it carried the channel",
    "33440, injected damage and an emptied disk destroyed both copies of a history",
    "39075, an offline contact kept relaying",
    "24611, a route in pieces of under 30 s did not postpone the catch-up deadline",
    "2173, a holder that was reachable for 2 s did not postpone the catch-up deadline",
    "128641, a holder that returned just before the session counted before its first link",
    "59325, a link that a rebind broke counted as working during its congested lease",
    "459, the simulated window of a relayed link stayed at its minimum",
    "124502, a link that survived a rebind until a kill counted as half done",
    "124160, 27 members behind symmetric NATs caught up too slowly through one contact",
    "314313, an announced message that no log had kept caughtUp false for 5 minutes",
    "321660, an announced own message that no log had blocked posting for 5 minutes",
    "33, a symmetric NAT with one contact was never detected and punched for ever",
    "597, a member with only relayed links found no holders",
    "672, a member with only relayed links advertised its old address after a rebind",
    "788, a member with only relayed links never reached its channel"
  })
  void passesTheSeedsThatOnceFailed(long seed, String formerFailure) {
    assertThat(new RandomFaultRun(seed).findProblems()).as(formerFailure).isEmpty();
  }

  @ParameterizedTest(name = "seed {0}: {1}")
  @CsvSource({
    "24, the device stream took another branch for a predecessor and broke a false cycle",
    "51, a relayed link across a partial partition counted as half done",
    "168, a link that carried frames after a rebind counted as half done",
    "811086, after a failed write no refusal counted, so one peer got every request",
    "338, the faulty member counted as a possible holder",
    "499, a member with a damaged log counted as complete",
    "641, a faulty member's offers kept caughtUp false each time that its link closed",
    "960, a damaged post that was signed again was delivered twice",
    "1432, optional links used up the punches while no relay was online",
    "2065, only a root that a partial partition had cut off from the contacts probed them",
    "4019, optional punches had used the mappings of an isolated member's peers",
    "9043557, a link that a rebind broke counted as working after a change of its channels",
    "9043803, both sides refused their only common broker for 60 s after a forged beacon",
    "61200075, a retained false head kept caughtUp false after its source had left",
    "124160, saved messages were missing at the deadline behind one slow relay",
    "3006587, a link was half done for 36 s",
    "4837, only a faulty root probed the contacts",
    "503991, injected damage left the only copy of a history on the faulty member"
  })
  void passesTheExtendedSeedsThatOnceFailed(long seed, String formerFailure) {
    assertThat(new RandomFaultRun(seed, FaultSet.EXTENDED).findProblems())
        .as(formerFailure)
        .isEmpty();
  }
}
