package io.balticrelay.testbed.simulator.network;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.transport.Security;
import io.balticrelay.transport.packet.ConnectionIds;
import io.balticrelay.transport.packet.DataPacket;
import io.balticrelay.transport.packet.Packet;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Flights of the real sizes that contain only a member id, and no encryption. */
record PlaintextSecurity(MemberId member, SplittableRandom random) implements Security {
  private static final int HELLO_BYTES = 240;
  private static final int REPLY_BYTES = 670;
  private static final int FINISH_BYTES = 505;

  @Override
  public KeyExchange startKeyExchange(long localId) {
    return new KeyExchange() {
      private byte[] lastFlight = new byte[0];

      @Override
      public byte[] processFlight(byte[] flight) {
        lastFlight = flight;
        return Arrays.copyOf(
            WireWriter.encodeValue(member::writeTo),
            ConnectionIds.isAcceptor(localId)
                ? REPLY_BYTES
                : flight.length == 0 ? HELLO_BYTES : FINISH_BYTES);
      }

      @Override
      public Session createSession() {
        return new PlaintextSession(new MemberId(ByteBuffer.wrap(lastFlight).getLong()));
      }
    };
  }

  @Override
  public long computeFlightTag(long receiverId, int fragmentIndex, byte[] fragment) {
    return 0;
  }

  @Override
  public long generateRandomLong() {
    return random.nextLong();
  }

  @Override
  public long computeCookie(InetSocketAddress address, long value) {
    return ~value ^ address.getPort();
  }

  private record PlaintextSession(MemberId peer) implements Session {
    @Override
    public MemberId getPeer() {
      return peer;
    }

    @Override
    public Packet sealPacket(DataPacket packet) {
      return packet;
    }

    @Override
    public DataPacket openPacket(Packet packet, long expectedNumber) {
      return (DataPacket) packet;
    }
  }
}
