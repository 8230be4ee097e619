package io.balticrelay.protocol.port;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.NameCertificate;
import org.jspecify.annotations.Nullable;

/**
 * One display name for each device, for all channels. Peers supply a name again after a crash or
 * damage, so only {@link #syncNames} makes writes durable. Any thread may read.
 */
public interface NameStore {
  /** For a deployment without display names. It has none, and refuses each. */
  NameStore NONE =
      new NameStore() {
        @Override
        public int getNameCount() {
          return 0;
        }

        @Override
        public boolean containsName(MemberId member) {
          return false;
        }

        @Override
        public @Nullable NameCertificate readName(MemberId member) {
          return null;
        }

        @Override
        public void writeName(NameCertificate certificate) {
          throw new StoreException("this store keeps no display names", false, null);
        }

        @Override
        public void syncNames(MessageStore.SyncCallback callback) {
          callback.onResult(null);
        }
      };

  int getNameCount();

  /** Does not read the disk. */
  boolean containsName(MemberId member);

  /** Returns null also after a failed read. */
  @Nullable NameCertificate readName(MemberId member);

  /**
   * Adds an authentic {@code certificate} of a member that has none.
   *
   * @throws StoreException if the write fails
   */
  void writeName(NameCertificate certificate);

  /** Runs {@code callback} on the protocol thread. */
  void syncNames(MessageStore.SyncCallback callback);
}
