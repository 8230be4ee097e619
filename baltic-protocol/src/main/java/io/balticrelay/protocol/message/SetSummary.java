package io.balticrelay.protocol.message;

/** The size of a set, and the sum of its items' fingerprints. */
public record SetSummary(int count, long hash) {}
