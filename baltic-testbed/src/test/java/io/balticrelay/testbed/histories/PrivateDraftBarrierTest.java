package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.Cursor;
import io.balticrelay.node.Message;
import io.balticrelay.node.PostReceipt;
import io.balticrelay.node.Subscription;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Posts wait for the private drafts that they depend on. Runs in virtual time. */
class PrivateDraftBarrierTest {
  private static final int DEVICE_COUNT = 6;
  private static final int SETTLE_MILLIS = 90_000;

  /** Less than the time online that a roster check requires. */
  private static final int SHORT_CONNECTION_MILLIS = 5_000;

  private World world;
  private Device reader;
  private Device author;
  private String channel;

  @BeforeEach
  void createChannels(@TempDir Path directory) throws IOException {
    world = new World(new Random(1), DEVICE_COUNT, directory, null);
    for (int index = 0; index < DEVICE_COUNT; index++) {
      world.devices.add(new Device(world, index));
    }
    for (Device device : world.devices) {
      device.bringOnline();
      world.awaitResult(device.getNode().followChannel("open"));
    }
    reader = world.devices.get(2);
    author = world.devices.get(3);
    channel = createPrivateChannel("hr");
  }

  @AfterEach
  void releaseDevices() {
    world.devices.forEach(Device::releaseProcess);
    world.engine.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shortConnectionSavesNoPostWithoutItsPrivatePredecessor(boolean isRestarted)
      throws IOException {
    author.setDisconnected(true);
    postText("open", "open1");
    postText(channel, "private2");
    world.awaitResult(postText("open", "open3").stored());
    if (isRestarted) {
      author.killProcess();
    }
    author.bringOnline();
    world.runFor(SHORT_CONNECTION_MILLIS);
    author.setDisconnected(true);
    world.runFor(SETTLE_MILLIS);

    assertThat(readDeviceTexts()).containsExactly("open1");
    assertThat(countUnsavedOpenPosts()).isEqualTo(1);

    author.setDisconnected(false);
    world.runFor(2 * SHORT_CONNECTION_MILLIS);
    assertThat(readDeviceTexts()).containsExactly("open1", "private2", "open3");
    assertThat(countUnsavedOpenPosts()).isZero();
  }

  @Test
  void postThatIsSavedAfterACarrierFailureIsDeliveredWithoutItsAuthor() throws IOException {
    Device carrier = world.devices.get(4);
    world.awaitResult(carrier.getNode().followChannel(channel));
    world.runFor(SETTLE_MILLIS);
    world.network.setPartition(new Event.Partition(0, List.of(List.of(carrier.index))));
    postText(channel, "private1");
    world.awaitResult(postText("open", "open2").saved());
    author.killProcess();
    world.runFor(SETTLE_MILLIS);

    assertThat(readDeviceTexts()).containsExactly("private1", "open2");
  }

  @Test
  void alternatingPostsOfTwoPrivateChannelsAndAnOpenOneNeedNoTimeout() {
    String second = createPrivateChannel("legal");
    author.setDisconnected(true);
    List<String> texts = new ArrayList<>();
    List<PostReceipt> receipts = new ArrayList<>();
    for (int index = 0; index < 900; index++) {
      String text = "post" + index;
      String name = List.of(channel, "open", second).get(index % 3);
      texts.add(text);
      receipts.add(postText(name, text));
    }
    author.setDisconnected(false);
    world.runFor(3 * SHORT_CONNECTION_MILLIS);

    assertThat(receipts).allMatch(receipt -> receipt.saved().isDone());
    assertThat(readDeviceTexts()).isEqualTo(texts);
  }

  @Test
  void repeatedShortConnectionsSaveAnOpenPostAfterTheBarrierTimeout() {
    saveOpenPostInShortConnections();
  }

  @Test
  @ExpectedFailure(
      bug = "the saved post depends on a private draft that only its author has",
      failurePattern = "could not find .*open2")
  void deviceStreamDeliversOpenPostThatWasSavedAfterTheBarrierTimeout() {
    saveOpenPostInShortConnections();
    world.runFor(SETTLE_MILLIS);

    assertThat(readDeviceTexts()).contains("open2");
  }

  @Test
  void releaseDeliversOpenPostThatWasSavedAfterTheBarrierTimeout() {
    saveOpenPostInShortConnections();
    readDeviceTexts();

    world.awaitResult(reader.getNode().releaseHeldMessages());

    assertThat(readDeviceTexts()).containsExactly("open2");
  }

  private void saveOpenPostInShortConnections() {
    author.setDisconnected(true);
    postText(channel, "private1");
    PostReceipt receipt = postText("open", "open2");
    for (int connectionCount = 0; connectionCount < 12; connectionCount++) {
      world.runFor(SETTLE_MILLIS);
      author.setDisconnected(false);
      world.runFor(SHORT_CONNECTION_MILLIS);
      author.setDisconnected(true);
    }

    assertThat(receipt.saved()).isCompleted();
  }

  @Test
  void repeatedShortProcessesSaveAnOpenPostAfterTheBarrierTimeout() throws IOException {
    author.setDisconnected(true);
    postText(channel, "private1");
    world.awaitResult(postText("open", "open2").stored());
    for (int processCount = 0; processCount < 14; processCount++) {
      author.killProcess();
      world.runFor(SETTLE_MILLIS);
      author.bringOnline();
      world.runFor(SHORT_CONNECTION_MILLIS);
    }

    assertThat(countUnsavedOpenPosts()).isZero();
  }

  private String createPrivateChannel(String label) {
    String name = world.awaitResult(reader.getNode().createPrivateChannel(label));
    world.awaitResult(reader.getNode().addChannelMember(name, author.id));
    world.awaitResult(author.getNode().followChannel(name));
    world.runFor(SETTLE_MILLIS);
    return name;
  }

  private PostReceipt postText(String name, String text) {
    return author.getNode().postMessage(name, text.getBytes(StandardCharsets.UTF_8));
  }

  private long countUnsavedOpenPosts() {
    return world.awaitResult(author.getNode().getStatus()).channels().get("open").unsavedCount();
  }

  private List<String> readDeviceTexts() {
    List<String> texts = new ArrayList<>();
    try (Subscription stream = reader.getNode().subscribeAll(Cursor.START)) {
      List<Message> batch;
      do {
        batch = world.awaitResult(stream.readAvailable());
        batch.forEach(
            message -> texts.add(new String(message.copyPayload(), StandardCharsets.UTF_8)));
      } while (!batch.isEmpty());
    }
    return texts;
  }
}
