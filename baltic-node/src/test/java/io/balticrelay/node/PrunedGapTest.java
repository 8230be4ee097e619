package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.CHANNEL;
import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.decodePayloads;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.internal.DefaultBalticNode;
import io.balticrelay.node.internal.DefaultNodeBuilder;
import io.balticrelay.node.internal.NodeEngine;
import io.balticrelay.node.internal.execution.NodeEnvironment;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.Hash;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the streams report of messages that peers have pruned. */
class PrunedGapTest {
  private static final String GAP = "gap";

  private TestDeployment deployment;
  private Path dataDirectory;
  private LogFixture author;

  @BeforeEach
  void enrollDevice(@TempDir Path directory) throws IOException {
    deployment = new TestDeployment(directory);
    deployment.createBuilder("device");
    dataDirectory = deployment.getDataDirectory("device");
    author = new LogFixture(dataDirectory);
  }

  @AfterEach
  void closeDeployment() {
    deployment.close();
  }

  @Test
  void reportsPrunedMessagesBeforeLaterOneOfAnotherChannel() throws Exception {
    author.signMessages("jobs", 1);
    author.storeMessages("jobs");
    Cursor cursor;
    try (BalticNode node = startNode()) {
      cursor = awaitResult(node.subscribeAll(Cursor.START).readNext()).get(0).cursor();
    }
    author.signMessages("jobs", 2, 3);
    author.signMessages("chat", 4);
    author.storeMessages("chat");
    author.storePrunedFloor("jobs", 1);

    assertThat(readUntil(startNode()::subscribeAll, cursor, "4")).containsExactly(GAP, "4");
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "false, 2", "true, 2"})
  void reportsFirstGapOnlyToReaderThatHasWaitedSinceCatchUp(boolean isDeviceStream, int dayCount)
      throws Exception {
    AtomicLong clockOffsetMillis = new AtomicLong();
    NodeBuilder builder = deployment.createBuilder("device").setOffline(true).addChannel(CHANNEL);
    ((DefaultNodeBuilder) builder).environment =
        new NodeEnvironment() {
          @Override
          public long getWallTimeMillis() {
            return super.getWallTimeMillis() + clockOffsetMillis.get();
          }
        };
    NodeEngine engine = NodeEngine.startNode((DefaultNodeBuilder) builder);
    try (BalticNode node = new DefaultBalticNode(engine)) {
      ChannelId channel = ChannelId.fromName(CHANNEL);
      awaitResult(engine.calls.runCall(() -> engine.events.onCaughtUpChanged(channel, true)));
      Subscription subscription =
          isDeviceStream ? node.subscribeAll(Cursor.START) : node.subscribe(CHANNEL, Cursor.START);
      assertThat(awaitResult(subscription.readAvailable())).isEmpty();
      Cursor cursor = Cursor.parse(subscription.getResumeCursor().toString());
      clockOffsetMillis.set(TimeUnit.DAYS.toMillis(dayCount));
      FeedFloor floor =
          new FeedFloor(
                  Authority.fromSeed(1).deriveDevice(7, DeviceClass.PHONE).getCredential(),
                  2,
                  new Hash(1, 2, 3, 4),
                  1)
              .withReason(FeedFloor.Reason.PRUNED);
      awaitResult(engine.calls.runCall(() -> engine.store.openLog(channel).addFloor(floor, true)));
      awaitResult(engine.calls.runCall(() -> engine.store.syncWrites(channel, failure -> {})));
      TestDeployment.waitUntil(() -> engine.store.getReader(channel).getMessageCount() > 0);

      Subscription resumed =
          isDeviceStream ? node.subscribeAll(cursor) : node.subscribe(CHANNEL, cursor);
      TestDeployment.assertRefused(resumed.readNext(), BalticException.Reason.PRUNED);
      if (dayCount == 0) {
        assertThat(awaitResult(subscription.readAvailable())).isEmpty();
      } else {
        TestDeployment.assertRefused(subscription.readNext(), BalticException.Reason.PRUNED);
      }
    }
  }

  @Test
  void reportsPruningThatEqualsThatOfUnfollowedChannel() throws Exception {
    author.signMessages("chat", 1, 2);
    author.signMessages("jobs", 3, 4);
    author.storeMessages("chat", "jobs");
    Cursor cursor;
    try (BalticNode node = startNode()) {
      cursor = TestDeployment.readMessages(node.subscribeAll(Cursor.START), 4).get(0).cursor();
    }
    author.pruneMessages("chat");
    try (BalticNode node = startNode()) {
      Subscription subscription = node.subscribeAll(cursor);
      Throwable failure = catchThrowable(() -> awaitResult(subscription.readNext()));
      cursor = ((BalticException) failure.getCause()).getResumeCursor();
      awaitResult(node.unfollowChannel("chat"));
    }
    author.pruneMessages("jobs");
    author.signMessages("jobs", 5);
    author.storeMessages("jobs");

    BalticNode node = deployment.startNode(deployment.createBuilder("device").setOffline(true));

    assertThat(readUntil(node::subscribeAll, cursor, "5")).containsExactly(GAP, "5");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsLostMessagesBelowFloorOnce(boolean isDeviceStream) throws Exception {
    for (long timestamp = 1_000_001; timestamp <= 1_000_005; timestamp++) {
      author.signMessages("jobs", timestamp);
    }
    author.storeMessages("jobs");
    try (BalticNode node = startNode()) {
      readUntil(node::subscribeAll, Cursor.START, "1000005");
    }
    damagePayloads("100000[23]");
    author.signMessages("jobs", 1_000_006);
    author.storePrunedFloor("jobs", 5);
    BalticNode node = startNode();

    assertThat(
            readUntil(
                cursor ->
                    isDeviceStream ? node.subscribeAll(cursor) : node.subscribe("jobs", cursor),
                Cursor.START,
                "1000005"))
        .containsExactly("1000001", GAP, "1000004", "1000005");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsGapThatEarlierReleaseHasGivenNoOffset(boolean isMigrated) throws Exception {
    author.signMessages("jobs", 1, 2);
    author.storeMessages("jobs");
    author.signMessages("jobs", 3);
    author.signMessages("jobs", 4, 5);
    author.storeAfterUnmarkedGap("jobs", isMigrated);
    BalticNode node = startNode();
    awaitResult(
        node.applyRetention(
            "jobs", RetentionPolicies.signPolicy(Authority.fromSeed(1), "jobs", 1, 1)));

    for (Function<Cursor, Subscription> subscriber :
        List.<Function<Cursor, Subscription>>of(
            node::subscribeAll, cursor -> node.subscribe("jobs", cursor))) {
      assertThat(readUntil(subscriber, Cursor.START, "5")).containsExactly("1", "2", GAP, "4", "5");
      Cursor cursor = awaitResult(subscriber.apply(Cursor.START).readNext()).get(1).cursor();
      assertThat(readUntil(subscriber, Cursor.parse(cursor.toString()), "5"))
          .containsExactly(GAP, "4", "5");
    }
    assertThat(decodePayloads(awaitResult(node.subscribe("jobs", 2).readNext())))
        .containsExactly("4", "5");
  }

  @Test
  void deliversMessageThatPrecedesLostOneOfLowerOffsetInDeviceStream() throws Exception {
    LogFixture other =
        new LogFixture(dataDirectory, Authority.fromSeed(1).deriveDevice(7, DeviceClass.PHONE));
    author.signMessages("chat", 1_000_001);
    author.signMessages("jobs", 1_000_002);
    author.storeMessages("jobs");
    other.signMessages("jobs", 1_000_003);
    other.storeMessages("jobs");
    try (BalticNode node = startNode()) {
      readUntil(node::subscribeAll, Cursor.START, "1000003");
    }
    author.storeMessages("chat");
    try (BalticNode node = startNode()) {
      readUntil(node::subscribeAll, Cursor.START, "1000002");
    }
    damagePayloads("1000002");
    author.signMessages("jobs", 1_000_004);
    author.storePrunedFloor("jobs", 1);

    assertThat(readUntil(startNode()::subscribeAll, Cursor.START, "1000001"))
        .containsExactly("1000003", "1000001");
  }

  private void damagePayloads(String pattern) throws IOException {
    try (Stream<Path> paths = Files.walk(dataDirectory.resolve("store"))) {
      for (Path segment :
          paths.filter(path -> path.toString().matches(".*[0-9a-f]\\.segment")).toList()) {
        String content = Files.readString(segment, StandardCharsets.ISO_8859_1);
        Files.writeString(
            segment, content.replaceAll(pattern, "damaged"), StandardCharsets.ISO_8859_1);
      }
    }
  }

  /** Returns the payloads up to {@code lastPayload}, with {@link #GAP} for each refusal. */
  private static List<String> readUntil(
      Function<Cursor, Subscription> subscriber, Cursor cursor, String lastPayload) {
    List<String> payloads = new ArrayList<>();
    Subscription subscription = subscriber.apply(cursor);
    while (!payloads.contains(lastPayload)) {
      Subscription current = subscription;
      Throwable failure =
          catchThrowable(() -> payloads.addAll(decodePayloads(awaitResult(current.readNext()))));
      if (failure != null) {
        assertThat(failure).hasCauseInstanceOf(BalticException.class);
        BalticException refusal = (BalticException) failure.getCause();
        assertThat(refusal.getReason()).isEqualTo(BalticException.Reason.PRUNED);
        payloads.add(GAP);
        subscription = subscriber.apply(refusal.getResumeCursor());
      }
    }
    return payloads;
  }

  private BalticNode startNode() throws IOException {
    return deployment.startNode(
        deployment.createBuilder("device").addChannel("jobs").addChannel("chat").setOffline(true));
  }
}
