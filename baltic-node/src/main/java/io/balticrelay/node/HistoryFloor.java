package io.balticrelay.node;

import java.util.Map;

/**
 * Where a followed channel's history starts on this device.
 *
 * @param floorOffset the last offset that retention or an eviction has removed, or 0
 * @param sinceMillis the timestamp before which this device fetches no history, or 0
 * @param retentionDays how long each member holds a message, or 0 for ever
 * @param retentionVersion the version of that policy, or 0 if the channel has never had one
 * @param recordedPolicies the days of each policy of which this device has a record, by version
 */
public record HistoryFloor(
    long floorOffset,
    long sinceMillis,
    int retentionDays,
    long retentionVersion,
    Map<Long, Integer> recordedPolicies) {}
