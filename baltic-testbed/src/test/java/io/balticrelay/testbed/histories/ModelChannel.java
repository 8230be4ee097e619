package io.balticrelay.testbed.histories;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A channel, with all its posts and the retention policies that the authority has signed. */
final class ModelChannel {
  final String name;

  /** Null in an open channel. */
  Device administrator;

  final List<ModelPost> posts = new ArrayList<>();
  long policyVersion;

  /** Whether a later policy has made history owed again that some devices may have pruned. */
  boolean wasPeriodExtended;

  private long shortestPeriodMillis = Long.MAX_VALUE;

  ModelChannel(String name, Device administrator) {
    this.name = name;
    this.administrator = administrator;
  }

  boolean isPrivate() {
    return administrator != null;
  }

  void recordPolicy(int dayCount) {
    policyVersion++;
    wasPeriodExtended |=
        TimeUnit.DAYS.toMillis(dayCount) > shortestPeriodMillis
            || (dayCount == 0 && shortestPeriodMillis < Long.MAX_VALUE);
    if (dayCount > 0) {
      shortestPeriodMillis = Math.min(shortestPeriodMillis, TimeUnit.DAYS.toMillis(dayCount));
    }
  }

  /**
   * Returns whether a device can have held {@code post} for a signed period at {@code timeMillis}.
   */
  boolean mayBePruned(ModelPost post, long timeMillis) {
    return mayHaveExpired(timeMillis - post.postedMillis);
  }

  boolean mayHaveExpired(long ageMillis) {
    return ageMillis >= shortestPeriodMillis;
  }

  @Override
  public String toString() {
    return isPrivate() ? "private" : name;
  }
}
