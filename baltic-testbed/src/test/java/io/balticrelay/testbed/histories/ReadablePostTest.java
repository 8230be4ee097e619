package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.BalticException.Reason;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.PostReceipt;
import io.balticrelay.node.Subscription;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members read each saved private post, or are told that their stream passes it. */
final class ReadablePostTest extends PrivateChannelFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredAdministratorReportsAPostWhoseAdditionAndKeyItLacks(boolean isDeviceStream)
      throws IOException {
    Device contact = world.devices.get(0);
    contact.closeProcess();
    creator.closeProcess();
    Path backup = copyDirectory(creator);
    creator.bringOnline();
    world.runFor(SETTLE_MILLIS);
    addMember(newcomer);
    followChannel(newcomer);
    saveText(newcomer, "first");
    Post post = newcomer.getVirtualNode().readLastPost(channel);
    world.devices.stream().filter(Device::hasProcess).forEach(Device::closeProcess);
    Device.copyTree(backup, creator.directory);
    List.of(contact, creator).forEach(Device::bringOnline);
    world.runFor(SETTLE_MILLIS);
    newcomer.startProcess(true);
    world.awaitResult(
        creator.getVirtualNode().appendFirstPost(channel, newcomer.getVirtualNode(), post));
    assertThat(readTexts(creator, isDeviceStream, Cursor.START)).isEmpty();
    world.runFor(SETTLE_MILLIS);
    assertThat(readTexts(creator, isDeviceStream, Cursor.START)).isEmpty();
    postText(creator, "second");
    world.runFor(SETTLE_MILLIS);

    // A restart must not repeat the wait.
    creator.closeProcess();
    creator.startProcess(true);
    BalticException refusal =
        catchThrowableOfType(
            BalticException.class, () -> readTexts(creator, isDeviceStream, Cursor.START));

    assertThat(refusal).extracting(BalticException::getReason).isEqualTo(Reason.UNREADABLE);
    assertThat(readTexts(creator, isDeviceStream, refusal.getResumeCursor()))
        .containsExactly("second");
    world.devices.forEach(Device::bringOnline);
    world.runFor(SETTLE_MILLIS);
    assertThat(readTexts(creator, isDeviceStream, Cursor.START)).containsExactly("first", "second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releaseSkipsThePostOfAMemberThatIsLostWithItsKey(boolean hasAuthor) throws IOException {
    saveText(creator, "unreadable");
    creator.killProcess();
    followChannel(member);
    appointAdministrator(member);
    saveText(member, "readable");
    assertThat(readTexts(member)).isEmpty();

    world.awaitResult(
        hasAuthor
            ? member.getNode().releaseHeldMessages(creator.id)
            : member.getNode().releaseHeldMessages());

    assertThat(readTexts(member)).containsExactly("readable");
    assertThat(readTexts(member, true, Cursor.START)).containsExactly("readable");
  }

  @Test
  void appointmentFailsWithoutTheAppointeesCredential() throws IOException {
    Device successor = enrollOfflineDevice();
    saveText(creator, "first");

    BalticException refusal =
        catchThrowableOfType(BalticException.class, () -> appointAdministrator(creator, successor));

    assertThat(refusal).extracting(BalticException::getReason).isEqualTo(Reason.KEY_UNAVAILABLE);
    assertThat(world.awaitResult(creator.getNode().getChannelMembers(channel)).administrator())
        .isEqualTo(creator.id);
  }

  @Test
  void authorLooksUpTheCredentialOfAMemberThatAnEarlierReleaseHasAdded() throws IOException {
    Device reader = enrollOfflineDevice();
    creator.closeProcess();
    reader.bringOnline();
    world.runFor(SETTLE_MILLIS);
    // Afterwards only the stores of its former peers have its credential.
    world.devices.stream().filter(Device::hasProcess).forEach(Device::closeProcess);
    world.devices.stream().filter(device -> device != reader).forEach(Device::bringOnline);
    world.runFor(SETTLE_MILLIS);
    world.awaitResult(creator.getVirtualNode().addWithoutCredential(channel, reader.id));

    saveText(creator, "first");

    creator.killProcess();
    reader.bringOnline();
    followChannel(reader);
    assertThat(readTexts(reader)).containsExactly("first");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @ExpectedFailure(
      bug = "a roster check needs 8 s of one connection",
      failurePattern = "could not find .*first")
  void shortConnectionsAddUpToARosterCheck(boolean isRestarted) throws IOException {
    addMember(member);
    followChannel(member);
    member.setDisconnected(true);
    PostReceipt receipt = postText(member, "first");
    world.awaitResult(receipt.stored());

    for (int connectionCount = 0; connectionCount < 5; connectionCount++) {
      if (isRestarted) {
        member.killProcess();
      }
      member.bringOnline();
      world.runFor(SHORT_CONNECTION_MILLIS);
      member.setDisconnected(true);
      world.runFor(SETTLE_MILLIS);
    }

    assertThat(readTexts(creator)).containsExactly("first");
  }

  /** The longer text needs two statements, and the posts exceed one batch. */
  @ParameterizedTest
  @ValueSource(ints = {1, 300})
  void loggedPostsWhoseEpochIsLostAreReadInOrder(int postCount) throws IOException {
    addMember(member);
    addMember(newcomer);
    followChannel(member);
    creator.setDisconnected(true);
    List<String> texts = new ArrayList<>(List.of("x".repeat(Post.MAX_PAYLOAD_BYTES)));
    while (texts.size() < postCount) {
      texts.add("post " + texts.size());
    }
    texts.forEach(text -> world.awaitResult(postText(creator, text).stored()));
    world.runFor(SETTLE_MILLIS);
    restoreWithLaterSegments(() -> {}, ".segment");

    texts.add("last");
    saveText(creator, "last");

    assertThat(world.awaitResult(creator.getNode().getStoredPosts())).isEmpty();
    assertThat(readTexts(creator)).isEqualTo(texts);
    creator.killProcess();
    assertThat(readTexts(member)).isEqualTo(texts);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 20})
  void streamReportsLoggedPostsWhoseEpochAndDraftsAreLost(int postCount) throws IOException {
    addMember(member);
    addMember(newcomer);
    followChannel(member);
    creator.setDisconnected(true);
    restoreWithLaterSegments(
        () -> IntStream.range(0, postCount).forEach(index -> postText(creator, "lost" + index)),
        ".segment");
    saveText(creator, "last");

    for (Device reader : List.of(member, creator)) {
      BalticException refusal =
          catchThrowableOfType(BalticException.class, () -> readTexts(reader));

      assertThat(refusal).extracting(BalticException::getReason).isEqualTo(Reason.UNREADABLE);
      assertThat(readTexts(reader, false, refusal.getResumeCursor())).containsExactly("last");
    }
  }

  @Test
  @ExpectedFailure(
      bug = "a stored post whose only ciphertext has a lost epoch blocks its successors",
      failurePattern = "Incomplete.> to be completed")
  void postIsSavedAfterAStoredCiphertextWhoseEpochIsLost() throws IOException {
    addMember(member);
    addMember(newcomer);
    followChannel(member);
    creator.setDisconnected(true);
    world.awaitResult(postText(creator, "lost").stored());
    // With two peers, the post is encrypted and stays in the outbox.
    List.of(0, 4, 5).forEach(index -> world.devices.get(index).closeProcess());
    restoreWithLaterSegments(() -> {}, ".segment", "outbox");

    saveText(creator, "last");
  }

  /**
   * Copies all devices, lets the disconnected creator remove a member, run {@code action} and
   * connect, and restores the copies. The creator keeps its files with {@code nameSuffixes}.
   */
  private void restoreWithLaterSegments(Runnable action, String... nameSuffixes)
      throws IOException {
    for (Device device : world.devices) {
      copyDirectory(device);
    }
    // The drafts now get an epoch that no copy has.
    world.awaitResult(creator.getNode().removeChannelMember(channel, newcomer.id));
    action.run();
    creator.setDisconnected(false);
    world.runFor(SETTLE_MILLIS);
    for (Device device : world.devices) {
      if (device.hasProcess()) {
        device.killProcess();
      }
    }
    for (String suffix : nameSuffixes) {
      copyFiles(creator, suffix);
    }
    for (Device device : world.devices) {
      Device.copyTree(getBackupDirectory(device), device.directory);
      device.bringOnline();
    }
  }

  private Path getBackupDirectory(Device device) {
    return world.directory.resolve("backup-" + device);
  }

  private Path copyDirectory(Device device) throws IOException {
    Device.copyTree(device.directory, getBackupDirectory(device));
    return getBackupDirectory(device);
  }

  private void copyFiles(Device device, String nameSuffix) throws IOException {
    try (Stream<Path> paths = Files.walk(device.directory)) {
      for (Path file : paths.filter(path -> path.toString().endsWith(nameSuffix)).toList()) {
        Files.copy(
            file,
            getBackupDirectory(device).resolve(device.directory.relativize(file)),
            StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  private List<String> readTexts(Device reader, boolean isDeviceStream, Cursor cursor) {
    try (Subscription stream =
        isDeviceStream
            ? reader.getNode().subscribeAll(cursor)
            : reader.getNode().subscribe(channel, cursor)) {
      return decodeTexts(world.awaitResult(stream.readAvailable()));
    }
  }
}
