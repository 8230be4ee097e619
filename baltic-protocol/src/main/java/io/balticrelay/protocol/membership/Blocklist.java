package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.link.ExpiringSet;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.MembershipCounter;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.link.StateFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The members that get no connection: revoked by the authority, or caught violating the protocol.
 */
final class Blocklist {
  private static final int REJECTION_MILLIS = 60_000;
  private static final int MAX_REJECTED_COUNT = 1024;

  /** Fits a state value of 1 MiB. After a restart, peers supply the older ones again. */
  private static final int MAX_STORED_COUNT = 14_000;

  private final LocalMember self;
  private final SessionTable sessions;
  private final ActiveView activeView;
  private final StateFile file;
  private final ExpiringSet<MemberId> rejectedMembers;
  private final Map<MemberId, Revocation> revocations =
      Collections.synchronizedMap(new LinkedHashMap<>());
  private long setHash;
  private boolean isDirty;

  Blocklist(LocalMember self, SessionTable sessions, ActiveView activeView) {
    this.self = self;
    this.sessions = sessions;
    this.activeView = activeView;
    this.file = new StateFile(self.getPorts().store(), "revocations");
    this.rejectedMembers = new ExpiringSet<>(self.getPorts().scheduler(), MAX_REJECTED_COUNT);
    List<Revocation> stored =
        file.readState(reader -> reader.readList(Integer.MAX_VALUE, Revocation::readFrom));
    if (stored != null) {
      stored.forEach(this::insertRevocation);
    }
  }

  boolean isRevoked(MemberId member) {
    return revocations.containsKey(member);
  }

  boolean isBlocked(MemberId member) {
    return revocations.containsKey(member) || rejectedMembers.contains(member);
  }

  void rejectMember(MemberId member) {
    self.incrementCounter(MembershipCounter.PEERS_REJECTED);
    rejectedMembers.add(member, REJECTION_MILLIS);
  }

  /**
   * Records {@code candidates}, drops their connections, and passes the new ones on.
   *
   * @throws IllegalArgumentException if the authority did not sign one; then none is recorded
   */
  void applyRevocations(List<Revocation> candidates) {
    List<Revocation> added = new ArrayList<>(candidates);
    added.removeIf(revocation -> revocations.containsKey(revocation.member()));
    for (Revocation revocation : added) {
      if (!self.getPorts().authenticator().isAuthentic(revocation)) {
        throw new IllegalArgumentException(
            "the revocation of "
                + revocation.member()
                + " is not signed by this deployment's authority");
      }
    }
    if (added.isEmpty()) {
      return;
    }
    added.forEach(this::insertRevocation);
    isDirty = true;
    saveIfDirty();
    for (Session session : new ArrayList<>(sessions.getAll())) {
      if (isBlocked(session.getPeer())) {
        sessions.closeSession(session);
      }
    }
    activeView.sendToAll(createFrame(added));
  }

  void saveIfDirty() {
    if (isDirty) {
      List<Revocation> all = new ArrayList<>(revocations.values());
      List<Revocation> newest = all.subList(Math.max(0, all.size() - MAX_STORED_COUNT), all.size());
      isDirty = !file.writeState(writer -> writer.writeList(newest, Revocation::writeTo));
    }
  }

  /** Lets a new peer compare sets. Two members without revocations exchange nothing. */
  void sendSetHash(Session session, boolean isEvenIfEmpty) {
    if (isEvenIfEmpty || !revocations.isEmpty()) {
      session.sendFrame(createFrame(List.of()));
    }
  }

  /** Answers a peer's differing set hash with the whole set, or with the hash of an empty one. */
  void onSetHash(Session session, long peerSetHash) {
    if (peerSetHash == setHash) {
      return;
    }
    List<Revocation> all = new ArrayList<>(revocations.values());
    if (all.isEmpty()) {
      sendSetHash(session, true);
    }
    for (int start = 0; start < all.size(); start += RevocationList.MAX_ENTRY_COUNT) {
      session.sendFrame(
          createFrame(
              all.subList(start, Math.min(all.size(), start + RevocationList.MAX_ENTRY_COUNT))));
    }
  }

  private RevocationList createFrame(List<Revocation> entries) {
    return new RevocationList(setHash, entries);
  }

  private void insertRevocation(Revocation revocation) {
    if (revocations.putIfAbsent(revocation.member(), revocation) == null) {
      setHash += revocation.member().value();
    }
  }
}
