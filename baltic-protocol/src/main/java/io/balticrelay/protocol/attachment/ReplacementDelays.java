package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.ChannelId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Delays a holder's replacement of another, so that usually only one member makes it: the author,
 * or else the holder of the lowest rank that is online. Only time online counts, and a metered
 * device waits until it is not.
 */
final class ReplacementDelays {
  private static final int FIRST_DELAY_MILLIS = 10_000;
  private static final int RANK_DELAY_MILLIS = 30_000;

  /** Lets the first pruning run of a returning device end, since a new holder has a new period. */
  static final int PRUNING_DELAY_MILLIS = 30_000;

  private static final int POLL_MILLIS = 2_000;

  // Before its turn, a holder links to other holders of the channel, which may have a newer list.
  private static final int VISIT_LEAD_MILLIS = 3 * POLL_MILLIS;
  private static final int MAX_VISIT_COUNT = 4;

  private final NodeContext context;
  private final Consumer<AttachmentId> dueListener;
  private final Map<AttachmentId, Delay> delays = new LinkedHashMap<>();
  private final Timer timer;

  private record Delay(long startMillis, int durationMillis) {}

  ReplacementDelays(NodeContext context, Consumer<AttachmentId> dueListener) {
    this.context = context;
    this.dueListener = dueListener;
    timer = context.createTimer(this::checkDelays);
  }

  /** Starts or adjusts the delay of {@code id}, for a device after {@code rank} other holders. */
  void setDelay(AttachmentId id, int rank, boolean mayHaveExpired) {
    Delay delay = delays.get(id);
    delays.put(
        id,
        new Delay(
            delay == null ? context.getTimeMillis() : delay.startMillis(),
            FIRST_DELAY_MILLIS
                + rank * RANK_DELAY_MILLIS
                + (mayHaveExpired ? PRUNING_DELAY_MILLIS : 0)));
    timer.scheduleWithin(POLL_MILLIS);
  }

  void cancelDelay(AttachmentId id) {
    delays.remove(id);
  }

  private void checkDelays() {
    context.getOnlinePeriod().updateState();
    long onlineMillis = context.getOnlinePeriod().getDurationMillis();
    if (onlineMillis >= 0 && !context.isMetered()) {
      List<AttachmentId> dueIds = new ArrayList<>();
      Set<ChannelId> scopes = new TreeSet<>();
      delays.forEach(
          (id, delay) -> {
            long remainingMillis =
                delay.durationMillis()
                    - Math.min(onlineMillis, context.getTimeMillis() - delay.startMillis());
            if (remainingMillis <= 0) {
              dueIds.add(id);
            } else if (remainingMillis <= VISIT_LEAD_MILLIS && scopes.size() < MAX_VISIT_COUNT) {
              scopes.add(AttachmentTable.getHolderScope(id));
            }
          });
      scopes.forEach(context.getOverlay()::visitHolders);
      dueIds.forEach(delays::remove);
      dueIds.forEach(dueListener);
    }
    if (!delays.isEmpty()) {
      timer.scheduleWithin(POLL_MILLIS);
    }
  }
}
