package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.CHANNEL;
import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.readMessages;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.membership.MembershipConfig;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.Transport;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node whose frames have an added field, and which sends an added frame type on every lane. */
class LaterReleaseTest {
  /** Field 1,000 with the varint 1. */
  private static final byte[] ADDED_FIELD = {(byte) 0xC0, 0x3E, 1};

  /** One type from the membership's range, and one from the data plane's. */
  private static final int[] ADDED_TYPES = {63, 255};

  @TempDir Path directory;

  private final IdentityHashMap<Object, Object> proxiesByConnection = new IdentityHashMap<>();
  private final Set<Lane> extendedLanes = ConcurrentHashMap.newKeySet();
  private final AtomicInteger closedLinkCount = new AtomicInteger();
  private final Set<Object> links = Collections.newSetFromMap(new IdentityHashMap<>());

  private record RawFrame(int type, Lane lane, Consumer<WireWriter> encoder) implements Frame {
    @Override
    public int getType() {
      return type;
    }

    @Override
    public Lane getLane() {
      return lane;
    }

    @Override
    public void writeTo(WireWriter writer) {
      encoder.accept(writer);
    }
  }

  @Test
  void peersIgnoreTheAdditionsAndStayLinked() throws IOException {
    try (TestDeployment deployment = new TestDeployment(directory)) {
      InetSocketAddress contact = deployment.startHolders();
      BalticNode later =
          deployment.startNode(
              deployment
                  .createBuilder("later")
                  .setReachability(MembershipConfig.Reachability.PUBLIC)
                  .addContact(contact)
                  .addChannel(CHANNEL)
                  .setTransportDecorator(this::decorateTransport));
      for (int index = 0; index < 20; index++) {
        awaitResult(later.postMessage(CHANNEL, new byte[60_000]).saved());
      }
      assertThat(closedLinkCount).hasValue(0);

      IntStream.range(0, 3).forEach(deployment::stopNode);
      BalticNode reader =
          deployment.startFollower("reader", awaitResult(later.getStatus()).addresses().get(0));

      assertThat(readMessages(reader.subscribe(CHANNEL, 0), 20)).hasSize(20);
      assertThat(extendedLanes).containsExactlyInAnyOrder(Lane.values());
    }
  }

  private Transport decorateTransport(Transport transport) {
    return createProxy(
        Transport.class,
        transport,
        (method, argument) ->
            argument instanceof Transport.Listener listener
                ? decorateListener(listener)
                : argument);
  }

  private Transport.Listener decorateListener(Transport.Listener listener) {
    return createProxy(
        Transport.Listener.class,
        listener,
        (method, argument) -> {
          if (method.equals("onClosed") && links.contains(argument)) {
            closedLinkCount.incrementAndGet();
          }
          return decorateIfConnection(argument);
        });
  }

  private Object decorateIfConnection(Object value) {
    return value instanceof Connection connection
        ? proxiesByConnection.computeIfAbsent(
            connection,
            unused ->
                createProxy(
                    Connection.class,
                    connection,
                    (method, argument) ->
                        argument instanceof Frame frame
                            ? extendFrame(connection, frame)
                            : argument))
        : value;
  }

  /** Sends the added types, and returns {@code frame} with the added field. */
  private Frame extendFrame(Connection connection, Frame frame) {
    // A new link gets more of them than its peer accepts control frames in a burst.
    int copyCount = frame.getLane() != Lane.CONTROL && links.add(connection) ? 2000 : 1;
    for (Lane lane : Lane.values()) {
      for (int index = 0; index < copyCount * ADDED_TYPES.length; index++) {
        connection.sendFrame(
            new RawFrame(
                ADDED_TYPES[index % ADDED_TYPES.length], lane, writer -> writer.writeByte(0)));
      }
    }
    extendedLanes.add(frame.getLane());
    byte[] bytes = WireWriter.encodeValue(frame::writeTo);
    WireReader reader = new WireReader(bytes);
    byte[] channel = reader.readBytes(frame instanceof ChannelFrame ? Long.BYTES : 0);
    byte[] fields = reader.readBytes(reader.readCount(Frame.MAX_BYTES));
    byte[] ranges = reader.readBytes(bytes.length - reader.getPosition());
    return new RawFrame(
        frame.getType(),
        frame.getLane(),
        writer -> {
          writer.writeBytes(channel);
          writer.writeVarint((long) fields.length + ADDED_FIELD.length);
          List.of(fields, ADDED_FIELD, ranges).forEach(writer::writeBytes);
        });
  }

  /**
   * Returns {@code target} with each argument replaced by {@code mapper}, which takes the method's
   * name too.
   */
  private <T> T createProxy(Class<T> type, T target, BiFunction<String, Object, Object> mapper) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              if (method.getName().equals("equals")) {
                return proxy == arguments[0];
              }
              Object[] mapped =
                  arguments == null
                      ? null
                      : Arrays.stream(arguments)
                          .map(argument -> mapper.apply(method.getName(), argument))
                          .toArray();
              return decorateIfConnection(method.invoke(target, mapped));
            }));
  }
}
