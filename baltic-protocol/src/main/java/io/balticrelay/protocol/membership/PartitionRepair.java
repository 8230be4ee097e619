package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.collection.BoundedCollections;
import io.balticrelay.protocol.discovery.Connectivity;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.Backoff;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.overlay.ArchiveVersion;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.signaling.Offer;
import io.balticrelay.protocol.signaling.Refusal;
import io.balticrelay.protocol.signaling.Route;
import io.balticrelay.protocol.signaling.RouteDialer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Joins the components of each scope. HyParView assumes that none form, but partitions and
 * simultaneous joins form them.
 *
 * <ul>
 *   <li><b>The membership.</b> {@link ContactProber} dials contacts. Every member that has dialed a
 *       contact compares roots with it. Different roots lead to a link.
 *   <li><b>A channel.</b> Each component is registered at both {@link ChannelDirectory directories}
 *       by its root and by a backup root, which link to the other components and once to each
 *       archive. No contact is involved, and no single member is necessary.
 * </ul>
 *
 * <p>A channel's <i>discovery is complete</i> once both directories know nobody else who can be
 * reached, or a neighbor in the channel says that its own is.
 */
final class PartitionRepair {

  /**
   * A faulty root or directory may delay discovery, but a complete member must say so within 30 s.
   */
  private static final int MAX_DISCOVERY_MILLIS = 20_000;

  /**
   * A member without a link in a channel relies for this long on a directory's reply that names no
   * other carrier. That is two refreshes, and less than the 30 s in which it must find a carrier.
   */
  private static final int MAX_UNCONFIRMED_MILLIS = 25_000;

  /** After the loss of a channel's last link, a carrier that has failed this often has left. */
  private static final int MAX_FAILURE_COUNT = 2;

  /** Later attempts of a search start with random hops. */
  private static final int DIRECT_ATTEMPT_COUNT = 2;

  private static final int MAX_MERGE_LINK_COUNT = 2;

  /** Bounds the time for which a stale route at a directory can keep two components apart. */
  private static final int REFRESH_MILLIS = 11_000;

  private static final Backoff REFRESH_BACKOFF = new Backoff(REFRESH_MILLIS, REFRESH_MILLIS);

  /**
   * For a phone that holds only attachments, on which no deadline and no {@code caughtUp} depends.
   */
  private static final Backoff LONG_REFRESH_BACKOFF = new Backoff(60_000, 60_000);

  private static final Backoff RETRY_BACKOFF = new Backoff(500, 3000);

  /** This member's registration of one channel, or of its archive, at one directory. */
  private static final class Registration {
    long dueMillis;

    /** The searches since the last one that made progress or found nothing to do. */
    int attemptCount;

    boolean isRegistered;

    /** Whether the directory has said that it knows nobody else who can be reached. */
    boolean isConcluded;

    /** Whether the directory's last reply said that it has dropped registrations. */
    boolean isDirectoryFull;

    void restart() {
      dueMillis = 0;
      attemptCount = 0;
      isConcluded = false;
    }
  }

  /** The discovery of one carried channel. */
  private static final class Discovery {
    final List<Registration> registrations = List.of(new Registration(), new Registration());
    final Map<Long, MemberId> visitedArchives = new LinkedHashMap<>();
    final Map<MemberId, Integer> failureCounts = new HashMap<>();
    final Set<MemberId> candidates = new HashSet<>(0);
    long startMillis;
    boolean hadLink;
    boolean isComplete;

    /** Whether this discovery has started because the channel's last link was lost. */
    boolean hasLostLink;

    /** The last start, link, or conclusive reply whose entries were all linked. */
    long confirmedMillis;

    boolean isOverdue;

    Discovery(long nowMillis) {
      startMillis = nowMillis;
      confirmedMillis = nowMillis;
    }

    /** Returns whether a directory is full, and the other one has not concluded in its stead. */
    boolean isBlockedByFullDirectory() {
      return registrations.stream().anyMatch(each -> each.isDirectoryFull)
          && registrations.stream().noneMatch(each -> each.isConcluded);
    }

    void restart(long nowMillis) {
      startMillis = nowMillis;
      confirmedMillis = nowMillis;
      hadLink = false;
      hasLostLink = false;
      isComplete = false;
      failureCounts.clear();
      candidates.clear();
      registrations.forEach(Registration::restart);
    }
  }

