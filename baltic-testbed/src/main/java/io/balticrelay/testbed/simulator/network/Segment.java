package io.balticrelay.testbed.simulator.network;

import io.balticrelay.protocol.wire.Frame;
import java.util.List;

/**
 * Consecutive bytes of one lane, in up to a few datagrams. Each transmission returns to the sender
 * exactly once, as an acknowledgement or as a loss, so that no segment needs a timer.
 */
final class Segment extends Packet {
  /** An acknowledgement's IP bytes. The receiver sends one for every two datagrams. */
  private static final int ACK_BYTES = 72;

  private enum Phase {
    DATA,
    ACKNOWLEDGEMENT,
    LOSS
  }

  final SimulatedConnection sender;
  final SimulatedConnection receiver;
  final int laneIndex;
  final long sequence;

  /** The frames whose last byte is in this segment. */
  final List<Frame> frames;

  /** The bytes that the segment occupies in the congestion window. */
  final int windowBytes;

  long sentTimeMicros;

  /** The IP bytes of the next transmission: after a partial loss, only those that were lost. */
  private int missingBytes;

  private Phase phase = Phase.DATA;

  Segment(
      SimulatedConnection sender, int laneIndex, long sequence, List<Frame> frames, int ipBytes) {
    super(sender.id, sender.transport.host, ipBytes);
    this.sender = sender;
    this.receiver = sender.getRemoteEnd();
    this.laneIndex = laneIndex;
    this.sequence = sequence;
    this.frames = frames;
    this.windowBytes = ipBytes;
    this.missingBytes = ipBytes;
  }

  int getMissingBytes() {
    return missingBytes;
  }

  void transmitSegment(long nowMicros) {
    phase = Phase.DATA;
    ipBytes = missingBytes;
    sentTimeMicros = nowMicros;
    sender.path.sendPacket(this);
  }

  @Override
  protected void run() {
    if (phase != Phase.LOSS) {
      super.run();
    } else if (sender.transport.process.admitEvent(this)) {
      sender.streamSender.onLost(this);
    }
  }

  @Override
  int getLossyDatagramCount() {
    // A later acknowledgement covers a lost one.
    return phase == Phase.DATA ? super.getLossyDatagramCount() : 0;
  }

  @Override
  void deliverPacket(SimulatedTransport transport) {
    SimulatedConnection target = phase == Phase.DATA ? receiver : sender;
    if (target.transport != transport || !target.acceptPacket(this)) {
      onLost(transport.host, ipBytes);
    } else if (phase == Phase.ACKNOWLEDGEMENT) {
      sender.streamSender.onAcknowledged(this);
    } else {
      receiver.streamReceiver.onSegment(this);
      ipBytes = ACK_BYTES * ((super.getLossyDatagramCount() + 1) / 2);
      phase = Phase.ACKNOWLEDGEMENT;
      receiver.path.sendPacket(this);
    }
  }

  @Override
  void onLost(Host host, int lostBytes) {
    if (phase == Phase.DATA) {
      missingBytes = lostBytes;
    }
    phase = Phase.LOSS;
    Host senderHost = sender.transport.host;
    long nowMicros = host.loop.getTimeMicros();
    if (host == senderHost) {
      host.loop.schedule(nowMicros, this);
    } else {
      host.loop.sendEvent(senderHost.loop, nowMicros + host.getPathDelayMicros(senderHost), this);
    }
  }
}
