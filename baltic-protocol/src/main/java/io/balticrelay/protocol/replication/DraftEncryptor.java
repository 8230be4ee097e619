package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.channel.StatusFrame;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.reconciliation.RosterCheck;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives the drafts of a private channel their key, after a {@link RosterCheck} that began when they
 * were already stored. The ciphertext replaces the draft in the outbox, and is durable before it is
 * sequenced, so a post that may have left the device is never encrypted again. A new key reaches
 * the peers before its first ciphertext, because readers wait at a message whose key is missing.
 */
final class DraftEncryptor {
  /** The longest wait for the membership to find the channel's carriers. */
  private static final int SEARCH_TIMEOUT_MILLIS = 30_000;

  /**
   * The longest wait for peers to report a new key. Other signers can keep their sets different.
   */
  private static final int KEY_TIMEOUT_MILLIS = 5_000;

  private static final int KEY_POLL_MILLIS = 10;

  private final Channel channel;
  private final NodeContext context;
  private final StatementSet statements;
  private final ForkGuard guard;
  private final DraftRewriter rewriter;
  private final Timer retryTimer;
  private final RosterCheck rosterCheck;

  /** The unencrypted drafts that existed when the present round of {@link #rosterCheck} began. */
  private final Set<Post> coveredDrafts = Collections.newSetFromMap(new IdentityHashMap<>());

  /** The required statements for which {@link #checkKeyPropagation} has last succeeded. */
  private List<Long> spreadStatements = List.of();

  private long keyDeadlineMillis = -1;

  /** Takes the {@code retryTimer} that tries to sequence the drafts again. */
  DraftEncryptor(
      Channel channel,
      StatementSet statements,
      ForkGuard guard,
      DraftRewriter rewriter,
      Timer retryTimer) {
    this.rewriter = rewriter;
    this.retryTimer = retryTimer;
    this.channel = channel;
    this.context = channel.getContext();
    this.statements = statements;
    this.guard = guard;
    this.rosterCheck = new RosterCheck(channel, retryTimer);
  }

  boolean needsKey(Post draft) {
    return context.getPrivacyPolicy().needsKey(channel.getId(), draft);
  }

  /** Encrypts at most the first {@code maxCount} of {@code drafts}, unless they must still wait. */
  void encryptDrafts(Deque<Post> drafts, int maxCount) {
    if (rewriter.isSyncing()) {
      return;
    }
    boolean isChecked = checkRoster(drafts);
    channel.setWaitingForRoster(!isChecked);
    if (!isChecked) {
      return;
    }
    rewriter.rewriteDrafts(drafts, maxCount, this::encryptDraft);
    if (rewriter.isSyncing()) {
      keyDeadlineMillis = -1;
    } else if (!checkKeyDeadline()) {
      // The key's epoch may be about to become durable.
      retryTimer.scheduleWithin(KEY_POLL_MILLIS);
    }
  }

  /** Starts {@link #KEY_TIMEOUT_MILLIS} unless it is running, and returns whether it has passed. */
  private boolean checkKeyDeadline() {
    long nowMillis = context.getRunningMillis();
    keyDeadlineMillis = keyDeadlineMillis < 0 ? nowMillis + KEY_TIMEOUT_MILLIS : keyDeadlineMillis;
    return nowMillis >= keyDeadlineMillis;
  }

  private @Nullable Post encryptDraft(Post draft) {
    Post encrypted =
        coveredDrafts.contains(draft) && needsKey(draft)
            ? context.getPrivacyPolicy().encryptDraft(channel.getId(), statements, draft)
            : null;
    if (encrypted != null) {
      coveredDrafts.remove(draft);
    }
    return encrypted;
  }

  /** Returns whether the peers have had the time to receive the keys of the encrypted drafts. */
  boolean checkKeyPropagation() {
    List<Long> required =
        context.getPrivacyPolicy().findRequiredStatements(channel.getId(), statements);
    if (spreadStatements.equals(required)) {
      return true;
    }
    boolean isLate = checkKeyDeadline();
    if (required != null
        && (isLate || channel.getPeers().isEmpty() || hasPeerWithSameStatements())) {
      spreadStatements = required;
      keyDeadlineMillis = -1;
      return true;
    }
    if (!isLate) {
      retryTimer.scheduleWithin(KEY_POLL_MILLIS);
    }
    return false;
  }

  private boolean hasPeerWithSameStatements() {
    long hash = statements.summarizeItems(0, -1).hash();
    return channel.countPeers(
            peer -> {
              StatusFrame status = peer.getStatus();
              return status != null && status.statementHash() == hash;
            })
        > 0;
  }

  /** Returns whether every carrier in reach has had the opportunity to report a removal. */
  private boolean checkRoster(Deque<Post> drafts) {
    if (!coveredDrafts.contains(drafts.getFirst())) {
      coveredDrafts.clear();
      coveredDrafts.addAll(drafts);
      rosterCheck.startRound();
    }
    return rosterCheck.advanceRound()
        && (guard.isComparisonConclusive()
            || channel.isSettled()
            || Math.min(
                    channel.getRosterWaitMillis(), context.getOnlinePeriod().getDurationMillis())
                > SEARCH_TIMEOUT_MILLIS);
  }

  void onPeerRemoved() {
    if (channel.countPeers() == 0) {
      keyDeadlineMillis = -1;
    }
  }
}