  private final LocalMember self;
  private final ActiveView activeView;
  private final PassiveView passiveView;
  private final RootElection election;
  private final RouteDialer dialer;
  private final RootRoles roots;
  private final ContactProber prober;
  private final Consumer<ChannelId> completionListener;
  private final List<Directory> directories = new ArrayList<>();
  private final Map<ChannelId, Discovery> discoveries = new LinkedHashMap<>();
  private final HolderVisits holderVisits = new HolderVisits();
  private List<ChannelId> archivedLogs = List.of();
  private List<ChannelId> holderScopes = List.of();
  private Search.Archive archive = Search.Archive.NONE;
  private final Set<ChannelId> scarceArchives = new LinkedHashSet<>();

  /**
   * Creates a repair that passes each channel whose discovery completes to {@code
   * completionListener}.
   */
  PartitionRepair(
      LocalMember self,
      ActiveView activeView,
      PassiveView passiveView,
      RootElection election,
      Connectivity connectivity,
      Consumer<ChannelId> completionListener) {
    this.self = self;
    this.activeView = activeView;
    this.passiveView = passiveView;
    this.election = election;
    this.dialer = connectivity.getDialer();
    roots = new RootRoles(self, activeView, passiveView, election);
    prober =
        new ContactProber(
            self,
            activeView,
            passiveView,
            election,
            roots,
            connectivity.getContacts(),
            connectivity.getContactSearch());
    this.completionListener = completionListener;
    Scopes.DIRECTORIES.forEach(scope -> directories.add(new Directory(scope)));
  }

  void onChannelsChanged() {
    PeerDescriptor own = self.getDescriptor();
    for (ChannelId channel : new ArrayList<>(discoveries.keySet())) {
      if (!own.carriesChannel(channel)) {
        Discovery discovery = Objects.requireNonNull(discoveries.remove(channel));
        withdrawChannel(channel, discovery);
      }
    }
    own.channels()
        .forEach(
            channel ->
                discoveries.computeIfAbsent(
                    channel, unused -> new Discovery(self.getTimeMillis())));
  }

  private void withdrawChannel(ChannelId channel, Discovery discovery) {
    directories.forEach(
        directory -> directory.getClient(channel).withdrawChannel(channel, discovery));
  }

  /** Withdraws the components that end with this member, so that no search waits for them. */
  void withdrawUnlinkedChannels() {
    discoveries.forEach(
        (channel, discovery) -> {
          if (!activeView.hasAliveLink(channel)) {
            withdrawChannel(channel, discovery);
          }
        });
    directories.forEach(directory -> directory.clients.forEach(DirectoryClient::sendWithdrawals));
  }

  void setHolderScopes(Collection<ChannelId> scopes) {
    holderScopes = List.copyOf(scopes);
    setArchivedChannels(archivedLogs);
  }

  void restartHolderVisits(ChannelId scope, Consumer<Set<MemberId>> listener) {
    holderVisits.restartVisits(scope, listener);
  }

  void visitHolders(ChannelId scope) {
    if (activeView.hasAliveLink(Scopes.MEMBERSHIP)) {
      int attemptCount = holderVisits.countAttempt(scope);
      directories
          .get(self.getRandom().nextInt(directories.size()))
          .getClient(scope)
          .sendQueries(List.of(holderVisits.createQuery(scope, self.getId())), false, attemptCount);
    }
  }

  void setArchivedChannels(Collection<ChannelId> channels) {
    archivedLogs = List.copyOf(channels);
    Set<ChannelId> scopes = new TreeSet<>(channels);
    scopes.addAll(holderScopes);
    List<ChannelId> sorted = new ArrayList<>(scopes);
    if (!sorted.equals(archive.channels())) {
      renewArchive(sorted);
    }
  }

  void setArchiveVersions(List<ArchiveVersion> versions) {
    archive = new Search.Archive(archive.id(), archive.channels(), 0, versions);
  }

  List<ChannelId> takeScarceArchives() {
    List<ChannelId> channels = new ArrayList<>(scarceArchives);
    scarceArchives.clear();
    return channels;
  }

  void clearArchiveVisits(ChannelId scope, @Nullable MemberId holder) {
    Discovery discovery = discoveries.get(scope);
    if (discovery != null
        && discovery
            .visitedArchives
            .values()
            .removeIf(member -> holder == null || member.equals(holder))) {
      if (holder == null) {
        discovery.restart(self.getTimeMillis());
      } else {
        // One holder's links must not keep the discovery incomplete.
        discovery.registrations.forEach(Registration::restart);
      }
    }
  }

