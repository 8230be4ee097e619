package io.balticrelay.testbed.simulator.network;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.Transport;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.testbed.simulator.engine.VirtualProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** A host with one process, which records what its transport reports. */
final class TestPeer implements Transport.Listener, TrafficTap {
  record TestFrame(Lane lane, int index, int size) implements Frame {
    @Override
    public int getType() {
      return 0;
    }

    @Override
    public Lane getLane() {
      return lane;
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeBytes(new byte[size]);
    }
  }

  final Host host;
  final VirtualProcess process;
  final SimulatedTransport transport;
  final List<Connection> connections = new ArrayList<>();
  final List<Connection> closedConnections = new ArrayList<>();
  final List<TestFrame> frames = new ArrayList<>();
  long lastEventMillis;

  TestPeer(Host host) {
    this.host = host;
    process = new VirtualProcess(host.loop, 0);
    transport = new SimulatedTransport(host, process, new MemberId(host.index), this);
    transport.setListener(this);
  }

  @Override
  public void onConnected(Connection connection) {
    connections.add(connection);
    lastEventMillis = process.getTimeMillis();
  }

  @Override
  public void onFrame(Connection connection, Frame frame) {
    frames.add((TestFrame) frame);
    lastEventMillis = process.getTimeMillis();
  }

  @Override
  public void onClosed(Connection connection) {
    closedConnections.add(connection);
  }

  @Override
  public Frame onSend(MemberId peer, Frame frame, int encodedBytes) {
    return frame;
  }

  @Override
  public void onReceive(MemberId peer, Frame frame, VirtualProcess receiver, Runnable delivery) {
    delivery.run();
  }

  @Override
  public void onConnectionEvent(MemberId peer, Supplier<String> description) {}
}
