package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.attachment.AttachmentReader;
import io.balticrelay.node.attachment.ProgressListener;
import io.balticrelay.protocol.identity.ChannelId;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A call on attachments takes effect only if its caller gets the result. */
class AttachmentCancellationTest extends AttachmentFixture {
  /** Does what {@code orTimeout} does, and returns whether that has ended {@code future}. */
  private static boolean timeOut(CompletableFuture<?> future) {
    return future.completeExceptionally(new TimeoutException());
  }

  @Test
  void repeatedReadReturnsTheBytesOfAReadThatTimedOut() throws IOException {
    startDevices(6);
    byte[] content = createContent(3_000_000);
    String reference = putContent(content);
    Device device = listBystanders(awaitHolders(reference)).get(0);
    Random random = new Random(1);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    int timeoutCount = 0;

    try (AttachmentReader reader =
        getAttachments(device).openReader(reference, 0, content.length, TIMEOUT)) {
      while (true) {
        CompletableFuture<byte[]> read = reader.readNext();
        world.runFor(random.nextBoolean() ? 0 : random.nextInt(20));
        if (random.nextBoolean() ? timeOut(read) : read.cancel(false)) {
          timeoutCount++;
          world.runFor(random.nextInt(500));
        } else if (read.join().length == 0) {
          break;
        } else {
          output.write(read.join());
        }
      }
    }

    assertThat(timeoutCount).isPositive();
    assertThat(output.toByteArray()).isEqualTo(content);
  }

  @Test
  void getReplacesItsFileOnlyIfItSucceeds(@TempDir Path outputDirectory) throws IOException {
    startDevices(3);
    String reference = putContent(createContent(1_000));
    Path file = outputDirectory.resolve("photo");
    author.getVirtualNode().deferCallbacks();
    boolean hasFailed = true;
    for (int taskCount = 1; hasFailed; taskCount++) {
      Files.writeString(file, "old");
      CompletableFuture<Void> get =
          getAttachments(author).getFile(reference, file, TIMEOUT, ProgressListener.NONE);

      hasFailed = timeOutAfterCallbacks(get, taskCount);

      assertThat(file).as("after %d tasks", taskCount).hasSize(hasFailed ? 3 : 1_000);
      assertThat(outputDirectory.toFile().list()).containsExactly("photo");
    }
  }

  @Test
  void putLeavesAFileOnlyIfItReturnsTheReference() throws IOException {
    startDevices(3);
    putContent(createContent(1));
    author.getVirtualNode().deferCallbacks();
    boolean hasFailed = true;
    for (int taskCount = 1; hasFailed; taskCount++) {
      CompletableFuture<String> put =
          getAttachments(author)
              .putStream(CHANNEL, new ByteArrayInputStream(new byte[1_000]), ProgressListener.NONE);

      hasFailed = timeOutAfterCallbacks(put, taskCount);

      assertThat(listFiles(author)).as("after %d tasks", taskCount).hasSize(hasFailed ? 1 : 2);
    }
  }

  /** Returns whether {@code future} has failed. */
  private boolean timeOutAfterCallbacks(CompletableFuture<?> future, int taskCount) {
    author.getVirtualNode().runAfterCallbacks(taskCount, () -> timeOut(future));
    world.runFor(1_000);
    assertThat(future).isDone();
    return future.isCompletedExceptionally();
  }

  @Test
  void cancelledGetStartsNoWrite() throws IOException {
    startDevices(3);
    String reference = putContent(createContent(1_000));
    author.getVirtualNode().deferCallbacks();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    CompletableFuture<Void> get =
        getAttachments(author).getStream(reference, output, TIMEOUT, ProgressListener.NONE);
    // The decryption is the first callback task, and the write the second.
    author.getVirtualNode().runAfterCallbacks(1, () -> get.cancel(false));
    world.runFor(1_000);

    assertThat(get).isCancelled();
    assertThat(output.size()).isZero();
  }

  @Test
  void errorOfAListenerFailsTheCall() throws IOException {
    startDevices(3);
    String reference = putContent(createContent(1_000));
    ProgressListener listener =
        (doneBytes, totalBytes) -> {
          throw new NoClassDefFoundError("ProgressBar");
        };

    CompletableFuture<String> put =
        getAttachments(author).putStream(CHANNEL, new ByteArrayInputStream(new byte[1]), listener);
    CompletableFuture<Void> get =
        getAttachments(author).getStream(reference, new ByteArrayOutputStream(), TIMEOUT, listener);
    world.runFor(1_000);

    assertThat(put).isCompletedExceptionally();
    assertThat(get).isCompletedExceptionally();
    assertThat(listFiles(author)).hasSize(1);
  }

  @Test
  void channelIsUnconfirmedWhileTheAttachmentsCannotBeListed() throws IOException {
    startDevices(3);
    putContent(createContent(1_000));
    author.closeProcess();
    Path directory = author.directory.resolve("store/attachments");
    Files.move(directory, author.directory.resolve("attachments"));
    Files.createSymbolicLink(directory, directory);

    author.bringOnline();
    world.runFor(20_000);

    assertThat(world.awaitResult(author.getNode().getStatus()).unconfirmedChannels())
        .contains(ChannelId.fromName(CHANNEL));
  }
}
