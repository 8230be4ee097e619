package io.balticrelay.protocol.discovery;

import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.signaling.Offer;
import io.balticrelay.protocol.signaling.ProtoFields;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.DiscoverySchema;

/**
 * HyParView's JOIN, sent to a contact over a signaling connection.
 *
 * @param refusalCount how many refusals the sender has had since its last accepted join
 */
public record Join(Purpose purpose, int refusalCount) implements ControlFrame {
  static final int TYPE = 19;

  /** Why a member connects to a contact. */
  public enum Purpose {
    /** It needs links, or a relay for one. */
    ENTER,
    /** It is a laptop that stays connected for a while, so that the contact can broker it. */
    STANDBY,
    /** It looks for other components, or for members of its channels on the LAN. */
    PROBE
  }

  static Join readFrom(WireReader reader) {
    DiscoverySchema.Join proto = reader.readProto(DiscoverySchema.Join.parser());
    return new Join(
        ProtoFields.decodeEnum(Purpose.values(), proto.getPurposeValue()),
        WireReader.requireCount("refusal_count", proto.getRefusalCount(), Offer.MAX_REFUSAL_COUNT));
  }

  @Override
  public int getType() {
    return TYPE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeProto(
        DiscoverySchema.Join.newBuilder()
            .setPurposeValue(ProtoFields.encodeEnum(purpose))
            .setRefusalCount(refusalCount)
            .build());
  }
}
