package io.balticrelay.protocol.link;

import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.OverlaySchema;

/**
 * The first frame on every connection, repeated when the sender's descriptor changes.
 *
 * @param incarnation drawn at random by each process
 * @param isRetiring whether the sender is about to be erased
 */
public record Hello(PeerDescriptor descriptor, long incarnation, boolean isRetiring)
    implements ControlFrame {
  public Hello(PeerDescriptor descriptor, long incarnation) {
    this(descriptor, incarnation, false);
  }

  public static Hello readFrom(WireReader reader) {
    OverlaySchema.Hello fields = reader.readProto(OverlaySchema.Hello.parser());
    return new Hello(
        PeerDescriptor.fromProto(fields.getSender()),
        fields.getIncarnation(),
        fields.getIsRetiring());
  }

  @Override
  public int getType() {
    return FrameTypes.HELLO;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeProto(
        OverlaySchema.Hello.newBuilder()
            .setSender(descriptor.toProto())
            .setIncarnation(incarnation)
            .setIsRetiring(isRetiring)
            .build());
  }
}
