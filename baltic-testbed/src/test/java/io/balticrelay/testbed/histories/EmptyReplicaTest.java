package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.ChannelProgress;
import io.balticrelay.protocol.channel.FetchPriority;
import org.junit.jupiter.api.Test;

/** A private channel without messages, whose replicas hold only its statements. */
final class EmptyReplicaTest extends PrivateChannelFixture {
  private static final int POLL_INTERVAL_MILLIS = 250;
  private static final int DURATION_MILLIS = 300_000;

  @Test
  void soleFollowerWithSinceStaysCurrent() {
    creator.application.followChannel(
        new ModelChannel(channel, creator), FetchPriority.NORMAL, world.getTimeMillis());
    addMember(member);
    world.runFor(DURATION_MILLIS);

    for (int millis = 0; millis < DURATION_MILLIS; millis += POLL_INTERVAL_MILLIS) {
      ChannelProgress progress =
          world.awaitResult(creator.getNode().getStatus()).channels().get(channel);
      assertThat(progress.isCaughtUp()).as("isCaughtUp after %d ms", millis).isTrue();
      world.runFor(POLL_INTERVAL_MILLIS);
    }
  }
}
