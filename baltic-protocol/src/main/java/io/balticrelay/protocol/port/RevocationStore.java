package io.balticrelay.protocol.port;

import io.balticrelay.protocol.identity.Revocation;
import java.util.List;

/** Keeps revocations with the device's identity, where they survive the loss of its messages. */
public interface RevocationStore {
  /** Returns the revocations that earlier processes have appended. */
  List<Revocation> readRevocations();

  /**
   * Appends {@code revocations}, which become durable in the background.
   *
   * @throws StoreException if the write fails; it may be retried
   */
  void appendRevocations(List<Revocation> revocations);
}
