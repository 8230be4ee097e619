package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.retention.FloorRequest;
import io.balticrelay.protocol.retention.FloorResponse;
import org.junit.jupiter.api.Test;

class FloorServerTest extends RetentionFleet {
  @Test
  void answersTheLatestRequestThatArrivesDuringTheReadsForAnother() {
    postMessages(3);
    FakeDevice holder = laptops.get(1);
    holder.findLink(author).sentFrames.clear();

    for (long id = 1_001; id <= 1_003; id++) {
      holder.service.onFrame(
          holder.findLink(author),
          new FloorRequest(CHANNEL, id, 0, 0, 0, false, holder.getLog().getHeads()));
    }
    fleet.advanceTime(1_000);

    assertThat(holder.findLink(author).sentFrames)
        .filteredOn(FloorResponse.class::isInstance)
        .extracting(frame -> ((FloorResponse) frame).id())
        .containsExactly(1_001L, 1_003L);
  }
}
