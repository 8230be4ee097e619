package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.Cursor;
import io.balticrelay.node.Message;
import io.balticrelay.node.Subscription;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The device stream marks the private posts that it has passed while it could not read them. */
final class LateAdditionOrderTest extends PrivateChannelFixture {
  private static final String OPEN_CHANNEL = "open";

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false"})
  void overtakenPostsAreBackfillAfterAnAddition(boolean wasMember, boolean isKilled)
      throws IOException {
    addMember(newcomer);
    followChannel(newcomer);
    followChannel(member);
    if (wasMember) {
      addMember(member);
      world.awaitResult(creator.getNode().removeChannelMember(channel, member.id));
    }
    world.awaitResult(member.getNode().followChannel(OPEN_CHANNEL));
    world.awaitResult(creator.getNode().followChannel(OPEN_CHANNEL));
    saveText(creator, "private-1");
    saveOpenText("open-1");
    saveText(creator, "private-2");
    saveOpenText("open-2");
    saveText(creator, "private-3");
    assertThat(readMarkedTexts()).containsExactly("open-1", "open-2");
    if (isKilled) {
      member.killProcess();
      member.bringOnline();
    }

    addMember(member);
    saveText(creator, "private-4");

    List<String> expectedTexts =
        List.of(
            "open-1",
            "open-2",
            "backfill private-1",
            "backfill private-2",
            "private-3",
            "private-4");
    assertThat(readMarkedTexts()).isEqualTo(expectedTexts);
    member.killProcess();
    member.bringOnline();
    assertThat(readMarkedTexts()).isEqualTo(expectedTexts);
  }

  private void saveOpenText(String text) {
    world.awaitResult(
        creator.getNode().postMessage(OPEN_CHANNEL, text.getBytes(StandardCharsets.UTF_8)).saved());
    world.runFor(SETTLE_MILLIS);
  }

  private List<String> readMarkedTexts() {
    List<String> texts = new ArrayList<>();
    try (Subscription stream = member.getNode().subscribeAll(Cursor.START)) {
      for (List<Message> batch = world.awaitResult(stream.readAvailable());
          !batch.isEmpty();
          batch = world.awaitResult(stream.readAvailable())) {
        for (Message message : batch) {
          texts.add(
              (message.isBackfill() ? "backfill " : "") + decodeTexts(List.of(message)).get(0));
        }
      }
    }
    return texts;
  }
}
