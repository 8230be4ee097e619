package io.balticrelay.protocol.channel;

import java.util.Locale;

/** The order in which a device fetches the backlogs of its channels. */
public enum FetchPriority {
  /** Fetched before the others, starting with a preview of its newest messages. */
  HIGH,
  NORMAL,
  /** No backlog is fetched, apart from the own feed and what a peer asks the device to hold. */
  PAUSED,

  /**
   * Neither a backlog nor live messages are fetched, and the device is no holder. Pages of history
   * with a preview come from peers.
   */
  ON_DEMAND;

  /** Returns whether a channel of this priority catches up. */
  public boolean isFetched() {
    return this == HIGH || this == NORMAL;
  }

  /** Returns the name in files, commands and the HTTP API. */
  public String formatName() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
