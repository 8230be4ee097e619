package io.balticrelay.protocol.discovery;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** A snapshot of a member's links on its LANs, which tells where it needs more. */
final class LanLinks {
  /** The target number of LAN links in each channel. */
  private static final int LAN_LINK_COUNT = 4;

  private final List<InetSocketAddress> localAddresses;
  private final List<ChannelId> carriedChannels;
  private final List<ChannelId> channelsBelowTarget;
  private final Set<Integer> linkedLanIndexes = new HashSet<>();
  private final Set<Integer> delegatedLanIndexes = new HashSet<>();

  LanLinks(LocalMember self, SessionTable sessions) {
    localAddresses = self.getTransport().getLocalAddresses();
    carriedChannels = self.getDescriptor().channels();
    List<Session> links = new ArrayList<>(sessions.getAll());
    links.removeIf(
        link -> link.getRole() != Session.Role.LINK || !link.isAlive() || !link.isOnLan());
    for (Session link : links) {
      int lanIndex = findLanIndex(Objects.requireNonNull(link.getPeerAddress()));
      linkedLanIndexes.add(lanIndex);
      if (link.getPeer().compareTo(self.getId()) < 0) {
        delegatedLanIndexes.add(lanIndex);
      }
    }
    channelsBelowTarget = new ArrayList<>(carriedChannels);
    channelsBelowTarget.removeIf(
        channel ->
            links.stream().filter(link -> link.requireDescriptor().carriesChannel(channel)).count()
                >= LAN_LINK_COUNT);
  }

  /**
   * Returns the channels that need a link to the LAN of {@code address}. A LAN without any link may
   * be the only route to another component, however many links the other LANs have.
   */
  List<ChannelId> listChannelsNeedingLink(InetSocketAddress address) {
    return linkedLanIndexes.contains(findLanIndex(address)) ? channelsBelowTarget : carriedChannels;
  }

  /**
   * Returns whether no neighbor on the LAN of {@code address} has a lower id. That holds for at
   * least one member of each component on that LAN.
   */
  boolean isProber(InetSocketAddress address) {
    return !delegatedLanIndexes.contains(findLanIndex(address));
  }

  /** Returns the index of the local address that shares the longest prefix with {@code address}. */
  private int findLanIndex(InetSocketAddress address) {
    int bestIndex = 0;
    int maxBitCount = 0;
    for (int index = 0; index < localAddresses.size(); index++) {
      int bitCount = countSharedBits(localAddresses.get(index).getAddress(), address.getAddress());
      if (bitCount > maxBitCount) {
        maxBitCount = bitCount;
        bestIndex = index;
      }
    }
    return bestIndex;
  }

  /** Returns 0 for different families, and for link-local addresses of different interfaces. */
  private static int countSharedBits(InetAddress local, InetAddress remote) {
    byte[] localBytes = local.getAddress();
    byte[] remoteBytes = remote.getAddress();
    if (localBytes.length != remoteBytes.length
        || (remote instanceof Inet6Address scoped
            && scoped.isLinkLocalAddress()
            && scoped.getScopeId() != 0
            && scoped.getScopeId() != ((Inet6Address) local).getScopeId())) {
      return 0;
    }
    for (int index = 0; index < localBytes.length; index++) {
      int difference = (localBytes[index] ^ remoteBytes[index]) << (Integer.SIZE - Byte.SIZE);
      if (difference != 0) {
        return index * Byte.SIZE + Integer.numberOfLeadingZeros(difference);
      }
    }
    return localBytes.length * Byte.SIZE;
  }
}
