package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.decodePayloads;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The device stream's order of messages whose predecessors a floor of {@code since} hides. */
class FloorOrderTest {
  private final DeviceIdentity identity = Authority.fromSeed(1).enrollDevice(DeviceClass.PHONE);
  private TestDeployment deployment;
  private LogFixture author;

  @BeforeEach
  void enrollDevice(@TempDir Path directory) throws IOException {
    deployment = new TestDeployment(directory);
    deployment.createBuilder("device");
    author = new LogFixture(deployment.getDataDirectory("device"), identity);
  }

  @AfterEach
  void closeDeployment() {
    deployment.close();
  }

  @Test
  void holdsMessageForDependencyOfExcludedPredecessor() throws Exception {
    author.signWithFrontier("jobs", 1);
    author.signWithFrontier("chat", 2);
    author.signWithFrontier("chat", 3);
    author.storeExcludedFloor("chat", 0);
    author.storeLastRange("chat");
    assertThat(readDeviceStream()).isEmpty();

    author.storeMessages("jobs");
    assertThat(readDeviceStream()).containsExactly("1", "3");
  }

  @Test
  void ordersMessagesAboveTwoFloorsAgainstTheirTimestamps() throws Exception {
    author.signWithFrontier("chat", 1);
    author.signWithFrontier("chat", 900);
    author.signWithFrontier("jobs", 2);
    author.signWithFrontier("jobs", 3);
    for (String channel : List.of("chat", "jobs")) {
      author.storeExcludedFloor(channel, 0);
      author.storeLastRange(channel);
    }
    assertThat(readDeviceStream()).containsExactly("900", "3");
  }

  @Test
  void ordersMessagesOfAnEarlierReleaseAboveTwoFloorsAgainstTheirTimestamps() throws Exception {
    // A holder excludes only what it had before since, so that must be later than its start.
    long sinceMillis = System.currentTimeMillis() + 3_600_000;
    NodeBuilder holderBuilder =
        deployment.createBuilder("source").setReachability(Reachability.PUBLIC);
    author = new LogFixture(deployment.getDataDirectory("source"), identity);
    author.signMessages("chat", 1);
    author.signWithoutDependencies("chat", sinceMillis + 900);
    author.signMessages("jobs", 2);
    author.signWithoutDependencies("jobs", sinceMillis + 3);
    author.storeMessages("chat", "jobs");
    BalticNode holder = deployment.startNode(holderBuilder.addChannel("chat").addChannel("jobs"));
    NodeBuilder builder =
        deployment
            .createBuilder("device")
            .addContact(awaitResult(holder.getStatus()).addresses().get(0));
    for (String channel : List.of("chat", "jobs")) {
      builder.addChannel(channel, ChannelOptions.DEFAULT.withSince(sinceMillis));
    }

    Subscription subscription = deployment.startNode(builder).subscribeAll(Cursor.START);
    List<Long> timestamps = new ArrayList<>();
    while (timestamps.size() < 2) {
      awaitResult(subscription.readNext()).stream()
          .map(Message::timestampMillis)
          .filter(timestamp -> timestamp > sinceMillis)
          .forEach(timestamps::add);
    }

    assertThat(timestamps).containsExactly(sinceMillis + 900, sinceMillis + 3);
  }

  /** The two cases differ only in the excluded messages, which no stream may wait for. */
  @ParameterizedTest
  @CsvSource({"chat, 900, jobs, 3", "jobs, 3, chat, 900"})
  void ordersMessagesOfAnEarlierReleaseAboveStoredFloorsByTheirTimestamps(
      String firstChannel, long firstTimestamp, String secondChannel, long secondTimestamp)
      throws Exception {
    author.signMessages(firstChannel, 1);
    author.signWithoutDependencies(firstChannel, firstTimestamp);
    author.signMessages(secondChannel, 1);
    author.signWithoutDependencies(secondChannel, secondTimestamp);
    for (String channel : List.of("chat", "jobs")) {
      author.storeExcludedFloor(channel, 0);
      author.storeLastRange(channel);
      assertThat(author.getRanges(channel).get(1).range().posts().get(0).header().dependencies())
          .isEmpty();
    }

    assertThat(readDeviceStream()).containsExactly("3", "900");
  }

  @Test
  void holdsMessageForForkWithSequenceNumberBelowFloor() throws Exception {
    author.signWithFrontier("jobs", 1);
    author.signWithFrontier("jobs", 2);
    author.storeExcludedFloor("jobs", 1);
    LogFixture restored = new LogFixture(deployment.getDataDirectory("device"), identity);
    restored.signWithFrontier("jobs", 3);
    restored.signWithFrontier("chat", 4);
    restored.storeMessages("chat");
    assertThat(readDeviceStream()).isEmpty();

    restored.storeMessages("jobs");
    assertThat(readDeviceStream()).containsExactly("3", "4");
  }

  @Test
  void deliversMessageWhoseDependencyIsExcluded() throws Exception {
    author.signWithFrontier("jobs", 1);
    author.signWithFrontier("chat", 2);
    author.storeExcludedFloor("jobs", 0);
    author.storeMessages("chat");
    assertThat(readDeviceStream()).containsExactly("2");
  }

  @Test
  void deliversMessageAboveFloorWhileAnotherChannelIsIncomplete() throws Exception {
    author.signWithFrontier("chat", 1);
    author.signWithFrontier("chat", 2);
    author.storeExcludedFloor("chat", 0);
    author.storeLastRange("chat");
    author.markIncomplete("jobs");
    assertThat(readDeviceStream()).containsExactly("2");
  }

  private List<String> readDeviceStream() throws IOException {
    List<Message> messages = new ArrayList<>();
    NodeBuilder builder = deployment.createBuilder("device").setOffline(true);
    try (BalticNode node = deployment.startNode(builder.addChannel("jobs").addChannel("chat"));
        Subscription subscription = node.subscribeAll(Cursor.START)) {
      boolean hasMore = true;
      while (hasMore) {
        hasMore = messages.addAll(awaitResult(subscription.readAvailable()));
      }
    }
    return decodePayloads(messages);
  }
}
