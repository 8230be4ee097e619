package io.balticrelay.protocol.handshake;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * The first half of a ticket, which is also HyParView's NEIGHBOR request.
 *
 * @param seniority how many refusals the offerer has had since its last success
 * @param timeoutMillis how long the offerer keeps the ticket valid
 */
public record Offer(
    long nonce,
    PeerDescriptor offerer,
    MemberId target,
    Purpose purpose,
    int seniority,
    int timeoutMillis,
    Endpoint endpoint)
    implements ControlFrame {
  public static final int TYPE = 2;
  static final int MAX_TIMEOUT_MILLIS = 12_000;
  static final int MAX_SENIORITY = 100;
  private static final int SENIOR_REFUSAL_COUNT = 2;

  /** What the connection is for. */
  public enum Purpose {
    /** One hop of a walk: the peer only brokers the next hop. */
    TRANSIT,
    /** A link that needs a free slot. */
    LOW_PRIORITY,
    /** A link for a member that has none, overall or in a channel. It may evict another. */
    HIGH_PRIORITY,
    /** A link that joins two islands. It may evict another, and is itself exempt for a while. */
    MERGE
  }

  public static Offer readFrom(WireReader reader) {
    return new Offer(
        reader.readLong(),
        PeerDescriptor.readFrom(reader),
        MemberId.readFrom(reader),
        reader.readEnum(Purpose.values()),
        reader.readCount(MAX_SENIORITY),
        reader.readCount(MAX_TIMEOUT_MILLIS),
        Endpoint.readFrom(reader));
  }

  @Override
  public int getType() {
    return TYPE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeLong(nonce);
    offerer.writeTo(writer);
    target.writeTo(writer);
    writer.writeEnum(purpose);
    writer.writeVarint(seniority);
    writer.writeVarint(timeoutMillis);
    endpoint.writeTo(writer);
  }

  /** Returns whether the offer may use the tokens that admission control holds in reserve. */
  boolean isPrivileged() {
    return purpose != Purpose.LOW_PRIORITY || seniority >= SENIOR_REFUSAL_COUNT;
  }

  Offer withObservedAddress(@Nullable InetSocketAddress observed) {
    return new Offer(
        nonce,
        offerer,
        target,
        purpose,
        seniority,
        timeoutMillis,
        endpoint.withFirstAddress(observed));
  }
}
