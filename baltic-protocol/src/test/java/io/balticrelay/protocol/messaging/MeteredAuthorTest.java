package io.balticrelay.protocol.messaging;

import static io.balticrelay.protocol.messaging.FakeFleet.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.identity.DeviceClass;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A metered author leaves the backlog of its own feed to unmetered holders. */
class MeteredAuthorTest {
  private final FakeFleet fleet = new FakeFleet(1);
  private final FakeDevice author = fleet.addFollower(DeviceClass.PHONE);
  private final FakeDevice reader = fleet.addFollower(DeviceClass.PHONE);
  private final List<FakeDevice> holders = fleet.addMesh(3);

  @Test
  void servesNoBacklogToAnEagerPeer() {
    fleet.linkToAll(author, holders);
    fleet.advanceTime(20_000);
    for (int index = 0; index < 100; index++) {
      author.service.postMessage(CHANNEL, fleet.createPost(60_000), failure -> {});
      fleet.advanceTime(200);
    }
    fleet.advanceTime(5_000);
    author.service.setMetered(true);
    reader.service.setPriority(CHANNEL, FetchPriority.PAUSED);
    fleet.linkDevices(reader, author);
    fleet.advanceTime(10_000);
    long earlierBytes = author.getCounter("served_bytes");

    reader.hasUnlinkedCarrier = true;
    reader.service.setPriority(CHANNEL, FetchPriority.NORMAL);
    fleet.advanceTime(3_000);
    fleet.linkToAll(reader, holders);
    fleet.advanceTime(20_000);

    assertThat(reader.getLog().getMessageCount()).isEqualTo(100);
    assertThat(author.getCounter("served_bytes") - earlierBytes).isLessThan(250_000);
  }
}
