package io.balticrelay.node;

/** Whether this device can read a followed channel, and if it cannot, why. */
public enum ChannelAccess {
  /** The channel is open, or this device is a member and lacks no key. */
  READABLE,
  /** This member lacks a key. Streams may wait until a member that has it has been online. */
  AWAITING_KEY,
  /**
   * The addition of this device may follow the revocation or the replacement of the administrator
   * that has signed it. The device gets no key until a new administrator adds it.
   */
  AWAITING_ADMINISTRATOR,
  /** The administrator has removed this device. It reads only what it could read before. */
  REMOVED,
  /** The deployment's authority has revoked this device. */
  REVOKED,
  /** The roster, as far as it has arrived, has never had this device. */
  NOT_A_MEMBER,
  /** Nothing from the administrator has arrived: no carrier was in reach, or the name is wrong. */
  NO_ROSTER
}
