package io.balticrelay.transport;

import io.balticrelay.protocol.link.RateLimiter;
import io.balticrelay.protocol.port.MappingState;
import io.balticrelay.protocol.port.UplinkStatus;
import io.balticrelay.transport.packet.BindingPacket;
import io.balticrelay.transport.packet.ConnectionIds;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether this device's NAT creates a mapping for a new socket, and whether it still has that
 * mapping after some time (RFC 5780, section 4.6). Also answers the requests of others.
 *
 * <p>Silence proves nothing. A mapping counts as absent only if the server has answered the main
 * socket several times while none of its responses has reached the new socket.
 */
final class MappingTester {
  private static final long ROUND_MICROS = 250_000;
  private static final long KEEPALIVE_MICROS = 11_000_000;
  private static final int MAX_ROUND_COUNT = 16;
  private static final int REQUESTS_PER_ROUND = 4;

  /** At any loss rate, the main socket gets this many responses first in under 1 of 256 tests. */
  private static final int CONTROL_COUNT = 8;

  private static final int OVERLOAD_LOSS_PERCENT = 25;
  private static final int OVERLOAD_QUEUE_MILLIS = 1000;
  private static final long OVERLOAD_MEMORY_MICROS = 20_000_000;
  private static final long OVERLOAD_INTERVAL_MICROS = 4_000_000;
  private static final long RECOVERY_STEP_MICROS = 2_000_000;
  private static final int RECOVERY_STEP_COUNT = 8;

  /** Half of the joins that a contact admits, so that devices without links keep the rest. */
  private static final int DIALS_PER_SECOND = 50;

  private enum Step {
    /** The new socket sends its only packets, and learns its external port. */
    OPEN,
    /** The main socket directs responses to that port, which shows that the method works here. */
    VERIFY,
    /** The same, after the mapping has been idle. */
    EXPIRE
  }

  private final PacedTransport transport;
  private final Map<Long, Test> testsById = new HashMap<>();
  private final RateLimiter dialLimiter = new RateLimiter(DIALS_PER_SECOND, 2 * DIALS_PER_SECOND);
  private long overloadEndMicros;
  private long responseMicros;

  MappingTester(PacedTransport transport) {
    this.transport = transport;
  }

  /** With {@code idleMicros} 0, only tests that a mapping can be created. */
  void startTest(InetSocketAddress server, long idleMicros, Consumer<MappingState> listener) {
    Network.Socket socket = transport.network.openUdpSocket();
    if (socket == null) {
      transport.network.deferTask(() -> listener.accept(MappingState.UNKNOWN));
    } else {
      new Test(server, socket, idleMicros, listener).startStep(Step.OPEN);
    }
  }

  void abandonTests() {
    testsById.values().forEach(test -> test.socket.close());
    testsById.clear();
  }

  void onPacket(BindingPacket packet, Network.Socket socket, InetSocketAddress source) {
    if (ConnectionIds.isAcceptor(packet.receiverId())) {
      if (packet.hostHash() != BindingPacket.TEST_MARKER && !admitDial()) {
        return;
      }
      transport.sendPacket(
          new BindingPacket(
              ConnectionIds.toPeerId(packet.receiverId()),
              source.getPort(),
              Arrays.hashCode(source.getAddress().getAddress())),
          socket,
          packet.port() == 0 ? source : new InetSocketAddress(source.getAddress(), packet.port()));
      return;
    }
    Test test = testsById.get(packet.receiverId());
    if (test != null) {
      test.onResponse(packet, socket);
    }
  }

  /**
   * A response to a member that redials a silent contact draws its whole handshake. Those of all
   * members would overload a contact that has returned, and keep an overloaded one silent.
   */
  private boolean admitDial() {
    long nowMicros = transport.network.getTimeMicros();
    UplinkStatus uplink = transport.uplink.getStatus();
    if (uplink.lossPercent() >= OVERLOAD_LOSS_PERCENT / (nowMicros < overloadEndMicros ? 3 : 1)
        || uplink.queueMillis() >= OVERLOAD_QUEUE_MILLIS) {
      overloadEndMicros = nowMicros + OVERLOAD_MEMORY_MICROS;
    }
    if (nowMicros < responseMicros + computeResponseIntervalMicros(nowMicros)
        || !dialLimiter.tryAcquire(nowMicros / 1000, true)) {
      return false;
    }
    responseMicros = nowMicros;
    return true;
  }

