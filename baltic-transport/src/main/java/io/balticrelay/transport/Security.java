package io.balticrelay.transport;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.transport.packet.DataPacket;
import io.balticrelay.transport.packet.Packet;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import org.jspecify.annotations.Nullable;

/** The cryptography of {@link PacedTransport}. The simulator substitutes one that costs nothing. */
public interface Security {
  /** One end of a mutually authenticated key exchange in three flights. */
  interface KeyExchange {
    /**
     * Consumes the peer's next flight, which is empty at the dialer's start.
     *
     * @return this end's next flight, which is empty after the third
     * @throws GeneralSecurityException if the flight is invalid or the peer is not trusted
     */
    byte[] processFlight(byte[] flight) throws GeneralSecurityException;

    /** Returns the result, after the peer's last flight. */
    Session createSession() throws GeneralSecurityException;

    /** Releases the resources of the exchange. Its session stays valid. */
    default void close() {}
  }

  /** The packet protection of one connection. */
  interface Session {
    MemberId getPeer();

    /** Returns the packet to transmit, which is valid until any session seals another. */
    Packet sealPacket(DataPacket packet);

    /**
     * Returns the plaintext, which is valid until any session opens another packet, or null if the
     * peer did not seal {@code packet}.
     *
     * @throws MalformedDataException if the peer sealed an invalid plaintext
     */
    @Nullable DataPacket openPacket(Packet packet, long expectedNumber);
  }

  KeyExchange startKeyExchange(long localId);

  /** Returns a function of the arguments that only the members of the deployment can compute. */
  long computeFlightTag(long receiverId, int fragmentIndex, byte[] fragment);

  /** Returns 64 bits that no other device can predict. */
  long generateRandomLong();

  /** Returns a function of the arguments that no other device can compute. */
  long computeCookie(InetSocketAddress address, long value);
}