  private void renewArchive(List<ChannelId> channels) {
    archive =
        new Search.Archive(
            channels.isEmpty()
                ? Search.Archive.NO_ID
                : Search.Archive.createId(
                    self.getRandom().nextLong(),
                    archivedLogs.isEmpty() && !self.getDescriptor().isLaptop()),
            channels,
            0,
            archive.versions());
    directories.forEach(directory -> directory.clients.forEach(DirectoryClient::restartArchive));
  }

  /** Starts over, because this member has gained its first link or lost its last. */
  void restartDiscovery() {
    discoveries.values().forEach(discovery -> discovery.restart(self.getTimeMillis()));
    renewArchive(archive.channels());
  }

  void onRootChanged(ChannelId scope) {
    Directory directory = findDirectory(scope);
    if (directory != null) {
      directory.onShardsChanged();
    }
  }

  /** Returns true also for a scope that is no carried channel. */
  boolean isDiscoveryComplete(ChannelId scope) {
    Discovery discovery = discoveries.get(scope);
    // The next search restarts a discovery whose links are lost, and with them their claims.
    return discovery == null
        || (discovery.isComplete
            && !(scope.isDerivedScope() && discovery.hadLink && !activeView.hasAliveLink(scope)));
  }

  /** Returns whether no link and no directory has lately shown who carries {@code channel}. */
  boolean isDiscoveryOverdue(ChannelId channel) {
    Discovery discovery = discoveries.get(channel);
    return discovery != null && discovery.isOverdue;
  }

  /** Records that nobody else is left to find in {@code channel}. */
  void completeDiscovery(ChannelId channel) {
    Discovery discovery = discoveries.get(channel);
    if (discovery != null && !discovery.isComplete && !discovery.isOverdue) {
      discovery.isComplete = true;
      completionListener.accept(channel);
    }
  }

  void onTick() {
    directories.forEach(Directory::onTick);
    if (activeView.hasAliveLink(Scopes.MEMBERSHIP)) {
      prober.onTick(discoveries.keySet());
    }
  }

  /** Lets a member that has dialed this one as its contact compare roots. */
  void sendRoots(Session joiner) {
    Map<ChannelId, MemberId> rootsByScope = new LinkedHashMap<>();
    for (ChannelId scope : election.listSharedScopes(joiner.requireDescriptor())) {
      if (roots.isComparable(scope)) {
        rootsByScope.put(scope, election.getRoot(scope));
      }
    }
    joiner.sendFrame(new RootList(rootsByScope));
  }

  void onRootList(Session contact, RootList list) {
    prober.onRootList(contact.getPeer(), list);
    if (!contact.isInitiator() || !activeView.hasAliveLink(Scopes.MEMBERSHIP)) {
      return;
    }
    list.rootsByScope()
        .forEach(
            (scope, root) -> {
              if (roots.isComparable(scope) && !root.equals(election.getRoot(scope))) {
                startLink(
                    new Route(contact.requireDescriptor(), List.of()),
                    Offer.Purpose.MERGE,
                    () -> {});
              }
            });
  }

  /** It may stay the only link between two former components, so the latest are not released. */
  private void retainMergeLink(ActiveLink link) {
    link.retainUntil(Long.MAX_VALUE);
    List<ActiveLink> retained =
        activeView.selectLinks(each -> each.retainedUntilMillis == Long.MAX_VALUE);
    if (retained.size() > MAX_MERGE_LINK_COUNT) {
      retained.get(0).retainedUntilMillis = self.getTimeMillis();
    }
  }

  private void startLink(Route route, Offer.Purpose purpose, Runnable failureListener) {
    RouteDialer.Callback callback =
        new RouteDialer.Callback() {
          @Override
          public void onLinked(Session session) {
            activeView.recordOrigin(session, LinkOrigin.PARTITION_REPAIR);
            ActiveLink link = activeView.findLink(session);
            if (link != null && purpose == Offer.Purpose.MERGE && !route.member().isPublic()) {
              retainMergeLink(link);
            }
          }

          @Override
          public void onFailed(@Nullable Refusal refusal) {
            failureListener.run();
          }
        };
    if (!dialer.startLink(route, purpose, callback)) {
      failureListener.run();
    } else if (purpose == Offer.Purpose.MERGE) {
      self.incrementCounter(Counter.MERGES_STARTED);
    }
  }

