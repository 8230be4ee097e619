package io.balticrelay.node.internal.privacy;

import com.google.protobuf.ByteString;
import io.balticrelay.node.internal.roster.KeyEpoch;
import io.balticrelay.node.internal.roster.KeyWrapper;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.List;

/** The key of an epoch, encrypted for one member. A statement holds a list of grants. */
public record KeyGrant(ByteString epochId, MemberId recipient, ByteString wrappedKey) {
  static final String KIND = StatementSet.GRANT_KIND;

  /** Grants for the key in the recipient's credential. They replace none of {@link #KIND}. */
  static final String CREDENTIAL_KIND = StatementSet.CREDENTIAL_GRANT_KIND;

  static final int MAX_COUNT_PER_STATEMENT = 128;

  public static boolean isForCredential(Statement statement) {
    return statement.kind().equals(CREDENTIAL_KIND);
  }

  /** Returns no grant if {@code statement} is malformed. */
  static List<KeyGrant> parseStatement(Statement statement) {
    try {
      return WireReader.decodeField(
          statement.body(), reader -> reader.readList(MAX_COUNT_PER_STATEMENT, KeyGrant::readFrom));
    } catch (MalformedDataException e) {
      return List.of();
    }
  }

  static ByteString encodeBody(List<KeyGrant> grants) {
    return WireWriter.encodeField(writer -> writer.writeList(grants, KeyGrant::writeTo));
  }

  private static KeyGrant readFrom(WireReader reader) {
    return new KeyGrant(
        ByteString.copyFrom(reader.readBytes(KeyEpoch.ID_BYTES)),
        MemberId.readFrom(reader),
        ByteString.copyFrom(reader.readBytes(KeyWrapper.WRAPPED_KEY_BYTES)));
  }

  private void writeTo(WireWriter writer) {
    writer.writeBytes(epochId.toByteArray());
    recipient.writeTo(writer);
    writer.writeBytes(wrappedKey.toByteArray());
  }
}
