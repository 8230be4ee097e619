package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.ChannelOptions;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.HistoryQuery;
import io.balticrelay.node.Message;
import io.balticrelay.node.Subscription;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.testbed.fleet.FileTrees;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader resumes with an offset and an id. Each author holds only its own post. */
class ResumeAfterIdTest {
  private static final String CHANNEL = "jobs";
  private static final int AUTHOR_COUNT = 3;

  private World world;
  private Device reader;
  private Message second;

  @BeforeEach
  void readTwoPosts(@TempDir Path directory) throws IOException {
    world = new World(new Random(1), World.CONTACT_COUNT + AUTHOR_COUNT, directory, null);
    for (int index = 0; index < World.CONTACT_COUNT + AUTHOR_COUNT; index++) {
      world.devices.add(new Device(world, index));
    }
    reader = world.devices.get(0);
    reader.startProcess(true);
    world.awaitResult(reader.getNode().followChannel(CHANNEL));
    reader.closeProcess();
    Device.copyTree(reader.directory, world.directory.resolve("backup"));
    fetchPosts(0, 1);
    second = readMessages(reader.getNode().subscribe(CHANNEL, Cursor.START)).get(1);
    reader.closeProcess();
  }

  @AfterEach
  void releaseDevices() {
    world.devices.forEach(Device::releaseProcess);
    world.engine.close();
  }

  @Test
  void refusesSameMessageAfterOtherMessagesOfRefetchedStore() throws IOException {
    reader.replaceStore(false);
    fetchPosts(2, 1, 0);
    List<Message> refetched = readMessages(reader.getNode().subscribe(CHANNEL, Cursor.START));
    assertThat(refetched.get(1).id()).isEqualTo(second.id());

    assertRefusal();
    reader.closeProcess();
    reader.startProcess(true);
    assertRefusal();
    assertThat(resumeAfter(refetched.get(0))).hasSize(2);
  }

  @Test
  void refusesOffsetThatRestoredDirectoryHasNotServed() throws IOException {
    Device.copyTree(world.directory.resolve("backup"), reader.directory);
    fetchPosts(2, 1, 0);

    assertRefusal();
  }

  @Test
  void refusesOnlyCursorAtOffsetThatRestoredDirectoryHasServedToAnotherReader() throws IOException {
    restoreDirectoryAndReadMessages();

    // The offset and id are identical to those of a reader of the restored directory.
    assertThat(resumeAfter(second)).extracting(Message::offset).containsExactly(3L);
    assertThatThrownBy(() -> readMessages(reader.getNode().subscribe(CHANNEL, second.cursor())))
        .isInstanceOfSatisfying(
            BalticException.class,
            refusal ->
                assertThat(refusal.getReason()).isEqualTo(BalticException.Reason.OFFSET_MISMATCH));
  }

