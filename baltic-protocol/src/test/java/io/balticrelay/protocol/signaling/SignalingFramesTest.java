package io.balticrelay.protocol.signaling;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.discovery.Join;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.DiscoverySchema;
import io.balticrelay.protocol.wire.schema.SignalingSchema;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class SignalingFramesTest {
  @Test
  @SuppressWarnings("LiteEnumValueOf") // The names are what is compared.
  void enumsHaveTheNumbersOfTheirSchemas() {
    for (Offer.Purpose value : Offer.Purpose.values()) {
      assertThat(WireWriter.encodeEnum(value))
          .isEqualTo(SignalingSchema.Offer.Purpose.valueOf(value.name()).getNumber());
    }
    for (Refusal.Reason value : Refusal.Reason.values()) {
      assertThat(WireWriter.encodeEnum(value))
          .isEqualTo(SignalingSchema.Refusal.Reason.valueOf(value.name()).getNumber());
    }

    for (Join.Purpose value : Join.Purpose.values()) {
      assertThat(WireWriter.encodeEnum(value))
          .isEqualTo(DiscoverySchema.Join.Purpose.valueOf(value.name()).getNumber());
    }
  }

  @Test
  void readsRefusalReasonOfALaterReleaseAsBusy() {
    byte[] bytes =
        WireWriter.encodeValue(
            writer ->
                writer.writeProto(
                    SignalingSchema.Refusal.newBuilder()
                        .setReasonValue(99)
                        .setRetryAfterMillis(700)
                        .build()));

    Refusal refusal = WireReader.decodeValue(ByteBuffer.wrap(bytes), Refusal::readFrom);

    assertThat(refusal.reason()).isEqualTo(Refusal.Reason.BUSY);
    assertThat(refusal.retryAfterMillis()).isEqualTo(700);
  }
}
