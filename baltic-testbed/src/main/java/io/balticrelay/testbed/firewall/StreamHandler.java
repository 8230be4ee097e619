package io.balticrelay.testbed.firewall;

import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.LinkQueue;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.net.NoRouteToHostException;
import java.net.SocketAddress;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes one TCP connection over the access link. What the link would drop is delayed instead, as a
 * retransmission delays it, and a blocked connection stalls. The dialer's first byte tells the
 * other firewall which of its addresses was dialed.
 */
@SuppressWarnings({"FutureReturnValueIgnored", "NullAway.Init"}) // handlerAdded initializes.
final class StreamHandler extends ChannelDuplexHandler {
  private static final int REAL_ADDRESS = 0;
  private static final int VIRTUAL_ADDRESS = 1;
  private static final int LAN_ADDRESS = 2;
  private static final int UNKNOWN_ADDRESS = -1;

  private static final int HEADER_BYTES = 52;
  private static final int MAX_SEGMENT_BYTES = 1_448;
  private static final int MAX_WAITING_BYTES = 64 * 1024;
  private static final long RETRY_MICROS = 5_000;

  /** A lost segment takes one more round trip, which crosses two access links twice. */
  private static final int RETRANSMISSION_DELAY_COUNT = 4;

  private record Segment(ByteBuf bytes, long dueMicros) {}

  private record Dial(InetSocketAddress realAddress, SocketAddress local, ChannelPromise promise) {}

  private final Firewall firewall;
  private final int rebindCount;
  private ChannelHandlerContext context;
  private Direction outbound;
  private Direction inbound;
  private int addressKind = UNKNOWN_ADDRESS;
  private boolean isAdmitted;

  /** A dial whose SYN cannot arrive yet. */
  private @Nullable Dial pendingDial;

  StreamHandler(Firewall firewall) {
    this.firewall = firewall;
    rebindCount = firewall.rebindCount.get();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
    outbound =
        new Direction(
            firewall.uplink, firewall.sentBytes, context::writeAndFlush, this::setWritable);
    inbound =
        new Direction(
            firewall.downlink,
            firewall.receivedBytes,
            bytes -> context.fireChannelRead(bytes).fireChannelReadComplete(),
            context.channel().config()::setAutoRead);
    firewall.streams.add(this);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    firewall.streams.remove(this);
    if (pendingDial != null) {
      pendingDial.promise().tryFailure(new ClosedChannelException());
      pendingDial = null;
    }
    outbound.clear();
    inbound.clear();
  }

  @Override
  public void connect(
      ChannelHandlerContext context,
      SocketAddress remote,
      SocketAddress local,
      ChannelPromise promise) {
    InetSocketAddress address = (InetSocketAddress) remote;
    InetSocketAddress realAddress = firewall.findRealAddress(address);
    if (realAddress == null) {
      promise.tryFailure(new NoRouteToHostException(address + " is outside the fleet"));
      return;
    }
    int externalKind = VirtualAddresses.isVirtual(address) ? VIRTUAL_ADDRESS : REAL_ADDRESS;
    addressKind = firewall.isOnLan(address) ? LAN_ADDRESS : externalKind;
    isAdmitted = true;
    outbound.addBytes(context.alloc().buffer(1).writeByte(addressKind));
    pendingDial = new Dial(realAddress, local, promise);
    continueDial();
  }

