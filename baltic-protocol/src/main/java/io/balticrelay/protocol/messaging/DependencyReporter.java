package io.balticrelay.protocol.messaging;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.context.StoredValue;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.port.RangeQuery;
import io.balticrelay.protocol.port.RangeResult;
import io.balticrelay.protocol.replication.SavedLengths;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tells each followed channel of its saved messages that other authors name in other channels: as
 * direct or inherited dependencies, or as saved lengths. For a newly followed channel it scans the
 * statements and the last message of each feed that the other open channels already have.
 */
final class DependencyReporter {
  private static final String STATE_KEY = "scanned-for-dependencies";
  private static final int MAX_READ_COUNT = 256;
  private static final int MAX_READ_BYTES = 1 << 20;

  /** The limit on the messages below the heads that a scan reads in one channel. */
  private static final int MAX_PREDECESSOR_COUNT = 4_096;

  /** The ticks after which a reported dependency of a backlog has become evidence. */
  private static final int EVIDENCE_TICK_COUNT = 3;

  private final NodeContext context;
  private final Map<ChannelId, ChannelSession> sessions;
  private final StoredValue storedValue;
  private final Timer scanTimer;

  /** The followed channels that have been told of everything in the other logs. */
  private final Set<ChannelId> scannedChannels = new TreeSet<>();

  private final Set<ChannelId> queuedChannels = new TreeSet<>();

  /** The targets of the running scan. */
  private final Set<ChannelId> scanningChannels = new TreeSet<>();

  private final ArrayDeque<ChannelSession> unscannedSessions = new ArrayDeque<>();
  private boolean isScanRunning;
  private boolean hasScanReported;
  private int remainingTickCount;
  private long remainingPredecessorCount;

  /** Without a stored value, the channels are taken as scanned until the device is first online. */
  private boolean isScanRequired;

  /** Takes a view of the open channels' {@code sessions}. */
  DependencyReporter(NodeContext context, Map<ChannelId, ChannelSession> sessions) {
    this.context = context;
    this.sessions = sessions;
    scanTimer = context.createTimer(this::startScan);
    isScanRequired = context.getStore().readState(STATE_KEY) != null;
    storedValue =
        new StoredValue(
            context, STATE_KEY, writer -> writer.writeList(scannedChannels, ChannelId::writeTo));
    storedValue.readEntries(
        reader -> scannedChannels.addAll(reader.readList(Integer.MAX_VALUE, ChannelId::readFrom)));
  }

  /** Takes a {@code range} that has been appended to {@code source}. */
  void reportRange(Channel source, MessageRange range, boolean isBacklog) {
    if (sessions.size() > 1) {
      boolean isAboveFloor =
          source.getLog().getFloors(range.author()).stream()
              .anyMatch(floor -> floor.sequence() >= range.firstSequence() - 1);
      new Report(source, range.author(), isBacklog, id -> true).addRange(range, isAboveFloor);
    }
  }

  /** Takes a {@code statement} that has been added to {@code source}. */
  void reportStatement(Channel source, Statement statement) {
    reportStatement(source, statement, !source.isCaughtUp(), id -> true);
  }

  private boolean reportStatement(
      Channel source, Statement statement, boolean isBacklog, Predicate<ChannelId> isTarget) {
    MemberId author = statement.getSignerId();
    if (author == null) {
      return false;
    }
    Report report = new Report(source, author, isBacklog, isTarget);
    report.addLengths(SavedLengths.decodeStatement(statement));
    return report.hasReported();
  }

  void onFollowed(ChannelId channel) {
    if (!isScanRequired) {
      scannedChannels.add(channel);
      storedValue.markDirty();
    } else if (!scannedChannels.contains(channel)) {
      queuedChannels.add(channel);
      scanTimer.scheduleWithin(0);
    }
  }

  void onUnfollowed(ChannelId channel) {
    queuedChannels.remove(channel);
    scanningChannels.remove(channel);
    scannedChannels.remove(channel);
    storedValue.markDirty();
    storedValue.flush();
  }

  /** Finds the dependencies on {@code channel} that an earlier {@code since} has excluded. */
  void repeatScan(ChannelId channel) {
    onUnfollowed(channel);
    queuedChannels.add(channel);
    scanTimer.scheduleWithin(0);
  }

