package io.balticrelay.testbed.check;

import io.balticrelay.testbed.workload.Interval;
import java.util.List;
import java.util.Set;

/**
 * The faults of a run that its workload cannot express.
 *
 * @param faultyDevices are promised nothing, and count as no holder
 */
public record InjectedFaults(Set<Integer> faultyDevices, List<Damage> damages) {
  public static final InjectedFaults NONE = new InjectedFaults(Set.of(), List.of());

  /**
   * A time in which a log lacked messages that it had delivered, so that its device was not
   * complete.
   */
  public record Damage(int device, int channel, Interval interval) {}
}
