package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Asks the members in reach for a channel's retention policy, before messages or attachments are
 * deleted by it: the neighbors, and the archives that a directory names. A later policy is stored
 * with the log. Without a log, a policy counts only in the lookup that has received it, and never
 * once a higher version has been seen.
 */
final class PolicyLookup {
  private static final String KEY_PREFIX = "attachment-policy/";

  /** The longest duration of one batch of lookups. */
  private static final int TICK_COUNT = 10;

  /** The wait for neighbors that no directory names. One without a log sends no answer. */
  private static final int MIN_TICK_COUNT = 3;

  /** A neighbor may learn of a later policy meanwhile, as by its own lookup. */
  private static final int REQUEST_INTERVAL_TICK_COUNT = 4;

  /** The last ticks are left to the links that the visits have started. */
  private static final int VISIT_TICK_COUNT = 7;

  /** The time in which the carriers find a member that has returned, and compare its policy. */
  private static final int MIN_ONLINE_MILLIS = 10_000;

  /** After a longer pause between two ticks, the members in reach may be others. */
  private static final int MAX_PAUSE_MILLIS = 5_000;

  private static final int MAX_BATCH_SIZE = 64;

  /** The channels without a log for which one batch links to the holders of their attachments. */
  private static final int MAX_HOLDER_VISIT_COUNT = 4;

  private final NodeContext context;
  private final LogPruner.Host host;
  private final Map<ChannelId, Lookup> queuedLookups = new LinkedHashMap<>();
  private final Map<ChannelId, Lookup> runningLookups = new LinkedHashMap<>();
  private final Set<Link> queriedLinks = new HashSet<>();
  private final Map<ChannelId, Long> highestVersions = new HashMap<>();
  private int tickIndex;
  private long lastTickMillis;
  private long resumeCount;

  /** What a lookup decides the deletion of. */
  enum Subject {
    MESSAGES,
    ATTACHMENTS
  }

  private record Request(
      @Nullable ChannelId holderScope, LongPredicate isDeletionDue, LongConsumer callback) {}

  private static final class Lookup {
    /** A later run's request replaces the earlier one of its subject. */
    final Map<Subject, Request> requests = new LinkedHashMap<>();

    /** The latest policy of the log or of an answer. */
    @Nullable RetentionPolicy policy;

    /** The verified records of the answers. */
    final List<PolicyRecord> records = new ArrayList<>(0);

    /** Null until a directory has named all online archives. */
    @Nullable Set<MemberId> archives;

    final Set<MemberId> answeredMembers = new HashSet<>();
  }

  PolicyLookup(NodeContext context, LogPruner.Host host) {
    this.context = context;
    this.host = host;
  }

  /**
   * Passes the period of {@code channel} to {@code callback}, unless no policy is found. That
   * happens at once if the log's policy deletes nothing, or if the carriers have compared it.
   *
   * @param holderScope the scope of further members that may have a log, or null
   * @param isDeletionDue takes a period above 0
   * @throws io.balticrelay.protocol.port.StoreException if a read fails
   */
  void findPeriod(
      ChannelId channel,
      Subject subject,
      @Nullable ChannelId holderScope,
      LongPredicate isDeletionDue,
      LongConsumer callback) {
    RetentionPolicy policy = findStoredPolicy(channel);
    if (host.hasLog(channel) && (!isDeletionDue(policy, isDeletionDue) || isCompared(channel))) {
      if (policy != null) {
        callback.accept(policy.getPeriodMillis());
      }
      return;
    }
    Lookup lookup = queuedLookups.computeIfAbsent(channel, unused -> new Lookup());
    lookup.requests.put(subject, new Request(holderScope, isDeletionDue, callback));
    lookup.policy = policy;
  }

  private static boolean isDeletionDue(@Nullable RetentionPolicy policy, LongPredicate test) {
    return policy != null && policy.dayCount() > 0 && test.test(policy.getPeriodMillis());
  }

  private @Nullable RetentionPolicy findStoredPolicy(ChannelId channel) {
    return host.hasLog(channel) ? RetentionPolicy.findPolicy(host.getStatements(channel)) : null;
  }

  /** Returns whether {@code channel} is carried, and its discovery has found all other holders. */
  private boolean isCompared(ChannelId channel) {
    return host.isCarried(channel) && isDiscovered(channel) && !host.hasUncomparedArchive(channel);
  }

