package io.balticrelay.testbed.workload;

import java.util.List;

/** A named part of a run, which lasts until the next phase. The report has figures for each. */
public record Phase(String name, long startMicros) {
  /** The phases of a workload that names none. */
  public static final List<Phase> SINGLE = List.of(new Phase("all", 0));
}
