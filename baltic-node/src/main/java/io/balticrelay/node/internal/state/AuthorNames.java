package io.balticrelay.node.internal.state;

import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.NameCertificate;
import io.balticrelay.protocol.port.NameStore;
import io.balticrelay.protocol.port.StoreException;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Display names, with a cache that saves a disk read for most delivered messages. */
public final class AuthorNames {
  private static final int CACHE_SIZE = 8192;

  private record Entry(MemberId member, String name) {}

  private final DeviceIdentity identity;
  private final NameStore store;
  private final AtomicReferenceArray<Entry> cache = new AtomicReferenceArray<>(CACHE_SIZE);

  public AuthorNames(DeviceIdentity identity, NameStore store) {
    this.identity = identity;
    this.store = store;
  }

  /**
   * Stores this device's name, so that peers get it. Runs on the protocol thread, before each post.
   */
  public void publishName() {
    if (!identity.getNameCertificate().isEmpty()
        && !store.containsName(identity.getMemberId())
        && identity.getDisplayName() != null) {
      try {
        store.writeName(
            NameCertificate.of(identity.getCredential(), identity.getNameCertificate()));
      } catch (StoreException expected) {
        // The store has reported it, and the next post tries again.
      }
    }
  }

  /** Returns null if no name of {@code member} has arrived. Any thread may call it. */
  public @Nullable String findName(MemberId member) {
    int index = (int) member.value() & (CACHE_SIZE - 1);
    Entry cached = cache.get(index);
    if (cached != null && cached.member.equals(member)) {
      return cached.name;
    }
    NameCertificate certificate = store.readName(member);
    if (certificate == null) {
      return null;
    }
    Entry entry = new Entry(member, certificate.decodeName());
    cache.set(index, entry);
    return entry.name;
  }
}
