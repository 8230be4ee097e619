package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.channel.StatusFrame;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.Backoff;
import io.balticrelay.protocol.retention.PolicyRecord;
import io.balticrelay.protocol.retention.RetentionPolicy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Collects three acknowledgements of a channel's <i>own statements</i>: the roster changes, epochs
 * and grants that this device has signed, and the authority's statements that its application has
 * applied.
 *
 * <p>The stored record has the hash of the signed statements that are saved, and their holders. So
 * a crash or the loss of the record only repeats the requests.
 *
 * <p>An applied retention policy counts only at members that hold the log: any other holder may
 * still delete by an earlier period.
 */
public final class StatementSaver {
  private static final String STATE_KEY = "saved-statements";
  private static final byte APPLIED_STATEMENT_MARK = 0;
  private static final byte APPLIED_POLICY_MARK = 1;
  private static final byte FIRST_POLICY_MARK = 2;
  private static final Backoff RETRY_BACKOFF = new Backoff(1_000, 30_000);

  private final Channel channel;
  private final NodeContext context;
  private final StatementSet statements;
  private final Timer requestTimer;
  private final Map<ChannelPeer, Requests> requestsByPeer = new HashMap<>(0);
  private final Set<MemberId> holders = new LinkedHashSet<>(0);

  /** The holders of the last complete round. */
  private List<MemberId> earlierHolders = List.of();

  /** The time since which own statements have been unsaved, or -1. */
  private long startMillis = -1;

  private boolean hasUnsavedPolicy;

  /** Whether this device had no policy before the unsaved ones. */
  private boolean isFirstPolicy;

  /** The log's message count at the start of the round. */
  private long startMessageCount;

  /**
   * The unanswered requests to one peer. An acknowledgement does not name its request, so it covers
   * the present statements only once there has been one for each earlier request.
   */
  private static final class Requests {
    int outdatedCount;
    int currentCount;
    long retryMillis;
  }

  StatementSaver(Channel channel, StatementSet statements) {
    this.channel = channel;
    this.context = channel.getContext();
    this.statements = statements;
    requestTimer = context.createTimer(() -> channel.getPeers().forEach(this::sendRequestIfDue));
    if (!loadRecord()) {
      startRound();
    }
    statements.addListener(
        statement -> {
          if (isOwnChange(statement) || isOwnRelease(statement)) {
            startRound();
          }
        });
  }

  /** Returns whether all own statements are saved. */
  private boolean loadRecord() {
    byte[] bytes = context.getStore().getChannelState(channel.getId()).readValue(STATE_KEY);
    if (bytes == null) {
      return computeOwnHash() == 0;
    } else if (bytes.length != Long.BYTES * (1 + Publisher.HOLDER_COUNT)) {
      if (bytes.length % Long.BYTES == 1) {
        isFirstPolicy = bytes[0] == FIRST_POLICY_MARK;
        hasUnsavedPolicy = isFirstPolicy || bytes[0] == APPLIED_POLICY_MARK;
        readEarlierHolders(ByteBuffer.wrap(bytes, 1, bytes.length - 1));
      }
      return false;
    }
    ByteBuffer record = ByteBuffer.wrap(bytes);
    long savedHash = record.getLong();
    readEarlierHolders(record);
    holders.addAll(earlierHolders);
    return savedHash == computeOwnHash();
  }

  private void readEarlierHolders(ByteBuffer record) {
    earlierHolders = new ArrayList<>();
    while (record.hasRemaining()) {
      earlierHolders.add(new MemberId(record.getLong()));
    }
  }

  /** Stores {@code prefix}, followed by {@link #earlierHolders}. */
  private void writeRecord(byte[] prefix) {
    ByteBuffer record = ByteBuffer.allocate(prefix.length + Long.BYTES * earlierHolders.size());
    record.put(prefix);
    earlierHolders.forEach(member -> record.putLong(member.value()));
    context.getPendingStateWrites().submitUpdate(channel.getId(), STATE_KEY, record.array());
  }

