package io.balticrelay.protocol.discovery;

import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.signaling.Offer;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.DiscoverySchema;
import java.util.List;

/**
 * HyParView's JOIN, sent to a contact over a signaling connection.
 *
 * @param refusalCount how many refusals the sender has had since its last accepted join
 * @param offers the contact selects their targets, which saves the sender a round trip
 * @param linksPerChannel how many of those targets should carry each of the sender's channels
 */
public record Join(Purpose purpose, int refusalCount, List<Offer> offers, int linksPerChannel)
    implements ControlFrame {
  static final int MAX_OFFER_COUNT = 3;

  /** Why a member connects to a contact. */
  public enum Purpose {
    /** It needs links, or a relay for one. */
    ENTER,
    /** It is a laptop that stays connected for a while, so that the contact can broker it. */
    STANDBY,
    /** It looks for other components, or for members of its channels on the LAN. */
    PROBE
  }

  public static Join readFrom(WireReader reader) {
    DiscoverySchema.Join proto = reader.readProto(DiscoverySchema.Join.parser());
    return new Join(
        WireReader.decodeEnum(proto.getPurposeValue(), Purpose.values()),
        WireReader.requireCount("refusal_count", proto.getRefusalCount(), Offer.MAX_REFUSAL_COUNT),
        WireReader.decodeRepeated(
            "offers", proto.getOffersList(), MAX_OFFER_COUNT, Offer::fromProto),
        WireReader.requireCount("links_per_channel", proto.getLinksPerChannel(), MAX_OFFER_COUNT));
  }

  @Override
  public int getType() {
    return FrameTypes.JOIN;
  }

  @Override
  public void writeTo(WireWriter writer) {
    DiscoverySchema.Join.Builder builder =
        DiscoverySchema.Join.newBuilder()
            .setPurposeValue(WireWriter.encodeEnum(purpose))
            .setRefusalCount(refusalCount)
            .setLinksPerChannel(linksPerChannel);
    offers.forEach(offer -> builder.addOffers(offer.toProto()));
    writer.writeProto(builder.build());
  }
}
