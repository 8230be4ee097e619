package io.balticrelay.protocol.broadcast;

/**
 * Stops path hunting. When a root dies, its stale routes would circulate over ever longer paths,
 * with a graft at each step. So for a few seconds a member accepts only slightly longer paths to
 * the root that it had, after which the stale routes have all been withdrawn.
 */
final class PathLengthBound {
  private static final int SLACK_HOP_COUNT = 1;
  private static final int HOLD_MILLIS = 4_000;

  private long rootRank;
  private int maxLength;
  private long expiryMillis;

  boolean isAcceptable(RouteFrame route, long nowMillis) {
    return route.rootRank() != rootRank
        || route.path().size() <= maxLength
        || nowMillis >= expiryMillis;
  }

  /** Takes the member's own current route. Called at least once a second. */
  void recordRoute(long rank, int pathLength, long nowMillis) {
    int length = pathLength + SLACK_HOP_COUNT;
    if (nowMillis >= expiryMillis || rank < rootRank || (rank == rootRank && length <= maxLength)) {
      rootRank = rank;
      maxLength = length;
      expiryMillis = nowMillis + HOLD_MILLIS;
    }
  }
}