  /** A public key is no change: any later process signs the same one again. */
  private boolean isOwnChange(Statement statement) {
    return statement.isPrivate()
        && context.getSelf().equals(statement.getSignerId())
        && !statement.kind().equals(Statement.PUBLIC_KEY_KIND);
  }

  private long computeOwnHash() {
    List<Statement> candidates =
        statements.hasPrivateStatements()
            ? statements.getItems(0, -1)
            : statements.getStatements(Releases.KIND);
    return candidates.stream()
        .filter(statement -> isOwnChange(statement) || isOwnRelease(statement))
        .mapToLong(Statement::computeFingerprint)
        .sum();
  }

  /** Saves a statement of the authority that the application has just added. */
  public void saveAppliedStatement() {
    byte policyMark = isFirstPolicy ? FIRST_POLICY_MARK : APPLIED_POLICY_MARK;
    byte mark = hasUnsavedPolicy ? policyMark : APPLIED_STATEMENT_MARK;
    writeRecord(new byte[] {mark});
    startRound();
  }

  /** Like {@link #saveAppliedStatement}, for a retention policy. */
  public void saveAppliedPolicy(boolean hadPolicy) {
    isFirstPolicy = hasUnsavedPolicy ? isFirstPolicy : !hadPolicy;
    hasUnsavedPolicy = true;
    saveAppliedStatement();
  }

  /** Requires three new acknowledgements, which also cover the own {@link SavedLengths}. */
  public void startRound() {
    startMillis = startMillis < 0 ? context.getTimeMillis() : startMillis;
    startMessageCount = channel.getLog().getMessageCount();
    holders.clear();
    for (Requests requests : requestsByPeer.values()) {
      requests.outdatedCount += requests.currentCount;
      requests.currentCount = 0;
      requests.retryMillis = 0;
    }
    requestTimer.scheduleWithin(0);
  }

  /** Returns whether fewer than three unrevoked members have acknowledged the own statements. */
  public boolean hasUnsavedStatements() {
    if (!holders.isEmpty() && holders.stream().anyMatch(context.getOverlay()::isRevoked)) {
      startRound();
    }
    return startMillis >= 0;
  }

  /** Returns how long own statements have been unsaved, or -1. */
  long getStallMillis() {
    return startMillis < 0 ? -1 : context.getTimeMillis() - startMillis;
  }

  /** Called once a second. */
  void runMaintenance() {
    if (!hasUnsavedStatements()) {
      return;
    } else if (listRequiredStatements().isEmpty()) {
      // Damage has removed the applied statement.
      startMillis = -1;
      hasUnsavedPolicy = false;
      context.getPendingStateWrites().submitUpdate(channel.getId(), STATE_KEY, null);
    }
    channel.getPeers().forEach(this::sendRequestIfDue);
  }

  void sendRequestIfDue(ChannelPeer peer) {
    if (startMillis < 0 || peer.getStatus() == null || peer.isLimited() || !hasRequiredLog(peer)) {
      return;
    }
    Requests requests = requestsByPeer.computeIfAbsent(peer, unused -> new Requests());
    if (holders.contains(peer.getId())
        || context.getTimeMillis() < requests.retryMillis
        || peer.getLink().isLiveLaneFull()) {
      return;
    }
    List<Long> fingerprints = listRequiredStatements();
    // Only the peer's status covers the statements beyond the limit of a request.
    if (fingerprints.size() < ReplicateRequest.MAX_STATEMENT_COUNT || hasSameStatements(peer)) {
      requests.retryMillis =
          context.getTimeMillis()
              + RETRY_BACKOFF.getDelayMillis(++requests.currentCount, context.getRandom());
      if (!statements.hasPrivateStatements() && !hasSameStatements(peer)) {
        // The comparisons that a status starts in an open channel are paced.
        peer.compareStatements(() -> {});
      }
      peer.sendFrame(new ReplicateRequest(channel.getId(), List.of(), true, false, fingerprints));
    }
  }

