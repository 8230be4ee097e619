package io.balticrelay.protocol.discovery;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Authenticator;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.DiscoverySchema;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * What a contact has signed about itself.
 *
 * @param sequence the record with the highest one replaces the contact's others
 * @param addresses empty if the member has ceased to be a contact
 * @param channels some or all of the channels that it carries
 * @param extraTcpPort a TCP port beside that of each address, or 0
 * @param encoded the signed statement, the credential and the signature
 */
public record ContactRecord(
    MemberId member,
    long sequence,
    List<InetSocketAddress> addresses,
    List<ChannelId> channels,
    int extraTcpPort,
    ByteString encoded) {
  static final int MAX_ADDRESS_COUNT = 8;
  static final int MAX_CHANNEL_COUNT = 64;
  static final int MAX_ENCODED_BYTES = 1536;
  private static final int MAX_PORT = 65_535;
  private static final String STATEMENT_KIND = "contact 1";

  /** Returns a record of the device that {@code authenticator} signs for. */
  public static ContactRecord signRecord(
      Authenticator authenticator,
      long sequence,
      List<InetSocketAddress> addresses,
      List<ChannelId> channels,
      int extraTcpPort) {
    ByteString statement =
        DiscoverySchema.ContactStatement.newBuilder()
            .setSequence(sequence)
            .setAddresses(WireWriter.encodeAddresses(addresses))
            .setChannels(WireWriter.encodePacked(channels, ChannelId::writeTo))
            .setExtraTcpPort(extraTcpPort)
            .build()
            .toByteString();
    byte[] signature = authenticator.signStatement(STATEMENT_KIND, statement.toByteArray());
    return decodeRecord(
        DiscoverySchema.ContactRecord.newBuilder()
            .setStatement(statement)
            .setCredential(WireWriter.encodeField(authenticator.getCredential()::writeTo))
            .setSignature(ByteString.copyFrom(signature))
            .build()
            .toByteString());
  }

  /** Decodes a record without checking its signature. */
  static ContactRecord decodeRecord(ByteString encoded) {
    WireReader.requireCount("the size of a contact record", encoded.size(), MAX_ENCODED_BYTES);
    DiscoverySchema.ContactRecord proto =
        parseProto(DiscoverySchema.ContactRecord.parser(), encoded);
    DiscoverySchema.ContactStatement statement =
        parseProto(DiscoverySchema.ContactStatement.parser(), proto.getStatement());
    WireReader.requireRange(
        "the size of a signature",
        proto.getSignature().size(),
        Credential.SIGNATURE_BYTES,
        Credential.SIGNATURE_BYTES);
    return new ContactRecord(
        WireReader.decodeField(proto.getCredential(), Credential::readFrom).getMemberId(),
        statement.getSequence(),
        List.copyOf(WireReader.decodeAddresses(statement.getAddresses(), MAX_ADDRESS_COUNT)),
        List.copyOf(
            WireReader.decodePacked(
                statement.getChannels(), MAX_CHANNEL_COUNT, ChannelId::readFrom)),
        WireReader.requireCount("extra_tcp_port", statement.getExtraTcpPort(), MAX_PORT),
        encoded);
  }

  /**
   * Returns the channels of {@code descriptor}, or none if a record cannot hold them. A sample
   * would change with each new replica, and each new record spreads through the fleet.
   */
  static List<ChannelId> selectChannels(PeerDescriptor descriptor) {
    return descriptor.channels().size() <= MAX_CHANNEL_COUNT ? descriptor.channels() : List.of();
  }

  boolean isAuthentic(Authenticator authenticator) {
    DiscoverySchema.ContactRecord proto =
        parseProto(DiscoverySchema.ContactRecord.parser(), encoded);
    return authenticator.isSignedByMember(
        STATEMENT_KIND,
        proto.getStatement().toByteArray(),
        WireReader.decodeField(proto.getCredential(), Credential::readFrom),
        proto.getSignature().toByteArray());
  }

  private static <T> T parseProto(Parser<T> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("invalid contact record: " + e);
    }
  }
}
