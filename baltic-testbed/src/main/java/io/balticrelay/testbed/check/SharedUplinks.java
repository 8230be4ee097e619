package io.balticrelay.testbed.check;

import io.balticrelay.testbed.workload.AccessLink;

/**
 * Uplinks that are shared with max-min fairness, as one member sees them: no competitor takes more
 * than that member needs. Rates are in bytes per second.
 */
final class SharedUplinks {
  private final double ownDemand;
  private double totalSupply;
  private double totalDemand;

  SharedUplinks(double ownDemand) {
    this.ownDemand = ownDemand;
  }

  void addSupply(AccessLink link) {
    totalSupply += link.getUpBytesPerSecond();
  }

  /** Adds the demand of a competitor or of the member itself. */
  void addDemand(double demand) {
    totalDemand += Math.min(demand, ownDemand);
  }

  /** Returns more than 1 if the member's demand exceeds its share, and 0 if there is no uplink. */
  double getLoad() {
    return totalSupply == 0 ? 0 : totalDemand / totalSupply;
  }
}
