package io.balticrelay.testbed.simulator.network;

/** A packet that opens or closes a connection. */
final class HandshakePacket extends Packet {
  enum Type {
    /** From the acceptor of a link: opens its NAT, and prompts the dialer's Initial. */
    PUNCH(40),
    INITIAL(1228),
    /** The acceptor's first flight, with its certificate. */
    REPLY(1400),
    /** The dialer's certificate and Finished message. */
    FINISH(700),
    CLOSE(70);

    private final int ipBytes;

    Type(int ipBytes) {
      this.ipBytes = ipBytes;
    }
  }

  final Type type;

  /** The sending end. The receiver reads only its final fields. */
  final SimulatedConnection sender;

  HandshakePacket(Type type, SimulatedConnection sender) {
    super(sender.id, sender.transport.host, type.ipBytes);
    this.type = type;
    this.sender = sender;
  }

  @Override
  void deliverPacket(SimulatedTransport transport) {
    transport.onHandshakePacket(this);
  }
}
