package io.balticrelay.protocol.broadcast;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.Counter;
import io.balticrelay.protocol.link.Backoff;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The eager links of one channel. A link is eager, in both directions, while either end has grafted
 * it. Only the end that has grafted prunes; the other end refuses, and the first then prunes. So
 * both ends agree after any interleaving, and all state ends with the link.
 */
final class EagerPeers {
  private static final Backoff REFUSAL_BACKOFF = new Backoff(1_000, 1_000);

  private final Channel channel;
  private final Supplier<@Nullable ByteString> applicationSummary;

  /** The peers that this member has grafted onto. */
  private final List<ChannelPeer> parents = new ArrayList<>();

  private final List<ChannelPeer> children = new ArrayList<>();

  EagerPeers(Channel channel, Supplier<@Nullable ByteString> applicationSummary) {
    this.channel = channel;
    this.applicationSummary = applicationSummary;
  }

  List<ChannelPeer> getChildren() {
    return children;
  }

  int getLinkCount() {
    return parents.size() + children.size();
  }

  boolean isParent(ChannelPeer peer) {
    return parents.contains(peer);
  }

  void graftPeer(ChannelPeer peer) {
    if (!isParent(peer)) {
      parents.add(peer);
      peer.setEager(true);
      channel.getContext().incrementCounter(Counter.GRAFTS_SENT);
      peer.sendFrame(
          new GraftFrame(
              channel.getId(), channel.getLog().getVectorHash(), applicationSummary.get()));
    }
  }

  void prunePeer(ChannelPeer peer) {
    parents.remove(peer);
    peer.setEager(children.contains(peer));
    peer.sendFrame(new PruneFrame(channel.getId(), 0));
  }

  void addChild(ChannelPeer peer) {
    if (!children.contains(peer)) {
      children.add(peer);
      peer.setEager(true);
    }
  }

  void removeChild(ChannelPeer peer) {
    children.remove(peer);
    peer.setEager(isParent(peer));
  }

  /** Refuses a graft, or ends one, with a retry delay. */
  void refuseChild(ChannelPeer peer) {
    removeChild(peer);
    peer.sendFrame(
        new PruneFrame(
            channel.getId(), REFUSAL_BACKOFF.getDelayMillis(1, channel.getContext().getRandom())));
  }

  void removePeer(ChannelPeer peer) {
    parents.remove(peer);
    removeChild(peer);
  }
}