  /** After an overload the rate doubles stepwise, since the full rate would cause the next one. */
  private long computeResponseIntervalMicros(long nowMicros) {
    long stepCount = Math.max(0, nowMicros - overloadEndMicros) / RECOVERY_STEP_MICROS;
    return overloadEndMicros == 0 || stepCount >= RECOVERY_STEP_COUNT
        ? 0
        : OVERLOAD_INTERVAL_MICROS >> stepCount;
  }

  private final class Test {
    private final InetSocketAddress server;
    private final Network.Socket socket;
    private final long idleMicros;
    private final Consumer<MappingState> listener;
    private Step step = Step.OPEN;
    private long id;
    private int externalPort;
    private @Nullable BindingPacket firstControl;
    private boolean isIdle;
    private int controlCount;

    Test(
        InetSocketAddress server,
        Network.Socket socket,
        long idleMicros,
        Consumer<MappingState> listener) {
      this.server = server;
      this.socket = socket;
      this.idleMicros = idleMicros;
      this.listener = listener;
    }

    /** Each step has its own id, so that a late response cannot answer the next. */
    void startStep(Step next) {
      testsById.remove(id);
      id = transport.createSignalingId();
      testsById.put(id, this);
      step = next;
      controlCount = 0;
      firstControl = null;
      long stepId = id;
      if (next == Step.EXPIRE) {
        waitIdle(stepId, idleMicros);
      } else {
        sendRound(stepId, 0);
      }
    }

    /** Keeps the main socket's mapping alive, so that its port shows a reset of the NAT. */
    private void waitIdle(long stepId, long remainingMicros) {
      isIdle = remainingMicros > 0;
      if (!isIdle) {
        sendRound(stepId, 0);
      } else if (testsById.containsKey(stepId)) {
        sendRequest(transport.network.getMainSocket(), 0);
        transport.network.scheduleTask(
            Math.min(remainingMicros, KEEPALIVE_MICROS),
            () -> waitIdle(stepId, remainingMicros - KEEPALIVE_MICROS));
      }
    }

    private void sendRequest(Network.Socket source, int responsePort) {
      transport.sendPacket(
          new BindingPacket(ConnectionIds.toPeerId(id), responsePort, BindingPacket.TEST_MARKER),
          source,
          server);
    }

    private void sendRound(long stepId, int roundIndex) {
      if (!testsById.containsKey(stepId)) {
        return;
      } else if (roundIndex == MAX_ROUND_COUNT) {
        finishTest(MappingState.UNKNOWN);
        return;
      }
      Network.Socket main = transport.network.getMainSocket();
      // Most mappings can be created, and then one request suffices.
      boolean isFirstRequest = roundIndex == 0 && step != Step.EXPIRE;
      for (int index = 0; index < (isFirstRequest ? 1 : REQUESTS_PER_ROUND); index++) {
        sendRequest(step == Step.OPEN ? socket : main, externalPort);
        if (!isFirstRequest) {
          sendRequest(main, 0);
        }
      }
      transport.network.scheduleTask(ROUND_MICROS, () -> sendRound(stepId, roundIndex + 1));
    }

    void onResponse(BindingPacket response, Network.Socket receiver) {
      if (!receiver.equals(socket)) {
        firstControl = step == Step.EXPIRE && firstControl != null ? firstControl : response;
        if (!response.equals(firstControl)) {
          // A change of the external address removes every mapping, whatever its lifetime.
          finishTest(MappingState.UNKNOWN);
        } else if (!isIdle && ++controlCount == CONTROL_COUNT) {
          finishTest(step == Step.VERIFY ? MappingState.UNKNOWN : MappingState.ABSENT);
        }
      } else if (idleMicros == 0 || step == Step.EXPIRE) {
        finishTest(isIdle ? MappingState.UNKNOWN : MappingState.PRESENT);
      } else if (step == Step.OPEN) {
        externalPort = response.port();
        startStep(Step.VERIFY);
      } else {
        startStep(Step.EXPIRE);
      }
    }

    private void finishTest(MappingState state) {
      testsById.remove(id);
      socket.close();
      // A NAT that is full says nothing about the lifetime of its mappings.
      listener.accept(step == Step.OPEN && idleMicros > 0 ? MappingState.UNKNOWN : state);
    }
  }
}
