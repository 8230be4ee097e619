package io.balticrelay.node;

import io.balticrelay.protocol.identity.MemberId;
import java.util.List;

/**
 * The roster of a private channel, as far as this device knows it.
 *
 * @param members those that are neither removed nor revoked
 * @param formerMembers those that are removed or revoked, and whose messages remain
 * @param version grows with each change
 * @param missingKeyCount the keys that other members have and this device lacks. Until it is 0,
 *     streams may wait and history pages may be incomplete.
 * @param unconfirmedMembers the members that are not known to have followed the channel, and so
 *     have no key. A mistyped id stays here.
 */
public record ChannelMembers(
    MemberId administrator,
    List<MemberId> members,
    List<MemberId> formerMembers,
    long version,
    int missingKeyCount,
    List<MemberId> unconfirmedMembers) {
  /** The limit on the members of a private channel. A rotation encrypts the key for each. */
  public static final int MAX_MEMBER_COUNT = 128;

  /** Creates a roster without unconfirmed members. */
  public ChannelMembers(
      MemberId administrator,
      List<MemberId> members,
      List<MemberId> formerMembers,
      long version,
      int missingKeyCount) {
    this(administrator, members, formerMembers, version, missingKeyCount, List.of());
  }
}
