package io.balticrelay.protocol.channel;

/** How far a member is with a channel. The order is part of the wire format. */
public enum SyncState {
  /** It has not yet compared its digest with enough neighbors, or it cannot store what it lacks. */
  COMPARING,
  /** It knows of a backlog and is fetching it. */
  FETCHING,
  CAUGHT_UP
}
