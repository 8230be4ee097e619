package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.PeerRanking;
import io.balticrelay.protocol.overlay.ArchiveVersion;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.signaling.Route;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Passes searches towards the owner of their {@link Shard} in one of {@link Scopes#DIRECTORIES}
 * and, at that owner, keeps a route to each component and each archive of every channel. A search
 * costs one frame for each hop, however many members there are. All entries are soft state, which
 * their origins refresh.
 */
final class ChannelDirectory {
  /** Outlasts one refresh interval of {@link PartitionRepair} and its first retries. */
  private static final int ENTRY_LIFETIME_MILLIS = 28_000;

  /** The same for a {@linkplain Search.Archive#isLongLived long-lived} archive. */
  private static final int LONG_LIFETIME_MILLIS = 102_000;

  /** By then, the components and archives have registered with a new root. */
  private static final int CONCLUSIVE_MILLIS = 3000;

  private static final int MAX_COMPONENTS_PER_CHANNEL = 16;
  static final int MAX_ENTRY_COUNT = 131_072;
  private static final int MAX_REPLY_ENTRY_COUNT = 3;

  /** The online laptops that should hold each channel. */
  private static final int MIN_LAPTOP_COUNT = 3;

  private record Component(MemberId root, Route route, long expiryMillis) {}

  private record Archive(
      long id,
      Set<ChannelId> channels,
      Map<ChannelId, ArchiveVersion> versions,
      Route route,
      long expiryMillis) {}

  private final ChannelId scope;
  private final LocalMember self;
  private final ActiveView activeView;
  private final PassiveView passiveView;
  private final RootElection election;
  private final ShardMap shards;
  private final Map<ChannelId, List<Component>> componentsByChannel = new HashMap<>();
  private final Map<MemberId, Archive> archivesByMember = new HashMap<>();
  private final Map<ChannelId, Set<MemberId>> archiversByChannel = new HashMap<>();

  /** The members that have registered only some pages of their archived channels. */
  private final Set<MemberId> partialArchivers = new HashSet<>();

  /** The shard of the entries. */
  private Shard shard = Shard.ALL;

  private boolean isOwner = true;
  private boolean isProvisional;

  /** When this member last became the owner of {@link #shard}. */
  private long ownershipMillis = Long.MIN_VALUE / 2;

  private int archivedChannelCount;
  private long nextSweepMillis;

  /** When the last dropped registration would expire. */
  private long fullUntilMillis = Long.MIN_VALUE;

  ChannelDirectory(
      ChannelId scope,
      LocalMember self,
      ActiveView activeView,
      PassiveView passiveView,
      RootElection election) {
    this.scope = scope;
    this.self = self;
    this.activeView = activeView;
    this.passiveView = passiveView;
    this.election = election;
    shards = new ShardMap(scope, self, activeView, election);
  }

  /** Entries of another shard would take capacity, and their origins register elsewhere. */
  void onShardsChanged() {
    Shard own = shards.findOwnShard();
    if (own != null && !(isOwner && own.equals(shard))) {
      ownershipMillis = self.getTimeMillis();
    }
    isOwner = own != null;
    if (own != null && !own.equals(shard)) {
      shard = own;
      componentsByChannel.clear();
      new ArrayList<>(archivesByMember.keySet()).forEach(this::removeArchive);
      fullUntilMillis = Long.MIN_VALUE;
    }
  }

  private boolean isStable(long minMillis) {
    return !isProvisional
        && election.isStable(scope, minMillis)
        && self.getTimeMillis() - ownershipMillis >= minMillis;
  }

  /** Forwards {@code search} unless it ends here. Returns this member's reply, if it has one. */
  @Nullable SearchReply handleSearch(Search search) {
    List<MemberId> path = Paths.extendPath(search.path(), self.getId());
    ActiveLink root = activeView.findLink(election.getRoot(scope));
    if (isProbe(search) && (election.isRoot(scope) || (root != null && !root.isSuspected()))) {
      return new SearchReply(
          scope, search.shard(), path, false, false, false, List.of(scope), List.of(), List.of());
    } else if (search.shard().count() != shards.getShardCount()) {
      return null;
    } else if (isOwner && search.shard().equals(shard)) {
      return answerSearch(search, path);
    }
    List<Search.Query> unansweredQueries = new ArrayList<>();
    List<ChannelId> answeredChannels = new ArrayList<>();
    List<SearchReply.Entry> entries = new ArrayList<>();
    for (Search.Query query : search.queries()) {
      if (search.acceptsNearbyCarriers()
          && path.size() > 1
          && entries.addAll(findNearbyCarriers(query.channel(), path))) {
        answeredChannels.add(query.channel());
      } else {
        unansweredQueries.add(query);
      }
    }
    if (answeredChannels.isEmpty() || !unansweredQueries.isEmpty()) {
      forwardSearch(search.withPath(path, unansweredQueries));
    }
    return answeredChannels.isEmpty()
        ? null
        : new SearchReply(
            scope, search.shard(), path, false, false, false, answeredChannels, entries, List.of());
  }

  /** A {@link RootMonitor} queries the directory's own scope. */
  private boolean isProbe(Search search) {
    return search.queries().size() == 1 && search.queries().get(0).channel().equals(scope);
  }

  private void forwardSearch(Search search) {
    ActiveLink next =
        search.path().size() <= search.randomHopCount()
            ? activeView.pickRandomHop(scope, search.path())
            : null;
    if (next == null) {
      next = shards.findNextHop(search.shard().index(), search.path());
    }
    if (next != null) {
      self.incrementCounter(Counter.SEARCHES_FORWARDED);
      ActiveView.forwardFrame(next, search);
    }
  }

  /** Returns laptops at two hops that carry {@code channel} and are not on {@code path}. */
  private List<SearchReply.Entry> findNearbyCarriers(ChannelId channel, List<MemberId> path) {
    List<SearchReply.Entry> carriers = new ArrayList<>();
    for (PassiveView.Entry entry : passiveView.listEntries(channel)) {
      PeerDescriptor member = entry.getMember();
      if (entry.origin() == LinkOrigin.NEIGHBOR_VIEW
          && PeerRanking.rankPeer(self.getDescriptor(), member).isBackbone()
          && !path.contains(member.id())) {
        carriers.add(createCarrierEntry(channel, entry.route()));
      }
    }
    return self.pickSample(carriers, MAX_REPLY_ENTRY_COUNT);
  }

  private static SearchReply.Entry createCarrierEntry(ChannelId channel, Route route) {
    return new SearchReply.Entry(
        channel,
        new Route(route.member().withChannels(List.of(channel)), route.brokers()),
        Search.Archive.NO_ID);
  }

  private @Nullable SearchReply answerSearch(Search search, List<MemberId> path) {
    Route route = Paths.joinRoute(Paths.reversePath(path), new Route(search.origin(), List.of()));
    search.withdrawnChannels().forEach(channel -> removeComponent(channel, search.origin().id()));
    boolean hasArchive = registerArchive(search.archive(), route);
    List<ChannelId> channels = new ArrayList<>();
    List<SearchReply.Entry> entries = new ArrayList<>();
    for (Search.Query query : search.queries()) {
      channels.add(query.channel());
      entries.addAll(registerComponent(query, route));
      entries.addAll(findArchives(query, search.origin().id()));
    }
    if (channels.isEmpty() && search.archive().id() == Search.Archive.NO_ID) {
      return null;
    }
    boolean isFull = self.getTimeMillis() < fullUntilMillis;
    return new SearchReply(
        scope,
        shard,
        path,
        !isFull && partialArchivers.isEmpty() && isStable(getConclusiveMillis()),
        isFull,
        !hasArchive,
        channels,
        entries,
        search.archive().id() == Search.Archive.NO_ID
            ? List.of()
            : findScarceArchives(search.origin().id()));
  }

  /** Only one live archiver of each version is told, or each would recruit a replica. */
  private List<ChannelId> findScarceArchives(MemberId origin) {
    Archive archive = archivesByMember.get(origin);
    if (archive == null || !isStable(CONCLUSIVE_MILLIS)) {
      return List.of();
    }
    List<ChannelId> channels = new ArrayList<>(archive.channels());
    channels.removeIf(channel -> channel.isDerivedScope() || !isScarce(channel, origin));
    return self.pickSample(channels, Search.MAX_QUERY_COUNT);
  }

  /**
   * Counts only the laptops with the version of {@code origin}; an unknown version matches no
   * other. The longest version always needs three. A shorter one is either a prefix or has
   * diverged, which only a comparison can tell, so its archivers are told until a laptop has copied
   * it.
   */
  private boolean isScarce(ChannelId channel, MemberId origin) {
    long nowMillis = self.getTimeMillis();
    if (componentsByChannel.getOrDefault(channel, List.of()).stream()
        .anyMatch(component -> component.expiryMillis() > nowMillis)) {
      return false;
    }
    ArchiveVersion expected =
        Objects.requireNonNull(archivesByMember.get(origin)).versions().get(channel);
    if (expected == null) {
      return true;
    }
    MemberId firstArchiver = null;
    MemberId firstUncopiedArchiver = null;
    boolean isLongest = true;
    int laptopCount = 0;
    for (MemberId member : archiversByChannel.getOrDefault(getArchiveKey(channel), Set.of())) {
      Archive archive = Objects.requireNonNull(archivesByMember.get(member));
      ArchiveVersion version = archive.versions().get(channel);
      if (archive.expiryMillis() <= nowMillis || version == null) {
        continue;
      } else if (version.hash() != expected.hash()) {
        isLongest &= version.messageCount() <= expected.messageCount();
        if (!isLongest && expected.isCopied()) {
          return false;
        }
        continue;
      }
      if (archive.route().member().isLaptop() && ++laptopCount >= MIN_LAPTOP_COUNT) {
        return false;
      }
      if (firstArchiver == null) {
        firstArchiver = member;
      }
      if (firstUncopiedArchiver == null && !version.isCopied()) {
        firstUncopiedArchiver = member;
      }
    }
    return origin.equals(isLongest ? firstArchiver : firstUncopiedArchiver);
  }

  /**
   * If every member is a neighbor, each has learned of this root directly, and registers at once.
   */
  private long getConclusiveMillis() {
    if (!passiveView.isEmpty()) {
      return CONCLUSIVE_MILLIS;
    }
    long roundTripMillis = 0;
    for (ActiveLink link : activeView.getLinks()) {
      roundTripMillis = Math.max(roundTripMillis, link.getRoundTripMillis());
    }
    return CONCLUSIVE_MILLIS / 10 + 2 * roundTripMillis;
  }

  private void removeComponent(ChannelId channel, MemberId origin) {
    List<Component> components = componentsByChannel.get(channel);
    if (components != null) {
      components.removeIf(component -> component.route().member().id().equals(origin));
    }
  }

  /** Updates the origin's entry, and returns entries of the channel's other components. */
  private List<SearchReply.Entry> registerComponent(Search.Query query, Route route) {
    removeComponent(query.channel(), route.member().id());
    List<Component> components =
        componentsByChannel.getOrDefault(query.channel(), new ArrayList<>(2));
    List<SearchReply.Entry> entries = new ArrayList<>();
    for (Component other : components) {
      if (!other.root().equals(query.root()) && other.expiryMillis() > self.getTimeMillis()) {
        entries.add(createCarrierEntry(query.channel(), other.route()));
      }
    }
    if (components.size() == MAX_COMPONENTS_PER_CHANNEL) {
      components.remove(0);
    }
    components.add(
        new Component(query.root(), route, self.getTimeMillis() + ENTRY_LIFETIME_MILLIS));
    if (componentsByChannel.size() < MAX_ENTRY_COUNT) {
      componentsByChannel.put(query.channel(), components);
    } else if (!componentsByChannel.containsKey(query.channel())) {
      fullUntilMillis = self.getTimeMillis() + ENTRY_LIFETIME_MILLIS;
    }
    List<SearchReply.Entry> sample = self.pickSample(entries, MAX_REPLY_ENTRY_COUNT);
    // A joiner that links to a root needs no counters.
    sample.sort(
        Comparator.comparing(
            entry ->
                components.stream()
                    .noneMatch(other -> other.root().equals(entry.route().member().id()))));
    return sample;
  }

  /** Returns false if the origin must send a further page of the channels of {@code archive}. */
  private boolean registerArchive(Search.Archive archive, Route route) {
    if (archive.id() == Search.Archive.NO_ID) {
      return true;
    }
    MemberId member = route.member().id();
    Archive previous = archivesByMember.get(member);
    Set<ChannelId> channels = new LinkedHashSet<>();
    Map<ChannelId, ArchiveVersion> versions = new HashMap<>();
    if (previous != null && previous.id() == archive.id()) {
      versions = previous.versions();
      channels = previous.channels();
    } else if (archive.channels().isEmpty()) {
      return false;
    } else {
      removeArchive(member);
    }
    if (!archive.channels().isEmpty()) {
      long channelCount = (long) archive.channels().size() + archive.omittedCount();
      if (archivedChannelCount + channelCount - channels.size() > MAX_ENTRY_COUNT
          || channels.size() > channelCount) {
        removeArchive(member);
        fullUntilMillis = self.getTimeMillis() + ENTRY_LIFETIME_MILLIS;
        return true;
      }
      for (ChannelId channel : archive.channels()) {
        archivedChannelCount += channels.add(channel) ? 1 : 0;
        archiversByChannel
            .computeIfAbsent(getArchiveKey(channel), unused -> new LinkedHashSet<>(2))
            .add(member);
      }
      if (channels.size() < channelCount) {
        partialArchivers.add(member);
      } else {
        partialArchivers.remove(member);
      }
    }
    for (ArchiveVersion version : archive.versions()) {
      if (versions.size() < channels.size() || versions.containsKey(version.channel())) {
        versions.put(version.channel(), version);
      }
    }
    int lifetimeMillis = archive.isLongLived() ? LONG_LIFETIME_MILLIS : ENTRY_LIFETIME_MILLIS;
    archivesByMember.put(
        member,
        new Archive(
            archive.id(), channels, versions, route, self.getTimeMillis() + lifetimeMillis));
    return !partialArchivers.contains(member);
  }

  /**
   * A channel's archive also answers the searches of its holder scopes, since the channel's own
   * roots may be paused, or follow with {@code since}.
   */
  private static ChannelId getArchiveKey(ChannelId channel) {
    return channel.isDerivedScope() ? channel : channel.getScopeGroup();
  }

  private void removeArchive(MemberId member) {
    partialArchivers.remove(member);
    Archive archive = archivesByMember.remove(member);
    if (archive == null) {
      return;
    }
    archivedChannelCount -= archive.channels().size();
    for (ChannelId channel : archive.channels()) {
      Set<MemberId> archivers = archiversByChannel.get(getArchiveKey(channel));
      if (archivers != null && archivers.remove(member) && archivers.isEmpty()) {
        archiversByChannel.remove(getArchiveKey(channel));
      }
    }
  }

  private List<SearchReply.Entry> findArchives(Search.Query query, MemberId origin) {
    Set<Long> visitedIds = new HashSet<>(query.visitedArchiveIds());
    List<SearchReply.Entry> entries = new ArrayList<>();
    Set<MemberId> archivers =
        new LinkedHashSet<>(archiversByChannel.getOrDefault(query.channel(), Set.of()));
    archivers.addAll(archiversByChannel.getOrDefault(query.channel().getScopeGroup(), Set.of()));
    for (MemberId member : archivers) {
      Archive archive = Objects.requireNonNull(archivesByMember.get(member));
      if (!visitedIds.contains(archive.id())
          && !member.equals(origin)
          && archive.expiryMillis() > self.getTimeMillis()) {
        entries.add(new SearchReply.Entry(query.channel(), archive.route(), archive.id()));
      }
    }
    return self.pickSample(entries, MAX_REPLY_ENTRY_COUNT);
  }

  void onTick() {
    isProvisional = isOwner && election.isProvisional(scope);
    removeExpiredEntries();
    shards.onTick(Math.max(componentsByChannel.size(), archivedChannelCount));
  }

  /** Runs once in each lifetime. */
  private void removeExpiredEntries() {
    long nowMillis = self.getTimeMillis();
    if (nowMillis < nextSweepMillis) {
      return;
    }
    nextSweepMillis = nowMillis + ENTRY_LIFETIME_MILLIS;
    componentsByChannel
        .values()
        .forEach(
            components -> components.removeIf(component -> component.expiryMillis() <= nowMillis));
    componentsByChannel.values().removeIf(List::isEmpty);
    for (Archive archive : new ArrayList<>(archivesByMember.values())) {
      if (archive.expiryMillis() <= nowMillis) {
        removeArchive(archive.route().member().id());
      }
    }
  }
}