  /** Returns whether {@code channel} may be about to get evidence from the other logs. */
  boolean isScanPending(ChannelId channel) {
    return queuedChannels.contains(channel) || scanningChannels.contains(channel);
  }

  /** Called once a second while online, after the channels' own maintenance. */
  void runMaintenance() {
    isScanRequired = true;
    if (remainingTickCount > 0 && --remainingTickCount == 0) {
      finishScan();
    }
    storedValue.flush();
  }

  private void startScan() {
    if (!isScanRunning && !queuedChannels.isEmpty()) {
      isScanRunning = true;
      hasScanReported = false;
      scanningChannels.addAll(queuedChannels);
      queuedChannels.clear();
      unscannedSessions.addAll(sessions.values());
      scanNextSession();
    }
  }

  private void scanNextSession() {
    while (!unscannedSessions.isEmpty()) {
      ChannelSession session = unscannedSessions.remove();
      Channel source = session.getChannel();
      if (!isOpen(session) || scanningChannels.stream().allMatch(source.getId()::equals)) {
        continue;
      }
      for (Statement statement : session.getStatements().getItems(0, -1)) {
        hasScanReported |= reportStatement(source, statement, true, scanningChannels::contains);
      }
      List<FeedPosition> heads = source.getLog().getHeads();
      if (!heads.isEmpty()) {
        ArrayDeque<RangeQuery> queries = new ArrayDeque<>();
        heads.forEach(head -> queries.add(new RangeQuery(head, head.sequence(), head.sequence())));
        remainingPredecessorCount = MAX_PREDECESSOR_COUNT;
        scanMessages(session, queries);
        return;
      }
    }
    if (hasScanReported) {
      remainingTickCount = EVIDENCE_TICK_COUNT;
    } else {
      finishScan();
    }
  }

  private void scanMessages(ChannelSession session, ArrayDeque<RangeQuery> pendingQueries) {
    if (pendingQueries.isEmpty() || !isOpen(session)) {
      scanNextSession();
      return;
    }
    Channel source = session.getChannel();
    source
        .getLog()
        .readRanges(
            pendingQueries.stream().limit(MAX_READ_COUNT).collect(Collectors.toList()),
            MAX_READ_BYTES,
            results -> {
              for (RangeResult result : results) {
                int branchCount = pendingQueries.size();
                RangeQuery next = scanResult(source, pendingQueries.remove(), result, branchCount);
                if (next != null) {
                  pendingQueries.add(next);
                }
              }
              scanMessages(session, pendingQueries);
            });
  }

  /**
   * Returns the next query of the branch, or null. Its length doubles after a complete result, and
   * halves after one that a floor, damage or {@link #MAX_READ_BYTES} has truncated.
   */
  private @Nullable RangeQuery scanResult(
      Channel source, RangeQuery query, RangeResult result, int branchCount) {
    List<MessageRange> ranges = result.ranges();
    long length = query.lastSequence() - query.firstSequence() + 1;
    if (length > 1
        && (ranges.isEmpty()
            || ranges.get(ranges.size() - 1).getLastSequence() < query.lastSequence())) {
      remainingPredecessorCount += length / 2;
      return new RangeQuery(query.head(), query.firstSequence() + length / 2, query.lastSequence());
    }
    long lastSequence = query.firstSequence() - 1;
    if (!scanRanges(source, ranges) || lastSequence == 0 || remainingPredecessorCount <= 0) {
      return null;
    }
    long maxLength = Math.max(1, remainingPredecessorCount / branchCount);
    long nextLength = Math.min(Math.min(2 * length, lastSequence), maxLength);
    remainingPredecessorCount -= nextLength;
    return new RangeQuery(query.head(), lastSequence - nextLength + 1, lastSequence);
  }

  /** Reports {@code ranges}, and returns whether their predecessor has to be read too. */
  private boolean scanRanges(Channel source, List<MessageRange> ranges) {
    boolean needsPredecessor = false;
    for (MessageRange range : ranges) {
      Report report = new Report(source, range.author(), true, scanningChannels::contains);
      report.addRange(range, true);
      hasScanReported |= report.hasReported();
      MessageHeader header = range.posts().get(0).header();
      needsPredecessor |=
          header != null
              && (!HeaderExtension.isFrontierComplete(header)
                  || report.hasUnmarkedDependency(header));
    }
    return needsPredecessor;
  }