  private void continueDial() {
    Dial dial = pendingDial;
    if (dial != null
        && firewall.isReachable(dial.realAddress())
        && !firewall.isVanished(dial.realAddress())) {
      pendingDial = null;
      context.connect(dial.realAddress(), dial.local(), dial.promise());
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    outbound.moveBytes();
    context.fireChannelActive();
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    promise.trySuccess();
    outbound.addBytes((ByteBuf) message);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    if (addressKind == UNKNOWN_ADDRESS) {
      addressKind = bytes.readUnsignedByte();
      isAdmitted =
          switch (addressKind) {
            case REAL_ADDRESS -> firewall.isAtRealAddress();
            case VIRTUAL_ADDRESS -> firewall.behavior == NatBehavior.PUBLIC;
            default -> addressKind == LAN_ADDRESS;
          };
    }
    inbound.addBytes(bytes);
  }

  /** Continues the dial or the waiting bytes if the path has opened. Any thread may call this. */
  void resumeTransfer() {
    context
        .executor()
        .execute(
            () -> {
              continueDial();
              outbound.moveBytes();
              inbound.moveBytes();
            });
  }

  private void setWritable(boolean isWritable) {
    ChannelOutboundBuffer buffer = context.channel().unsafe().outboundBuffer();
    if (buffer != null) {
      buffer.setUserDefinedWritability(1, isWritable);
    }
  }

  private boolean isPathOpen() {
    return isAdmitted
        && context.channel().isActive()
        && !firewall.isSuspended
        && (addressKind == LAN_ADDRESS || rebindCount == firewall.rebindCount.get())
        && firewall.isReachable((InetSocketAddress) context.channel().remoteAddress());
  }

  /**
   * The bytes of one direction: first those that wait for the link's queue, then those in transit.
   */
  private final class Direction {
    private final LinkQueue queue;
    private final AtomicLong byteCounter;
    private final Consumer<ByteBuf> receiver;
    private final Consumer<Boolean> onSpaceChanged;
    private final Deque<ByteBuf> waiting = new ArrayDeque<>();
    private final Deque<Segment> segments = new ArrayDeque<>();
    private int waitingBytes;
    private @Nullable Future<?> timer;

    Direction(
        LinkQueue queue,
        AtomicLong byteCounter,
        Consumer<ByteBuf> receiver,
        Consumer<Boolean> onSpaceChanged) {
      this.queue = queue;
      this.byteCounter = byteCounter;
      this.receiver = receiver;
      this.onSpaceChanged = onSpaceChanged;
    }

    void addBytes(ByteBuf bytes) {
      waiting.add(bytes);
      waitingBytes += bytes.readableBytes();
      moveBytes();
    }

    void moveBytes() {
      long nowMicros = System.nanoTime() / 1000;
      boolean isOpen = isPathOpen();
      while (isOpen && !waiting.isEmpty() && enqueueSegment(waiting.getFirst(), nowMicros)) {
        if (!waiting.getFirst().isReadable()) {
          waiting.removeFirst().release();
        }
      }
      onSpaceChanged.accept(waitingBytes < MAX_WAITING_BYTES);
      long delayMicros =
          segments.isEmpty() ? Long.MAX_VALUE : segments.getFirst().dueMicros() - nowMicros;
      if (isOpen && !waiting.isEmpty()) {
        delayMicros = Math.min(delayMicros, RETRY_MICROS);
      }
      cancelTimer();
      if (delayMicros != Long.MAX_VALUE) {
        timer =
            context.executor().schedule(this::releaseSegments, delayMicros, TimeUnit.MICROSECONDS);
      }
    }

    void clear() {
      cancelTimer();
      waiting.forEach(ByteBuf::release);
      waiting.clear();
      segments.forEach(segment -> segment.bytes().release());
      segments.clear();
    }

    /** Returns false if the link's queue is full. */
    private boolean enqueueSegment(ByteBuf bytes, long nowMicros) {
      int byteCount = Math.min(MAX_SEGMENT_BYTES, bytes.readableBytes());
      long dueMicros = nowMicros;
      if (addressKind != LAN_ADDRESS && byteCount > 0) {
        AccessLink link = firewall.applyLink();
        dueMicros = queue.enqueuePacket(nowMicros, HEADER_BYTES + byteCount);
        if (dueMicros == LinkQueue.DROPPED) {
          return false;
        }
        byteCounter.addAndGet(HEADER_BYTES + byteCount);
        dueMicros +=
            Math.round(link.delayMillis() * 1e3)
                * (firewall.drawLoss() ? 1 + RETRANSMISSION_DELAY_COUNT : 1);
      }
      waitingBytes -= byteCount;
      segments.add(new Segment(bytes.readRetainedSlice(byteCount), dueMicros));
      return true;
    }

    private void releaseSegments() {
      timer = null;
      while (!segments.isEmpty() && segments.getFirst().dueMicros() <= System.nanoTime() / 1000) {
        receiver.accept(segments.removeFirst().bytes());
      }
      moveBytes();
    }

    private void cancelTimer() {
      if (timer != null) {
        timer.cancel(false);
        timer = null;
      }
    }
  }
}
