package io.balticrelay.testbed.simulator.network;

import io.balticrelay.testbed.simulator.engine.VirtualProcess;
import io.balticrelay.testbed.workload.Micros;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One end of a TCP connection, as a reliable stream of messages. It fills its segments, and has
 * selective acknowledgements and the congestion window of CUBIC (RFC 9438). Like a kernel, it keeps
 * working while its process is paused, and resets the connection when that process dies.
 */
public final class SimulatedTcpStream {
  private static final int HEADER_BYTES = 52;
  private static final int MAX_SEGMENT_BYTES = 1_448;
  private static final int INITIAL_WINDOW_SEGMENTS = 10;
  private static final int MIN_WINDOW_SEGMENTS = 2;
  private static final int MAX_WINDOW_SEGMENTS = 2_048;
  private static final double LOSS_WINDOW_FACTOR = 0.7;
  private static final double CUBIC_SEGMENTS_PER_CUBIC_SECOND = 0.4;
  private static final double RENO_SEGMENTS_PER_ROUND_TRIP =
      3 * (1 - LOSS_WINDOW_FACTOR) / (1 + LOSS_WINDOW_FACTOR);
  private static final long INITIAL_TIMEOUT_MICROS = Micros.SECOND;
  private static final long TIMEOUT_MARGIN_MICROS = 200_000;
  private static final int MAX_TIMEOUT_COUNT = 8;

  /** Receives a stream's events while its process runs. */
  public interface Listener {
    void onConnected(SimulatedTcpStream stream);

    void onMessage(SimulatedTcpStream stream, Object message);

    /** Reports that {@link #getQueuedBytes} has fallen to 0. */
    void onWritable(SimulatedTcpStream stream);

    /** Reports a refusal, a timeout or the peer's close, but not the own {@link #close}. */
    void onClosed(SimulatedTcpStream stream);
  }

  /** A listening port. */
  record Acceptor(VirtualProcess process, Listener listener) {}

  private enum Control {
    SYN,
    FIN
  }

  /** A message that ends before the byte at {@code endOffset} of the stream. */
  private record QueuedMessage(Object content, long endOffset) {}

  /** The payload of a segment, with the messages that end in it. */
  private record Chunk(long sequence, List<Object> contents, int byteCount) {}

  private record Transmission(long number, long timeMicros, Chunk chunk) {}

  private final Host host;
  private final VirtualProcess process;
  private final Listener listener;
  private final InetSocketAddress remoteAddress;
  private final @Nullable Host remoteHost;
  private final int rebindCount;
  private final Queue<QueuedMessage> unsentMessages = new ArrayDeque<>();
  private final Queue<Chunk> lostChunks =
      new PriorityQueue<>(Comparator.comparingLong(Chunk::sequence));
  private final Deque<Transmission> transmissions = new ArrayDeque<>();
  private final Map<Long, Chunk> earlyChunks = new HashMap<>();
  private @Nullable SimulatedTcpStream peer;

  /** The stream that this one's SYN has created. Only the remote host's thread uses the field. */
  private @Nullable SimulatedTcpStream acceptedStream;

  private long nextSequence;
  private long expectedSequence;
  private long sentOffset;
  private long endOffset;
  private long lastReceivedNumber;

  /** Bit n tells whether transmission {@code lastReceivedNumber - n} has arrived. */
  private long receivedMask;

  private long transmissionCount;
  private long recoveryEndNumber;
  private long queuedBytes;
  private double windowSegments = INITIAL_WINDOW_SEGMENTS;
  private double slowStartThreshold = MAX_WINDOW_SEGMENTS;
  private double lossWindowSegments;
  private long lossMicros;
  private long timeoutMicros = INITIAL_TIMEOUT_MICROS;
  private long lastProgressMicros;
  private long timerMicros = Micros.NEVER;
  private int timeoutCount;
  private boolean isClosedLocally;
  private boolean isTerminated;

  private SimulatedTcpStream(
      Host host, Acceptor owner, InetSocketAddress remoteAddress, @Nullable Host remoteHost) {
    this.host = host;
    this.process = owner.process();
    this.listener = owner.listener();
    this.remoteAddress = remoteAddress;
    this.remoteHost = remoteHost;
    rebindCount = host.gateway.rebindCount;
  }

  static SimulatedTcpStream connectStream(
      Host host, InetSocketAddress address, VirtualProcess process, Listener listener) {
    SimulatedTcpStream stream =
        new SimulatedTcpStream(
            host, new Acceptor(process, listener), address, host.findRoute(address.getAddress()));
    stream.sendSyn();
    return stream;
  }

