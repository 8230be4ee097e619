package io.balticrelay.testbed.simulator.network;

import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.simulator.engine.EventLoop;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.LinkQueue;
import java.net.InetSocketAddress;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A device's access link and NAT, in front of the socket of its current process. */
public final class Host {
  private static final int FIRST_PORT = 4000;
  private static final int FIRST_SYMMETRIC_PORT = 20_000;
  private static final int SYMMETRIC_PORT_COUNT = 40_000;

  /** A shorter transmission on an idle downlink takes no time, which saves an event. */
  private static final long NEGLIGIBLE_MICROS = 300;

  final Network network;
  final int index;
  final EventLoop loop;
  final LinkQueue uplink = new LinkQueue();
  final SplittableRandom random;
  private final NatType natType;
  private final LinkQueue downlink = new LinkQueue();
  private long delayMicros;
  private double lossProbability;
  private int rebindCount;
  private boolean isReachable = true;
  private @Nullable SimulatedTransport transport;

  Host(Network network, int index, EventLoop loop, NatType natType, long seed) {
    this.network = network;
    this.index = index;
    this.loop = loop;
    this.natType = natType;
    this.random = new SplittableRandom(seed);
  }

  /** Changes the access link, between two windows. */
  public void setLink(AccessLink link) {
    uplink.setBytesPerSecond(link.getUpBytesPerSecond());
    downlink.setBytesPerSecond(link.getDownBytesPerSecond());
    delayMicros = Math.max(Network.MIN_DELAY_MICROS, Math.round(link.delayMillis() * 1000));
    lossProbability = link.lossPercent() / 100;
    network.onDelayChanged(delayMicros);
  }

  /** Connects or silently disconnects the access link. */
  public void setReachable(boolean isReachable) {
    this.isReachable = isReachable;
  }

  /** Changes every external port, so that packets to the old ones are lost. */
  public void changeExternalAddress() {
    rebindCount++;
  }

  /** Returns the external address of a public host before its first rebind. */
  public InetSocketAddress getInitialAddress() {
    return Network.createExternalAddress(index, FIRST_PORT);
  }

  /** Returns the IP bytes sent since the start of the simulation. */
  public long getSentBytes() {
    return uplink.getByteCount();
  }

  public long getReceivedBytes() {
    return downlink.getByteCount();
  }

  /** Binds the socket of a new process, or with null closes the socket. */
  public void bindTransport(@Nullable SimulatedTransport transport) {
    this.transport = transport;
  }

  InetSocketAddress getLocalAddress() {
    return isPublic() ? getInitialAddress() : Network.createPrivateAddress(FIRST_PORT);
  }

  boolean isPublic() {
    return natType == NatType.PUBLIC;
  }

  long getPathDelayMicros(Host other) {
    return delayMicros + other.delayMicros;
  }

  void sendPacket(Packet packet, Endpoint target) {
    packet.source = this;
    packet.sourcePort = getExternalPort(target.host(), target.port());
    packet.destination = target.host();
    packet.destinationPort = target.port();
    packet.hasCrossedDownlink = false;
    long departureMicros =
        isReachable
            ? uplink.enqueuePacket(loop.getTimeMicros(), packet.ipBytes)
            : LinkQueue.DROPPED;
    if (departureMicros == LinkQueue.DROPPED) {
      packet.onLost(this, packet.ipBytes);
    } else {
      loop.sendEvent(
          target.host().loop, departureMicros + getPathDelayMicros(target.host()), packet);
    }
  }

  void receivePacket(Packet packet) {
    if (!packet.hasCrossedDownlink && !crossDownlink(packet)) {
      return;
    }
    if (transport == null) {
      packet.onLost(this, packet.ipBytes);
    } else if (transport.process.admitEvent(packet)) {
      transport.receivePacket(packet);
    }
  }

  /** Returns true if the packet is now past the downlink, and false if it is lost or queued. */
  private boolean crossDownlink(Packet packet) {
    long nowMicros = loop.getTimeMicros();
    boolean wasIdle = downlink.isIdle(nowMicros);
    boolean isRouted =
        isReachable
            && network.isConnected(packet.source, this)
            && packet.destinationPort == getExternalPort(packet.source, packet.sourcePort);
    long arrivalMicros =
        isRouted ? downlink.enqueuePacket(nowMicros, packet.ipBytes) : LinkQueue.DROPPED;
    int lostBytes = arrivalMicros == LinkQueue.DROPPED ? packet.ipBytes : drawLostBytes(packet);
    if (lostBytes > 0) {
      packet.onLost(this, lostBytes);
      return false;
    }
    packet.hasCrossedDownlink = true;
    if (wasIdle && arrivalMicros - nowMicros < NEGLIGIBLE_MICROS) {
      return true;
    }
    loop.schedule(arrivalMicros, packet);
    return false;
  }

  private int drawLostBytes(Packet packet) {
    double probability = 1 - (1 - lossProbability) * (1 - packet.source.lossProbability);
    int lostCount = 0;
    for (int count = packet.getLossyDatagramCount(); probability > 0 && count > 0; count--) {
      lostCount += random.nextDouble() < probability ? 1 : 0;
    }
    return Math.min(packet.ipBytes, lostCount * Packet.MAX_IP_BYTES);
  }

  private int getExternalPort(Host remoteHost, int remotePort) {
    if (natType != NatType.SYMMETRIC) {
      return FIRST_PORT + rebindCount % (FIRST_SYMMETRIC_PORT - FIRST_PORT);
    }
    long mapping = ((remoteHost.index * 65_537L + remotePort) * 1021 + rebindCount) * 31 + index;
    return FIRST_SYMMETRIC_PORT
        + (int) (((mapping * 0x9E3779B97F4A7C15L) >>> 33) % SYMMETRIC_PORT_COUNT);
  }
}
