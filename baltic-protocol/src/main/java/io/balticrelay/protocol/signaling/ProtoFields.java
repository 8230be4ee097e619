package io.balticrelay.protocol.signaling;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.OverlaySchema;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Converts the protobuf fields that the frames of signaling and discovery share. */
public final class ProtoFields {
  private ProtoFields() {}

  public static ByteString encodeAddresses(Collection<InetSocketAddress> addresses) {
    return WireWriter.encodePacked(addresses, (address, writer) -> writer.writeAddress(address));
  }

  public static List<InetSocketAddress> decodeAddresses(ByteString field, int maxCount) {
    return WireReader.decodePacked(field, maxCount, WireReader::readAddress);
  }

  /** Returns the number of {@code value}, whose enum has the order of its schema. */
  @SuppressWarnings("EnumOrdinal") // SignalingFramesTest compares the orders.
  public static int encodeEnum(Enum<?> value) {
    return value.ordinal();
  }

  /** Returns the constant with {@code number}, or the first if a later release has added it. */
  public static <E extends Enum<E>> E decodeEnum(E[] values, int number) {
    return values[number >= 0 && number < values.length ? number : 0];
  }

  public static List<PeerDescriptor> decodeDescriptors(
      List<OverlaySchema.PeerDescriptor> field, int maxCount) {
    WireReader.requireCount("the number of descriptors", field.size(), maxCount);
    List<PeerDescriptor> descriptors = new ArrayList<>(field.size());
    for (OverlaySchema.PeerDescriptor descriptor : field) {
      descriptors.add(PeerDescriptor.fromProto(descriptor));
    }
    return descriptors;
  }
}
