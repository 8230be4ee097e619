package io.balticrelay.transport;

import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.EarlyHandshake;
import io.balticrelay.transport.packet.ConnectionIds;
import java.security.GeneralSecurityException;
import org.jspecify.annotations.Nullable;

/** A key exchange that has produced its first flight for a ticket, before its connection exists. */
final class TicketFlight implements EarlyHandshake {
  final Security.KeyExchange exchange;
  final long startMicros;
  private final byte[] flight;
  byte[] reply = new byte[0];
  @Nullable Candidate assumedPath;

  private TicketFlight(Security.KeyExchange exchange, byte[] flight, long startMicros) {
    this.exchange = exchange;
    this.flight = flight;
    this.startMicros = startMicros;
  }

  /** Implements {@link Transport#startHandshake}. */
  static @Nullable TicketFlight startExchange(
      Security security, long nonce, byte[] peerFlight, long nowMicros) {
    long dialerId = ConnectionIds.fromNonce(nonce);
    Security.KeyExchange exchange =
        security.startKeyExchange(
            peerFlight.length == 0 ? dialerId : ConnectionIds.toPeerId(dialerId));
    try {
      return new TicketFlight(exchange, exchange.processFlight(peerFlight), nowMicros);
    } catch (GeneralSecurityException e) {
      exchange.close();
      return null;
    }
  }

  @Override
  public byte[] getFlight() {
    return flight;
  }

  @Override
  public void acceptReply(byte[] flight, Candidate assumedPath) {
    reply = flight;
    this.assumedPath = assumedPath;
  }

  @Override
  public void close() {
    exchange.close();
  }
}
