package io.balticrelay.node.identity;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.Authenticator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Verifies ranges on worker threads, and a few live messages on the protocol thread. The ranges of
 * one turn of the protocol thread form a batch, which wakes a worker once. Reports the results in
 * the order of the calls.
 */
public final class DeviceAuthenticator implements Authenticator {
  /**
   * Limits a batch to about 2 ms of signatures, so that a frame of short ranges uses all workers.
   */
  static final int MAX_BATCH_COUNT = 32;

  /** About half a millisecond on the protocol thread. */
  private static final int MAX_INLINE_MESSAGE_COUNT = 8;

  private final DeviceIdentity identity;
  private final Executor protocolExecutor;
  private final Executor workerExecutor;

  /** Confined to the protocol thread. The caller bounds the number of calls in flight. */
  private final Deque<Verification> verifications = new ArrayDeque<>();

  /** The last of {@link #verifications}, which no worker has yet. */
  private final List<Verification> batch = new ArrayList<>();

  private final AtomicBoolean isReportScheduled = new AtomicBoolean();

  /**
   * Creates an authenticator without loading the cryptography provider.
   *
   * @param protocolExecutor queues a task for the protocol thread
   * @param workerExecutor may have any number of threads, and may be shared between nodes
   */
  public DeviceAuthenticator(
      DeviceIdentity identity, Executor protocolExecutor, Executor workerExecutor) {
    this.identity = identity;
    this.protocolExecutor = protocolExecutor;
    this.workerExecutor = workerExecutor;
  }

  @Override
  public Credential getCredential() {
    return identity.getCredential();
  }

  @Override
  public VerifiedRange signPosts(
      ChannelId channel, long firstSequence, Hash previousHash, List<Post> posts) {
    return identity.signRange(channel, firstSequence, previousHash, posts);
  }

  @Override
  public void verifyRange(
      ChannelId channel, MessageRange range, Credential author, VerificationCallback callback) {
    Verification verification = new Verification(channel, range, author, callback);
    verifications.add(verification);
    batch.add(verification);
    if (batch.size() == MAX_BATCH_COUNT) {
      submitBatch();
    } else if (batch.size() == 1) {
      protocolExecutor.execute(this::submitBatch);
    }
  }

  @Override
  public byte[] signStatement(String kind, byte[] subject) {
    return identity.signStatement(kind, subject);
  }

  @Override
  public boolean isSignedByMember(
      String kind, byte[] subject, Credential member, byte[] signature) {
    return identity.isSignedByMember(kind, subject, member, signature);
  }

  @Override
  public boolean isTrusted(Credential member) {
    return identity.isTrusted(member);
  }

  @Override
  public boolean isSignedByAuthority(String kind, byte[] subject, byte[] signature) {
    return identity.isSignedByAuthority(kind, subject, signature);
  }

  @Override
  public boolean isAuthentic(Revocation revocation) {
    return identity.isAuthentic(revocation);
  }

  private void submitBatch() {
    if (batch.isEmpty()) {
      return;
    }
    List<Verification> submitted = new ArrayList<>(batch);
    batch.clear();
    // Waking a worker, and then this thread again, costs more than the parallelism gains.
    if (verifications.size() == submitted.size() && isLiveBatch(submitted)) {
      verifyBatch(submitted, this::reportResults);
    } else {
      workerExecutor.execute(() -> verifyBatch(submitted, this::scheduleReport));
    }
  }

  private static boolean isLiveBatch(List<Verification> submitted) {
    boolean isLive = submitted.size() <= MAX_INLINE_MESSAGE_COUNT;
    for (Verification verification : submitted) {
      isLive &= verification.range.posts().size() == 1;
    }
    return isLive;
  }

  private void verifyBatch(List<Verification> submitted, Runnable onDone) {
    for (Verification verification : submitted) {
      try {
        verification.result =
            identity.verifyRange(verification.channel, verification.range, verification.author);
      } catch (RuntimeException e) {
        // The other ranges would count as forged, and they may be from other peers.
        LoggerFactory.getLogger(DeviceAuthenticator.class)
            .error("cannot verify a range of author {}", verification.range.author(), e);
      }
      verification.isDone = true;
    }
    onDone.run();
  }

  private void scheduleReport() {
    if (isReportScheduled.compareAndSet(false, true)) {
      protocolExecutor.execute(this::reportResults);
    }
  }

  private void reportResults() {
    isReportScheduled.set(false);
    try {
      while (hasResult()) {
        Verification verification = verifications.remove();
        verification.callback.onResult(verification.result);
      }
    } finally {
      // A callback that throws must not block the results behind it.
      if (hasResult()) {
        scheduleReport();
      }
    }
  }

  private boolean hasResult() {
    return !verifications.isEmpty() && verifications.element().isDone;
  }

  private static final class Verification {
    final ChannelId channel;
    final MessageRange range;
    final Credential author;
    final VerificationCallback callback;

    /** Published by the write to {@link #isDone}. */
    @Nullable VerifiedRange result;

    volatile boolean isDone;

    Verification(
        ChannelId channel, MessageRange range, Credential author, VerificationCallback callback) {
      this.channel = channel;
      this.range = range;
      this.author = author;
      this.callback = callback;
    }
  }
}