  /** Includes the statements of other signers, without which a reader cannot verify the own. */
  private List<Long> listRequiredStatements() {
    List<Long> fingerprints = new ArrayList<>();
    for (Statement statement : statements.getItems(0, -1)) {
      if (fingerprints.size() < ReplicateRequest.MAX_STATEMENT_COUNT
          && (statement.isPrivate()
              || RetentionPolicy.isRetentionStatement(statement)
              || isOwnLength(statement)
              || isOwnRelease(statement))) {
        fingerprints.add(statement.computeFingerprint());
      }
    }
    return fingerprints;
  }

  private boolean isOwnLength(Statement statement) {
    return statement.kind().equals(SavedLengths.KIND)
        && context.getSelf().equals(statement.getSignerId());
  }

  private boolean isOwnRelease(Statement statement) {
    return Releases.isRelease(statement) && context.getSelf().equals(statement.getSignerId());
  }

  private boolean hasSameStatements(ChannelPeer peer) {
    StatusFrame status = peer.getStatus();
    return status != null && status.statementHash() == statements.summarizeItems(0, -1).hash();
  }

  /** The link authenticates {@code peer}, so its own acknowledgement needs no signature check. */
  void onAcknowledgement(ChannelPeer peer, Acknowledgement acknowledgement) {
    Requests requests = acknowledgement.positions().isEmpty() ? requestsByPeer.get(peer) : null;
    if (requests == null || !acknowledgement.holder().getMemberId().equals(peer.getId())) {
      return;
    }
    if (requests.outdatedCount > 0) {
      requests.outdatedCount--;
      // A peer keeps only the last of the requests that it has deferred.
      requests.retryMillis = 0;
      sendRequestIfDue(peer);
    } else if (requests.currentCount > 0) {
      requests.currentCount--;
      // During a handover, the acknowledgement may answer an earlier request of CopyTracker.
      if (startMillis >= 0
          && (!channel.isHandingOver() || hasSameStatements(peer))
          && hasRequiredLog(peer)) {
        addHolder(peer.getId());
      }
    }
  }

  /** Peers prune at different times, so their counts differ. In a busy channel the vectors do. */
  private boolean hasRequiredLog(ChannelPeer peer) {
    StatusFrame status = peer.getStatus();
    return !hasUnsavedPolicy
        || (status != null
            && !hasMissedHolders(peer, status)
            && peer.isHolder()
            && peer.isCaughtUp()
            && (status.messageCount() >= startMessageCount
                || status.vectorHash() == channel.getLog().getVectorHash()));
  }

  /**
   * Returns whether nothing shows that this device or {@code peer} has met the holders of the
   * channel's messages: neither such a message, nor an earlier policy, nor a holder of that policy.
   */
  private boolean hasMissedHolders(ChannelPeer peer, StatusFrame status) {
    if (isFirstPolicy) {
      return status.messageCount() <= channel.getFeedLength(context.getSelf())
          && PolicyRecord.lacksNamedRecord(statements);
    }
    return status.messageCount() == 0
        && !earlierHolders.contains(peer.getId())
        && Collections.disjoint(earlierHolders, holders)
        && !earlierHolders.stream().allMatch(context.getOverlay()::isRevoked);
  }

  private void addHolder(MemberId holder) {
    holders.add(holder);
    if (holders.size() == Publisher.HOLDER_COUNT) {
      startMillis = -1;
      hasUnsavedPolicy = false;
      earlierHolders = new ArrayList<>(holders);
      writeRecord(ByteBuffer.allocate(Long.BYTES).putLong(computeOwnHash()).array());
    }
  }

  /** Forgets the acknowledgement of an incomplete round: the peer may return with another disk. */
  void removePeer(ChannelPeer peer) {
    requestsByPeer.remove(peer);
    if (startMillis >= 0) {
      holders.remove(peer.getId());
    }
  }
}
