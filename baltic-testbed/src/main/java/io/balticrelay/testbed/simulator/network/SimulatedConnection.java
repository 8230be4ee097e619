package io.balticrelay.testbed.simulator.network;

import io.balticrelay.protocol.FrameCodec;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.PathStatistics;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One end of a QUIC connection. The dialer sends its Initial and the acceptor of a link punches,
 * both repeatedly. The dialer is connected after one round trip, and the acceptor half a round trip
 * later.
 */
@SuppressWarnings("EnumOrdinal") // A lane's ordinal is its priority.
final class SimulatedConnection implements Connection {
  static final int LANE_COUNT = Lane.values().length;

  private static final int[] MAX_QUEUED_BYTES = {4 << 20, 16 << 20, 32 << 20};
  private static final int FRAME_LENGTH_BYTES = 2;
  private static final long FIRST_PROBE_DELAY_MILLIS = 150;
  private static final long MAX_PROBE_DELAY_MILLIS = 1000;
  private static final long HANDSHAKE_TIMEOUT_MILLIS = 600_000;
  private static final long INBOUND_HANDSHAKE_TIMEOUT_MILLIS = 5000;

  /** The processing time of one handshake flight. */
  private static final long FLIGHT_MICROS = 2000;

  private enum State {
    CONNECTING,
    ESTABLISHED,
    CLOSED
  }

  final SimulatedTransport transport;
  final long id;
  final boolean isDialer;
  final long startMicros;

  /** The ticket's peer, or null for a signaling connection. */
  final @Nullable MemberId expectedPeer;

  NetworkPath path;
  final StreamSender streamSender = new StreamSender(this);
  final StreamReceiver streamReceiver = new StreamReceiver(this);
  private State state = State.CONNECTING;
  private boolean isKnownToListener;
  private boolean isFlushRequested;
  boolean isRelayed;
  private boolean isBlocked;
  private long reportedBytes;
  private long lastFlightMicros;

  /** The other end, which belongs to another thread: only its final fields may be read. */
  private @Nullable SimulatedConnection remoteEnd;

  SimulatedConnection(
      SimulatedTransport transport,
      long id,
      boolean isDialer,
      @Nullable MemberId expectedPeer,
      NetworkPath path) {
    this.transport = transport;
    this.id = id;
    this.startMicros = transport.process.getVirtualTimeMicros();
    this.isDialer = isDialer;
    this.expectedPeer = expectedPeer;
    this.path = path;
    this.isKnownToListener = isDialer || expectedPeer != null;
  }

  void startHandshake() {
    if (isKnownToListener) {
      transport.process.schedule(0, this::sendFlight);
    }
    scheduleProbe(
        FIRST_PROBE_DELAY_MILLIS,
        isKnownToListener ? HANDSHAKE_TIMEOUT_MILLIS : INBOUND_HANDSHAKE_TIMEOUT_MILLIS);
  }

  @Override
  public MemberId getPeer() {
    return expectedPeer != null ? expectedPeer : getRemoteEnd().transport.member;
  }

  @Override
  public InetSocketAddress getRemoteAddress() {
    return path.getRemoteAddress();
  }

  @Override
  public void sendFrame(Frame frame) {
    if (state == State.CLOSED) {
      return;
    }
    int frameBytes = FrameCodec.getEncodedSize(frame);
    if (frameBytes > Frame.MAX_BYTES) {
      throw new IllegalArgumentException(
          frame.getClass().getName() + " has " + frameBytes + " bytes, above Frame.MAX_BYTES");
    }
    int laneIndex = frame.getLane().ordinal();
    SendLane lane = streamSender.getLane(laneIndex);
    lane.add(transport.tap.onSend(findPeer(), frame, frameBytes), frameBytes + FRAME_LENGTH_BYTES);
    if (lane.getQueuedBytes() > MAX_QUEUED_BYTES[laneIndex]) {
      failConnection();
    } else {
      isBlocked |= !isWritable();
      requestFlush();
    }
  }

  @Override
  public long getQueuedBytes(Lane lane) {
    return streamSender.getLane(lane.ordinal()).getQueuedBytes();
  }

  @Override
  public int getRoundTripMillis() {
    return (int) ((streamSender.congestion.getRoundTripMicros() + 999) / 1000);
  }

  @Override
  public PathStatistics getPathStatistics() {
    int smoothedMillis = getRoundTripMillis();
    int minMillis =
        (int) Math.min(smoothedMillis, streamSender.congestion.getMinRoundTripMicros() / 1000);
    int queueMillis = smoothedMillis - minMillis;
    return new PathStatistics(
        smoothedMillis,
        minMillis,
        queueMillis,
        queueMillis,
        Math.round(streamSender.congestion.getWindowBytes()) * 1000 / Math.max(1, smoothedMillis));
  }

  @Override
  public boolean isWritable() {
    return getQueuedBytes(Lane.CONTROL) + getQueuedBytes(Lane.LIVE) + getQueuedBytes(Lane.BULK)
        < (64 << 10);
  }

  /** An attempt moves to a relay that is added, since this model races no paths. */
  @Override
  public void addCandidates(List<Candidate> candidates) {
    for (Candidate candidate : candidates) {
      if (state == State.CONNECTING
          && remoteEnd == null
          && candidate.kind() == Candidate.Kind.RELAY) {
        isRelayed = true;
        path = new NetworkPath(transport.host, List.of(candidate.address()), isDialer, true);
        sendFlight();
        return;
      }
    }
  }

