package io.balticrelay.testbed.firewall;

import io.balticrelay.testbed.workload.AccessLink;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One device's simulated NAT and access link, in front of its real socket. This class holds the
 * settings and counters, which any thread may use; {@link #createHandler} applies them.
 */
public final class Firewall {
  public static final int DEFAULT_MTU_BYTES = 1500;

  private static final int EPHEMERAL_PORT_COUNT = 256;
  private static final int MAX_PORT = 65_535;

  final NatBehavior behavior;
  final int firstPort;
  final int portCount;
  final AtomicInteger rebindCount = new AtomicInteger();
  final AtomicLong sentBytes = new AtomicLong();
  final AtomicLong receivedBytes = new AtomicLong();
  volatile AccessLink link = AccessLink.IDEAL;
  volatile int mtuBytes = DEFAULT_MTU_BYTES;
  volatile @Nullable TicketGate gate;
  volatile @Nullable EventLoop eventLoop;
  volatile boolean isSuspended;
  private volatile boolean isSilent;
  private volatile Predicate<InetSocketAddress> isPartitioned = address -> false;

  /** Creates a firewall whose further external ports are ephemeral. */
  public Firewall(NatBehavior behavior) {
    this(behavior, 0, EPHEMERAL_PORT_COUNT);
  }

  /**
   * Creates a firewall whose external ports lie in one block. When the block is used up, ports are
   * used again, and the destinations of a symmetric NAT share them.
   *
   * @param firstPort the node's own listen port, or 0 for ephemeral ports
   */
  public Firewall(NatBehavior behavior, int firstPort, int portCount) {
    if (portCount < 2 || firstPort < 0 || firstPort + portCount - 1 > MAX_PORT) {
      throw new IllegalArgumentException(
          "expected at least 2 ports up to 65535, got firstPort "
              + firstPort
              + " and portCount "
              + portCount);
    }
    this.behavior = behavior;
    this.firstPort = firstPort;
    this.portCount = portCount;
  }

  /** Returns the packet handler for one socket. */
  public ChannelHandler createHandler() {
    return new FirewallHandler(this, /* lossSeed= */ firstPort);
  }

  /** Returns the event loop of the latest handler's socket. */
  public EventLoop getEventLoop() {
    return Objects.requireNonNull(eventLoop, "no socket has used this firewall yet");
  }

  /**
   * A link with a delay or an upload rate needs a firewall at every peer, since the receiver
   * applies the delay.
   */
  public void setLink(AccessLink link) {
    this.link = link;
  }

  /**
   * Sets the real network's MTU, before the socket is bound. The node's packets keep their size,
   * but a burst crosses that network in fewer datagrams.
   */
  public void setMtuBytes(int mtuBytes) {
    this.mtuBytes = mtuBytes;
  }

  /** Drops all packets in both directions, or stops doing so. */
  public void setSilent(boolean isSilent) {
    this.isSilent = isSilent;
  }

  /** Drops all inbound packets, or stops doing so. */
  public void setSuspended(boolean isSuspended) {
    this.isSuspended = isSuspended;
  }

  /** Drops the packets to and from each remote address that {@code isBlocked} matches. */
  public void setPartition(Predicate<InetSocketAddress> isBlocked) {
    isPartitioned = isBlocked;
  }

  /** Forgets all mappings and moves to another external port. */
  public void changeExternalAddress() {
    rebindCount.incrementAndGet();
  }

  /**
   * From now on sends a link's packets only after the result was called with its nonce, on the
   * event loop, and accepts signaling connections only if the device is public.
   */
  public LongConsumer requireTickets() {
    TicketGate newGate = new TicketGate();
    gate = newGate;
    return newGate::allowNonce;
  }

  /** Returns the bytes, IP and UDP headers included, that entered the uplink. */
  public long getSentBytes() {
    return sentBytes.get();
  }

  /** Returns the bytes, IP and UDP headers included, that the downlink carried to the device. */
  public long getReceivedBytes() {
    return receivedBytes.get();
  }

  boolean isReachable(InetSocketAddress remote) {
    return !isSilent && !isPartitioned.test(remote);
  }
}
