package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.channel.ChannelPeer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A position whose floor is to be decided. */
final class FloorQuery {
  final List<ChannelPeer> announcers = new ArrayList<>(1);

  /** The announcers that have refused a request for it as pruned. */
  final List<ChannelPeer> refusers = new ArrayList<>(0);

  /** Not null if the position is itself a floor of the log. */
  ProvisionalFloors.@Nullable Entry entry;

  /** Whether only a dependency names the position, whose hash is then unknown. */
  boolean isDependency;

  /** Whether the position is the own feed's end, which peers may have pruned beyond. */
  boolean isOwnEnd;

  long startMillis;
}
