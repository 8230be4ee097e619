package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;

/** Applies changes of this member's channels and NAT type, and tells its peers. */
final class DescriptorPublisher {

  private final MembershipParts parts;

  DescriptorPublisher(MembershipParts parts) {
    this.parts = parts;
  }

  /** Publishes the discovered NAT type, if it has changed. */
  void applyNatType() {
    parts.natDiscovery.updateSuspicion(parts.relays.isPunchingFailing());
    if (parts.natDiscovery.getNatType() != parts.self.getDescriptor().natType()) {
      updateDescriptor(parts.self.getDescriptor().channels());
      if (parts.self.getDescriptor().isSymmetric()) {
        parts.offerer.abandonDirectOffers();
        parts.walker.forgetFailures();
      }
    }
  }

  void setCarriedChannels(Collection<ChannelId> channels) {
    if (channels.size() > PeerDescriptor.MAX_CHANNEL_COUNT) {
      throw new IllegalArgumentException(
          "a device carries at most "
              + PeerDescriptor.MAX_CHANNEL_COUNT
              + " channels, got "
              + channels.size());
    }
    List<ChannelId> sorted = List.copyOf(new TreeSet<>(channels));
    PeerDescriptor previous = parts.self.getDescriptor();
    if (sorted.equals(previous.channels())) {
      return;
    }
    updateDescriptor(sorted);
    for (ChannelId channel : previous.channels()) {
      if (!parts.self.getDescriptor().carriesChannel(channel)) {
        parts.search.withdrawSearch(channel);
      }
    }
    parts.linkEvents.onOwnChannelsChanged(previous);
  }

  private void updateDescriptor(List<ChannelId> channels) {
    parts.self.setDescriptor(parts.natDiscovery.getNatType(), channels);
    parts.election.onDescriptorChanged();
    parts.sessions.getAll().forEach(session -> session.sendHello(parts.self.getDescriptor()));
    parts.maintenance.requestMaintenance();
  }
}