  private boolean isDiscovered(ChannelId channel) {
    context.getOnlinePeriod().updateState();
    return context.getOnlinePeriod().getDurationMillis() >= MIN_ONLINE_MILLIS
        && (!host.isCarried(channel) || context.getOverlay().isSettled(channel));
  }

  boolean hasLookups() {
    return !runningLookups.isEmpty() || !queuedLookups.isEmpty();
  }

  /** Called once a second while online. */
  void runMaintenance() {
    if (!hasLookups()) {
      return;
    }
    if (runningLookups.isEmpty()
        || context.getTimeMillis() - lastTickMillis > MAX_PAUSE_MILLIS
        || context.getOverlay().getResumeCount() != resumeCount) {
      startBatch();
    }
    lastTickMillis = context.getTimeMillis();
    finishLookups();
    if (runningLookups.isEmpty()) {
      queriedLinks.clear();
      return;
    }
    sendRequests();
    if (tickIndex < VISIT_TICK_COUNT) {
      visitArchives();
    }
    tickIndex++;
  }

  private void startBatch() {
    tickIndex = 0;
    queriedLinks.clear();
    resumeCount = context.getOverlay().getResumeCount();
    Iterator<Map.Entry<ChannelId, Lookup>> entries = queuedLookups.entrySet().iterator();
    while (entries.hasNext() && runningLookups.size() < MAX_BATCH_SIZE) {
      Map.Entry<ChannelId, Lookup> entry = entries.next();
      if (runningLookups.putIfAbsent(entry.getKey(), entry.getValue()) == null) {
        entries.remove();
      }
    }
    List<ChannelId> holderScopes = new ArrayList<>();
    runningLookups.forEach(
        (channel, lookup) -> {
          if (!host.hasLog(channel)) {
            lookup.policy = null;
          }
          lookup.archives = null;
          lookup.answeredMembers.clear();
          if (!host.isCarried(channel)) {
            context
                .getOverlay()
                .restartHolderVisits(channel, archives -> lookup.archives = archives);
          }
          for (Request request : lookup.requests.values()) {
            if (request.holderScope() != null
                && lookup.policy == null
                && !hasCarrierLink(channel)) {
              holderScopes.add(request.holderScope());
            }
          }
        });
    Collections.shuffle(holderScopes, context.getRandom());
    holderScopes.stream().limit(MAX_HOLDER_VISIT_COUNT).forEach(context.getOverlay()::visitHolders);
  }

  private boolean hasCarrierLink(ChannelId channel) {
    return context.getLinks().stream()
        .anyMatch(link -> link.getNeighbor().getDescriptor().carriesChannel(channel));
  }

  private void sendRequests() {
    for (Link link : context.getLinks()) {
      if (link.isLiveLaneFull()) {
        continue;
      }
      boolean isNew = queriedLinks.add(link);
      runningLookups.forEach(
          (channel, lookup) -> {
            long version = lookup.policy == null ? 0 : lookup.policy.version();
            if (isNew || (version > 0 && tickIndex % REQUEST_INTERVAL_TICK_COUNT == 0)) {
              link.sendFrame(PolicyFrame.createRequest(channel, version));
            }
          });
    }
  }

  /** Each visit links to the next few archives. A carrier's discovery does that by itself. */
  private void visitArchives() {
    for (Map.Entry<ChannelId, Lookup> entry : runningLookups.entrySet()) {
      Lookup lookup = entry.getValue();
      if (lookup.archives == null
          && !host.isCarried(entry.getKey())
          && lookup.requests.values().stream()
              .anyMatch(request -> isDeletionDue(lookup.policy, request.isDeletionDue()))) {
        context.getOverlay().visitHolders(entry.getKey());
      }
    }
  }

  private void finishLookups() {
    Map<ChannelId, Lookup> finished = new LinkedHashMap<>(runningLookups);
    finished.entrySet().removeIf(entry -> !isFinished(entry.getKey(), entry.getValue()));
    runningLookups.keySet().removeAll(finished.keySet());
    finished.forEach(
        (channel, lookup) -> context.tryStoreOperation(() -> finishLookup(channel, lookup)));
  }