  /** Sends the searches that are due. Returns whether to call again before the next tick. */
  boolean sendSearches() {
    if (!activeView.hasAliveLink(Scopes.MEMBERSHIP)) {
      return false;
    }
    long nowMillis = self.getTimeMillis();
    Set<ChannelId> expectedChannels = new HashSet<>();
    dialer.getExpectedPeers().forEach(peer -> expectedChannels.addAll(peer.channels()));
    List<ChannelId> representedChannels = new ArrayList<>();
    discoveries.forEach(
        (channel, discovery) -> {
          boolean hasLink = activeView.hasAliveLink(channel);
          if (discovery.hadLink && !hasLink) {
            discovery.restart(nowMillis);
            discovery.hasLostLink = true;
          }
          discovery.hadLink = hasLink;
          if (hasLink || channel.isDerivedScope()) {
            discovery.confirmedMillis = nowMillis;
          }
          discovery.isOverdue = nowMillis - discovery.confirmedMillis > MAX_UNCONFIRMED_MILLIS;
          discovery.isComplete &= !discovery.isOverdue;
          if (nowMillis - discovery.startMillis > MAX_DISCOVERY_MILLIS
              && !discovery.isComplete
              && !discovery.isBlockedByFullDirectory()) {
            completeDiscovery(channel);
          }
          if (hasLink
              ? roots.isStableRoot(channel) || roots.isBackupRoot(channel)
              : !expectedChannels.contains(channel)) {
            representedChannels.add(channel);
          } else if (hasLink && !election.isRoot(channel)) {
            withdrawChannel(channel, discovery);
          }
        });
    directories.forEach(
        directory -> directory.clients.forEach(client -> client.sendSearches(representedChannels)));
    return discoveries.values().stream()
        .anyMatch(
            discovery ->
                !discovery.isComplete
                    && nowMillis - discovery.startMillis < 2 * RootRoles.STABLE_ROOT_MILLIS);
  }

  void onSearch(Session sender, Search search) {
    Directory directory = findDirectory(search.directory());
    if (directory != null
        && Paths.isRequestFrom(sender.getPeer(), search.path())
        && search.path().get(0).equals(search.origin().id())) {
      SearchReply reply = directory.table.handleSearch(search);
      if (reply != null) {
        activeView.sendTowardsOrigin(reply.path(), reply);
      }
    }
  }

  void onSearchReply(Session sender, SearchReply reply) {
    Directory directory = findDirectory(reply.directory());
    if (directory == null) {
      return;
    } else if (reply.channels().contains(directory.scope)
        || reply.path().indexOf(election.getRoot(directory.scope)) > 0) {
      directory.monitor.recordReply();
    }
    if (activeView.routeReply(sender, reply.path(), reply)
        && reply.shard().count() == directory.clients.size()) {
      directory.clients.get(reply.shard().index()).onReply(reply);
    }
  }

  private int drawRandomHopCount(int attemptCount) {
    return attemptCount < DIRECT_ATTEMPT_COUNT
        ? 0
        : self.getRandom().nextInt(Search.MAX_RANDOM_HOP_COUNT + 1);
  }

  private @Nullable Directory findDirectory(ChannelId scope) {
    return Scopes.isDirectory(scope) ? directories.get(Scopes.DIRECTORIES.indexOf(scope)) : null;
  }

  /** This member's part in one directory. */
  private final class Directory {
    final ChannelId scope;
    final ChannelDirectory table;
    final RootMonitor monitor;

    /** One for each shard. */
    final List<DirectoryClient> clients = new ArrayList<>(1);

    private @Nullable RootCertificate root;

    Directory(ChannelId scope) {
      this.scope = scope;
      table = new ChannelDirectory(scope, self, activeView, passiveView, election);
      monitor = new RootMonitor(scope, self, activeView, election, this::sendProbe);
      clients.add(new DirectoryClient(this, Shard.ALL));
    }

    void onTick() {
      table.onTick();
      monitor.onTick();
    }

    private void sendProbe(int attemptCount) {
      List<Search.Query> queries =
          List.of(new Search.Query(scope, election.getRoot(scope), List.of()));
      table.handleSearch(
          new Search(
              scope,
              clients.get(0).shard,
              self.getDescriptor().withChannels(List.of()),
              List.of(),
              drawRandomHopCount(attemptCount),
              false,
              queries,
              List.of(),
              Search.Archive.NONE));
    }