  public InetSocketAddress getRemoteAddress() {
    return remoteAddress;
  }

  /** Queues {@code message}, which the network treats as {@code byteCount} opaque bytes. */
  public void sendMessage(Object message, int byteCount) {
    if (isClosedLocally || isTerminated) {
      return;
    }
    queuedBytes += byteCount;
    endOffset += byteCount;
    unsentMessages.add(new QueuedMessage(message, endOffset));
    transmitChunks();
  }

  /** Returns the bytes that wait for the congestion window. */
  public long getQueuedBytes() {
    return queuedBytes;
  }

  /** Ends the connection after the queued messages. */
  public void close() {
    sendMessage(Control.FIN, 0);
    isClosedLocally = true;
    if (peer == null) {
      terminateStream();
    }
  }

  /** Ends the connection at once, and tells the peer. */
  void resetStream() {
    if (peer != null) {
      sendSegment(0, peer::terminateStream);
    }
    terminateStream();
  }

  private void sendSyn() {
    host.streams.add(this);
    sendMessage(Control.SYN, 0);
  }

  private void transmitChunks() {
    long nowMicros = host.loop.getTimeMicros();
    if (transmissions.isEmpty()) {
      lastProgressMicros = nowMicros;
    }
    while (hasUnsentData() && transmissions.size() + 1 <= windowSegments) {
      Transmission transmission = new Transmission(transmissionCount++, nowMicros, takeChunk());
      queuedBytes -= transmission.chunk().byteCount();
      transmissions.add(transmission);
      SimulatedTcpStream target = peer;
      sendSegment(
          transmission.chunk().byteCount(),
          target == null ? () -> acceptSyn(transmission) : () -> target.onData(this, transmission));
    }
    long deadlineMicros = lastProgressMicros + (timeoutMicros << timeoutCount);
    if (!transmissions.isEmpty() && deadlineMicros < timerMicros) {
      timerMicros = deadlineMicros;
      host.loop.schedule(deadlineMicros, () -> onTimer(deadlineMicros));
    }
  }

  /** Before the peer has answered, only the SYN counts. */
  private boolean hasUnsentData() {
    return !lostChunks.isEmpty()
        || (!unsentMessages.isEmpty() && (peer != null || nextSequence == 0));
  }

  private Chunk takeChunk() {
    if (!lostChunks.isEmpty()) {
      return lostChunks.remove();
    }
    int byteCount = (int) Math.min(MAX_SEGMENT_BYTES, endOffset - sentOffset);
    sentOffset += byteCount;
    List<Object> contents = new ArrayList<>(1);
    while (!unsentMessages.isEmpty() && unsentMessages.element().endOffset() <= sentOffset) {
      contents.add(unsentMessages.remove().content());
    }
    return new Chunk(nextSequence++, contents, byteCount);
  }

  /** Runs on the remote host. A port without a listener answers with a reset. */
  private void acceptSyn(Transmission syn) {
    if (acceptedStream == null) {
      Host server = Objects.requireNonNull(remoteHost);
      boolean isOnLan = server.gateway == host.gateway;
      if (!isOnLan && server.gateway.nat != null) {
        return;
      }
      Acceptor acceptor =
          server.acceptors.get(
              remoteAddress.getPort() - (isOnLan ? 0 : server.gateway.rebindCount));
      if (acceptor == null) {
        sendSegment(server, host, 0, this::terminateStream);
        return;
      }
      InetSocketAddress clientAddress =
          new InetSocketAddress(
              isOnLan ? host.getInterfaceAddress() : host.externalAddress,
              server.drawEphemeralPort());
      acceptedStream = new SimulatedTcpStream(server, acceptor, clientAddress, host);
      acceptedStream.peer = this;
      acceptedStream.sendSyn();
    }
    acceptedStream.onData(this, syn);
  }

  private void onData(SimulatedTcpStream sender, Transmission transmission) {
    if (rebindCount != host.gateway.rebindCount) {
      return;
    }
    peer = sender;
    if (isTerminated) {
      resetStream();
      return;
    }
    long distance = transmission.number() - lastReceivedNumber;
    long mask = (distance >= 0 && distance < Long.SIZE ? receivedMask << distance : 0) | 1;
    lastReceivedNumber = transmission.number();
    receivedMask = mask;
    sendSegment(0, () -> sender.onAcknowledged(transmission, mask));
    if (transmission.chunk().sequence() >= expectedSequence) {
      earlyChunks.put(transmission.chunk().sequence(), transmission.chunk());
    }
    for (Chunk chunk; (chunk = earlyChunks.remove(expectedSequence)) != null; expectedSequence++) {
      chunk.contents().forEach(this::deliverContent);
    }
  }