  @Override
  public Candidate getPath() {
    return new Candidate(
        isRelayed ? Candidate.Kind.RELAY : Candidate.Kind.DIRECT, getRemoteAddress());
  }

  /** Returns the bytes that were delivered since the last call. */
  long takeDeliveredBytes() {
    long previousBytes = reportedBytes;
    reportedBytes = streamSender.deliveredBytes;
    return reportedBytes - previousBytes;
  }

  @Override
  public void close() {
    isKnownToListener = false;
    failConnection();
  }

  /** Returns the peer, or null while it is unknown. */
  @Nullable MemberId findPeer() {
    return expectedPeer != null || remoteEnd != null ? getPeer() : null;
  }

  SimulatedConnection getRemoteEnd() {
    return Objects.requireNonNull(remoteEnd, "the connection is not established");
  }

  long getBaseRoundTripMicros() {
    return path.getBaseRoundTripMicros(getRemoteEnd().transport.host);
  }

  boolean isEstablished() {
    return state == State.ESTABLISHED;
  }

  /** Ends the connection and tells the peer. */
  void failConnection() {
    if (state == State.ESTABLISHED) {
      streamSender.sendQueuedBytes(Lane.CONTROL.ordinal() + 1);
    }
    if (state != State.CLOSED && remoteEnd != null) {
      path.sendPacket(new HandshakePacket(HandshakePacket.Type.CLOSE, this));
    }
    terminateConnection();
  }

  /** Returns whether the connection takes a segment or an acknowledgement. */
  boolean acceptPacket(Segment segment) {
    SimulatedConnection otherEnd = segment.sender == this ? segment.receiver : segment.sender;
    if (state == State.CLOSED || otherEnd != remoteEnd || !path.acceptPacket(segment)) {
      return false;
    }
    if (state == State.CONNECTING && !isDialer) {
      establishConnection();
    }
    return state == State.ESTABLISHED;
  }

  void onHandshakePacket(HandshakePacket packet) {
    SimulatedConnection sender = packet.sender;
    boolean isExpectedSender =
        remoteEnd == null
            ? expectedPeer == null || expectedPeer.equals(sender.transport.member)
            : remoteEnd == sender;
    if (!isExpectedSender || !path.acceptPacket(packet)) {
      return;
    }
    switch (packet.type) {
      case PUNCH -> sendFlight();
      case INITIAL -> {
        remoteEnd = sender;
        transport.process.scheduleMicros(FLIGHT_MICROS, this::sendFlight);
      }
      case REPLY -> {
        remoteEnd = sender;
        transport.process.scheduleMicros(FLIGHT_MICROS, this::finishHandshake);
      }
      case FINISH -> establishConnection();
      case CLOSE -> terminateConnection();
    }
  }

  void deliverFrame(Frame frame) {
    if (state == State.ESTABLISHED) {
      transport.deliverFrame(this, frame);
    }
  }

  /** Repeats this end's current flight of the handshake. */
  void sendFlight() {
    if (state == State.CONNECTING) {
      HandshakePacket.Type acceptorType =
          remoteEnd == null ? HandshakePacket.Type.PUNCH : HandshakePacket.Type.REPLY;
      HandshakePacket.Type type = isDialer ? HandshakePacket.Type.INITIAL : acceptorType;
      lastFlightMicros = transport.process.getVirtualTimeMicros();
      path.sendToCandidates(() -> new HandshakePacket(type, this));
    }
  }

  private void scheduleProbe(long delayMillis, long remainingMillis) {
    transport.process.schedule(
        delayMillis,
        () -> {
          if (state == State.CONNECTING && remainingMillis <= delayMillis) {
            failConnection();
          } else if (state == State.CONNECTING) {
            sendFlight();
            scheduleProbe(
                Math.min(delayMillis * 5 / 4, MAX_PROBE_DELAY_MILLIS),
                remainingMillis - delayMillis);
          }
        });
  }

  private void finishHandshake() {
    if (state != State.CLOSED) {
      path.sendPacket(new HandshakePacket(HandshakePacket.Type.FINISH, this));
      establishConnection();
    }
  }

  private void establishConnection() {
    if (state == State.CONNECTING) {
      state = State.ESTABLISHED;
      isKnownToListener = true;
      // A repeated flight may have crossed the answer to an earlier one.

      streamSender.congestion.onRoundTrip(
          Math.max(
              getBaseRoundTripMicros(),
              transport.process.getVirtualTimeMicros() - lastFlightMicros));
      requestFlush();
      transport.onEstablished(this);
    }
  }

  private void terminateConnection() {
    if (state != State.CLOSED) {
      state = State.CLOSED;
      transport.onTerminated(this, () -> isKnownToListener);
    }
  }

  /** Sends after the current event, so that the frames of one event share datagrams. */
  private void requestFlush() {
    if (state == State.ESTABLISHED && !isFlushRequested) {
      isFlushRequested = true;
      transport.requestFlush(this);
    }
  }

  void flushLanes() {
    isFlushRequested = false;
    if (state == State.ESTABLISHED) {
      streamSender.sendQueuedBytes(LANE_COUNT);
      reportIfWritable();
    }
  }

  void reportIfWritable() {
    if (isBlocked && isEstablished() && isWritable()) {
      isBlocked = false;
      transport.process.schedule(
          0,
          () -> {
            if (isEstablished()) {
              transport.getListener().onWritable(this);
            }
          });
    }
  }
}
