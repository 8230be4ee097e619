package io.balticrelay.node.internal.privacy;

import io.balticrelay.node.internal.state.NodeServices;
import io.balticrelay.protocol.identity.MemberId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The devices of which no addition can have left this process, because it has had no link while
 * they were members. Confined to the protocol thread.
 */
final class UnsentAdditions {
  private final NodeServices services;
  private final PrivacyHost host;

  /** The value of {@code EventDispatcher.getLinkEventCount} at each such addition. */
  private final Map<MemberId, Long> linkEventCounts = new HashMap<>();

  private final Set<MemberId> removedMembers = new HashSet<>();

  UnsentAdditions(NodeServices services, PrivacyHost host) {
    this.services = services;
    this.host = host;
  }

  /** Takes whether {@code member} has been in the roster before this addition. */
  void recordAddition(MemberId member, boolean wasListed) {
    if ((removedMembers.remove(member) || !wasListed)
        && services.getProtocol().getMembership().getLinks().isEmpty()) {
      linkEventCounts.put(member, host.getLinkEventCount());
    }
  }

  /** Returns whether every addition of {@code member} has been undone unsent. */
  boolean recordRemoval(MemberId member) {
    Long linkEventCount = linkEventCounts.remove(member);
    if (linkEventCount != null && linkEventCount == host.getLinkEventCount()) {
      removedMembers.add(member);
    }
    return removedMembers.contains(member);
  }
}
