package io.balticrelay.protocol.channel;

/** Whether a member holds all messages of a channel. The order is part of the wire format. */
public enum SyncState {
  /** No valid comparison has finished, or announced messages are not yet verified. */
  UNKNOWN,
  /** Verified signatures show that the log lacks messages. */
  BEHIND,
  /** A comparison has finished, and the log has synced every head that it revealed. */
  CURRENT
}
