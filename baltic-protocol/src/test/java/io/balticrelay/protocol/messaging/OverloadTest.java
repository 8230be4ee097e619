package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.broadcast.GraftFrame;
import io.balticrelay.protocol.port.UplinkStatus;
import io.balticrelay.protocol.reconciliation.FeedSpan;
import io.balticrelay.protocol.reconciliation.RequestFrame;
import io.balticrelay.protocol.reconciliation.ResponseFrame;
import io.balticrelay.protocol.replication.Acknowledgement;
import io.balticrelay.protocol.replication.ReplicateRequest;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The root of eight fully linked laptops, when it cannot serve all its children. */
class OverloadTest {
  private final FakeFleet fleet = new FakeFleet(1);
  private final List<FakeDevice> children = fleet.addMesh(8);
  private final FakeDevice root =
      Collections.max(children, Comparator.comparing(d -> d.getStatus().eagerPeers().size()));

  @BeforeEach
  void removeRootFromChildren() {
    children.remove(root);
  }

  /** Posts 100 kB/s. */
  private void postBurst(FakeDevice author, int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis += 10) {
      author.service.postMessage(FakeFleet.CHANNEL, fleet.createPost(780), failure -> {});
      fleet.advanceTime(10);
    }
  }

  /** Returns the root's link to a child that it has shed, after the channel has gone quiet. */
  private FakeLink shedChild() {
    root.uplinkStatus = new UplinkStatus(200_000, 0, 0);
    postBurst(root, 1_000);
    fleet.advanceTime(5_000);
    return root.links.stream()
        .filter(link -> !root.getStatus().eagerPeers().contains(link.target.id))
        .findFirst()
        .orElseThrow();
  }

  private long countBulkRefusals(FakeLink link) {
    FeedSpan span = new FeedSpan(root.getLog().getHeads().get(0), 1, 100);
    link.sentFrames.clear();
    for (long requestId = 1_000; requestId < 1_004; requestId++) {
      link.reverse.sendFrame(
          new RequestFrame(
              FakeFleet.CHANNEL, requestId, true, false, false, 100_000, 0, List.of(span)));
    }
    fleet.advanceTime(200);
    return link.getSentFrames(ResponseFrame.class).stream()
        .filter(response -> response.retryMillis() > 0)
        .count();
  }

  @Test
  void limitsTheBulkRequestsOfShedChildrenUntilTheOverloadExpires() {
    FakeLink link = shedChild();

    assertThat(countBulkRefusals(link)).isEqualTo(3);
    fleet.advanceTime(10_000);
    assertThat(countBulkRefusals(link)).isZero();
  }

  @Test
  void refusesGraftsWhileAnOverloadedChannelIsStalled() {
    FakeLink link = shedChild();

    link.reverse.sendFrame(new GraftFrame(FakeFleet.CHANNEL, 0, null));
    fleet.advanceTime(100);

    assertThat(root.getStatus().eagerPeers()).doesNotContain(link.target.id);
  }

  @Test
  void childrenLeaveAnUplinkThatIsSlowForSingleMessages() {
    root.uplinkStatus = new UplinkStatus(20_000, 0, 0);

    postBurst(children.get(0), 10);
    fleet.advanceTime(3_000);

    assertThat(root.getStatus().eagerPeers()).hasSizeLessThan(3);
    assertThat(root.getCounter("children_shed")).isZero();
  }

  @Test
  void lateBatchesShareOneRequestToTheOtherPeers() {
    FakeDevice author = children.get(0);
    for (FakeLink link : author.links) {
      link.reverse.filter = frame -> frame instanceof Acknowledgement ? null : frame;
    }

    postBurst(author, 900);

    assertThat(author.links)
        .filteredOn(link -> link.getSentFrames(ReplicateRequest.class).size() <= 10)
        .hasSize(4);
  }
}
