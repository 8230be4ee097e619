package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.FakeSignatures;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.retention.RetentionPolicy;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a device that was stopped may prune. */
class PruningScheduleTest extends RetentionFleet {
  @BeforeEach
  void stopAuthor() {
    setRetention(1, 7);
    postMessages(3);
    author.disconnect();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsNoSharedStepAfterRestartsOrSuspensionsOfItsWitnesses(boolean areRestarted) {
    laptops.subList(1, 4).forEach(witness -> witness.wallClockOffsetMillis = 400 * DAY_MILLIS);
    fleet.advanceTime(2_000);
    for (int count = 0; count < 2 && !areRestarted; count++) {
      for (int index = 1; index < laptops.size(); index++) {
        laptops.get(index).wallClockOffsetMillis += 20_000L * index;
      }
      fleet.advanceTime(2_000);
    }
    for (FakeDevice witness : areRestarted ? laptops.subList(1, 4) : List.<FakeDevice>of()) {
      witness.restartProcess();
      witness.service.followChannel(CHANNEL);
    }
    author.wallClockOffsetMillis = laptops.get(1).wallClockOffsetMillis;

    restartAuthor();
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(20_000);

    assertThat(author.getLog().getMessageCount()).isEqualTo(3);
  }

  @Test
  void prunesSoonAfterLateFirstLink() {
    fleet.addDowntime(10 * DAY_MILLIS);
    author.bootId++;
    laptops.forEach(FakeDevice::restartProcess);
    laptops.forEach(laptop -> laptop.service.followChannel(CHANNEL));
    fleet.advanceTime(100_000);
    assertThat(author.getLog().getMessageCount()).isEqualTo(3);

    fleet.linkToAll(author, laptops);
    fleet.advanceTime(20_000);

    assertThat(author.getLog().getMessageCount()).isZero();
  }

  @Test
  void waitsForStatementsOfSlowPeerThatHasEndedRetention() {
    FakeDevice peer = laptops.get(1);
    peer.service.applyRetention(
        CHANNEL,
        new RetentionPolicy(2, 0)
            .signStatement(
                CHANNEL,
                subject -> FakeSignatures.signAsAuthority(Statement.SIGNATURE_KIND, subject)));
    fleet.scheduler.skipTime(8 * DAY_MILLIS);
    fleet.advanceTime(11_000);

    fleet.linkDevices(author, peer);
    author.links.forEach(link -> link.delayMillis = 5_000);
    fleet.advanceTime(120_000);

    assertThat(author.getLog().getMessageCount()).isEqualTo(3);
  }

  private void restartAuthor() {
    author.restartProcess();
    author.service.followChannel(CHANNEL);
  }
}
