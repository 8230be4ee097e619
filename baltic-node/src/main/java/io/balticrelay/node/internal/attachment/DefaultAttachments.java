package io.balticrelay.node.internal.attachment;

import io.balticrelay.node.attachment.AttachmentStatus;
import io.balticrelay.node.attachment.AttachmentSummary;
import io.balticrelay.node.attachment.Attachments;
import io.balticrelay.node.attachment.ProgressListener;
import io.balticrelay.node.internal.execution.ApplicationFuture;
import io.balticrelay.node.internal.execution.ApplicationFutures;
import io.balticrelay.node.internal.state.FollowedChannels;
import io.balticrelay.protocol.attachment.AttachmentId;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.store.file.Disk;
import io.balticrelay.store.file.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Implements {@link Attachments}. */
@SuppressWarnings("FutureReturnValueIgnored") // The callbacks handle both outcomes.
public final class DefaultAttachments implements Attachments {
  private final AttachmentHost host;
  private final ApplicationFutures futures;

  /** A step that uses the application's files or streams. */
  private interface BlockingStep {
    void run() throws IOException;
  }

  public DefaultAttachments(AttachmentHost host) {
    this.host = host;
    futures = host.services.futures();
  }

  @Override
  public CompletableFuture<String> putFile(String channel, Path file, ProgressListener listener) {
    Objects.requireNonNull(file, "file");
    Objects.requireNonNull(listener, "listener");
    String name = host.services.followedChannels().resolveName(channel);
    ApplicationFuture<String> result = futures.createFuture();
    runStep(
        failure -> result.publishOutcome(null, failure),
        () -> {
          host.services.followedChannels().checkFollowed(name);
          long size = Files.isRegularFile(file) ? Files.size(file) : -1;
          InputStream content = Files.newInputStream(file);
          result.whenComplete((reference, failure) -> runStep(unused -> {}, content::close));
          new AttachmentPut(host, ChannelId.fromName(name), content, size, listener, result)
              .startPut();
        });
    return host.services.pendingWrites().trackWrite(result);
  }

  @Override
  public CompletableFuture<String> putStream(
      String channel, InputStream content, ProgressListener listener) {
    Objects.requireNonNull(content, "content");
    Objects.requireNonNull(listener, "listener");
    String name = host.services.followedChannels().resolveName(channel);
    ChannelId id = host.services.followedChannels().findId(name);
    ApplicationFuture<String> result = futures.createFuture();
    if (id == null) {
      result.publishOutcome(null, FollowedChannels.createNotFollowedException(name));
    } else {
      new AttachmentPut(host, id, content, -1, listener, result).startPut();
    }
    return host.services.pendingWrites().trackWrite(result);
  }

  @Override
  public CompletableFuture<List<MemberId>> awaitSaved(String reference) {
    return futures.publishWait(host.awaitSaved(parseId(reference)), /* wrapsFailure= */ true);
  }

