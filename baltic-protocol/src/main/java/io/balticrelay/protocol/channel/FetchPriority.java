package io.balticrelay.protocol.channel;

/** The order in which a device fetches the backlogs of its channels. */
public enum FetchPriority {
  /** Fetched before the others, starting with a preview of its newest messages. */
  HIGH,
  NORMAL,
  /** No backlog is fetched, apart from the own feed and what a peer asks the device to hold. */
  PAUSED
}
