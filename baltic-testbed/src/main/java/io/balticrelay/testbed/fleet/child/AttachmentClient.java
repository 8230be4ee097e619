package io.balticrelay.testbed.fleet.child;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.Message;
import io.balticrelay.node.attachment.Attachments;
import io.balticrelay.node.attachment.ProgressListener;
import io.balticrelay.testbed.check.OpenOutcome;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Puts and gets attachments as an application does. A post with one starts with {@link #MARKER},
 * the length of the reference and the reference. Thread-safe.
 */
final class AttachmentClient {
  private static final long MARKER = 0x6174_7461_6368_3A20L;
  private static final int PREFIX_BYTES = Long.BYTES + Short.BYTES;
  private static final Duration TIMEOUT = Duration.ofMillis(OpenOutcome.TIMEOUT_MILLIS);

  private final Attachments attachments;
  private final DeviceReporter reporter;
  private final Map<Long, CompletableFuture<String>> referencesByPostId = new ConcurrentHashMap<>();

  AttachmentClient(Attachments attachments, DeviceReporter reporter) {
    this.attachments = attachments;
    this.reporter = reporter;
  }

  /** Returns once it is stored, so that the device's posts keep their order. */
  void putAttachment(String channel, Command.Put put) {
    InputStream content = new SeededContent(put.postId(), put.size());
    String reference = attachments.putStream(channel, content, ProgressListener.NONE).join();
    getReference(put.postId(), reference).join();
    reportWhenSaved(put.postId(), reference);
  }

  /**
   * Returns the future of a post's reference, which completes now unless {@code known} is empty.
   */
  private CompletableFuture<String> getReference(long postId, String known) {
    CompletableFuture<String> reference =
        referencesByPostId.computeIfAbsent(postId, unused -> new CompletableFuture<>());
    if (!known.isEmpty()) {
      reference.complete(known);
    }
    return reference;
  }

  void reportWhenSaved(long postId, String knownReference) {
    Failures.handleResult(
        getReference(postId, knownReference).thenCompose(attachments::awaitSaved),
        holders -> reporter.reportSaved(ObservationType.ATTACHMENT_SAVED, postId, holders));
  }

  void openAttachment(Command.Open open) {
    ContentCheck check = new ContentCheck(new SeededContent(open.postId(), open.size()));
    Failures.handleResult(
        getReference(open.postId(), open.reference())
            .thenCompose(
                reference ->
                    attachments.getStream(reference, check, TIMEOUT, ProgressListener.NONE))
            .thenApply(
                unused ->
                    check.isIntact && check.expected.read() < 0
                        ? OpenOutcome.INTACT
                        : OpenOutcome.CORRUPT)
            .exceptionally(
                failure -> {
                  if (!check.isIntact) {
                    return OpenOutcome.CORRUPT;
                  } else if (failure.getCause() instanceof BalticException refusal
                      && refusal.getReason() == BalticException.Reason.UNAVAILABLE) {
                    return OpenOutcome.TIMED_OUT;
                  }
                  throw new CompletionException(failure.getCause());
                }),
        outcome -> reporter.reportAttachmentOpened(open.postId(), outcome));
  }

  /** Returns {@code payload} itself unless {@link #putAttachment} has preceded its post. */
  byte[] prependReference(long postId, byte[] payload) {
    CompletableFuture<String> future = referencesByPostId.get(postId);
    if (future == null) {
      return payload;
    }
    byte[] reference = future.join().getBytes(US_ASCII);
    return ByteBuffer.allocate(PREFIX_BYTES + reference.length + payload.length)
        .putLong(MARKER)
        .putShort((short) reference.length)
        .put(reference)
        .put(payload)
        .array();
  }

  /** Returns the part of {@code payload} after its reference, if it has one. */
  static ByteBuffer skipReference(ByteBuffer payload) {
    int start = payload.position();
    return payload.remaining() >= PREFIX_BYTES && payload.getLong(start) == MARKER
        ? payload.duplicate().position(start + PREFIX_BYTES + payload.getShort(start + Long.BYTES))
        : payload;
  }

  void onMessageRead(Message message) {
    ByteBuffer payload = message.payload();
    int prefixBytes = payload.remaining() - skipReference(payload).remaining();
    if (prefixBytes > 0) {
      String reference =
          US_ASCII
              .decode(payload.slice(payload.position() + PREFIX_BYTES, prefixBytes - PREFIX_BYTES))
              .toString();
      reporter.reportReferenceRead(message.id().postId(), reference);
      getReference(message.id().postId(), reference).join();
    }
  }

  /** Incompressible bytes that depend only on a post id. */
  @SuppressWarnings("InputStreamSlowMultibyteRead") // A byte costs a few nanoseconds.
  private static final class SeededContent extends InputStream {
    private final SplittableRandom random;
    private int remainingBytes;

    SeededContent(long postId, int size) {
      random = new SplittableRandom(postId);
      remainingBytes = size;
    }

    @Override
    public int read() {
      if (remainingBytes == 0) {
        return -1;
      }
      remainingBytes--;
      return random.nextInt() & 0xFF;
    }
  }

  private static final class ContentCheck extends OutputStream {
    final SeededContent expected;
    boolean isIntact = true;

    ContentCheck(SeededContent expected) {
      this.expected = expected;
    }

    @Override
    public void write(int value) {
      isIntact &= (value & 0xFF) == expected.read();
    }
  }
}
