package io.balticrelay.testbed.simulator;

import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.port.RevocationStore;
import java.util.ArrayList;
import java.util.List;

/** A device's revocations, which like its identity survive every fault of its disk. */
final class SimulatedRevocationStore implements RevocationStore {
  private final List<Revocation> storedRevocations = new ArrayList<>();

  @Override
  public List<Revocation> readRevocations() {
    return List.copyOf(storedRevocations);
  }

  @Override
  public void appendRevocations(List<Revocation> revocations) {
    storedRevocations.addAll(revocations);
  }
}
