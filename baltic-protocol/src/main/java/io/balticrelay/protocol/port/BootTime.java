package io.balticrelay.protocol.port;

/**
 * A reading of a machine's boot clock, which runs while no node does and which no step of the wall
 * clock changes. The difference of two readings with one {@code bootId} is a lower bound on the
 * time between them.
 *
 * @param bootId changes with each boot, or is 0 if the platform has no such id
 * @param elapsedMillis the time since the boot
 */
public record BootTime(long bootId, long elapsedMillis) {}
