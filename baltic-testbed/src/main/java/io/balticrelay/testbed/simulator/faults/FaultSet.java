package io.balticrelay.testbed.simulator.faults;

/** The kinds of faults that a seed draws from. A seed's scenario in one set never changes. */
public enum FaultSet {
  /** Departures, lost disks, pauses, partitions, rebinds, link changes and disk faults. */
  BASIC,
  /** Also suspensions, partial partitions and one faulty member. */
  EXTENDED
}
