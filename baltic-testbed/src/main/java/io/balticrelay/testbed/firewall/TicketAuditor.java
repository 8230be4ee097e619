package io.balticrelay.testbed.firewall;

import io.balticrelay.protocol.discovery.Join;
import io.balticrelay.protocol.discovery.JoinReply;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.EarlyHandshake;
import io.balticrelay.protocol.port.MappingLease;
import io.balticrelay.protocol.port.MappingState;
import io.balticrelay.protocol.port.PathStatistics;
import io.balticrelay.protocol.port.Ticket;
import io.balticrelay.protocol.port.Transport;
import io.balticrelay.protocol.port.UplinkStatus;
import io.balticrelay.protocol.signaling.Answer;
import io.balticrelay.protocol.signaling.LinkOpen;
import io.balticrelay.protocol.signaling.Offer;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.testbed.firewall.TicketLedger.Carrier;
import io.balticrelay.testbed.firewall.TicketLedger.Exchange;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks the ticket rule from outside the protocol, by watching the frames on one member's
 * connections. It uses no thread, clock or socket.
 *
 * <p>A link is unticketed unless its offer and answer passed over one live connection to a third
 * member and its nonce is new. A signaling connection may carry more than control frames only after
 * such an exchange between its two ends, or after one on that connection itself.
 */
@SuppressWarnings("EnumOrdinal") // An index into payloadCounts only.
public final class TicketAuditor implements Transport {
  private final Transport transport;
  private final TicketLedger ledger;
  private final Consumer<MemberId> onUnticketedLink;
  private final LongConsumer onNonceAllowed;
  private final Map<Connection, AuditedConnection> connections = new HashMap<>();
  private final long[] payloadCounts = new long[Lane.values().length];
  private final Set<MemberId> senders = ConcurrentHashMap.newKeySet();
  private long connectionCount;

  /** Creates an auditor that calls {@code onUnticketedLink} once for each violating connection. */
  public TicketAuditor(Transport transport, MemberId self, Consumer<MemberId> onUnticketedLink) {
    this(transport, self, onUnticketedLink, nonce -> {});
  }

  /**
   * Creates an auditor that also opens a packet firewall.
   *
   * @param onNonceAllowed called before the first packet of each ticketed link and of each relay
   */
  public TicketAuditor(
      Transport transport,
      MemberId self,
      Consumer<MemberId> onUnticketedLink,
      LongConsumer onNonceAllowed) {
    this.transport = transport;
    this.ledger = new TicketLedger(self);
    this.onUnticketedLink = onUnticketedLink;
    this.onNonceAllowed = onNonceAllowed;
  }

  /** Returns the number of message payloads received on {@code lane}, duplicates included. */
  public long getReceivedPayloadCount(Lane lane) {
    return payloadCounts[lane.ordinal()];
  }

  /** Reports each peer that has sent a frame since the previous call. Any thread may call this. */
  public void drainSenders(Consumer<MemberId> consumer) {
    for (MemberId sender : List.copyOf(senders)) {
      senders.remove(sender);
      consumer.accept(sender);
    }
  }

  @Override
  public void setListener(Listener listener) {
    transport.setListener(new AuditingListener(listener));
  }

  @Override
  public List<InetSocketAddress> getLocalAddresses() {
    return transport.getLocalAddresses();
  }

  @Override
  public Connection dialContact(List<Candidate> candidates) {
    return registerConnection(transport.dialContact(candidates), true);
  }

  @Override
  public Connection dialSilentContact(List<Candidate> candidates) {
    return registerConnection(transport.dialSilentContact(candidates), true);
  }

  @Override
  public Connection dialFromFreshPort(InetSocketAddress address) {
    return registerConnection(transport.dialFromFreshPort(address), true);
  }

  @Override
  public void testMapping(
      InetSocketAddress server, int idleMillis, Consumer<MappingState> resultListener) {
    transport.testMapping(server, idleMillis, resultListener);
  }

  @Override
  public @Nullable InetSocketAddress findIncompatibleDialer() {
    return transport.findIncompatibleDialer();
  }

  @Override
  public boolean isUdpThrottled() {
    return transport.isUdpThrottled();
  }

  @Override
  public boolean hasTcpCapacity() {
    return transport.hasTcpCapacity();
  }

  @Override
  public int getExtraTcpPort() {
    return transport.getExtraTcpPort();
  }

  @Override
  public boolean isOnLink(InetAddress address) {
    return transport.isOnLink(address);
  }

  @Override
  public boolean isDistant(InetAddress address) {
    return transport.isDistant(address);
  }

  @Override
  public UplinkStatus getUplinkStatus() {
    return transport.getUplinkStatus();
  }

  @Override
  public long probeUplink() {
    return transport.probeUplink();
  }

  @Override
  public int takeInboundLossPercent() {
    return transport.takeInboundLossPercent();
  }

  @Override
  public Connection openLink(Ticket ticket) {
    Exchange exchange = ledger.consumeForNewLink(ticket);
    if (exchange != null) {
      onNonceAllowed.accept(ticket.nonce());
    } else {
      onUnticketedLink.accept(ticket.peer());
    }
    AuditedConnection connection = registerConnection(transport.openLink(ticket), false);
    connection.exchange = exchange;
    connection.ticketPeer = ticket.peer();
    return connection;
  }

  @Override
  public @Nullable EarlyHandshake startHandshake(long nonce, byte[] peerFlight) {
    return transport.startHandshake(nonce, peerFlight);
  }

