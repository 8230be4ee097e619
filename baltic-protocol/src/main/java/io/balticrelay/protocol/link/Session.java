package io.balticrelay.protocol.link;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.wire.Frame;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An established connection and what is known about its peer. */
public final class Session {
  /** Bounds the memory of a peer's view: an entry counts 8, and each of its channels 1. */
  private static final int MAX_VIEW_WEIGHT = 16_384;

  private static final int ENTRY_WEIGHT = 8;
  private static final int REQUESTS_PER_SECOND = 100;
  private static final int FRAMES_PER_SECOND = 500;

  /** What a connection may carry. */
  public enum Role {
    /** Opened to a contact without a ticket: joins, offers and answers only. */
    SIGNALING,
    /** A ticketed hop of a walk: offers and answers only. */
    TRANSIT,
    /** A link of the active view. */
    LINK
  }

  private final SessionTable table;
  private final Connection connection;
  private final MemberId peer;
  private final boolean isInitiator;
  private final boolean isRelayed;
  private final List<PeerDescriptor> view = new ArrayList<>(0);
  private final List<MemberId> proposals = new ArrayList<>(0);
  private final RateLimiter frameBudget =
      new RateLimiter(FRAMES_PER_SECOND, 10 * FRAMES_PER_SECOND);
  private final RateLimiter requestBudget =
      new RateLimiter(REQUESTS_PER_SECOND, 2 * REQUESTS_PER_SECOND);
  private Role role;
  private @Nullable PeerDescriptor descriptor;
  private long receiveMillis;
  private long expiryMillis;
  private long confirmationDeadlineMillis = Long.MAX_VALUE;
  private @Nullable InetSocketAddress observedAddress;
  private @Nullable InetSocketAddress reportedAddress;
  private boolean isPeerCongested;
  private boolean isClosed;

  Session(
      SessionTable table,
      Connection connection,
      Role role,
      boolean isInitiator,
      boolean isRelayed) {
    this.table = table;
    this.connection = connection;
    this.peer = connection.getPeer();
    this.role = role;
    this.isInitiator = isInitiator;
    this.isRelayed = isRelayed;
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

  void setRole(Role role) {
    this.role = role;
  }

  /** Adds the members that a contact has proposed. No later update removes those it has lost. */
  public void addProposals(List<PeerDescriptor> members) {
    updateView(members, List.of());
    members.forEach(member -> proposals.add(member.id()));
  }

  /** Forgets {@code member} unless the peer has since reported a link to it. */
  public void removeProposal(MemberId member) {
    if (proposals.remove(member)) {
      updateView(List.of(), List.of(member));
    }
  }

  public boolean isInitiator() {
    return isInitiator;
  }

  public boolean isRelayed() {
    return isRelayed;
  }

  /** Returns the peer's external address, or null if a relay hides it. */
  public @Nullable InetSocketAddress getPeerAddress() {
    return isRelayed ? null : connection.getRemoteAddress();
  }

  /** Returns the peer's descriptor, or null before its first {@link Hello}. */
  public @Nullable PeerDescriptor getDescriptor() {
    return descriptor;
  }

  /** Returns the descriptor of a session that is a link, or that has delivered a frame. */
  public PeerDescriptor requireDescriptor() {
    return Objects.requireNonNull(descriptor);
  }

  /** Returns whether no heartbeat is overdue. */
  public boolean isAlive() {
    return table.isResponsive(this);
  }

  public void setDescriptor(PeerDescriptor descriptor) {
    this.descriptor = descriptor;
  }

  /** Returns where the peer last said that it sees this member, or null. */
  public @Nullable InetSocketAddress getObservedAddress() {
    return observedAddress;
  }

  public void setObservedAddress(InetSocketAddress address) {
    observedAddress = address;
  }

  /** Sends {@code descriptor} and the peer's address. */
  public void sendHello(PeerDescriptor descriptor) {
    reportedAddress = getPeerAddress();
    sendFrame(new Hello(descriptor, reportedAddress));
  }

  /** Returns whether the peer's NAT has rebound since the last {@link #sendHello}. */
  boolean hasPeerMoved() {
    return !Objects.equals(reportedAddress, getPeerAddress());
  }

  /** Returns the members that the peer has said it can broker. */
  public List<PeerDescriptor> getView() {
    return view;
  }

  public boolean canBroker(MemberId member) {
    for (PeerDescriptor entry : view) {
      if (entry.id().equals(member)) {
        return true;
      }
    }
    return false;
  }

  /** Removes {@code removed} from the peer's view, and adds or replaces {@code added}. */
  public void updateView(List<PeerDescriptor> added, List<MemberId> removed) {
    if (!proposals.isEmpty()) {
      added.forEach(member -> proposals.remove(member.id()));
    }
    if (!view.isEmpty()) {
      Set<MemberId> outdated = new HashSet<>(removed);
      for (PeerDescriptor entry : added) {
        outdated.add(entry.id());
      }
      view.removeIf(entry -> outdated.contains(entry.id()));
    }
    view.addAll(added);
    int weight = 0;
    for (int index = 0; index < view.size(); index++) {
      weight += ENTRY_WEIGHT + view.get(index).channels().size();
      if (weight > MAX_VIEW_WEIGHT) {
        view.subList(index, view.size()).clear();
      }
    }
  }

  /** Returns when the last frame arrived. */
  public long getReceiveMillis() {
    return receiveMillis;
  }

  /** Renews the lease. */
  void setReceiveMillis(long receiveMillis) {
    this.receiveMillis = receiveMillis;
  }

  /** Returns what the peer's last heartbeat said about its access link. */
  public boolean isPeerCongested() {
    return isPeerCongested;
  }

  public void setPeerCongested(boolean isPeerCongested) {
    this.isPeerCongested = isPeerCongested;
  }

  /** Returns false if the peer has exceeded its rate of control frames. */
  public boolean tryAcquireFrame(long nowMillis) {
    return frameBudget.tryAcquire(nowMillis, true);
  }

  /** Returns false if the peer has exceeded its share of what this member does as a broker. */
  public boolean tryAcquireRequest(long nowMillis) {
    return requestBudget.tryAcquire(nowMillis, true);
  }

  /** Keeps a signaling or transit connection open until at least {@code deadlineMillis}. */
  public void keepOpenUntil(long deadlineMillis) {
    expiryMillis = Math.max(expiryMillis, deadlineMillis);
  }

  public long getExpiryMillis() {
    return expiryMillis;
  }

  /** Returns when the link ends unless the peer has confirmed it. */
  long getConfirmationDeadlineMillis() {
    return confirmationDeadlineMillis;
  }

  public void awaitConfirmation(long deadlineMillis) {
    confirmationDeadlineMillis = deadlineMillis;
  }

  /** Records that the peer has sent its view, as it does on every new link and nowhere else. */
  public void confirmLink() {
    confirmationDeadlineMillis = Long.MAX_VALUE;
  }

  public boolean isClosed() {
    return isClosed;
  }

  void close() {
    isClosed = true;
    connection.close();
  }
}
