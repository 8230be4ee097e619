package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.Positions;
import io.balticrelay.protocol.message.FeedPosition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Acknowledges positions to the peers that ask, after they are in the log and synced. */
public final class HoldResponder {
  private final Channel channel;
  private final CarriedChannels carriedChannels;
  private final BooleanSupplier isRetiring;
  private final Map<ChannelPeer, Set<FeedPosition>> awaitedPositions = new LinkedHashMap<>();

  public HoldResponder(
      Channel channel, CarriedChannels carriedChannels, BooleanSupplier isRetiring) {
    this.channel = channel;
    this.carriedChannels = carriedChannels;
    this.isRetiring = isRetiring;
  }

  /**
   * Acknowledges what the log has. Returns the other positions, which are acknowledged on arrival.
   */
  public List<FeedPosition> onHold(ChannelPeer peer, HoldFrame hold) {
    List<FeedPosition> held = new ArrayList<>();
    List<FeedPosition> missing = new ArrayList<>();
    for (FeedPosition position : hold.positions()) {
      (channel.getLog().contains(position) ? held : missing).add(position);
    }
    for (FeedPosition position : missing) {
      Set<FeedPosition> awaited =
          awaitedPositions.computeIfAbsent(peer, unused -> new LinkedHashSet<>());
      if (awaited.size() < Positions.MAX_COUNT) {
        awaited.add(position);
      }
    }
    acknowledgeAfterSync(peer, held);
    return missing;
  }

  public void onAppended(FeedPosition end) {
    if (awaitedPositions.isEmpty()) {
      return;
    }
    awaitedPositions.forEach(
        (peer, awaited) -> {
          List<FeedPosition> held = new ArrayList<>();
          for (FeedPosition position : awaited) {
            if (position.sequence() <= end.sequence()
                && position.author().equals(end.author())
                && channel.getLog().contains(position)) {
              held.add(position);
            }
          }
          held.forEach(awaited::remove);
          acknowledgeAfterSync(peer, held);
        });
    awaitedPositions.values().removeIf(Set::isEmpty);
  }

  public void removePeer(ChannelPeer peer) {
    awaitedPositions.remove(peer);
  }

  private void acknowledgeAfterSync(ChannelPeer peer, List<FeedPosition> positions) {
    if (positions.isEmpty() || !carriedChannels.writeState()) {
      return;
    }
    channel
        .getContext()
        .getStore()
        .syncWrites(
            failure -> {
              if (failure != null) {
                carriedChannels.invalidateState();
              } else if (peer.isOpen()
                  && !isRetiring.getAsBoolean()
                  && !peer.getLink().isLiveLaneFull()) {
                positions.removeIf(position -> !channel.getLog().contains(position));
                peer.sendFrame(new HoldAckFrame(channel.getId(), positions));
              }
            });
  }
}
