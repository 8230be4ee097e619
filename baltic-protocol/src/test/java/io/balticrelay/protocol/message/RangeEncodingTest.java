package io.balticrelay.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class RangeEncodingTest {
  private static final int POST_COUNT = 100;

  @Test
  void decodedRangeKeepsItsBytes() {
    byte[] bytes = encodeRange(1);

    MessageRange range = WireReader.decodeValue(ByteBuffer.wrap(bytes), MessageRange::readFrom);

    assertThat(range.encoding()).isEqualTo(ByteBuffer.wrap(bytes));
    assertThat(WireWriter.encodeValue(range::writeTo)).isEqualTo(bytes);
  }

  @Test
  void paddedVarintsAreNotPassedOn() {
    MessageRange range =
        WireReader.decodeValue(ByteBuffer.wrap(encodeRange(8)), MessageRange::readFrom);

    assertThat(WireWriter.encodeValue(range::writeTo)).isEqualTo(encodeRange(1));
  }

  /** Encodes empty posts without headers, with {@code zeroBytes} for each of their varints. */
  private static byte[] encodeRange(int zeroBytes) {
    return WireWriter.encodeValue(
        writer -> {
          new MemberId(1).writeTo(writer);
          writer.writeVarint(2);
          Hash.ZERO.writeTo(writer);
          writer.writeVarint(0);
          writer.writeVarint(2 * POST_COUNT);
          for (int index = 0; index < POST_COUNT; index++) {
            writeZero(writer, zeroBytes);
            writer.writeLong(index);
            writeZero(writer, zeroBytes);
          }
          writer.writeBytes(new byte[Credential.SIGNATURE_BYTES]);
        });
  }

  private static void writeZero(WireWriter writer, int byteCount) {
    for (int index = 1; index <= byteCount; index++) {
      writer.writeByte(index < byteCount ? 0x80 : 0);
    }
  }
}
