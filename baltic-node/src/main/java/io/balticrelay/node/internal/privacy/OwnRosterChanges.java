package io.balticrelay.node.internal.privacy;

import io.balticrelay.node.internal.roster.ChannelRoster;
import io.balticrelay.node.internal.roster.Removal;
import io.balticrelay.node.internal.state.NodeServices;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.StateStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Signs the administrator's changes of the roster. After a restore, peers may have own statements
 * that contradict them. A {@link Removal} overrides those. An addition is signed again, but only by
 * the process that has made it: a backup with it would readmit a device that was removed later.
 * Confined to the protocol thread.
 */
final class OwnRosterChanges {
  /** Release 0.2.0 stores the term and the id of a removal under this prefix and the member. */
  private static final String LEGACY_KEY_PREFIX = "uncompared-removal-";

  private final NodeServices services;
  private final StateStore state;
  private final KeyPublisher publisher;
  private final Supplier<ChannelRoster> rosterSupplier;

  /** The term of each addition that this process has made and not undone. */
  private final Map<MemberId, Long> additionTerms = new TreeMap<>();

  /** Takes a {@code rosterSupplier} whose result includes every statement signed so far. */
  OwnRosterChanges(
      NodeServices services,
      ChannelId channel,
      KeyPublisher publisher,
      Supplier<ChannelRoster> rosterSupplier) {
    this.services = services;
    this.state = services.store().getChannelState(channel);
    this.publisher = publisher;
    this.rosterSupplier = rosterSupplier;
  }

  void signAddition(MemberId member) {
    ChannelRoster roster = rosterSupplier.get();
    signChange(roster, member, true, null);
    additionTerms.put(member, roster.getTerm());
  }

  void signRemoval(MemberId member) {
    ChannelRoster roster = rosterSupplier.get();
    additionTerms.remove(member);
    long removalId = services.random().nextLong();
    long version = signChange(roster, member, false, removalId);
    publisher.publishRemoval(member, version, removalId, roster.encodeRemoval(member));
  }

  /** Returns the version of the change. */
  private long signChange(
      ChannelRoster roster, MemberId member, boolean isMember, @Nullable Long removalId) {
    long version = roster.computeNextVersion(services.scheduler().getWallTimeMillis());
    publisher.publishMember(
        member, version, roster.encodeChange(member, version, isMember, removalId));
    return version;
  }

  /** Signs each own change again that a statement from before a restore has replaced. */
  void repeatReplacedChanges() {
    MemberId self = services.identity().getMemberId();
    if (!rosterSupplier.get().getAdministrator().equals(self)
        || services.revocations().isRevoked(self)) {
      return;
    }
    convertLegacyRemovals();
    additionTerms.forEach(
        (member, term) -> {
          ChannelRoster roster = rosterSupplier.get();
          if (term == roster.getTerm()
              && !roster.isMember(member)
              && roster.hasCapacityFor(member)
              && !services.revocations().isRevoked(member)) {
            signChange(roster, member, true, null);
          }
        });
    // Release 0.2.0 ignores a Removal, and applies the change with the highest version.
    for (MemberId member : rosterSupplier.get().getOverriddenAdditions()) {
      signChange(rosterSupplier.get(), member, false, null);
    }
  }

  private void convertLegacyRemovals() {
    for (String stateKey : state.listKeys(LEGACY_KEY_PREFIX)) {
      byte[] value = state.readValue(stateKey);
      MemberId member = MemberId.parse(stateKey.substring(LEGACY_KEY_PREFIX.length()));
      ChannelRoster roster = rosterSupplier.get();
      if (value != null && ByteBuffer.wrap(value).getLong() == roster.getTerm()) {
        long removalId = ByteBuffer.wrap(value).getLong(Long.BYTES);
        if (!roster.isMember(member) || !roster.getRemovalIds(member).contains(removalId)) {
          publisher.publishRemoval(
              member,
              roster.getChangeVersion(member),
              removalId,
              Removal.encodeBody(roster.getTerm(), List.of()));
        }
      }
      state.removeValue(stateKey);
    }
  }
}
