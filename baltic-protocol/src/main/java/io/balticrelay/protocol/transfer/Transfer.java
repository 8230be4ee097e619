package io.balticrelay.protocol.transfer;

import java.util.List;

/** One download of the {@link TransferScheduler}, such as a channel's missing messages. */
public abstract class Transfer {
  /** The bytes of the open requests, which the pipelines maintain. */
  long requestedBytes;

  /** The position of its last request in the {@link BackgroundRotation}. */
  long lastTurn;

  /** The order in which transfers get the budget. */
  public enum Priority {
    /** Completes within a few round trips, and so hardly delays the others. */
    SMALL,
    /** Set by the scheduler: can meet its deadline, but not behind a larger backlog. */
    URGENT,

    HIGH,
    /** These transfers end together, so that all their sources stay in use. */
    NORMAL,
    /** Gets the budget that all other transfers leave, by the {@link BackgroundRotation}. */
    BACKGROUND
  }

  public final long getRequestedBytes() {
    return requestedBytes;
  }

  /** Returns the bytes that are to be fetched now, the requested ones included. */
  protected abstract long getDueBytes();

  protected abstract Priority getPriority();

  final boolean isBackground() {
    return getPriority() == Priority.BACKGROUND;
  }

  /** Returns the pipelines of the neighbors that may have unclaimed parts. */
  protected abstract List<RequestPipeline> listSources();

  /**
   * Claims about {@link RequestPipeline#getRequestBytes} and requests them through {@code
   * pipeline}. Returns false if its neighbor has no unclaimed part.
   */
  protected abstract boolean sendRequest(RequestPipeline pipeline);

  /** Runs before each round of requests. */
  protected void updateDueBytes() {}

  /** Runs every few milliseconds while any request is open. */
  protected void onTick() {}
}
