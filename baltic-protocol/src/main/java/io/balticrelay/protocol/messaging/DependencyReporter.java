package io.balticrelay.protocol.messaging;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.DependencyCipher;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.PrivacyPolicy;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.context.StoredValue;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.replication.SavedLengths;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells each followed channel of its saved messages that other authors name in other channels: as
 * direct or inherited dependencies, or as saved lengths. For a newly followed channel it scans the
 * statements and the last message of each feed that the other logs, also archives, already have.
 */
final class DependencyReporter {
  private static final String STATE_KEY = "scanned-for-dependencies";

  /** A log that names more is read in every scan. */
  private static final int MAX_CACHED_ALIAS_COUNT = 256;

  /** Stands for the channels of encrypted entries, whose names this device may learn later. */
  private static final ChannelId ANY_PRIVATE_CHANNEL = new ChannelId(0);

  /** The ticks after which a reported dependency of a backlog has become evidence. */
  private static final int EVIDENCE_TICK_COUNT = 3;

  private final NodeContext context;
  private final Map<ChannelId, ChannelSession> sessions;
  private final StoredValue storedValue;
  private final Timer scanTimer;
  private final Timer stepTimer;

  /** The followed channels that have been told of everything in the other logs. */
  private final Set<ChannelId> scannedChannels = new TreeSet<>();

  private final Set<ChannelId> queuedChannels = new TreeSet<>();

  /** The targets of the running scan. */
  private final Set<ChannelId> scanningChannels = new TreeSet<>();

  /** The channels that each log names, if it is unchanged since its last scan. */
  private final Map<ChannelId, Set<Alias>> aliasesBySource = new HashMap<>();

  private final ArrayDeque<ChannelId> unscannedSources = new ArrayDeque<>();
  private boolean isScanRunning;
  private boolean hasScanReported;
  private int remainingTickCount;

  /** Without a stored value, the channels are taken as scanned until the device is first online. */
  private boolean isScanRequired;

  private record Alias(MemberId author, ChannelId id) {}

  /** Takes a view of the open channels' {@code sessions}. */
  DependencyReporter(NodeContext context, Map<ChannelId, ChannelSession> sessions) {
    this.context = context;
    this.sessions = sessions;
    scanTimer = context.createTimer(this::startScan);
    stepTimer = context.createTimer(this::scanNextSource);
    isScanRequired = context.getStore().readState(STATE_KEY) != null;
    storedValue =
        new StoredValue(
            context, STATE_KEY, writer -> writer.writeList(scannedChannels, ChannelId::writeTo));
    storedValue.readEntries(
        reader -> scannedChannels.addAll(reader.readList(Integer.MAX_VALUE, ChannelId::readFrom)));
  }

  /** Takes a {@code range} that has been appended to {@code source}. */
  void reportRange(Channel source, MessageRange range, boolean isBacklog) {
    aliasesBySource.remove(source.getId());
    requireScans(range.author());
    if (sessions.size() > 1) {
      FeedFloor floor = source.findHighestFloor(range.author());
      boolean isAboveFloor = floor != null && floor.sequence() >= range.firstSequence() - 1;
      new Report(source.getId(), range.author(), isBacklog, id -> true)
          .addRange(range, isAboveFloor);
    }
  }

  /** Takes a {@code statement} that has been added to {@code source}. */
  void reportStatement(Channel source, Statement statement) {
    aliasesBySource.remove(source.getId());
    requireScans(statement.getSignerId());
    reportStatement(source.getId(), statement, !source.isCaughtUp(), id -> true);
  }

  private boolean reportStatement(
      ChannelId source, Statement statement, boolean isBacklog, Predicate<ChannelId> isTarget) {
    MemberId author = statement.getSignerId();
    if (author == null) {
      return false;
    }
    Report report = new Report(source, author, isBacklog, isTarget);
    report.addLengths(SavedLengths.decodeStatement(statement, context.getPrivacyPolicy()));
    return report.hasReported();
  }

