package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A member and the chain of brokers that leads to it.
 *
 * @param brokers consecutive members are linked; the first is connected to the route's holder, and
 *     the last to {@code member}. Empty if the holder is itself connected to {@code member}.
 */
public record Route(PeerDescriptor member, List<MemberId> brokers) {
  /** The limit on any path: more than the diameter of an overlay of millions. */
  public static final int MAX_LENGTH = 32;

  public static List<MemberId> extendPath(List<MemberId> path, MemberId member) {
    List<MemberId> extended = new ArrayList<>(path.size() + 1);
    extended.addAll(path);
    extended.add(member);
    return extended;
  }

  /**
   * Returns this route for a holder that reaches the present holder through {@code prefix}. Loops
   * are cut out.
   */
  public Route prependHop(List<MemberId> prefix) {
    List<MemberId> joined = new ArrayList<>(prefix);
    joined.addAll(brokers);
    List<MemberId> direct = new ArrayList<>();
    for (int index = 0;
        index < joined.size() && !joined.get(index).equals(member.id());
        index = joined.lastIndexOf(joined.get(index)) + 1) {
      direct.add(joined.get(index));
    }
    return new Route(member, direct);
  }

  /** Returns this route for the receiver of a frame that its holder has sent along {@code path}. */
  public Route prependReversed(List<MemberId> path) {
    List<MemberId> reversed = new ArrayList<>(path);
    Collections.reverse(reversed);
    return prependHop(reversed);
  }

  /** Returns the part of this route that lies beyond {@code holder}, if it passes through it. */
  public Route removeHolder(MemberId holder) {
    return new Route(
        member, List.copyOf(brokers.subList(brokers.lastIndexOf(holder) + 1, brokers.size())));
  }
}