  private boolean isOpen(ChannelSession session) {
    return sessions.get(session.getChannel().getId()) == session;
  }

  private void finishScan() {
    scannedChannels.addAll(scanningChannels);
    scanningChannels.clear();
    storedValue.markDirty();
    isScanRunning = false;
    scanTimer.scheduleWithin(0);
  }

  /** Passes on one author's last saved message of each channel, from the newest header down. */
  private final class Report {
    private final Channel source;
    private final MemberId author;
    private final boolean isBacklog;
    private final Predicate<ChannelId> isTarget;
    private final Set<ChannelId> reportedDependencyAliases = new HashSet<>();

    /** A length has no timestamp, so it does not replace a dependency under {@code since}. */
    private final Set<ChannelId> reportedLengthAliases = new HashSet<>();

    /** Limits the lookups of tags in a channel to the newest header that names it. */
    private final Set<ChannelId> checkedAliases = new HashSet<>();

    Report(Channel source, MemberId author, boolean isBacklog, Predicate<ChannelId> isTarget) {
      this.source = source;
      this.author = author;
      this.isBacklog = isBacklog;
      this.isTarget = isTarget;
    }

    boolean hasReported() {
      return !reportedDependencyAliases.isEmpty() || !reportedLengthAliases.isEmpty();
    }

    /** With {@code needsInherited}, the headers of the range's predecessors were not reported. */
    void addRange(MessageRange range, boolean needsInherited) {
      for (int index = range.posts().size() - 1; index >= 0; index--) {
        MessageHeader header = range.posts().get(index).header();
        List<Dependency> saved = new ArrayList<>();
        if (header != null
            && header.dependencies().stream()
                .anyMatch(named -> findTarget(named, reportedDependencyAliases) != null)) {
          saved.addAll(HeaderExtension.getSavedDependencies(header));
        }
        if (needsInherited) {
          saved.addAll(HeaderExtension.getSavedInheritedDependencies(header));
        }
        saved.forEach(dependency -> addDependency(dependency, reportedDependencyAliases));
        addLengths(HeaderExtension.getSavedLengths(header));
        if (header != null) {
          header.dependencies().forEach(named -> checkedAliases.add(named.channel()));
        }
        saved.forEach(named -> checkedAliases.add(named.channel()));
      }
    }

    /** Returns whether only an earlier header can show that a missing dependency was saved. */
    boolean hasUnmarkedDependency(@Nullable MessageHeader header) {
      List<Dependency> unmarked = new ArrayList<>(HeaderExtension.getInheritedDependencies(header));
      unmarked.removeAll(HeaderExtension.getSavedInheritedDependencies(header));
      return unmarked.stream()
          .anyMatch(named -> findTarget(named, reportedDependencyAliases) != null);
    }

    void addLengths(Map<ChannelId, Long> lengths) {
      lengths.forEach(
          (alias, length) ->
              addDependency(new Dependency(alias, length, 0), reportedLengthAliases));
    }

    private void addDependency(Dependency dependency, Set<ChannelId> reportedAliases) {
      ChannelSession target = findTarget(dependency, reportedAliases);
      if (target != null) {
        reportedAliases.add(dependency.channel());
        target.getCatchUp().addSavedDependency(author, dependency, isBacklog);
      }
    }

    /**
     * Returns the followed channel that lacks {@code dependency} and is yet to be told, or null.
     */
    private @Nullable ChannelSession findTarget(
        Dependency dependency, Set<ChannelId> reportedAliases) {
      if (author.equals(context.getSelf()) || reportedAliases.contains(dependency.channel())) {
        return null;
      }
      ChannelId id = context.getPrivacyPolicy().resolveAlias(author, dependency.channel());
      ChannelSession target = sessions.get(id);
      return target != null
              && !id.equals(source.getId())
              && isTarget.test(id)
              && target.getChannel().getRole() == Channel.Role.FOLLOWER
              && isMissing(target.getChannel(), dependency)
          ? target
          : null;
    }

    private boolean isMissing(Channel target, Dependency dependency) {
      return dependency.sequence() > target.getFeedLength(author)
          || (!checkedAliases.contains(dependency.channel())
              && target.lacksMessage(author, dependency));
    }
  }
}
