package io.balticrelay.node.internal;

import io.balticrelay.node.ChannelProgress;
import io.balticrelay.node.HistoryFloor;
import io.balticrelay.node.NodeStatus;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.discovery.NetworkProblem;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.membership.Membership;
import io.balticrelay.protocol.messaging.Messaging;
import io.balticrelay.protocol.replication.CopyProbe;
import io.balticrelay.protocol.retention.PolicyRecord;
import io.balticrelay.protocol.retention.RetentionPolicy;
import io.balticrelay.store.ChannelReader;
import io.balticrelay.store.DiskUsage;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes a {@link NodeStatus} on the protocol thread. */
final class StatusReader {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

  private StatusReader() {}

  /** Completes once an answer confirms each copy that the peers' statuses show, or at a timeout. */
  static CompletableFuture<CopyProbe> probeCopies(NodeEngine engine) {
    Messaging messaging = engine.protocol.getMessaging();
    CopyProbe probe = new CopyProbe();
    return ConditionPoller.pollState(
        engine.calls,
        engine.scheduler,
        PROBE_TIMEOUT,
        () -> probe,
        unused -> messaging.listUnconfirmedLogs(probe).equals(messaging.listUnconfirmedLogs()));
  }

  static NodeStatus readStatus(NodeEngine engine, DiskUsage usage, @Nullable CopyProbe probe) {
    engine.subscriptions.refreshHeldCounts();
    Membership membership = engine.protocol.getMembership();
    Map<String, ChannelProgress> channels = new LinkedHashMap<>();
    Map<ChannelId, Long> unsavedCounts = engine.protocol.getMessaging().getUnsavedCounts();
    for (Map.Entry<String, ChannelId> channel : engine.followedChannels.getAll().entrySet()) {
      long unsavedCount = unsavedCounts.getOrDefault(channel.getValue(), 0L);
      unsavedCounts.remove(channel.getValue());
      channels.put(
          channel.getKey(),
          readProgress(engine, channel.getKey(), channel.getValue(), unsavedCount));
    }
    Map<String, Long> counters = engine.protocol.getCounters();
    List<NetworkProblem> problems = engine.contactResolver.getProblems();
    problems.addAll(membership.getNetworkProblems());
    return new NodeStatus(
        engine.identity.getMemberId(),
        engine.identity.getDeviceClass(),
        membership.getState(),
        membership.getNatType(),
        List.copyOf(engine.transport.getLocalAddresses()),
        List.copyOf(membership.getKnownContacts()),
        List.copyOf(membership.getLinks()),
        membership.getPendingHandshakeCount(),
        Collections.unmodifiableMap(channels),
        Collections.unmodifiableMap(counters),
        engine.storeMonitor.createStatus(usage, describeStoreProblem(engine)),
        engine.traffic.isMetered(),
        membership.isRevoked(engine.identity.getMemberId()),
        membership.getDuplicateIdentityReporter(),
        Collections.unmodifiableList(problems),
        Collections.unmodifiableMap(unsavedCounts),
        listUncountedChannels(engine),
        engine.protocol.getMessaging().isRetiring(),
        listUnconfirmedChannels(engine, probe),
        engine.traffic.readTraffic());
  }

  private static List<ChannelId> listUnconfirmedChannels(
      NodeEngine engine, @Nullable CopyProbe probe) {
    Messaging messaging = engine.protocol.getMessaging();
    Set<ChannelId> channels =
        new LinkedHashSet<>(
            probe == null ? messaging.listUnconfirmedLogs() : messaging.listUnconfirmedLogs(probe));
    channels.addAll(engine.attachments.listUnconfirmedChannels());
    return List.copyOf(channels);
  }

  /** The outbox of a read-only store may have unread posts in any channel. */
  static List<ChannelId> listUncountedChannels(NodeEngine engine) {
    Set<ChannelId> channels = new LinkedHashSet<>(engine.protocol.getMessaging().checkClosedLogs());
    if (engine.store.getReadOnlyReason() != null) {
      channels.addAll(engine.followedChannels.getAll().values());
      channels.addAll(engine.store.listLogs());
    }
    return List.copyOf(channels);
  }

  private static @Nullable String describeStoreProblem(NodeEngine engine) {
    if (engine.store.getReadOnlyReason() != null) {
      return engine.store.getReadOnlyReason();
    }
    for (Map.Entry<ChannelId, String> channel : engine.followedChannels.getNames().entrySet()) {
      if (engine.store.isRebuilding(channel.getKey())) {
        return "the index of channel '" + channel.getValue() + "' is being rebuilt";
      }
    }
    return null;
  }

  private static ChannelProgress readProgress(
      NodeEngine engine, String name, ChannelId channel, long unsavedCount) {
    Messaging.ChannelStatus status = engine.protocol.getMessaging().getChannelStatus(channel);
    ChannelReader reader = engine.store.getReader(channel);
    // A rebuild that ends between the next two calls must count as open.
    boolean isRebuilding = engine.store.isRebuilding(channel);
    boolean isOpen = engine.store.isLogOpen(channel);
    return new ChannelProgress(
        isOpen ? reader.getMessageCount() : 0,
        isOpen ? reader.getFloorOffset() : 0,
        status.missingCount(),
        engine.deviceStream.getHeldCount(channel),
        unsavedCount,
        engine.posts.getSavedCount(channel),
        status.syncState(),
        status.confirmedAgeMillis() < 0 ? null : status.confirmedAgeMillis(),
        engine.protocol.getMessaging().isRetiring()
            ? FetchPriority.PAUSED
            : engine.followedChannels.getConfiguredPriority(name),
        List.copyOf(status.eagerPeers()),
        List.copyOf(status.lazyPeers()),
        engine.privateChannels.getAccess(name),
        !isOpen && !isRebuilding,
        status.expiredOfferCount(),
        new ChannelProgress.Budget(
            engine.store.getStoredBytes(channel),
            engine.followedChannels.getMaxBytes(name),
            status.isLimited(),
            status.isHandingOver(),
            status.limitedPeerCount()));
  }

  /** Runs on the protocol thread. */
  static HistoryFloor readFloor(NodeEngine engine, Messaging messaging, String channelName) {
    String name = engine.followedChannels.resolveFollowedName(channelName);
    ChannelId channel = ChannelId.fromName(name);
    RetentionPolicy policy = RetentionPolicy.findPolicy(messaging.getStatements(channel));
    Map<Long, Integer> recordedPolicies = new TreeMap<>();
    PolicyRecord.listRecords(messaging.getStatements(channel))
        .forEach(each -> recordedPolicies.put(each.policy().version(), each.policy().dayCount()));
    return new HistoryFloor(
        engine.store.getReader(channel).getFloorOffset(),
        engine.followedChannels.getSinceMillis(name),
        policy == null ? 0 : policy.dayCount(),
        policy == null ? 0 : policy.version(),
        Collections.unmodifiableMap(recordedPolicies));
  }
}
