package io.balticrelay.testbed.check;

import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Device;
import java.util.HashMap;
import java.util.Map;

/**
 * Uplinks that are shared with max-min fairness, as one member sees them: no competitor takes more
 * than that member needs. Rates are in bytes per second.
 */
final class SharedUplinks {
  private final double ownDemand;
  private final Map<String, Double> siteDemands = new HashMap<>();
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

  /** Adds a demand for one channel's messages, of which a site needs only one copy. */
  void addChannelDemand(Device device, double demand) {
    String site = device.network().site();
    if (site == null) {
      addDemand(demand);
    } else {
      siteDemands.merge(site, Math.min(demand, ownDemand), Math::max);
    }
  }

  /** Returns more than 1 if the member's demand exceeds its share, and 0 if there is no uplink. */
  double getLoad() {
    double siteDemand = siteDemands.values().stream().mapToDouble(Double::doubleValue).sum();
    return totalSupply == 0 ? 0 : (totalDemand + siteDemand) / totalSupply;
  }
}
