package io.balticrelay.protocol;

import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.port.RevocationStore;
import io.balticrelay.protocol.port.StoreException;
import java.util.ArrayList;
import java.util.List;

/** Revocations in memory. */
public final class FakeRevocationStore implements RevocationStore {
  private final List<Revocation> storedRevocations = new ArrayList<>();
  private boolean isFull;

  public void setFull(boolean isFull) {
    this.isFull = isFull;
  }

  @Override
  public List<Revocation> readRevocations() {
    return List.copyOf(storedRevocations);
  }

  @Override
  public void appendRevocations(List<Revocation> revocations) {
    if (isFull) {
      throw new StoreException("the disk is full", true, null);
    }
    storedRevocations.addAll(revocations);
  }
}
