package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.discovery.Component;
import io.balticrelay.protocol.discovery.ContactClient;
import io.balticrelay.protocol.discovery.ContactSearch;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Dials contacts on behalf of a component, so that {@link PartitionRepair} can compare roots with
 * them. The roots and some of their neighbors probe contacts, and all members {@link ContactSearch
 * dial the silent ones}.
 */
final class ContactProber {
  private static final int PROBE_INTERVAL_MILLIS = 2000;

  /**
   * After this silence most contacts are gone, and the component has 30 s to find one that is not.
   */
  private static final int CONTACT_SILENCE_MILLIS = 6000;

  private static final int SILENT_PROBE_COUNT = 6;
  private static final int BACKUP_PROBE_COUNT = 2;

  private final LocalMember self;
  private final ActiveView activeView;
  private final PassiveView passiveView;
  private final RootElection election;
  private final RootRoles roots;
  private final ContactClient contacts;
  private final ContactSearch contactSearch;
  private long nextProbeMillis;
  private long nextBackupProbeMillis;

  ContactProber(
      LocalMember self,
      ActiveView activeView,
      PassiveView passiveView,
      RootElection election,
      RootRoles roots,
      ContactClient contacts,
      ContactSearch contactSearch) {
    this.self = self;
    this.activeView = activeView;
    this.passiveView = passiveView;
    this.election = election;
    this.roots = roots;
    this.contacts = contacts;
    this.contactSearch = contactSearch;
  }

  void onTick(Set<ChannelId> carriedChannels) {
    boolean isStableRoot = false;
    // A new root has not probed yet, and its failures may be old.
    boolean isReporter = false;
    for (ChannelId scope : Scopes.DIRECTORIES) {
      isStableRoot |= roots.isStableRoot(scope);
      isReporter |= election.isRoot(scope) && roots.isComparable(scope);
    }
    probeContacts(carriedChannels, isStableRoot);
    searchSilentContacts(isReporter);
  }

  private void searchSilentContacts(boolean isReporter) {
    election.setSilentContacts(isReporter ? contactSearch.listSilentAddresses() : List.of());
    Set<InetSocketAddress> reportedAddresses = new HashSet<>();
    Scopes.DIRECTORIES.forEach(
        scope -> reportedAddresses.addAll(election.getSilentContacts(scope)));
    contactSearch.dialContacts(reportedAddresses, this::describeComponent);
  }

  private Component describeComponent() {
    Set<MemberId> rootIds = new HashSet<>();
    if (Scopes.DIRECTORIES.stream().allMatch(roots::isComparable)) {
      Scopes.DIRECTORIES.forEach(scope -> rootIds.add(election.getRoot(scope)));
    }
    Set<MemberId> nearMembers = new HashSet<>();
    for (ActiveLink link : activeView.getLinks()) {
      if (!link.isSuspected()) {
        nearMembers.add(link.getPeer());
        passiveView.getNeighborView(link.session).forEach(member -> nearMembers.add(member.id()));
      }
    }
    return new Component(rootIds, nearMembers);
  }

  void onRootList(MemberId contact, RootList list) {
    Set<MemberId> rootIds = new HashSet<>();
    list.rootsByScope()
        .forEach(
            (scope, root) -> {
              if (Scopes.isDirectory(scope)) {
                rootIds.add(root);
              }
            });
    contactSearch.recordRoots(contact, rootIds);
  }

  private void probeContacts(Set<ChannelId> carriedChannels, boolean isMembershipRoot) {
    if (isMembershipRoot && contacts.getSilenceMillis() > CONTACT_SILENCE_MILLIS) {
      contacts.probeContacts(SILENT_PROBE_COUNT);
    }
    if (self.getTimeMillis() < nextProbeMillis) {
      return;
    }
    nextProbeMillis = self.getTimeMillis() + PROBE_INTERVAL_MILLIS;
    if (isMembershipRoot) {
      contacts.probeContacts(1);
    } else if (self.getTimeMillis() >= nextBackupProbeMillis
        && Scopes.DIRECTORIES.stream().anyMatch(this::isBackupProber)) {
      nextBackupProbeMillis = self.getTimeMillis() + RootRoles.BACKUP_DELAY_MILLIS;
      contacts.probeContacts(BACKUP_PROBE_COUNT);
    }
    // After a partition, a contact in the channel is nearer than a walk through a directory.
    List<ChannelId> channels = new ArrayList<>(carriedChannels);
    channels.removeIf(channel -> !election.isRoot(channel) || !roots.isComparable(channel));
    if (!channels.isEmpty()) {
      contacts.probeCarriers(1, channels);
    }
  }

  /**
   * A root may be faulty, or cut off from the contacts by a partial partition. Of its neighbors
   * that have no link to a public member, its backup therefore probes too, and all do if the root
   * has none either.
   */
  private boolean isBackupProber(ChannelId scope) {
    ActiveLink root = activeView.findLink(election.getRoot(scope));
    return root != null
        && roots.isComparable(scope)
        && activeView.getLinks().stream()
            .noneMatch(link -> !link.isSuspected() && link.getDescriptor().isPublic())
        && (roots.isBackupRoot(scope)
            || passiveView.getNeighborView(root.session).stream()
                .noneMatch(PeerDescriptor::isPublic));
  }
}
