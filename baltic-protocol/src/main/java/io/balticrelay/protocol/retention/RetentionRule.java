package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.port.ChannelLog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides by a message's clock whether the current policy keeps it, although a device has pruned
 * it. The result selects which logs count as copies, and never causes a deletion.
 *
 * @param current null without a policy
 * @param shortestPeriodMillis the shortest period that is known to have applied, or 0. Earlier
 *     releases stored none, so a shorter one may have applied too.
 * @param nowMillis the corrected wall time
 */
public record RetentionRule(
    @Nullable RetentionPolicy current, long shortestPeriodMillis, long nowMillis) {
  /** A lower version is a counter, and no time of signing. */
  private static final long MIN_SIGNING_MILLIS = 1_000_000_000_000L;

  /** Returns the rule of a log whose channel need not be open. */
  public static RetentionRule readRule(
      NodeContext context, ChannelLog log, StatementSet statements) {
    return createRule(
        context,
        RetentionPolicy.findPolicy(statements),
        RetentionProof.getPeriodMillis(RetentionProof.readProof(log)));
  }

  static RetentionRule createRule(
      NodeContext context, @Nullable RetentionPolicy current, long shortestPeriodMillis) {
    return new RetentionRule(
        current,
        shortestPeriodMillis,
        context.getNetworkClock().correctTimestamp(context.getWallTimeMillis()));
  }

  /** Returns those of {@link ChannelLog#getSupersededHeads} that the current policy may keep. */
  public List<FeedPosition> listRetainedHeads(ChannelLog log) {
    List<FeedPosition> heads = new ArrayList<>(log.getSupersededHeads());
    heads.removeIf(
        head ->
            log.getFloors(head.author()).stream()
                .noneMatch(
                    floor -> floor.sequence() > head.sequence() && isRetained(floor.clock())));
    return heads;
  }

  /** Returns whether retention is off, or a shorter period is known to have applied. */
  public boolean isPeriodExtended() {
    return current != null
        && (current.dayCount() == 0
            || (shortestPeriodMillis > 0 && current.getPeriodMillis() > shortestPeriodMillis));
  }

  /**
   * Returns whether the current policy keeps a pruned message with {@code clock}. A message of
   * release 0.1.0 has the clock 0, and counts as posted when the policy was signed.
   */
  public boolean isRetained(long clock) {
    if (current == null || current.dayCount() == 0) {
      return current != null;
    } else if (clock == 0) {
      return current.version() < MIN_SIGNING_MILLIS
          ? isPeriodExtended()
          : nowMillis - current.version() < current.getPeriodMillis();
    }
    // No policy prunes within a day, so a later clock is wrong. It would be copied for ever.
    long ageMillis = nowMillis - clock;
    return ageMillis < current.getPeriodMillis()
        && (ageMillis >= RetentionPolicy.DAY_MILLIS || isPeriodExtended());
  }
}