  /** A short sync may end before the first tick, and its data can name any channel. */
  private void requireScans(@Nullable MemberId author) {
    if (!isScanRequired && author != null && !author.equals(context.getSelf())) {
      isScanRequired = true;
      storedValue.markDirty();
      storedValue.flush();
    }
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
      Set<ChannelId> sources = new TreeSet<>(sessions.keySet());
      context.tryStoreOperation(() -> sources.addAll(context.getStore().listLogs()));
      unscannedSources.addAll(sources);
      scanNextSource();
    }
  }

  private void scanNextSource() {
    while (!unscannedSources.isEmpty()) {
      ChannelId source = unscannedSources.remove();
      if (mayNameTarget(source) && context.tryStoreOperation(() -> scanSource(source))) {
        return;
      }
    }
    if (hasScanReported) {
      remainingTickCount = EVIDENCE_TICK_COUNT;
    } else {
      finishScan();
    }
  }

  private boolean mayNameTarget(ChannelId source) {
    Set<Alias> aliases = aliasesBySource.get(source);
    return aliases == null
        ? !scanningChannels.stream().allMatch(source::equals)
        : aliases.stream()
            .map(alias -> context.getPrivacyPolicy().resolveAlias(alias.author, alias.id))
            .anyMatch(
                id ->
                    id.equals(ANY_PRIVATE_CHANNEL)
                        ? scanningChannels.stream().anyMatch(context.getPrivacyPolicy()::isPrivate)
                        : scanningChannels.contains(id));
  }

  private void scanSource(ChannelId source) {
    Set<Alias> aliases = new HashSet<>();
    ChannelSession session = sessions.get(source);
    StatementSet statements =
        session != null ? session.getStatements() : new StatementSet(source, context);
    for (Statement statement : statements.getItems(0, -1)) {
      hasScanReported |= reportStatement(source, statement, true, scanningChannels::contains);
      addAliases(
          aliases,
          statement.getSignerId(),
          SavedLengths.hasEncryptedLength(statement) ? List.of(ANY_PRIVATE_CHANNEL) : List.of());
      addAliases(
          aliases,
          statement.getSignerId(),
          SavedLengths.decodeStatement(statement, PrivacyPolicy.NONE).keySet());
    }
    aliasesBySource.put(source, aliases); // An append during the scan removes the entry.
    Consumer<Boolean> onFinished =
        isReadable -> {
          if (!isReadable || aliases.size() > MAX_CACHED_ALIAS_COUNT) {
            aliasesBySource.remove(source);
          }
          if (!sessions.containsKey(source)) {
            context.getStore().closeLog(source);
          }
          stepTimer.scheduleWithin(0);
        };
    new FrontierScan(context, source, range -> scanRange(source, range, aliases), onFinished)
        .startScan();
  }

  /** Reports {@code range}, and returns whether its predecessor has to be read too. */
  private boolean scanRange(ChannelId source, MessageRange range, Set<Alias> aliases) {
    Report report = new Report(source, range.author(), true, scanningChannels::contains);
    report.addRange(range, true);
    hasScanReported |= report.hasReported();
    range.posts().forEach(post -> addAliases(aliases, range.author(), listAliases(post.header())));
    MessageHeader header = report.decryptHeader(range.posts().get(0).header());
    return header != null
        && (!HeaderExtension.isFrontierComplete(header) || report.hasUnmarkedDependency(header));
  }

  private static List<ChannelId> listAliases(@Nullable MessageHeader encrypted) {
    MessageHeader header =
        DependencyCipher.decryptHeader(PrivacyPolicy.NONE, new MemberId(0), encrypted);
    List<ChannelId> ids = new ArrayList<>(HeaderExtension.getSavedLengths(header).keySet());
    if (encrypted != null && HeaderExtension.getNonce(encrypted) != 0) {
      ids.add(ANY_PRIVATE_CHANNEL);
    }
    if (header != null) {
      header.dependencies().forEach(named -> ids.add(named.channel()));
    }
    HeaderExtension.getInheritedDependencies(header).forEach(named -> ids.add(named.channel()));
    return ids;
  }

  private static void addAliases(
      Set<Alias> aliases, @Nullable MemberId author, Collection<ChannelId> ids) {
    if (author != null && aliases.size() <= MAX_CACHED_ALIAS_COUNT) {
      ids.forEach(id -> aliases.add(new Alias(author, id)));
    }
  }

  private void finishScan() {
    scannedChannels.addAll(scanningChannels);
    scanningChannels.clear();
    storedValue.markDirty();
    storedValue.flush();
    isScanRunning = false;
    scanTimer.scheduleWithin(0);
  }

  /** The feed of a {@link Report}'s author in a channel that its headers name. */
  private static final class NamedFeed {
    /** The channel's session, or null if the report does not concern it. */
    final @Nullable ChannelSession target;

    final long length;
    boolean isDependencyReported;

    /** A length has no timestamp, so it does not replace a dependency under {@code since}. */
    boolean isLengthReported;

    /** Limits the lookups of tags in the channel to the newest header that names it. */
    boolean isChecked;

    NamedFeed(@Nullable ChannelSession target, MemberId author) {
      this.target = target;
      this.length = target == null ? 0 : target.getChannel().getFeedLength(author);
    }
  }

  /** Passes on one author's last saved message of each channel, from the newest header down. */
  private final class Report {
    private final ChannelId source;
    private final MemberId author;
    private final boolean isBacklog;
    private final Predicate<ChannelId> isTarget;
    private final Map<ChannelId, NamedFeed> feedsByAlias = new HashMap<>(4);
    private boolean hasReported;

    Report(ChannelId source, MemberId author, boolean isBacklog, Predicate<ChannelId> isTarget) {
      this.source = source;
      this.author = author;
      this.isBacklog = isBacklog;
      this.isTarget = isTarget;
    }

    boolean hasReported() {
      return hasReported;
    }

    /** With {@code needsInherited}, the headers of the range's predecessors were not reported. */
    void addRange(MessageRange range, boolean needsInherited) {
      for (int index = range.posts().size() - 1; index >= 0; index--) {
        MessageHeader signed = range.posts().get(index).header();
        MessageHeader header =
            needsInherited || DependencyCipher.hasEncryptedChange(signed)
                ? decryptHeader(signed)
                : signed;
        if (header != null) {
          addHeader(header, needsInherited);
        }
      }
    }

    private void addHeader(MessageHeader header, boolean needsInherited) {
      boolean hasSideBranch = HeaderExtension.hasSideBranch(header);
      List<Dependency> saved =
          hasSideBranch || hasMissingDependency(header.dependencies())
              ? HeaderExtension.getSavedDependencies(header)
              : List.of();
      if (needsInherited || hasSideBranch) {
        saved = new ArrayList<>(saved);
        saved.addAll(HeaderExtension.getSavedInheritedDependencies(header));
      }
      if (!saved.isEmpty()) {
        addDependencies(saved, hasSideBranch);
        markChecked(saved);
      }
      addLengths(HeaderExtension.getSavedLengths(header));
      markChecked(header.dependencies());
    }

    private boolean hasMissingDependency(List<Dependency> dependencies) {
      for (int index = 0; index < dependencies.size(); index++) {
        Dependency dependency = dependencies.get(index);
        NamedFeed feed = getFeed(dependency.channel());
        if (!feed.isDependencyReported && isMissing(feed, dependency)) {
          return true;
        }
      }
      return false;
    }

    private void markChecked(List<Dependency> dependencies) {
      for (int index = 0; index < dependencies.size(); index++) {
        getFeed(dependencies.get(index).channel()).isChecked = true;
      }
    }

    @Nullable MessageHeader decryptHeader(@Nullable MessageHeader header) {
      return DependencyCipher.decryptHeader(context.getPrivacyPolicy(), author, header);
    }

    /** Returns whether only an earlier header can show that a missing dependency was saved. */
    boolean hasUnmarkedDependency(@Nullable MessageHeader header) {
      List<Dependency> unmarked = new ArrayList<>(HeaderExtension.getInheritedDependencies(header));
      unmarked.removeAll(HeaderExtension.getSavedInheritedDependencies(header));
      return hasMissingDependency(unmarked);
    }

    void addLengths(Map<ChannelId, Long> lengths) {
      if (lengths.isEmpty()) {
        return;
      }
      for (Map.Entry<ChannelId, Long> entry : lengths.entrySet()) {
        NamedFeed feed = getFeed(entry.getKey());
        Dependency dependency = new Dependency(entry.getKey(), entry.getValue(), 0);
        if (!feed.isLengthReported && isMissing(feed, dependency)) {
          feed.isLengthReported = true;
          reportDependency(feed, source.value(), dependency);
        }
      }
    }

    /** Takes the {@code dependencies} of one header, which has one for each branch of a feed. */
    private void addDependencies(List<Dependency> dependencies, boolean hasSideBranch) {
      List<NamedFeed> reportedFeeds = new ArrayList<>(dependencies.size());
      for (Dependency dependency : dependencies) {
        NamedFeed feed = getFeed(dependency.channel());
        if (!feed.isDependencyReported && isMissing(feed, dependency)) {
          reportedFeeds.add(feed);
          long chainId = hasSideBranch ? dependency.tag() : getChainId(dependency, dependencies);
          reportDependency(feed, chainId, dependency);
        }
      }
      for (NamedFeed feed : reportedFeeds) {
        feed.isDependencyReported = true;
      }
    }

    private void reportDependency(NamedFeed feed, long chainId, Dependency dependency) {
      hasReported = true;
      Objects.requireNonNull(feed.target)
          .getCatchUp()
          .addSavedDependency(author, chainId, dependency, isBacklog);
    }

    /** Only the sole dependencies of an unforked feed's headers follow one another. */
    private long getChainId(Dependency dependency, List<Dependency> dependencies) {
      int branchCount = 0;
      for (Dependency other : dependencies) {
        branchCount += other.channel().equals(dependency.channel()) ? 1 : 0;
      }
      ChannelSession session = sessions.get(source);
      boolean isSoleChain =
          dependency.isLength()
              || (branchCount == 1
                  && session != null
                  && session.getChannel().getLog().getHeads(author).size() <= 1);
      return isSoleChain ? source.value() : dependency.tag();
    }

    private NamedFeed getFeed(ChannelId alias) {
      NamedFeed feed = feedsByAlias.get(alias);
      if (feed == null) {
        feed = new NamedFeed(findTarget(alias), author);
        feedsByAlias.put(alias, feed);
      }
      return feed;
    }

    /** Returns the followed channel that {@code alias} names, or null if it is not to be told. */
    private @Nullable ChannelSession findTarget(ChannelId alias) {
      if (author.equals(context.getSelf())) {
        return null;
      }
      ChannelId id = context.getPrivacyPolicy().resolveAlias(author, alias);
      ChannelSession target = sessions.get(id);
      return target != null
              && !id.equals(source)
              && isTarget.test(id)
              && target.getChannel().getRole() == Channel.Role.FOLLOWER
          ? target
          : null;
    }

    private boolean isMissing(NamedFeed feed, Dependency dependency) {
      return feed.target != null
          && (dependency.sequence() > feed.length
              || (!feed.isChecked && feed.target.getChannel().lacksMessage(author, dependency)));
    }
  }
}
