package io.balticrelay.protocol.names;

import io.balticrelay.protocol.identity.NameCertificate;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.NamesSchema;
import java.util.List;

/** A part of the answer to a {@link NameRequest}, which omits the names that the sender lacks. */
public record NameResponse(long requestId, List<NameCertificate> certificates, boolean isLast)
    implements Frame {
  /** The id with which an author sends its own name, on the lane of its first message. */
  static final long PUSH_ID = 0;

  /** The receiver verifies one frame without a pause. */
  static final int MAX_CERTIFICATE_COUNT = 32;

  public static NameResponse readFrom(WireReader reader) {
    NamesSchema.NameResponse fields = reader.readProto(NamesSchema.NameResponse.parser());
    return new NameResponse(
        fields.getRequestId(),
        WireReader.decodePacked(
            fields.getCertificates(), MAX_CERTIFICATE_COUNT, NameCertificate::readFrom),
        fields.getIsLast());
  }

  @Override
  public int getType() {
    return FrameTypes.NAME_RESPONSE;
  }

  @Override
  public Lane getLane() {
    return requestId == PUSH_ID ? Lane.LIVE : Lane.BULK;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeProto(
        NamesSchema.NameResponse.newBuilder()
            .setRequestId(requestId)
            .setCertificates(WireWriter.encodePacked(certificates, NameCertificate::writeTo))
            .setIsLast(isLast)
            .build());
  }
}