    DirectoryClient getClient(ChannelId channel) {
      return clients.get(Shard.findShard(channel, clients.size()).index());
    }

    /** Registers again at each shard whose range or owner is new. */
    void onShardsChanged() {
      table.onShardsChanged();
      monitor.recordReply();
      RootCertificate previous = root;
      root = Objects.requireNonNull(election.findCertificate(scope));
      List<Long> delegates = root.delegates();
      if (delegates.size() + 1 != clients.size()) {
        previous = null;
        clients.clear();
        for (int index = 0; index <= delegates.size(); index++) {
          clients.add(new DirectoryClient(this, new Shard(index, delegates.size() + 1)));
        }
      }
      for (int index = 0; index < clients.size(); index++) {
        if (previous == null
            || !previous.isFromSameProcess(root)
            || (index > 0
                && !previous.delegates().get(index - 1).equals(delegates.get(index - 1)))) {
          clients.get(index).restartRegistrations();
        }
      }
    }
  }

  /** This member's searches at one shard of a directory. */
  private final class DirectoryClient {
    private final ChannelId scope;
    private final Shard shard;
    private final Directory directory;
    private final Registration archiveRegistration = new Registration();
    private final Set<ChannelId> withdrawnChannels = new LinkedHashSet<>();
    private List<ChannelId> archivedChannels = List.of();
    private boolean needsArchivedChannels;
    private int pageEndIndex;

    /** The versions in the unanswered registration. Its retries repeat them. */
    private List<ArchiveVersion> sentVersions = List.of();

    private final Map<ChannelId, ArchiveVersion> registeredVersions = new HashMap<>();

    /** The retries of many channels share frames, which a congested member could not afford. */
    private long nextRetryMillis;

    DirectoryClient(Directory directory, Shard shard) {
      this.scope = directory.scope;
      this.shard = shard;
      this.directory = directory;
    }

    void restartRegistrations() {
      discoveries.forEach(
          (channel, discovery) -> {
            if (shard.contains(channel)) {
              getRegistration(discovery).restart();
            }
          });
      restartArchive();
    }

    Registration getRegistration(Discovery discovery) {
      return discovery.registrations.get(Scopes.DIRECTORIES.indexOf(scope));
    }

    void restartArchive() {
      archivedChannels =
          archive.channels().stream().filter(shard::contains).collect(Collectors.toList());
      archiveRegistration.restart();
      needsArchivedChannels = true;
      registeredVersions.clear();
    }

    /** Cycles through the archived channels, so that a lost page is repeated. */
    private List<ChannelId> takeNextPage() {
      int channelCount = archivedChannels.size();
      int startIndex = pageEndIndex < channelCount ? pageEndIndex : 0;
      pageEndIndex = Math.min(channelCount, startIndex + Search.Archive.MAX_CHANNEL_COUNT);
      return archivedChannels.subList(startIndex, pageEndIndex);
    }

    private List<ArchiveVersion> listUnregisteredVersions() {
      return archive.versions().stream()
          .filter(version -> shard.contains(version.channel()))
          .filter(version -> !version.equals(registeredVersions.get(version.channel())))
          .limit(Search.Archive.MAX_VERSION_COUNT)
          .collect(Collectors.toList());
    }

    void withdrawChannel(ChannelId channel, Discovery discovery) {
      Registration registration = getRegistration(discovery);
      if (registration.isRegistered
          && withdrawnChannels.size() < PeerDescriptor.MAX_CHANNEL_COUNT) {
        registration.isRegistered = false;
        registration.restart();
        withdrawnChannels.add(channel);
      }
    }

