package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.assertRefused;
import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.decodePayloads;
import static io.balticrelay.node.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.BalticException.Reason;
import io.balticrelay.node.internal.DefaultNodeBuilder;
import io.balticrelay.node.internal.execution.NodeEnvironment;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.store.DiskStore;
import io.balticrelay.store.MigrationListener;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code forgetBacklog} turns the damaged messages of which no member has a copy into gaps. */
class ForgottenDamageTest {
  private TestDeployment deployment;
  private LogFixture author;
  private BalticNode node;
  private DiskStore store;
  private Executor protocolExecutor;
  private Cursor cursor = Cursor.START;

  @BeforeEach
  void enrollDevice(@TempDir Path directory) throws IOException {
    deployment = new TestDeployment(directory);
    deployment.createBuilder("device");
    author = new LogFixture(deployment.getDataDirectory("device"));
    author.signMessages("chat", 7_000_001);
  }

  @AfterEach
  void closeDeployment() {
    deployment.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsGapOnceAndContinuesAfterRestart(boolean isDeviceStream) throws Exception {
    storeLaterMessages();
    damageMessage("7000002");
    startNode(1);
    awaitResult(node.forgetBacklog("chat"));
    node.close();
    startNode(1);

    assertThat(readStream(isDeviceStream)).containsExactly("7000001", "gap", "7000003");
    assertThat(getChatStatus().syncState().name()).isEqualTo("UNKNOWN");
  }

  @Test
  void deviceStreamDeliversForgottenMessageAfterItsRepair() throws Exception {
    storeLaterMessages();
    damageMessage("7000002");
    startNode(1);
    awaitResult(node.forgetBacklog("chat"));
    assertThat(readStream(true)).containsExactly("7000001", "gap", "7000003");
    node.close();
    replaceSegmentText("damaged", "7000002");
    startNode(3);

    Cursor previousCursor = cursor;
    cursor = Cursor.START;
    assertThat(readStream(true)).containsExactly("7000001", "7000002", "7000003");
    assertRefused(node.subscribeAll(previousCursor).readAvailable(), Reason.OFFSET_MISMATCH);
  }

  @Test
  void reportsGapForHeldMessage() throws Exception {
    author.signMessages("jobs", 5);
    storeLaterMessages();
    startNode(3);
    assertThat(readStream(true)).containsExactly("7000001");
    node.close();
    damageMessage("7000002");
    author.storeMessages("jobs");
    startNode(1);
    awaitResult(node.forgetBacklog("chat"));

    assertThat(readStream(true)).containsExactly("gap", "5", "7000003");
  }

  @Test
  void awaitsRepairOfMessageThatIsDamagedLater() throws Exception {
    storeLaterMessages();
    damageMessage("7000003");
    startNode(2);
    awaitResult(node.forgetBacklog("chat"));
    node.close();
    damageMessage("7000002");
    startNode(1);

    assertRefused(node.subscribe("chat", 1).readAvailable(), Reason.DAMAGED);
  }

  private void storeLaterMessages() throws Exception {
    author.signMessages("chat", 7_000_002);
    author.signMessages("chat", 7_000_003);
    author.storeMessages("chat");
  }

  private void damageMessage(String payload) throws IOException {
    replaceSegmentText(payload, "damaged");
  }

  private void replaceSegmentText(String payload, String replacement) throws IOException {
    Path segment =
        deployment
            .getDataDirectory("device")
            .resolve("store/channel-" + ChannelId.fromName("chat") + "/0000000000000000.segment");
    String content = Files.readString(segment, StandardCharsets.ISO_8859_1);
    assertThat(content).contains(payload);
    Files.writeString(segment, content.replace(payload, replacement), StandardCharsets.ISO_8859_1);
  }

  /** Returns once the check of the log has left {@code intactCount} available messages. */
  private void startNode(int intactCount) throws Exception {
    NodeBuilder builder = deployment.createBuilder("device").setOffline(true);
    ((DefaultNodeBuilder) builder).environment =
        new NodeEnvironment() {
          @Override
          public DiskStore openStore(
              Path directory,
              MemberId self,
              Executor executor,
              Executor diskExecutor,
              MigrationListener listener)
              throws IOException {
            protocolExecutor = executor;
            store = super.openStore(directory, self, executor, diskExecutor, listener);
            return store;
          }
        };
    node = deployment.startNode(builder.addChannel("chat").addChannel("jobs"));
    Supplier<Long> count = () -> store.openLog(ChannelId.fromName("chat")).getMessageCount();
    waitUntil(
        () -> awaitResult(CompletableFuture.supplyAsync(count, protocolExecutor)) == intactCount);
  }

  private ChannelProgress getChatStatus() {
    return awaitResult(node.getStatus()).channels().get("chat");
  }

  /** Returns the payloads after {@link #cursor}, with "gap" for each reported gap. */
  private List<String> readStream(boolean isDeviceStream) throws InterruptedException {
    List<String> results = new ArrayList<>();
    while (true) {
      try (Subscription subscription =
          isDeviceStream ? node.subscribeAll(cursor) : node.subscribe("chat", cursor)) {
        List<Message> messages = subscription.readAvailable().get();
        if (messages.isEmpty()) {
          return results;
        }
        results.addAll(decodePayloads(messages));
        cursor = messages.get(messages.size() - 1).cursor();
      } catch (ExecutionException e) {
        BalticException failure = (BalticException) e.getCause();
        assertThat(failure.getReason()).isEqualTo(Reason.PRUNED);
        results.add("gap");
        cursor = failure.getResumeCursor();
      }
    }
  }
}