  private void deliverContent(Object content) {
    if (content == Control.SYN) {
      notifyListener(() -> listener.onConnected(this));
      transmitQueuedChunks();
    } else if (content == Control.FIN) {
      resetStream();
    } else {
      notifyListener(() -> listener.onMessage(this, content));
    }
  }

  /**
   * The network keeps the order of packets, so each earlier transmission is lost unless it is in
   * {@code mask}, the peer's {@link #receivedMask}.
   */
  private void onAcknowledged(Transmission acknowledged, long mask) {
    lastProgressMicros = host.loop.getTimeMicros();
    timeoutMicros = TIMEOUT_MARGIN_MICROS + 2 * (lastProgressMicros - acknowledged.timeMicros());
    timeoutCount = 0;
    while (!transmissions.isEmpty() && transmissions.getFirst().number() <= acknowledged.number()) {
      Transmission first = transmissions.removeFirst();
      long distance = acknowledged.number() - first.number();
      if (distance >= Long.SIZE || (mask >>> distance & 1) == 0) {
        requeueChunk(first);
      } else if (hasUnsentData() && windowSegments < MAX_WINDOW_SEGMENTS) {
        windowSegments += windowSegments < slowStartThreshold ? 1 : computeWindowIncrement();
      }
    }
    transmitQueuedChunks();
  }

  /** Returns the segments that one acknowledgement adds to the window after a loss. */
  private double computeWindowIncrement() {
    double seconds =
        (double) (lastProgressMicros - lossMicros) / Micros.SECOND
            - StrictMath.cbrt(
                (1 - LOSS_WINDOW_FACTOR) * lossWindowSegments / CUBIC_SEGMENTS_PER_CUBIC_SECOND);
    double target =
        lossWindowSegments + CUBIC_SEGMENTS_PER_CUBIC_SECOND * seconds * seconds * seconds;
    return Math.max(
            RENO_SEGMENTS_PER_ROUND_TRIP, Math.min(target - windowSegments, windowSegments / 2))
        / windowSegments;
  }

  private void transmitQueuedChunks() {
    boolean wasBlocked = queuedBytes > 0;
    transmitChunks();
    if (wasBlocked && queuedBytes == 0) {
      notifyListener(() -> listener.onWritable(this));
    }
  }

  private void onTimer(long deadlineMicros) {
    if (deadlineMicros != timerMicros) {
      return;
    }
    timerMicros = Micros.NEVER;
    if (!transmissions.isEmpty()
        && deadlineMicros >= lastProgressMicros + (timeoutMicros << timeoutCount)) {
      transmissions.forEach(this::requeueChunk);
      transmissions.clear();
      windowSegments = 1;
      if (++timeoutCount > MAX_TIMEOUT_COUNT) {
        terminateStream();
      }
    }
    transmitChunks();
  }

  private void requeueChunk(Transmission lost) {
    lostChunks.add(lost.chunk());
    queuedBytes += lost.chunk().byteCount();
    if (lost.number() >= recoveryEndNumber) {
      recoveryEndNumber = transmissionCount;
      lossWindowSegments = windowSegments;
      lossMicros = host.loop.getTimeMicros();
      slowStartThreshold = Math.max(MIN_WINDOW_SEGMENTS, LOSS_WINDOW_FACTOR * windowSegments);
      windowSegments = slowStartThreshold;
    }
  }

  private void terminateStream() {
    if (!isTerminated) {
      isTerminated = true;
      unsentMessages.clear();
      lostChunks.clear();
      transmissions.clear();
      queuedBytes = 0;
      host.streams.remove(this);
      notifyListener(() -> listener.onClosed(this));
    }
  }

  private void notifyListener(Runnable call) {
    process.schedule(
        0,
        () -> {
          if (!isClosedLocally) {
            call.run();
          }
        });
  }

  private void sendSegment(int payloadBytes, Runnable onArrival) {
    if (remoteHost != null && host.isReachable() && rebindCount == host.gateway.rebindCount) {
      sendSegment(host, remoteHost, payloadBytes, onArrival);
    }
  }

  private static void sendSegment(Host source, Host target, int payloadBytes, Runnable onArrival) {
    IpPacket packet =
        new IpPacket(source, target, HEADER_BYTES + payloadBytes, 1) {
          @Override
          Host translateDestination(Host addressee) {
            return addressee;
          }

          @Override
          void deliverPacket(Host receiver) {
            onArrival.run();
          }
        };
    if (source.gateway == target.gateway) {
      packet.sendOverLan();
    } else {
      packet.sendOverUplink();
    }
  }
}
