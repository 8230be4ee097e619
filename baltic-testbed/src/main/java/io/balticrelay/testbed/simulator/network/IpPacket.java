package io.balticrelay.testbed.simulator.network;

import io.balticrelay.testbed.simulator.engine.Event;
import io.balticrelay.testbed.workload.LinkQueue;
import org.jspecify.annotations.Nullable;

/** A packet, or a train of equal packets, on its way over two access links or one LAN. */
abstract class IpPacket extends Event {
  private static final long LAN_DELAY_MICROS = 1_000;

  /** A shorter transmission on an idle downlink takes no time, which saves an event. */
  private static final long NEGLIGIBLE_MICROS = 300;

  private final Host source;
  private final int ipBytes;
  private final int packetCount;

  /** Bit {@code n} is set if packet {@code n} of the train is lost. */
  int lostMask;

  /** Until the packet has passed the destination's NAT, any host behind that NAT. */
  private Host destination;

  private boolean hasArrived;

  IpPacket(Host source, Host destination, int totalIpBytes, int packetCount) {
    this.source = source;
    this.destination = destination;
    this.packetCount = packetCount;
    ipBytes = (totalIpBytes + packetCount - 1) / packetCount;
  }

  /** Returns the host to which the gateway of {@code addressee} passes the packet, or null. */
  abstract @Nullable Host translateDestination(Host addressee);

  abstract void deliverPacket(Host receiver);

  final void sendOverLan() {
    hasArrived = true;
    if (source.network.isConnected(source, destination)) {
      source.loop.schedule(source.loop.getTimeMicros() + LAN_DELAY_MICROS, this);
    }
  }

  final void sendOverUplink() {
    long departureMicros = enqueuePackets(source.gateway.uplink, source.loop.getTimeMicros());
    if (departureMicros != LinkQueue.DROPPED) {
      source.sentBytes += countRemainingBytes();
      source.loop.sendEvent(
          destination.loop, departureMicros + source.getPathDelayMicros(destination), this);
    }
  }

  @Override
  protected final void run() {
    if ((hasArrived || crossDownlink()) && destination.isReachable()) {
      deliverPacket(destination);
    }
  }

  /** Returns true if the packet is now past the downlink, and false if it is lost or queued. */
  private boolean crossDownlink() {
    Host receiver = translateDestination(destination);
    if (receiver == null
        || !receiver.isReachable()
        || !source.network.isConnected(source, receiver)) {
      return false;
    }
    Gateway gateway = receiver.gateway;
    long nowMicros = receiver.loop.getTimeMicros();
    boolean wasIdle = gateway.downlink.isIdle(nowMicros);
    long arrivalMicros = enqueuePackets(gateway.downlink, nowMicros);
    if (arrivalMicros == LinkQueue.DROPPED) {
      return false;
    }
    receiver.receivedBytes += countRemainingBytes();
    double lossProbability =
        1 - (1 - gateway.lossProbability) * (1 - source.gateway.lossProbability);
    for (int index = 0; lossProbability > 0 && index < packetCount; index++) {
      lostMask |= receiver.random.nextDouble() < lossProbability ? 1 << index : 0;
    }
    if (countRemainingBytes() == 0) {
      return false;
    }
    destination = receiver;
    hasArrived = true;
    if (arrivalMicros == nowMicros || (wasIdle && arrivalMicros - nowMicros < NEGLIGIBLE_MICROS)) {
      return true;
    }
    receiver.loop.schedule(arrivalMicros, this);
    return false;
  }

  /** Returns when the last packet leaves {@code queue}, or DROPPED if none does. */
  private long enqueuePackets(LinkQueue queue, long nowMicros) {
    long lastMicros = LinkQueue.DROPPED;
    for (int index = 0; index < packetCount; index++) {
      if ((lostMask & (1 << index)) == 0) {
        long departureMicros = queue.enqueuePacket(nowMicros, ipBytes);
        lostMask |= departureMicros == LinkQueue.DROPPED ? 1 << index : 0;
        lastMicros = Math.max(lastMicros, departureMicros);
      }
    }
    return lastMicros;
  }

  private int countRemainingBytes() {
    return ipBytes * (packetCount - Integer.bitCount(lostMask));
  }
}
