package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.channel.ReconciledSet;
import io.balticrelay.protocol.context.StoredValue;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.message.PrefixIndex;
import io.balticrelay.protocol.message.SetSummary;
import io.balticrelay.protocol.port.Authenticator;
import io.balticrelay.protocol.port.Ports;
import io.balticrelay.protocol.port.RevocationStore;
import io.balticrelay.protocol.port.StoreException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The first revocation of each member that this device has received. The set only grows, and
 * survives the loss of the store.
 */
final class RevocationSet implements ReconciledSet<Revocation> {
  private final Authenticator authenticator;
  private final RevocationStore store;
  private final Map<MemberId, Revocation> revocationsByMember = new HashMap<>();
  private final PrefixIndex<Revocation> index =
      new PrefixIndex<>(
          revocation -> revocation.member().value(),
          revocation -> Identifiers.mixBits(revocation.member().value()));
  private final List<Revocation> unsavedRevocations = new ArrayList<>();

  RevocationSet(Ports ports, RevocationStore store) {
    this.authenticator = ports.authenticator();
    this.store = store;
    store.readRevocations().forEach(this::insertRevocation);
    unsavedRevocations.clear();
    // Release 0.1.0 kept the revocations in the message store.
    List<Revocation> migrated =
        StoredValue.readVersioned(
            ports.store(),
            "revocations",
            reader -> reader.readList(Integer.MAX_VALUE, Revocation::readLegacyFrom));
    if (migrated != null) {
      migrated.forEach(this::insertRevocation);
      saveRevocations();
    }
  }

  @Nullable Revocation findRevocation(MemberId member) {
    return revocationsByMember.get(member);
  }

  SetSummary getSummary() {
    return index.summarizeItems();
  }

  /**
   * Adds {@code candidates}, and returns the members that are newly revoked.
   *
   * @throws IllegalArgumentException if the authority did not sign one; then none is added
   */
  List<MemberId> addRevocations(List<Revocation> candidates) {
    for (Revocation revocation : candidates) {
      if (findRevocation(revocation.member()) == null && !authenticator.isAuthentic(revocation)) {
        throw new IllegalArgumentException(
            "the revocation of "
                + revocation.member()
                + " is not signed by this deployment's authority");
      }
    }
    List<MemberId> members = new ArrayList<>();
    for (Revocation revocation : candidates) {
      if (insertRevocation(revocation)) {
        members.add(revocation.member());
      }
    }
    saveRevocations();
    return members;
  }

  private boolean insertRevocation(Revocation revocation) {
    boolean isNew = revocationsByMember.putIfAbsent(revocation.member(), revocation) == null;
    if (isNew) {
      index.addItem(revocation);
      unsavedRevocations.add(revocation);
    }
    return isNew;
  }

  /** Writes the revocations that are only in memory. Returns false if the disk refuses them. */
  boolean saveRevocations() {
    if (!unsavedRevocations.isEmpty()) {
      try {
        store.appendRevocations(new ArrayList<>(unsavedRevocations));
      } catch (StoreException e) {
        return false;
      }
      unsavedRevocations.clear();
    }
    return true;
  }

  @Override
  public SetSummary summarizeItems(long fromKey, long toKey) {
    return index.summarizeItems(fromKey, toKey);
  }

  @Override
  public List<Revocation> getItems(long fromKey, long toKey) {
    return index.getItems(fromKey, toKey);
  }

  @Override
  public int getItemBytes(Revocation item) {
    return Revocation.ENCODED_BYTES;
  }

  @Override
  public Predicate<Revocation> selectCoveredItems(List<Revocation> peerItems) {
    Set<MemberId> members = new HashSet<>();
    peerItems.forEach(revocation -> members.add(revocation.member()));
    return revocation -> members.contains(revocation.member());
  }
}
