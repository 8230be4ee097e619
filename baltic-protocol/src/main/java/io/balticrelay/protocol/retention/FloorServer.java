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
  private final HoldingTimes holdingTimes;
  private final Set<ChannelPeer> waitingPeers = new HashSet<>();

  FloorServer(Channel channel, ProvisionalFloors provisionalFloors, HoldingTimes holdingTimes) {
    this.holdingTimes = holdingTimes;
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
    // Either clock may be behind, and the longer time excludes less.
    long wallAgeMillis = channel.getContext().getWallTimeMillis() - request.sinceMillis();
    long endPosition =
        holdingTimes.findPositionHeldFor(Math.max(request.sinceAgeMillis(), wallAgeMillis));
    Map<Integer, FloorResponse.Answer> answers = new TreeMap<>();
    for (int index = 0; index < request.positions().size(); index++) {
      int answerIndex = index;
      findAnswer(
          request.positions().get(index),
          request.sinceMillis(),
          endPosition,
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

  /** Excludes only messages that were appended before {@code endPosition}. */
  private void findAnswer(
      FeedPosition position,
      long sinceMillis,
      long endPosition,
      Consumer<FloorResponse.Answer> callback) {
    long excludedMillis = provisionalFloors.getSinceMillis(position.author());
    boolean hasPruned =
        log.getFloors(position.author()).stream()
            .anyMatch(
                floor -> floor.timestampMillis() >= excludedMillis || floor.timestampMillis() == 0);
    if (excludedMillis > sinceMillis) {
      // This device has excluded history that the requester needs.
      callback.accept(FloorResponse.Answer.UNKNOWN);
    } else if (log.contains(position)) {
      log.findFloor(
          position,
          Long.MAX_VALUE,
          Long.MAX_VALUE,
          message -> {
            FeedFloor held =
                message != null && message.getPosition().equals(position) ? message : null;
            long clock = held == null ? MessageHeader.MAX_CLOCK : held.clock();
            long timestampMillis = held == null ? MessageHeader.MAX_CLOCK : held.timestampMillis();
            log.findFloor(
                position,
                sinceMillis,
                endPosition,
                floor ->
                    callback.accept(
                        new FloorResponse.Answer(true, clock, timestampMillis, floor, hasPruned)));
          });
    } else {
      FeedFloor floor =
          log.isBelowFloor(position) ? channel.findHighestFloor(position.author()) : null;
      callback.accept(new FloorResponse.Answer(false, 0, 0, floor, hasPruned));
    }
  }
}