    void sendSearches(List<ChannelId> representedChannels) {
      long nowMillis = self.getTimeMillis();
      boolean isStable = roots.isElectionFinished(scope);
      List<Search.Query> entryQueries = new ArrayList<>();
      List<Search.Query> queries = new ArrayList<>();
      // One delay for all channels keeps their refreshes in one frame.
      long jitterSeed = representedChannels.isEmpty() ? 0 : self.getRandom().nextLong();
      int maxAttemptCount = 0;
      for (ChannelId channel : representedChannels) {
        if (!shard.contains(channel)) {
          continue;
        }
        Discovery discovery = Objects.requireNonNull(discoveries.get(channel));
        Registration registration = getRegistration(discovery);
        if (nowMillis < registration.dueMillis
            || (registration.attemptCount > 0 && nowMillis < nextRetryMillis)
            || (discovery.hadLink && !isStable)) {
          continue;
        }
        boolean isEntry = !discovery.hadLink && registration.dueMillis == 0;
        maxAttemptCount = Math.max(maxAttemptCount, registration.attemptCount);
        registration.isRegistered = true;
        registration.dueMillis =
            nowMillis
                + RETRY_BACKOFF.getDelayMillis(++registration.attemptCount, new Random(jitterSeed));
        withdrawnChannels.remove(channel);
        (isEntry ? entryQueries : queries)
            .add(
                new Search.Query(
                    channel,
                    discovery.hadLink ? election.getRoot(channel) : self.getId(),
                    new ArrayList<>(discovery.visitedArchives.keySet())));
      }
      if (maxAttemptCount > 0) {
        nextRetryMillis = nowMillis + RETRY_BACKOFF.initialMillis();
      }
      sendQueries(entryQueries, true, 0);
      sendQueries(queries, false, maxAttemptCount);
      if (!archivedChannels.isEmpty() && nowMillis >= archiveRegistration.dueMillis) {
        int attemptCount = archiveRegistration.attemptCount++;
        archiveRegistration.dueMillis =
            nowMillis + RETRY_BACKOFF.getDelayMillis(attemptCount + 1, self.getRandom());
        if (attemptCount == 0) {
          sentVersions = listUnregisteredVersions();
        }
        List<ChannelId> channels = needsArchivedChannels ? takeNextPage() : List.of();
        int omittedCount = channels.isEmpty() ? 0 : archivedChannels.size() - channels.size();
        sendSearch(
            List.of(),
            false,
            attemptCount,
            new Search.Archive(archive.id(), channels, omittedCount, sentVersions));
      }
      sendWithdrawals();
    }

    void sendWithdrawals() {
      if (!withdrawnChannels.isEmpty()) {
        sendSearch(List.of(), false, 0, Search.Archive.NONE);
      }
    }

    private void sendQueries(
        List<Search.Query> queries, boolean acceptsNearbyCarriers, int attemptCount) {
      for (int start = 0; start < queries.size(); start += Search.MAX_QUERY_COUNT) {
        sendSearch(
            queries.subList(start, Math.min(queries.size(), start + Search.MAX_QUERY_COUNT)),
            acceptsNearbyCarriers,
            attemptCount,
            Search.Archive.NONE);
      }
    }

    private void sendSearch(
        List<Search.Query> queries,
        boolean acceptsNearbyCarriers,
        int attemptCount,
        Search.Archive sentArchive) {
      self.incrementCounter(Counter.SEARCHES_SENT);
      if (attemptCount >= DIRECT_ATTEMPT_COUNT) {
        directory.monitor.requestProbe();
      }
      Search search =
          new Search(
              scope,
              shard,
              self.getDescriptor().withChannels(List.of()),
              List.of(),
              drawRandomHopCount(attemptCount),
              acceptsNearbyCarriers,
              queries,
              new ArrayList<>(withdrawnChannels),
              sentArchive);
      withdrawnChannels.clear();
      SearchReply reply = directory.table.handleSearch(search);
      if (reply != null) {
        onReply(reply);
      }
    }

