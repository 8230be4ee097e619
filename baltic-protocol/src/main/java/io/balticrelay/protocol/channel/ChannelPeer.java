package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.wire.Frame;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A neighbor that carries one of this device's channels. */
public final class ChannelPeer {
  private final Link link;
  private @Nullable StatusFrame status;
  private long stateStartMillis;
  private boolean isCompared;
  private boolean hasReadFailed;
  private Consumer<Runnable> statementComparator = onCompared -> {};
  private boolean isEager;
  private boolean acceptsBatches;
  private boolean isOpen = true;

  ChannelPeer(Link link) {
    this.link = link;
  }

  public Link getLink() {
    return link;
  }

  public MemberId getId() {
    return link.getId();
  }

  public void sendFrame(Frame frame) {
    link.sendFrame(frame);
  }

  /** Returns false once the link is down or either end has stopped carrying the channel. */
  public boolean isOpen() {
    return isOpen;
  }

  void close() {
    isOpen = false;
  }

  public @Nullable StatusFrame getStatus() {
    return status;
  }

  public void setStatus(StatusFrame status, long nowMillis) {
    stateStartMillis = status.state() == getSyncState() ? stateStartMillis : nowMillis;
    this.status = status;
  }

  /** Returns since when the peer has reported its {@link #getSyncState}. */
  public long getStateStartMillis() {
    return stateStartMillis;
  }

  public SyncState getSyncState() {
    return status == null ? SyncState.UNKNOWN : status.state();
  }

  public boolean isCaughtUp() {
    return getSyncState() == SyncState.CURRENT;
  }

  /** Returns the peer's {@link Channel#isLanOnly}. */
  public boolean isLanOnly() {
    return status != null && status.isLanOnly();
  }

  /** Returns the peer's {@link Channel#isExpectingBacklog}. */
  public boolean isExpectingBacklog() {
    return status != null && status.isExpectingBacklog();
  }

  /**
   * Returns the peer's {@link Channel#getHistoryStartMillis}, or 0 before its first status. A
   * limited peer confirms no past time.
   */
  public long getHistoryStartMillis() {
    if (status == null) {
      return 0;
    }
    long startMillis = status.isLimited() ? MessageHeader.MAX_CLOCK : status.sinceMillis();
    return status.isFetchEnabled() ? startMillis : Channel.NO_HISTORY;
  }

  /** Returns the peer's {@link Channel#isLimited}. */
  public boolean isLimited() {
    return status != null && status.isLimited();
  }

  /** Returns the peer's {@link Channel#isOnDemand}. */
  public boolean isOnDemand() {
    return status != null && status.isOnDemand();
  }

  /**
   * Returns false before the first status, and for a peer that is paused, full, limited or an
   * archive, or follows with {@code since}.
   */
  public boolean isHolder() {
    return status != null && getHistoryStartMillis() == 0;
  }

  /** Returns whether every head that the peer has and this device lacks has been announced. */
  public boolean isCompared() {
    return isCompared;
  }

  /** Returns whether a read of the log has failed for a request of this peer. */
  public boolean hasReadFailed() {
    return hasReadFailed;
  }

  public void setReadFailed(boolean hasReadFailed) {
    this.hasReadFailed = hasReadFailed;
  }

  public void setCompared(boolean isCompared) {
    this.isCompared = isCompared;
  }

  /** Runs {@code onCompared} once this device has every statement that the peer has now. */
  public void compareStatements(Runnable onCompared) {
    statementComparator.accept(onCompared);
  }

  /** Sets the implementation of {@link #compareStatements}. */
  public void setStatementComparator(Consumer<Runnable> statementComparator) {
    this.statementComparator = statementComparator;
  }

  /** Returns whether new messages are pushed to the peer; otherwise they are announced. */
  public boolean isEager() {
    return isEager;
  }

  public void setEager(boolean isEager) {
    this.isEager = isEager;
  }

  /** Returns the peer's {@link Channel#acceptsBatches}. */
  public boolean acceptsBatches() {
    return acceptsBatches;
  }

  public void setAcceptsBatches(boolean acceptsBatches) {
    this.acceptsBatches = acceptsBatches;
  }
}
