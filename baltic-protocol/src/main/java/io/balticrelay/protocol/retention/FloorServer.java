package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.port.ChannelLog;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Answers peers' requests for floors, one request of each peer at a time. */
final class FloorServer {
  private final Channel channel;
  private final ChannelLog log;
  private final ProvisionalFloors provisionalFloors;
  private final Set<ChannelPeer> waitingPeers = new HashSet<>();

  FloorServer(Channel channel, ProvisionalFloors provisionalFloors) {
    this.channel = channel;
    this.log = channel.getLog();
    this.provisionalFloors = provisionalFloors;
  }

  void onRequest(ChannelPeer peer, FloorRequest request) {
    if (request.positions().isEmpty()
        || peer.getLink().isLiveLaneFull()
        || !waitingPeers.add(peer)) {
      return;
    }
    Map<Integer, FloorResponse.Answer> answers = new TreeMap<>();
    for (int index = 0; index < request.positions().size(); index++) {
      int answerIndex = index;
      findAnswer(
          request.positions().get(index),
          request.sinceMillis(),
          answer -> {
            answers.put(answerIndex, answer);
            if (answers.size() == request.positions().size()) {
              waitingPeers.remove(peer);
              peer.sendFrame(
                  new FloorResponse(
                      channel.getId(), request.id(), new ArrayList<>(answers.values())));
            }
          });
    }
  }

  private void findAnswer(
      FeedPosition position, long sinceMillis, Consumer<FloorResponse.Answer> callback) {
    if (provisionalFloors.getSinceMillis(position.author()) > sinceMillis) {
      // This device has excluded history that the requester needs.
      callback.accept(FloorResponse.Answer.UNKNOWN);
    } else if (log.contains(position)) {
      log.findFloor(
          position,
          Long.MAX_VALUE,
          message ->
              log.findFloor(
                  position,
                  sinceMillis,
                  floor ->
                      callback.accept(
                          new FloorResponse.Answer(
                              true,
                              message != null && message.getPosition().equals(position)
                                  ? message.clock()
                                  : MessageHeader.MAX_CLOCK,
                              floor))));
    } else {
      FeedFloor floor =
          log.isBelowFloor(position) ? channel.findHighestFloor(position.author()) : null;
      callback.accept(new FloorResponse.Answer(false, 0, floor));
    }
  }
}