  /** A relay is no end of the link; each end's auditor checks the ticket. */
  @Override
  public boolean openRelay(long nonce) {
    onNonceAllowed.accept(nonce);
    return transport.openRelay(nonce);
  }

  @Override
  public void closeRelays() {
    transport.closeRelays();
  }

  private AuditedConnection registerConnection(Connection inner, boolean isSignaling) {
    AuditedConnection connection = new AuditedConnection(inner, isSignaling);
    connections.put(inner, connection);
    return connection;
  }

  private final class AuditedConnection implements Connection {
    private final Connection inner;
    private final boolean isSignaling;
    private boolean isControlOnly;
    private @Nullable Exchange exchange;
    private @Nullable MemberId ticketPeer;

    /** Null unless the connection is established and open. */
    private @Nullable Carrier carrier;

    AuditedConnection(Connection inner, boolean isSignaling) {
      this.inner = inner;
      this.isSignaling = isSignaling;
      isControlOnly = isSignaling;
    }

    void auditEstablishment() {
      MemberId peer = inner.getPeer();
      carrier = new Carrier(connectionCount++, peer, isSignaling, new ArrayList<>(0));
      if (exchange != null && (!exchange.isAnswered() || !peer.equals(ticketPeer))) {
        onUnticketedLink.accept(peer);
      }
    }

    void auditFrame(Frame frame, boolean isSent) {
      if (carrier == null) {
        return; // Nothing passes; what is queued early is audited by its receiver.
      }
      if (frame instanceof Offer offer) {
        ledger.recordOffer(offer, carrier, isSent);
      } else if (frame instanceof Join join && isSent) {
        ledger.recordJoin(join.offers(), carrier);
      } else if (frame instanceof JoinReply reply && !isSent) {
        ledger.recordTargets(reply.targets(), carrier);
      } else if (frame instanceof Answer answer) {
        ledger.recordAnswer(answer, carrier, isSent);
      } else if (frame instanceof LinkOpen open) {
        isControlOnly &= !ledger.consumeForPromotion(carrier, open.nonce());
      } else if (isControlOnly && frame.getLane() != Lane.CONTROL) {
        isControlOnly = false;
        if (!ledger.consumeForPromotion(carrier)) {
          onUnticketedLink.accept(carrier.peer());
        }
      }
    }

    void unregisterConnection() {
      carrier = null;
      connections.remove(inner);
    }

    @Override
    public MemberId getPeer() {
      return inner.getPeer();
    }

    @Override
    public InetSocketAddress getRemoteAddress() {
      return inner.getRemoteAddress();
    }

    @Override
    public void sendFrame(Frame frame) {
      auditFrame(frame, true);
      inner.sendFrame(frame);
    }

    @Override
    public long getQueuedBytes(Lane lane) {
      return inner.getQueuedBytes(lane);
    }

    @Override
    public int getRoundTripMillis() {
      return inner.getRoundTripMillis();
    }

    @Override
    public PathStatistics getPathStatistics() {
      return inner.getPathStatistics();
    }

    @Override
    public void sendPing() {
      inner.sendPing();
    }

    @Override
    public void setBulkWeight(double weight) {
      inner.setBulkWeight(weight);
    }

    @Override
    public boolean isWritable() {
      return inner.isWritable();
    }

    @Override
    public Candidate getPath() {
      return inner.getPath();
    }

    @Override
    public void addCandidates(List<Candidate> candidates) {
      inner.addCandidates(candidates);
    }

    @Override
    public void addTunnel(Connection outer) {
      inner.addTunnel(((AuditedConnection) outer).inner);
    }

    @Override
    public boolean isCarryingTunnel() {
      return inner.isCarryingTunnel();
    }

    @Override
    public void openPunchSockets(InetSocketAddress conePeer, MappingLease lease) {
      inner.openPunchSockets(conePeer, lease);
    }

    @Override
    public void probePorts(InetAddress symmetricPeer, MappingLease lease) {
      inner.probePorts(symmetricPeer, lease);
    }

    @Override
    public @Nullable Failure getFailure() {
      return inner.getFailure();
    }

    @Override
    public void close() {
      unregisterConnection();
      inner.close();
    }
  }

  private final class AuditingListener implements Listener {
    private final Listener listener;

    AuditingListener(Listener listener) {
      this.listener = listener;
    }

    @Override
    public void onConnected(Connection inner) {
      AuditedConnection known = connections.get(inner);
      AuditedConnection connection = known == null ? registerConnection(inner, true) : known;
      connection.auditEstablishment();
      listener.onConnected(connection);
    }

    @Override
    public void onFrame(Connection inner, Frame frame) {
      AuditedConnection connection = getRegistered(inner);
      payloadCounts[frame.getLane().ordinal()] += frame.getPayloadCount();
      senders.add(inner.getPeer());
      connection.auditFrame(frame, false);
      listener.onFrame(connection, frame);
    }

    @Override
    public void onWritable(Connection inner) {
      listener.onWritable(getRegistered(inner));
    }

    @Override
    public void onPathChanged(Connection inner) {
      listener.onPathChanged(getRegistered(inner));
    }

    @Override
    public void onClosed(Connection inner) {
      AuditedConnection connection = getRegistered(inner);
      connection.unregisterConnection();
      listener.onClosed(connection);
    }

    private AuditedConnection getRegistered(Connection inner) {
      return Objects.requireNonNull(
          connections.get(inner), "an event for an unknown or closed connection");
    }
  }
}