  /** A lookup ends early once all archives and all linked carriers have answered. */
  private boolean isFinished(ChannelId channel, Lookup lookup) {
    Set<MemberId> archives = lookup.archives;
    return tickIndex >= TICK_COUNT
        || (tickIndex >= MIN_TICK_COUNT
            && archives != null
            && lookup.answeredMembers.containsAll(archives)
            && isDiscovered(channel)
            && context.getLinks().stream()
                .filter(link -> link.getNeighbor().getDescriptor().carriesChannel(channel))
                .allMatch(link -> lookup.answeredMembers.contains(link.getId())));
  }

  private void finishLookup(ChannelId channel, Lookup lookup) {
    RetentionPolicy policy = host.hasLog(channel) ? findStoredPolicy(channel) : lookup.policy;
    if (policy != null && policy.version() >= getHighestVersion(channel)) {
      policy = host.hasLog(channel) ? policy : PolicyRecord.resolvePolicy(policy, lookup.records);
      for (Request request : lookup.requests.values()) {
        request.callback().accept(policy.getPeriodMillis());
      }
    }
  }

  void onFrame(Link link, PolicyFrame frame) {
    Statement policy = frame.policy();
    Lookup lookup = runningLookups.get(frame.channel());
    if (policy == null) {
      context.tryStoreOperation(() -> answerRequest(link, frame));
    } else if (lookup != null) {
      context.tryStoreOperation(
          () -> {
            addRecord(link, frame.channel(), lookup, PolicyRecord.fromPolicy(policy));
            addRecord(
                link, frame.channel(), lookup, PolicyRecord.fromStatement(frame.longerRecord()));
            addPolicy(link, frame.channel(), lookup, policy);
          });
    }
  }

  /**
   * A requester without a policy deletes by the answer, so it gets none while a member in reach may
   * have a later one.
   */
  private void answerRequest(Link link, PolicyFrame request) {
    ChannelId channel = request.channel();
    if (!host.hasLog(channel)) {
      return;
    }
    StatementSet statements = host.getStatements(channel);
    Statement policy = RetentionPolicy.findStatement(statements);
    if (policy != null
        && !link.isLiveLaneFull()
        && (request.knownVersion() > 0
            || (isDiscovered(channel) && !host.hasUncomparedPeer(channel)))) {
      PolicyRecord longer =
          PolicyRecord.findLongerRecord(
              Objects.requireNonNull(RetentionPolicy.fromStatement(policy)),
              PolicyRecord.listRecords(statements));
      link.sendFrame(request.createAnswer(policy, longer == null ? null : longer.statement()));
    }
  }

  private void addRecord(
      Link link, ChannelId channel, Lookup lookup, @Nullable PolicyRecord added) {
    if (added == null || lookup.records.contains(added)) {
      return;
    } else if (!added.statement().isAuthentic(channel, context.getAuthenticator())) {
      context.rejectPeer(link, "a forged record of a retention policy");
      return;
    }
    lookup.records.add(added);
    if (host.hasLog(channel)
        && host.getStatements(channel).keepStatement(added.statement())
            == StatementSet.AddResult.ADDED) {
      context.requestSync();
    }
  }

  private void addPolicy(Link link, ChannelId channel, Lookup lookup, Statement statement) {
    RetentionPolicy policy = RetentionPolicy.fromStatement(statement);
    RetentionPolicy previous = lookup.policy;
    lookup.answeredMembers.add(link.getId());
    if (policy != null
        && previous != null
        && (policy.equals(previous) || policy.version() < previous.version())) {
      return;
    } else if (policy == null || !statement.isAuthentic(channel, context.getAuthenticator())) {
      context.rejectPeer(link, "a forged retention policy");
      return;
    }
    lookup.policy = policy;
    // The version counts in memory too, since the store may fail.
    highestVersions.merge(channel, policy.version(), Math::max);
    if (host.hasLog(channel)) {
      host.getStatements(channel).keepStatement(statement);
    } else if (policy.version() > readStoredVersion(channel)) {
      byte[] bytes = ByteBuffer.allocate(Long.BYTES).putLong(policy.version()).array();
      context.getStore().writeState(KEY_PREFIX + channel, bytes);
    }
    context.requestSync();
  }

  private long getHighestVersion(ChannelId channel) {
    return Math.max(highestVersions.getOrDefault(channel, 0L), readStoredVersion(channel));
  }

  private long readStoredVersion(ChannelId channel) {
    byte[] record = context.getStore().readState(KEY_PREFIX + channel);
    return record == null || record.length != Long.BYTES ? 0 : ByteBuffer.wrap(record).getLong();
  }
}
