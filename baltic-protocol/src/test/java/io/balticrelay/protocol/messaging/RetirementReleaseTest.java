package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.Post;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Readers hold an author's later posts until it releases a lost one. */
class RetirementReleaseTest {
  private static final ChannelId CHAT = FakeFleet.CHANNEL;
  private static final ChannelId JOBS = ChannelId.fromName("jobs");

  private final FakeFleet fleet = new FakeFleet(1);
  private final FakeDevice author = fleet.addDevice(DeviceClass.PHONE);
  private final List<FakeDevice> holders = fleet.addMesh(3);

  @Test
  void retirementWaitsForReleaseOfOwnLostPost() {
    holders.forEach(holder -> holder.service.followChannel(JOBS));
    connectAuthor();
    author.links.forEach(
        link ->
            link.filter =
                frame ->
                    frame instanceof ChannelFrame sent && sent.channel().equals(JOBS)
                        ? null
                        : frame);
    author.service.postMessage(JOBS, fleet.createPost(10), failure -> {});
    Post successor = fleet.createPost(10);
    author.service.postMessage(CHAT, successor, failure -> {});
    fleet.advanceTime(500);
    FakeLog log = author.getLog();
    Dependency lost = log.readPost(log.findOwnPost(successor.id())).header().dependencies().get(0);
    author.restartWithEmptyDisk();
    connectAuthor();

    author.service.startRetirement();
    for (int seconds = 0;
        seconds < 120 && !author.service.listUnconfirmedLogs().isEmpty();
        seconds++) {
      fleet.advanceTime(1_000);
    }

    assertThat(author.service.listUnconfirmedLogs()).isEmpty();
    assertThat(holders).allMatch(holder -> holder.service.findRelease(author.id, lost) >= 0);
  }

  private void connectAuthor() {
    author.service.followChannel(CHAT);
    author.service.followChannel(JOBS);
    fleet.linkToAll(author, holders);
    fleet.advanceTime(5_000);
  }
}