  @Override
  public CompletableFuture<Void> getFile(
      String reference, Path file, Duration timeout, ProgressListener listener) {
    Objects.requireNonNull(listener, "listener");
    Path temporaryFile =
        file.resolveSibling(
            "." + Identifiers.formatHex(host.services.random().nextLong()) + Disk.TEMPORARY_SUFFIX);
    long size = getSize(reference);
    DefaultAttachmentReader reader = openReader(reference, 0, size, timeout);
    ApplicationFuture<Void> result = futures.createFuture();
    CompletableFuture<Void> copy = new CompletableFuture<>();
    result.whenComplete((unused, failure) -> reader.close());
    Consumer<Throwable> onFailure = failure -> result.publishOutcome(null, failure);
    runStep(
        onFailure,
        () -> {
          FileChannel output =
              FileChannel.open(
                  temporaryFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
          copyContent(reader, Channels.newOutputStream(output), 0, size, listener, copy)
              .whenComplete(
                  (unused, failure) ->
                      runStep(
                          onFailure,
                          () -> finishFile(output, temporaryFile, file, failure, result)));
        });
    return result;
  }

  /** Deletes {@code temporaryFile} before it completes {@code result}. */
  private static void finishFile(
      FileChannel output,
      Path temporaryFile,
      Path file,
      @Nullable Throwable failure,
      ApplicationFuture<Void> result)
      throws IOException {
    try (output) {
      if (failure == null) {
        output.force(false);
        output.close();
        if (result.claimOutcome()) {
          DurableFiles.renameFile(temporaryFile, file);
        }
      }
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    result.publishOutcome(null, failure);
  }

  @Override
  public CompletableFuture<Void> getStream(
      String reference, OutputStream target, Duration timeout, ProgressListener listener) {
    Objects.requireNonNull(target, "target");
    Objects.requireNonNull(listener, "listener");
    long size = getSize(reference);
    DefaultAttachmentReader reader = openReader(reference, 0, size, timeout);
    CompletableFuture<Void> result =
        copyContent(reader, target, 0, size, listener, new CompletableFuture<>());
    result.whenComplete((unused, failure) -> reader.close());
    return futures.publishWait(result, /* wrapsFailure= */ true);
  }

  /** Copies the rest of {@code reader}, and returns {@code result}, which it completes. */
  private CompletableFuture<Void> copyContent(
      DefaultAttachmentReader reader,
      OutputStream target,
      long doneBytes,
      long size,
      ProgressListener listener,
      CompletableFuture<Void> result) {
    reader
        .readBytes()
        .whenComplete(
            (bytes, failure) -> {
              if (failure != null) {
                result.completeExceptionally(failure);
                return;
              }
              runStep(
                  result::completeExceptionally,
                  () -> {
                    if (result.isDone()) {
                      return;
                    }
                    target.write(bytes);
                    listener.onProgress(doneBytes + bytes.length, size);
                    if (doneBytes + bytes.length == size) {
                      target.flush();
                      result.complete(null);
                    } else {
                      copyContent(reader, target, doneBytes + bytes.length, size, listener, result);
                    }
                  });
            });
    return result;
  }

  private void runStep(Consumer<Throwable> onFailure, BlockingStep step) {
    host.applicationExecutor.execute(
        () -> {
          try {
            step.run();
          } catch (IOException | RuntimeException | Error e) {
            onFailure.accept(e);
          }
        });
  }

  @Override
  public DefaultAttachmentReader openReader(
      String reference, long offset, long length, Duration timeout) {
    return new DefaultAttachmentReader(
        host, AttachmentReference.parseReference(reference), offset, length, timeout);
  }

  @Override
  public long getSize(String reference) {
    return parseId(reference).size();
  }

  @Override
  public CompletableFuture<AttachmentStatus> getStatus(String reference) {
    AttachmentId id = parseId(reference);
    return futures.publishResult(
        host.submitCall(
            (service, promise) -> {
              List<MemberId> holders = host.findHolders(id);
              service.countStoredBytes(
                  id,
                  storedBytes ->
                      promise.setResult(
                          new AttachmentStatus(
                              id.size(),
                              storedBytes,
                              holders != null,
                              holders == null ? List.of() : List.copyOf(holders))));
            }));
  }

  @Override
  public CompletableFuture<Void> deleteAttachment(String reference) {
    return futures.publishResult(host.deleteAttachment(parseId(reference)));
  }

  @Override
  public CompletableFuture<AttachmentSummary> getSummary() {
    return futures.publishResult(
        host.submitCall(
            (service, promise) ->
                promise.setResult(
                    new AttachmentSummary(
                        service.countUnsaved(),
                        service.getPinnedBytes(),
                        service.getCacheBytes()))));
  }

  private static AttachmentId parseId(String reference) {
    return AttachmentReference.parseReference(reference).id;
  }
}
