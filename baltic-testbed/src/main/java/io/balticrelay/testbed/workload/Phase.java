package io.balticrelay.testbed.workload;

/** A named part of a run, which lasts until the next phase. The report has figures for each. */
public record Phase(String name, long startMicros) {}
