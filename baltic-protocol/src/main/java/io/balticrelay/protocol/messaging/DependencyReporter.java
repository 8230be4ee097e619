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
      boolean isAboveFloor =
          source.getLog().getFloors(range.author()).stream()
              .anyMatch(floor -> floor.sequence() >= range.firstSequence() - 1);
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

  /** Passes on one author's last saved message of each channel, from the newest header down. */
  private final class Report {
    private final ChannelId source;
    private final MemberId author;
    private final boolean isBacklog;
    private final Predicate<ChannelId> isTarget;
    private final Set<ChannelId> reportedDependencyAliases = new HashSet<>();

    /** A length has no timestamp, so it does not replace a dependency under {@code since}. */
    private final Set<ChannelId> reportedLengthAliases = new HashSet<>();

    /** Limits the lookups of tags in a channel to the newest header that names it. */
    private final Set<ChannelId> checkedAliases = new HashSet<>();

    Report(ChannelId source, MemberId author, boolean isBacklog, Predicate<ChannelId> isTarget) {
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
        MessageHeader signed = range.posts().get(index).header();
        MessageHeader header =
            needsInherited || DependencyCipher.hasEncryptedChange(signed)
                ? decryptHeader(signed)
                : signed;
        List<Dependency> saved = new ArrayList<>();
        boolean hasSideBranch = HeaderExtension.hasSideBranch(header);
        if (header != null && (hasSideBranch || hasTarget(header.dependencies()))) {
          saved.addAll(HeaderExtension.getSavedDependencies(header));
        }
        if (needsInherited || hasSideBranch) {
          saved.addAll(HeaderExtension.getSavedInheritedDependencies(header));
        }
        if (!saved.isEmpty()) {
          addDependencies(saved, hasSideBranch, reportedDependencyAliases);
        }
        addLengths(HeaderExtension.getSavedLengths(header));
        markChecked(header == null ? List.of() : header.dependencies());
        markChecked(saved);
      }
    }

    private boolean hasTarget(List<Dependency> dependencies) {
      for (int index = 0; index < dependencies.size(); index++) {
        if (findTarget(dependencies.get(index), reportedDependencyAliases) != null) {
          return true;
        }
      }
      return false;
    }

    private void markChecked(List<Dependency> dependencies) {
      for (int index = 0; index < dependencies.size(); index++) {
        checkedAliases.add(dependencies.get(index).channel());
      }
    }

    @Nullable MessageHeader decryptHeader(@Nullable MessageHeader header) {
      return DependencyCipher.decryptHeader(context.getPrivacyPolicy(), author, header);
    }

    /** Returns whether only an earlier header can show that a missing dependency was saved. */
    boolean hasUnmarkedDependency(@Nullable MessageHeader header) {
      List<Dependency> unmarked = new ArrayList<>(HeaderExtension.getInheritedDependencies(header));
      unmarked.removeAll(HeaderExtension.getSavedInheritedDependencies(header));
      return hasTarget(unmarked);
    }

    void addLengths(Map<ChannelId, Long> lengths) {
      if (lengths.isEmpty()) {
        return;
      }
      lengths.forEach(
          (alias, length) ->
              addDependencies(
                  List.of(new Dependency(alias, length, 0)), false, reportedLengthAliases));
    }

    /** Takes the {@code dependencies} of one header, which has one for each branch of a feed. */
    private void addDependencies(
        List<Dependency> dependencies, boolean hasSideBranch, Set<ChannelId> reportedAliases) {
      List<ChannelId> aliases = new ArrayList<>(0);
      for (Dependency dependency : dependencies) {
        ChannelSession target = findTarget(dependency, reportedAliases);
        if (target != null) {
          aliases.add(dependency.channel());
          long chainId = hasSideBranch ? dependency.tag() : getChainId(dependency, dependencies);
          target.getCatchUp().addSavedDependency(author, chainId, dependency, isBacklog);
        }
      }
      reportedAliases.addAll(aliases);
    }

    /** Only the sole dependencies of an unforked feed's headers follow one another. */
    private long getChainId(Dependency dependency, List<Dependency> dependencies) {
      ChannelSession session = sessions.get(source);
      boolean isSoleChain =
          dependency.isLength()
              || (session != null
                  && session.getChannel().getLog().getHeads(author).size() <= 1
                  && dependencies.stream()
                          .filter(other -> other.channel().equals(dependency.channel()))
                          .count()
                      == 1);
      return isSoleChain ? source.value() : dependency.tag();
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
              && !id.equals(source)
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