    void onReply(SearchReply reply) {
      for (Route route : holderVisits.takeRoutes(reply)) {
        if (activeView.findLink(route.member().id()) == null) {
          startLink(route, Offer.Purpose.HIGH_PRIORITY, () -> {});
        }
      }
      long nowMillis = self.getTimeMillis();
      long refreshMillis = nowMillis + REFRESH_BACKOFF.getDelayMillis(0, self.getRandom());
      long retryMillis = nowMillis + RETRY_BACKOFF.getDelayMillis(0, self.getRandom());
      if (reply.channels().isEmpty() && archiveRegistration.attemptCount > 0) {
        needsArchivedChannels = reply.needsArchivedChannels();
        sentVersions.forEach(version -> registeredVersions.put(version.channel(), version));
        if (needsArchivedChannels) {
          registeredVersions.clear();
        }
        boolean isRegistered = !needsArchivedChannels && listUnregisteredVersions().isEmpty();
        if (isRegistered) {
          scarceArchives.addAll(reply.scarceArchives());
        }
        archiveRegistration.attemptCount = 0;
        long archiveRefreshMillis =
            archive.isLongLived()
                ? nowMillis + LONG_REFRESH_BACKOFF.getDelayMillis(0, self.getRandom())
                : refreshMillis;
        archiveRegistration.dueMillis =
            isRegistered || (reply.isFull() && !needsArchivedChannels)
                ? archiveRefreshMillis
                : retryMillis;
      }
      for (ChannelId channel : reply.channels()) {
        Discovery discovery = discoveries.get(channel);
        if (discovery == null || getRegistration(discovery).attemptCount == 0) {
          continue;
        }
        Outcome outcome =
            activeView.getLinks().stream()
                    .anyMatch(link -> !link.isAnnounced && link.isInScope(channel))
                ? Outcome.PENDING
                : Outcome.LINKED;
        for (SearchReply.Entry entry : reply.entries()) {
          if (entry.channel().equals(channel)) {
            // A joiner with many channels first tries one carrier of each.
            boolean isRedundant =
                self.getDescriptor().hasManyChannels()
                    && !entry.isArchive()
                    && !discovery.hadLink
                    && getRegistration(discovery).attemptCount == 1
                    && isCarrierExpected(channel, reply, discovery);
            outcome =
                Collections.max(
                    List.of(
                        outcome,
                        linkToEntry(
                            discovery,
                            entry,
                            Paths.joinRoute(reply.path(), entry.route()),
                            isRedundant)));
          }
        }
        Registration registration = getRegistration(discovery);
        registration.isDirectoryFull = reply.isFull();
        registration.isConcluded =
            reply.isConclusive() && (outcome == Outcome.LINKED || outcome == Outcome.UNREACHABLE);
        if (outcome == Outcome.LINKED || outcome == Outcome.VISITED) {
          discovery.confirmedMillis = reply.isConclusive() ? nowMillis : discovery.confirmedMillis;
          registration.attemptCount = 0;
          registration.dueMillis =
              registration.isConcluded || (reply.isFull() && outcome == Outcome.LINKED)
                  ? refreshMillis
                  : retryMillis;
        }
        if (discovery.registrations.stream().allMatch(each -> each.isConcluded)) {
          completeDiscovery(channel);
        }
      }
    }
  }

  private boolean isCarrierExpected(ChannelId channel, SearchReply reply, Discovery discovery) {
    for (SearchReply.Entry entry : reply.entries()) {
      if (entry.channel().equals(channel) && !entry.isArchive()) {
        discovery.candidates.add(entry.route().member().id());
      }
    }
    return activeView.hasAliveLink(channel)
        || discovery.candidates.stream().anyMatch(dialer::isLinking);
  }

  /** What has become of a directory's entry, in ascending order of the work that remains. */
  private enum Outcome {
    LINKED,
    UNREACHABLE,
    PENDING,
    /** An archive is newly linked. One more search gives its heads time to arrive. */
    VISITED
  }

  private Outcome linkToEntry(
      Discovery discovery, SearchReply.Entry entry, Route route, boolean isRedundant) {
    MemberId member = route.member().id();
    ActiveLink link = activeView.findLink(member);
    if (link != null && !link.isSuspected()) {
      if (!link.isAnnounced || link.session.getHello() == null) {
        return Outcome.PENDING;
      }
      if (!entry.isArchive() || discovery.visitedArchives.put(entry.archiveId(), member) != null) {
        return Outcome.LINKED;
      }
      BoundedCollections.evictEldest(discovery.visitedArchives, Search.Query.MAX_VISITED_COUNT);
      return Outcome.VISITED;
    }
    if (!dialer.isLinking(member) && !isRedundant) {
      startLink(
          route,
          discovery.hadLink && !entry.isArchive()
              ? Offer.Purpose.MERGE
              : Offer.Purpose.HIGH_PRIORITY,
          () -> {
            if (!discovery.isComplete) {
              discovery.failureCounts.merge(member, 1, Integer::sum);
            }
          });
    }
    // A route may be stale until its refresh, so failures alone do not show that the member has
    // left.
    return discovery.hasLostLink
            && !entry.isArchive()
            && !entry.channel().isDerivedScope()
            && discovery.failureCounts.getOrDefault(member, 0) >= MAX_FAILURE_COUNT
        ? Outcome.UNREACHABLE
        : Outcome.PENDING;
  }
}
