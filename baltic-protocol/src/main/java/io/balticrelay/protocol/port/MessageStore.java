package io.balticrelay.protocol.port;

import io.balticrelay.protocol.identity.ChannelId;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A device's disk. Writes are visible to the protocol at once and durable after {@link
 * #syncWrites}. A crash keeps a prefix of the unsynced writes of each log and of the outbox. A
 * failed write throws {@link StoreException}, changes nothing, and may be retried.
 */
public interface MessageStore {
  /** Returns the log of {@code channel}, which is empty if it is new. Repeated calls are cheap. */
  ChannelLog openLog(ChannelId channel);

  Outbox getOutbox();

  /** Returns the value last written under {@code key}, or null. */
  byte @Nullable [] readState(String key);

  /** Atomically replaces the small value under {@code key}, which matches {@code [a-z0-9-]+}. */
  void writeState(String key, byte[] value);

  /**
   * Makes all earlier writes durable, and then delivers their messages to the application. Calls
   * that overlap share one disk operation.
   *
   * @param callback runs later on the protocol thread, in the order of the calls
   */
  void syncWrites(SyncCallback callback);

  /**
   * Sets the receiver of the channels whose log has lost messages, through damage or a failed sync.
   * It runs on the protocol thread, never from within a call to the store. The log's vector has
   * shrunk by then, so peers can supply the messages again.
   */
  void setDamageListener(Consumer<ChannelId> listener);

  /** Receives the result of a sync. */
  interface SyncCallback {
    /** Takes null on success. */
    void onResult(@Nullable StoreException failure);
  }
}
