package io.balticrelay.protocol.link;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.wire.Frame;
import java.net.InetSocketAddress;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An established connection and what is known about its peer. */
public final class Session {
  private static final int REQUESTS_PER_SECOND = 100;
  private static final int FRAMES_PER_SECOND = 500;
  private static final int MAX_RELAY_DELAY_MILLIS = 1000;

  /** What a connection may carry. */
  public enum Role {
    /** Opened to a contact without a ticket: joins, offers and answers only. */
    SIGNALING,
    /** A ticketed hop of a walk: offers and answers only. */
    TRANSIT,
    /** A link of the active view. */
    LINK
  }

  private final LocalMember self;
  private final Connection connection;
  private final MemberId peer;
  private final boolean isInitiator;
  private final FailureDetector failureDetector;
  private final RateLimiter frameLimiter =
      new RateLimiter(FRAMES_PER_SECOND, 10 * FRAMES_PER_SECOND);
  private final RateLimiter requestLimiter =
      new RateLimiter(REQUESTS_PER_SECOND, 2 * REQUESTS_PER_SECOND);
  private final RateLimiter forwardingLimiter =
      new RateLimiter(0.8 * FRAMES_PER_SECOND, 4 * FRAMES_PER_SECOND);
  private Role role;
  private @Nullable PeerDescriptor descriptor;
  private @Nullable Hello hello;
  private @Nullable Hello sentHello;
  private boolean isRetirementAcknowledged;
  private long idleDeadlineMillis;
  private long confirmationDeadlineMillis = Long.MAX_VALUE;
  private boolean isPromoted;
  private boolean isConfirmed;
  private boolean isPeerCongested;
  private int exitDistance = -1;
  private boolean isClosed;

  Session(LocalMember self, Connection connection, Role role, boolean isInitiator) {
    this.self = self;
    this.connection = connection;
    this.peer = connection.getPeer();
    this.role = role;
    this.isInitiator = isInitiator;
    this.failureDetector = new FailureDetector(self.getClock(), connection);
  }

  public void sendFrame(Frame frame) {
    if (!isClosed) {
      connection.sendFrame(frame);
    }
  }

  public Connection getConnection() {
    return connection;
  }

  public MemberId getPeer() {
    return peer;
  }

  public Role getRole() {
    return role;
  }

  void promoteToLink() {
    role = Role.LINK;
    isPromoted = true;
  }

  /** Returns whether this link began as an auxiliary connection. */
  boolean isPromoted() {
    return isPromoted;
  }

  public boolean isInitiator() {
    return isInitiator;
  }

  public boolean isRelayed() {
    return connection.getPath().isRelayed();
  }

  /** Returns whether a relay has lately delayed or dropped this connection's urgent packets. */
  public boolean isRelayOverloaded() {
    return isRelayed()
        && !self.getCongestion().isCongested()
        && failureDetector.getDelayMillis()
            > connection.getPathStatistics().minRoundTripMillis() + MAX_RELAY_DELAY_MILLIS;
  }

  /** Returns whether the connection stays on this device's local network. */
  public boolean isOnLan() {
    InetSocketAddress address = getPeerAddress();
    return address != null && self.getTransport().isOnLink(address.getAddress());
  }

  /** Returns the peer's external address, or null if a relay hides it. */
  public @Nullable InetSocketAddress getPeerAddress() {
    return isRelayed() ? null : connection.getRemoteAddress();
  }

  /** Returns the descriptor of the peer's ticket or last {@link Hello}, or null before either. */
  public @Nullable PeerDescriptor getDescriptor() {
    return descriptor;
  }

  /** Returns the descriptor of a session that is a link, or that has delivered a frame. */
  public PeerDescriptor requireDescriptor() {
    return Objects.requireNonNull(descriptor);
  }

  public void setDescriptor(PeerDescriptor descriptor) {
    this.descriptor = descriptor;
  }

  /** Returns the peer's last greeting, which unlike a ticket has passed no broker, or null. */
  public @Nullable Hello getHello() {
    return hello;
  }

  /** Sends this member's greeting if it has changed for this peer, or {@code isRequired}. */
  void sendHello(boolean isRequired) {
    Hello own = self.createHello(this);
    Hello previous = sentHello;
    sentHello = own;
    if (isRequired || !own.equals(previous)) {
      Hello delta = previous == null ? own : own.toggleChannels(previous);
      boolean usesDelta =
          previous != null
              && delta.descriptor().channels().size() < own.descriptor().channels().size()
              && delta.toggleChannels(previous).equals(own);
      sendFrame(usesDelta ? delta : own);
    }
  }

  void setHello(Hello hello) {
    this.hello = hello;
    isRetirementAcknowledged = self.isRetiring() && !hello.isRetiring();
    this.descriptor = hello.descriptor();
  }

  /** Returns whether the peer has reported, since this device began to retire, that it stays. */
  public boolean isRetirementAcknowledged() {
    return isRetirementAcknowledged;
  }

  public FailureDetector getFailureDetector() {
    return failureDetector;
  }

  /** Returns whether no heartbeat is overdue. */
  public boolean isAlive() {
    return failureDetector.isAlive();
  }

  /** Returns what the peer's last heartbeat said about its access link. */
  public boolean isPeerCongested() {
    return isPeerCongested;
  }

  public void setPeerCongested(boolean isPeerCongested) {
    this.isPeerCongested = isPeerCongested;
  }

  /** Returns the exit distance in the peer's last heartbeat, or -1 before the first. */
  public int getExitDistance() {
    return exitDistance;
  }

  public void setExitDistance(int exitDistance) {
    this.exitDistance = exitDistance;
  }

  /** Returns false if the peer has exceeded its rate of control frames. */
  boolean tryAcquireFrame(long nowMillis) {
    return frameLimiter.tryAcquire(nowMillis, true);
  }

  /** Returns false if the peer has exceeded its share of what this member does as a broker. */
  public boolean tryAcquireRequest(long nowMillis) {
    return requestLimiter.tryAcquire(nowMillis, true);
  }

  /**
   * Returns false if one more frame of a third member could exceed the peer's limit on control
   * frames.
   */
  public boolean tryAcquireForwarding() {
    return forwardingLimiter.tryAcquire(self.getTimeMillis(), true);
  }

  /** Keeps a signaling or transit connection open until at least {@code deadlineMillis}. */
  public void keepOpenUntil(long deadlineMillis) {
    idleDeadlineMillis = Math.max(idleDeadlineMillis, deadlineMillis);
  }

  boolean isIdle() {
    return role != Role.LINK && self.getTimeMillis() > idleDeadlineMillis;
  }

  /** Ends the link at {@code deadlineMillis} of the monotonic clock, unless it is confirmed. */
  public void awaitConfirmation(long deadlineMillis) {
    confirmationDeadlineMillis = deadlineMillis;
  }

  /** Returns whether a frame has shown that this session is a link at the peer too. */
  public boolean isConfirmed() {
    return isConfirmed;
  }

  void markConfirmed() {
    isConfirmed = true;
  }

  boolean isExpired() {
    return failureDetector.isExpired(self.getCongestion().isCongested())
        || (!isConfirmed && self.getClock().getLastTickDueMillis() > confirmationDeadlineMillis);
  }

  public boolean isClosed() {
    return isClosed;
  }

  void close() {
    isClosed = true;
    connection.close();
  }
}
