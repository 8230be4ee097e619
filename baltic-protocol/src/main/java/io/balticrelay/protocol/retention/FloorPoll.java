package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One request for floors, sent to several peers, and their answers. */
final class FloorPoll {
  private final FloorRequest request;
  private final Set<ChannelPeer> awaitedPeers;
  private final Map<ChannelPeer, List<FloorResponse.Answer>> answers = new LinkedHashMap<>();

  /**
   * One peer's opinion on where a chain starts.
   *
   * @param isHeld whether the peer can serve the chain from {@code floor}
   * @param floor null for the feed's first message
   * @param clock the clock of the message at the polled position, if {@code isHeld}
   * @param timestampMillis its timestamp, likewise
   */
  record Vote(
      ChannelPeer peer,
      boolean isHeld,
      @Nullable FeedFloor floor,
      long clock,
      long timestampMillis) {
    boolean isPruned() {
      return floor != null && floor.isPruned();
    }

    long getSequence() {
      return floor == null ? 0 : floor.sequence();
    }
  }

  /** Sends {@code request} to {@code peers}. */
  FloorPoll(FloorRequest request, List<ChannelPeer> peers) {
    this.request = request;
    this.awaitedPeers = new HashSet<>(peers);
    peers.forEach(peer -> peer.sendFrame(request));
  }

  FloorRequest getRequest() {
    return request;
  }

  void onResponse(ChannelPeer peer, FloorResponse response) {
    if (response.id() == request.id()
        && response.answers().size() == request.positions().size()
        && awaitedPeers.remove(peer)) {
      answers.put(peer, response.answers());
    }
  }

  boolean isComplete() {
    awaitedPeers.removeIf(peer -> !peer.isOpen());
    return awaitedPeers.isEmpty();
  }

  /** Returns whether every polled peer has left without an answer. */
  boolean isAbandoned() {
    return awaitedPeers.isEmpty() && answers.isEmpty();
  }

  boolean isAwaited(ChannelPeer peer) {
    return awaitedPeers.contains(peer);
  }

  FloorResponse.@Nullable Answer findAnswer(ChannelPeer peer, int index) {
    List<FloorResponse.Answer> peerAnswers = answers.get(peer);
    return peerAnswers == null ? null : peerAnswers.get(index);
  }

  /**
   * Returns the answers on the position at {@code index}, except those of holders that cannot read.
   */
  List<FloorResponse.Answer> getAnswers(int index) {
    List<FloorResponse.Answer> positionAnswers = new ArrayList<>();
    answers.values().forEach(peerAnswers -> positionAnswers.add(peerAnswers.get(index)));
    positionAnswers.removeIf(FloorResponse.Answer::isUnreadable);
    return positionAnswers;
  }

  /** Returns whether the position at {@code index} has holders, none of which can read it. */
  boolean isUnreadable(int index) {
    return getAnswers(index).size() < answers.size()
        && getAnswers(index).stream().noneMatch(FloorResponse.Answer::isHeld);
  }

  boolean hasAnswered(ChannelPeer peer) {
    return answers.containsKey(peer);
  }

  /** Returns false if {@code peer} has not answered, or has neither a position nor its floor. */
  boolean hasVotedOnAll(ChannelPeer peer) {
    List<FloorResponse.Answer> peerAnswers = answers.get(peer);
    return peerAnswers != null
        && peerAnswers.stream().allMatch(answer -> answer.isHeld() || answer.floor() != null);
  }

  /**
   * Returns whether no holder reports the position at {@code index} as newer than {@code floor}.
   *
   * @param isSinceFloor whether the floor may be one of {@code since}, which no message without a
   *     timestamp precedes
   */
  boolean isCoveredBy(FeedFloor floor, int index, boolean isSinceFloor) {
    return getAnswers(index).stream()
        .allMatch(
            answer ->
                floor.coversTimes(answer.clock(), answer.timestampMillis())
                    && !(isSinceFloor && answer.isHeld() && answer.timestampMillis() == 0));
  }

  /**
   * Returns the votes on the position at {@code index}, highest floor first. A peer that has pruned
   * beyond the position has no vote if the position is newer than that, and so on another branch.
   */
  List<Vote> getVotes(int index) {
    FeedPosition position = request.positions().get(index);
    List<Vote> votes = new ArrayList<>();
    answers.forEach(
        (peer, peerAnswers) -> {
          FloorResponse.Answer answer = peerAnswers.get(index);
          FeedFloor floor = answer.floor();
          boolean isValid =
              floor == null
                  ? answer.isHeld() && !answer.isIncomplete()
                  : floor.credential().getMemberId().equals(position.author())
                      && (answer.isHeld()
                          ? floor.sequence() <= position.sequence()
                          : isCoveredBy(floor, index, !floor.isPruned()));
          if (isValid && !answer.isUnreadable()) {
            votes.add(
                new Vote(peer, answer.isHeld(), floor, answer.clock(), answer.timestampMillis()));
          }
        });
    votes.sort(
        Comparator.comparingLong(Vote::getSequence).thenComparing(Vote::isPruned).reversed());
    return votes;
  }
}
