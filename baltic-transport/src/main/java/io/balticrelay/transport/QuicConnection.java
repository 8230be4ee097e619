package io.balticrelay.transport;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.PathStatistics;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicConnectionCloseEvent;
import io.netty.handler.codec.quic.QuicConnectionPathStats;
import io.netty.handler.codec.quic.QuicConnectionStats;
import io.netty.handler.codec.quic.QuicStreamChannel;
import io.netty.handler.codec.quic.QuicStreamPriority;
import io.netty.handler.codec.quic.QuicStreamType;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection, from the attempt to its end, and the handler of its QUIC channel. The protocol's
 * calls only change state; {@link #flushLanes} acts on it later, so that no event is reentrant.
 */
@SuppressWarnings({"FutureReturnValueIgnored", "EnumOrdinal"}) // A lane's ordinal is its stream's.
final class QuicConnection extends ChannelInboundHandlerAdapter implements Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(QuicConnection.class);
  private static final int FIRST_PROBE_DELAY_MILLIS = 150;
  private static final int MAX_PROBE_DELAY_MILLIS = 1000;
  private static final int MAX_LINGER_MILLIS = 2000;
  private static final long ROUND_TRIP_CACHE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** What a connection needs from its transport. */
  interface Owner {
    EventLoop getEventLoop();

    /** Arranges one call of {@link #flushLanes} before the event loop next waits. */
    void requestFlush(QuicConnection connection);

    @Nullable MemberId getVerifiedPeer(QuicChannel channel);

    void onEstablished(QuicConnection connection);

    void onWritable(QuicConnection connection);

    void onFrameBytes(QuicConnection connection, ByteBuffer frame);

    /** Reports the end; {@code isReported} tells whether the listener must hear of it. */
    void onTerminated(QuicConnection connection, boolean isReported);
  }

  private enum State {
    CONNECTING,
    ESTABLISHED,
    CLOSING,
    TERMINATED
  }

  private final Owner owner;
  private final long localId;
  private final InetSocketAddress virtualAddress;
  private final PeerPath path;
  private final LaneWriter[] lanes = {
    new LaneWriter(4 << 20), new LaneWriter(16 << 20), new LaneWriter(32 << 20)
  };
  private final List<LaneReader> readers = new ArrayList<>();
  private State state = State.CONNECTING;
  private @Nullable MemberId peer;
  private @Nullable QuicChannel channel;

  /** The next probe while connecting, or the end of lingering while closing. */
  private @Nullable Future<?> timer;

  private boolean isKnownToListener;
  private boolean isFlushRequested;
  boolean isRelayed;
  private boolean isBlocked;
  private long reportedBytes;
  private boolean isHandshakeConfirmed;
  private int streamCount;
  private long bandwidthBytesPerSecond;
  private int roundTripMillis;
  private int minRoundTripMillis;
  private long roundTripExpiryNanos = System.nanoTime();

  /** With {@code expectedPeer} null, any member of the deployment is accepted. */
  QuicConnection(Owner owner, long localId, PeerPath path, @Nullable MemberId expectedPeer) {
    this.owner = owner;
    this.localId = localId;
    this.path = path;
    virtualAddress = ConnectionTable.toVirtualAddress(localId);
    peer = expectedPeer;
    isKnownToListener = !isInboundSignaling();
    isHandshakeConfirmed = ConnectionIds.isAcceptor(localId);
  }

  long getLocalId() {
    return localId;
  }

  InetSocketAddress getVirtualAddress() {
    return virtualAddress;
  }

  PeerPath getPeerPath() {
    return path;
  }

  boolean isInboundSignaling() {
    return ConnectionIds.isAcceptor(localId) && !ConnectionIds.isLink(localId);
  }

  boolean isConnecting() {
    return state == State.CONNECTING;
  }

  boolean hasChannel() {
    return channel != null;
  }

  /** Returns the number of packets that QUIC has decrypted and not seen before. */
  long getAcceptedPacketCount() {
    QuicConnectionStats stats = channel == null ? null : channel.collectStats().getNow();
    return stats == null ? 0 : stats.recv();
  }

  /** Probes at growing intervals until the connection is established or the timeout ends it. */
  void startAttempt(long timeoutMillis) {
    scheduleProbe(FIRST_PROBE_DELAY_MILLIS, timeoutMillis);
  }

  private void scheduleProbe(int delayMillis, long remainingMillis) {
    Runnable probe =
        () -> {
          if (remainingMillis <= delayMillis) {
            failConnection("the handshake timed out");
            return;
          }
          path.probeCandidates();
          int nextDelayMillis = Math.min(delayMillis * 5 / 4, MAX_PROBE_DELAY_MILLIS);
          scheduleProbe(nextDelayMillis, remainingMillis - delayMillis);
        };
    timer = owner.getEventLoop().schedule(probe, delayMillis, TimeUnit.MILLISECONDS);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
  }

  @Override
  public MemberId getPeer() {
    return Objects.requireNonNull(peer, "the peer is unknown until the connection is established");
  }

  @Override
  public InetSocketAddress getRemoteAddress() {
    return path.getAddress();
  }

  @Override
  public void sendFrame(Frame frame) {
    if (!isOpen()) {
      return;
    }
    if (lanes[frame.getLane().ordinal()].offerFrame(frame)) {
      isBlocked |= !isWritable();
      requestFlush();
    } else {
      failConnection("the send queue of lane " + frame.getLane() + " is full");
    }
  }

  @Override
  public long getQueuedBytes(Lane lane) {
    return lanes[lane.ordinal()].getQueuedBytes();
  }

  @Override
  public int getRoundTripMillis() {
    long now = System.nanoTime();
    if (state == State.ESTABLISHED && channel != null && now - roundTripExpiryNanos >= 0) {
      roundTripExpiryNanos = now + ROUND_TRIP_CACHE_NANOS;
      QuicConnectionPathStats stats = channel.collectPathStats(0).getNow();
      if (stats != null) {
        roundTripMillis = (int) Math.max(1, TimeUnit.NANOSECONDS.toMillis(stats.rtt()));
        bandwidthBytesPerSecond = stats.deliveryRate();
        minRoundTripMillis = Math.min(minRoundTripMillis, roundTripMillis);
      }
    }
    return roundTripMillis;
  }

  /** Returns the lowest estimate so far. The first includes the handshake's CPU time. */
  int getMinRoundTripMillis() {
    return minRoundTripMillis;
  }

  @Override
  public PathStatistics getPathStatistics() {
    int smoothedMillis = getRoundTripMillis();
    int minMillis = Math.min(smoothedMillis, minRoundTripMillis);
    int queueMillis = smoothedMillis - minMillis;
    return new PathStatistics(
        smoothedMillis, minMillis, queueMillis, queueMillis, bandwidthBytesPerSecond);
  }

  @Override
  public boolean isWritable() {
    return getQueuedBytes(Lane.CONTROL) + getQueuedBytes(Lane.LIVE) + getQueuedBytes(Lane.BULK)
        < (64 << 10);
  }

  @Override
  public Candidate getPath() {
    return new Candidate(
        isRelayed ? Candidate.Kind.RELAY : Candidate.Kind.DIRECT, getRemoteAddress());
  }

  /** Returns the bytes that were delivered since the last call. */
  long takeDeliveredBytes() {
    long previousBytes = reportedBytes;
    QuicConnectionStats stats = channel == null ? null : channel.collectStats().getNow();
    reportedBytes = stats == null ? reportedBytes : stats.sentBytes() - stats.lostBytes();
    return reportedBytes - previousBytes;
  }

  @Override
  public void close() {
    boolean mustLinger = state == State.ESTABLISHED && !isHandshakeConfirmed;
    isKnownToListener = false;
    failConnection("closed locally");
    if (mustLinger) {
      // Until then the close would be sent under handshake keys, which the peer has dropped.
      timer =
          owner
              .getEventLoop()
              .schedule(this::confirmHandshake, MAX_LINGER_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** Records that the acceptor has completed the handshake too, or that it is no longer awaited. */
  void confirmHandshake() {
    if (!isHandshakeConfirmed) {
      isHandshakeConfirmed = true;
      cancelTimer();
      requestFlush();
    }
  }

  /** Ends the connection at the next flush. */
  void failConnection(Object reason) {
    if (isOpen()) {
      LOGGER.debug("Connection to {} at {} ends: {}", peer, path.getAddress(), reason);
      state = State.CLOSING;
      cancelTimer();
      requestFlush();
    }
  }

  private boolean isOpen() {
    return state == State.CONNECTING || state == State.ESTABLISHED;
  }

  void requestFlush() {
    if (!isFlushRequested) {
      isFlushRequested = true;
      owner.requestFlush(this);
    }
  }

  /**
   * Reads the frames that arrived, and then writes the queued ones or completes a close.
   *
   * @return whether the codec may have more than acknowledgements to send
   */
  boolean flushLanes() {
    for (int index = 0; index < readers.size() && state == State.ESTABLISHED; index++) {
      readers.get(index).readAvailable();
    }
    isFlushRequested = false;
    if (state == State.CLOSING) {
      if (channel != null && channel.isActive()) {
        writeLane(Lane.CONTROL.ordinal());
      }
      if (timer == null) {
        terminateConnection();
      }
    }
    if (state != State.ESTABLISHED) {
      return true;
    }
    boolean hasData = false;
    for (int index = 0; index < lanes.length; index++) {
      hasData |= writeLane(index);
    }
    if (isBlocked && isWritable()) {
      isBlocked = false;
      owner.onWritable(this);
    }
    return hasData;
  }

  /** Returns false if the lane had nothing to write. */
  private boolean writeLane(int index) {
    if (channel == null || lanes[index].getQueuedBytes() == 0) {
      return false;
    }
    // Streams are numbered in the order of their creation.
    for (; streamCount <= index; streamCount++) {
      QuicStreamChannel stream = channel.createStream(QuicStreamType.UNIDIRECTIONAL, null).getNow();
      if (stream == null) {
        failConnection("the peer allows no stream " + streamCount);
        return true;
      }
      stream.updatePriority(new QuicStreamPriority(streamCount, false));
      lanes[streamCount].setStream(stream);
    }
    lanes[index].writeFrames();
    return true;
  }

  private void terminateConnection() {
    if (channel != null) {
      // Never an application close: with a handshake probe due, quiche then emits packets forever.
      channel.close();
    }
    state = State.TERMINATED;
    for (LaneWriter lane : lanes) {
      lane.clear();
    }
    owner.onTerminated(this, isKnownToListener);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = (QuicChannel) context.channel();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    MemberId verifiedPeer = owner.getVerifiedPeer((QuicChannel) context.channel());
    if (state != State.CONNECTING
        || verifiedPeer == null
        || (peer != null && !peer.equals(verifiedPeer))) {
      // Frames that were queued for the expected peer must not reach another.
      lanes[Lane.CONTROL.ordinal()].clear();
      failConnection("the peer authenticated as " + verifiedPeer);
      return;
    }
    peer = verifiedPeer;
    state = State.ESTABLISHED;
    isKnownToListener = true;
    cancelTimer();
    path.markEstablished();
    minRoundTripMillis = getRoundTripMillis();
    requestFlush();
    owner.onEstablished(this);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    QuicStreamChannel stream = (QuicStreamChannel) message;
    // QUIC's own limit counts only open streams.
    if (readers.size() == lanes.length) {
      failConnection("the peer opened more than " + lanes.length + " streams");
      return;
    }
    LaneReader reader = new LaneReader(stream, this::onFrameBytes);
    readers.add(reader);
    stream.pipeline().addLast(reader);
    context.fireChannelRead(stream); // The pipeline's tail registers the stream.
    requestFlush();
  }

  /** After a new stream, Netty looks at the other streams only now. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    requestFlush();
  }

  private void onFrameBytes(ByteBuffer frame) {
    if (state == State.ESTABLISHED) {
      owner.onFrameBytes(this, frame);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof QuicConnectionCloseEvent) {
      // Frames that arrived with the close are still to be read in this turn.
      context.executor().execute(() -> failConnection("closed by the peer"));
    }
  }

  @Override
  public void channelUnregistered(ChannelHandlerContext context) {
    failConnection("the QUIC connection closed");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    failConnection(cause);
  }
}