  @Test
  void acceptsIdenticalRequestFromReaderOfRestoredDirectory() throws IOException {
    Message refetched = restoreDirectoryAndReadMessages().get(1);

    assertThat(refetched.offset()).isEqualTo(second.offset());
    assertThat(refetched.id()).isEqualTo(second.id());
    assertThat(resumeAfter(refetched)).extracting(Message::offset).containsExactly(3L);
    assertThatThrownBy(() -> readMessages(reader.getNode().subscribe(CHANNEL, second.cursor())))
        .isInstanceOf(BalticException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordsHistoryPagesAndAcceptedResumes(boolean isPage) throws IOException {
    FileTrees.deleteTree(reader.directory.resolve("identity/served-offsets"));
    reader.startProcess(true);
    if (isPage) {
      world.awaitResult(reader.getNode().readHistory(CHANNEL, HistoryQuery.NEWEST));
    } else {
      resumeAfter(second);
    }

    assertRefusalAfterStoreLossAndRestart();
  }

  @Test
  void recordsMessagesOfDeviceStream() throws IOException {
    FileTrees.deleteTree(reader.directory.resolve("identity/served-offsets"));
    reader.startProcess(true);
    assertThat(readMessages(reader.getNode().subscribeAll(Cursor.START))).hasSize(2);

    assertRefusalAfterStoreLossAndRestart();
  }

  @Test
  void acceptsSameMessagesInRefetchedStore() throws IOException {
    reader.replaceStore(false);
    fetchPosts(0, 1, 2);

    assertThat(resumeAfter(second)).extracting(Message::offset).containsExactly(3L);
  }

  /** A power loss may take the unsynced index file before the segment's damage is found. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesCursorsAfterLossOfBothCopiesOfTheHeaders(boolean isRefetchedFirst)
      throws IOException {
    reader.startProcess(true);
    Cursor deviceCursor = readMessages(reader.getNode().subscribeAll(Cursor.START)).get(1).cursor();
    reader.closeProcess();
    Path logDirectory = reader.directory.resolve("store/channel-" + ChannelId.fromName(CHANNEL));
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(logDirectory, "{[0-9]*.segment,*.index,checkpoint}")) {
      for (Path file : files) {
        Files.write(file, new byte[0]);
      }
    }
    if (!isRefetchedFirst) {
      reader.startProcess(true);
      assertRefusal(() -> reader.getNode().subscribe(CHANNEL, second.cursor()));
      assertRefusal(() -> reader.getNode().subscribeAll(deviceCursor));
      reader.closeProcess();
    }

    fetchPosts(2, 1, 0);

    assertRefusal();
    assertRefusal(() -> reader.getNode().subscribe(CHANNEL, second.cursor()));
    assertRefusal(() -> reader.getNode().subscribeAll(deviceCursor));
    List<Message> refetched = readMessages(reader.getNode().subscribe(CHANNEL, Cursor.START));
    assertThat(refetched).extracting(Message::id).hasSize(AUTHOR_COUNT).doesNotHaveDuplicates();
    assertThat(refetched.get(1).id()).isEqualTo(second.id());
    assertThat(readMessages(reader.getNode().subscribeAll(Cursor.START)))
        .extracting(Message::id)
        .containsExactlyInAnyOrderElementsOf(refetched.stream().map(Message::id).toList());
  }

  private List<Message> restoreDirectoryAndReadMessages() throws IOException {
    Device.copyTree(world.directory.resolve("backup"), reader.directory);
    fetchPosts(2, 1, 0);
    return readMessages(reader.getNode().subscribe(CHANNEL, Cursor.START));
  }

  private void fetchPosts(int... authorIndexes) {
    reader.bringOnline();
    reader.application.deviceReader.stopReading();
    for (int index : authorIndexes) {
      Device author = world.devices.get(World.CONTACT_COUNT + index);
      author.startProcess(true);
      world.awaitResult(
          author
              .getNode()
              .followChannel(CHANNEL, ChannelOptions.DEFAULT.withPriority(FetchPriority.PAUSED)));
      world.awaitResult(author.getNode().postMessage(CHANNEL, new byte[1], "key").stored());
      author.bringOnline();
      world.runFor(30_000);
      author.closeProcess();
    }
  }

  private void assertRefusalAfterStoreLossAndRestart() throws IOException {
    reader.closeProcess();
    reader.replaceStore(false);
    fetchPosts(2, 1, 0);
    reader.closeProcess();
    reader.startProcess(true);

    assertRefusal();
  }

  private void assertRefusal() {
    assertRefusal(() -> reader.getNode().subscribe(CHANNEL, second.offset(), second.id()));
  }

  private void assertRefusal(Supplier<Subscription> subscriber) {
    assertThatThrownBy(() -> readMessages(subscriber.get()))
        .isInstanceOfSatisfying(
            BalticException.class,
            refusal ->
                assertThat(refusal.getReason()).isEqualTo(BalticException.Reason.OFFSET_MISMATCH));
  }

  private List<Message> resumeAfter(Message last) {
    return readMessages(reader.getNode().subscribe(CHANNEL, last.offset(), last.id()));
  }

  private List<Message> readMessages(Subscription subscription) {
    try (subscription) {
      return world.awaitResult(subscription.readAvailable());
    }
  }
}
