package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.message.Dependency;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A position whose floor is to be decided. */
final class FloorQuery {
  final List<ChannelPeer> announcers = new ArrayList<>(1);

  /** The announcers that have refused a request for it as pruned. */
  final List<ChannelPeer> refusers = new ArrayList<>(0);

  /** Whether the position is itself a floor of the log. */
  boolean isOpenFloor;

  /** Whether its announcers have all been asked about that floor before. */
  boolean isRepeat;

  /** Whether a peer waits for this device to acknowledge the position. */
  boolean isAcknowledgementAwaited;

  /** Whether the position is an offer of a known feed, which is admitted after any poll. */
  boolean isDeferredOffer;

  /** Whether {@code since} may exclude messages between the feed's end and the position. */
  boolean mayExcludeBacklog;

  /** The values in the request that the votes answer. */
  long sinceMillis;

  long maxBytes;

  /** Whether only a dependency names the position, whose hash is then unknown. */
  boolean isDependency;

  /** Whether the position is the own feed's end, which peers may have pruned beyond. */
  boolean isOwnEnd;

  /** The dependency that names the position, if it has blocked a range. */
  @Nullable BlockedRange blockedRange;

  long startMillis;

  record BlockedRange(ChannelPeer sender, Dependency dependency) {}
}
