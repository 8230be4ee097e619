package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.AttachmentSchema;
import org.jspecify.annotations.Nullable;

/** The retention policy of an attachment's channel, or without {@code policy} a request for it. */
public record PolicyFrame(AttachmentId id, @Nullable Statement policy) implements AttachmentFrame {
  public static PolicyFrame readFrom(AttachmentId id, WireReader reader) {
    reader.readProto(AttachmentSchema.Policy.parser());
    return new PolicyFrame(id, reader.readOptional(Statement::readFrom));
  }

  @Override
  public int getType() {
    return FrameTypes.ATTACHMENT_POLICY;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeProto(AttachmentSchema.Policy.getDefaultInstance());
    writer.writeOptional(policy, Statement::writeTo);
  }
}
