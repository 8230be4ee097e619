package io.balticrelay.node;

import io.balticrelay.node.internal.roster.ChannelRoster;
import io.balticrelay.protocol.identity.MemberId;
import java.util.List;
import java.util.Map;

/**
 * The roster of a private channel, as far as this device knows it.
 *
 * @param members those that are neither removed nor revoked
 * @param formerMembers those that are removed or revoked, and whose messages remain
 * @param version grows with each change
 * @param missingKeyCount the keys that other members have and this device lacks. Until it is 0,
 *     streams may wait and history pages may be incomplete.
 * @param unconfirmedMembers the members that are not known to have followed the channel
 * @param names the display names of the members that have one and have posted
 * @param readmissionVersions for each member, the version of the addition that has ended its last
 *     removal, or 0. An appointment copies them. Empty if they are unknown.
 */
public record ChannelMembers(
    MemberId administrator,
    List<MemberId> members,
    List<MemberId> formerMembers,
    long version,
    int missingKeyCount,
    List<MemberId> unconfirmedMembers,
    Map<MemberId, String> names,
    Map<MemberId, Long> readmissionVersions) {
  /** The limit on the members of a private channel. A rotation encrypts the key for each. */
  public static final int MAX_MEMBER_COUNT = ChannelRoster.MAX_MEMBER_COUNT;

  /** Creates a roster whose {@code readmissionVersions} are unknown. */
  public ChannelMembers(
      MemberId administrator,
      List<MemberId> members,
      List<MemberId> formerMembers,
      long version,
      int missingKeyCount,
      List<MemberId> unconfirmedMembers,
      Map<MemberId, String> names) {
    this(
        administrator,
        members,
        formerMembers,
        version,
        missingKeyCount,
        unconfirmedMembers,
        names,
        Map.of());
  }
}
