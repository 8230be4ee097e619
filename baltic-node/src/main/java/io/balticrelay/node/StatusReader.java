package io.balticrelay.node;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.membership.Membership;
import io.balticrelay.protocol.messaging.Messaging;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Takes a {@link NodeStatus} on the protocol thread. */
final class StatusReader {
  private StatusReader() {}

  static NodeStatus readStatus(NodeEngine engine) {
    Membership membership = engine.protocol.getMembership();
    Map<String, ChannelProgress> channels = new LinkedHashMap<>();
    engine
        .followedChannels
        .getAll()
        .forEach((name, channel) -> channels.put(name, readProgress(engine, channel)));
    Map<String, Long> counters = new LinkedHashMap<>(membership.getCounters());
    counters.putAll(engine.protocol.getMessaging().getCounters());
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
        Collections.unmodifiableMap(counters));
  }

  private static ChannelProgress readProgress(NodeEngine engine, ChannelId channel) {
    Messaging.ChannelStatus status = engine.protocol.getMessaging().getChannelStatus(channel);
    return new ChannelProgress(
        engine.store.getReader(channel).getMessageCount(),
        status.missingCount(),
        engine.store.countPendingPosts(channel),
        status.isCaughtUp(),
        List.copyOf(status.eagerPeers()),
        List.copyOf(status.lazyPeers()));
  }
}
