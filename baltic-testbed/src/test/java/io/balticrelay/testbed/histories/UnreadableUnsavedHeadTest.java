package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.Cursor;
import io.balticrelay.node.Subscription;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A post follows an unsaved one in another channel, also while that log cannot be read. */
final class UnreadableUnsavedHeadTest extends PrivateChannelFixture {
  @Test
  void postFollowsAnUnsavedPostThatIsUnreadableAfterARestart() throws IOException {
    for (Device device : List.of(member, newcomer)) {
      world.awaitResult(device.getNode().followChannel("crew"));
      world.awaitResult(device.getNode().followChannel("news"));
    }
    newcomer.closeProcess();
    creator.closeProcess();
    world.devices.get(5).closeProcess();
    world.runFor(SETTLE_MILLIS);
    // With two peers, the post is signed and stays in the outbox.
    storeText("crew", "first");
    // The kill precedes the maintenance that stores the order of the posts.
    world.runFor(100);
    member.killProcess();
    member.startProcess(true);
    world.runFor(100);
    member.hasDiskFault = true;
    member.isUnreadable = path -> path.toString().endsWith(".segment");
    storeText("news", "second");
    member.isUnreadable = path -> false;
    world.devices.forEach(Device::bringOnline);
    world.runFor(SETTLE_MILLIS);

    assertThat(member.getVirtualNode().readLastPost("news").header().dependencies()).hasSize(1);
    try (Subscription stream = newcomer.getNode().subscribeAll(Cursor.START)) {
      assertThat(decodeTexts(world.awaitResult(stream.readAvailable())))
          .containsExactly("first", "second");
    }
  }

  private void storeText(String name, String text) {
    world.awaitResult(
        member.getNode().postMessage(name, text.getBytes(StandardCharsets.UTF_8)).stored());
  }
}
