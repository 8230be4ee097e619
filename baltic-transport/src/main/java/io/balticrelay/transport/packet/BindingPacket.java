package io.balticrelay.transport.packet;

/**
 * A request to a contact, or its response, like STUN's Binding with RESPONSE-PORT (RFC 5780). It is
 * not authenticated. A response is as large as its request, and goes only to the request's host.
 *
 * @param receiverId a signaling id: the acceptor's in a request, and the dialer's in a response
 * @param port in a request, the port that gets the response, or 0 for the source port; in a
 *     response, the request's source port
 * @param hostHash in a response, the hash of the request's source host; in a request, 0 from a
 *     dial, and {@link #TEST_MARKER} from a test of a mapping
 */
public record BindingPacket(long receiverId, int port, int hostHash) implements Packet {
  public static final int TEST_MARKER = 1;

  static final int BYTES = 1 + Long.BYTES + Short.BYTES + Integer.BYTES;

  @Override
  public int getByteCount() {
    return BYTES;
  }
}
