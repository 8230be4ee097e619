package io.balticrelay.transport.tls;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.transport.packet.DataPacket;
import io.balticrelay.transport.packet.Packet;
import io.balticrelay.transport.packet.SealedPacket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AeadSessionTest {
  private static AeadSession createSession(int epochBits) {
    byte[] material = new byte[PacketKey.MATERIAL_BYTES];
    return new AeadSession(
        new MemberId(1),
        new PacketKey(material),
        new PacketKey(material),
        epochBits,
        new AeadSession.Buffers());
  }

  @Test
  void changesKeyInEachEpochAndForgetsAllButPreviousKey() {
    AeadSession sender = createSession(2);
    AeadSession receiver = createSession(2);
    List<Packet> packets = new ArrayList<>();
    for (int number = 0; number < 14; number++) {
      packets.add(sender.sealPacket(new DataPacket(1, number)).retainPacket());
      assertThat(receiver.openPacket(packets.get(number), number).number).isEqualTo(number);
    }

    assertThat(receiver.openPacket(packets.get(8), 14)).isNotNull();
    assertThat(receiver.openPacket(packets.get(7), 14)).isNull();
    assertThat(createSession(23).openPacket(packets.get(3), 0)).isNotNull();
    assertThat(createSession(23).openPacket(packets.get(4), 0)).isNull();
  }

  @Test
  void opensPacketsAcrossWrapOfTruncatedNumber() {
    AeadSession sender = createSession(23);
    AeadSession receiver = createSession(23);
    for (long number = 0; number < 1L << 25; number += 32_001) {
      assertThat(
              receiver.openPacket(sender.sealPacket(new DataPacket(1, number)), number - 32_000)
                  .number)
          .isEqualTo(number);
    }
  }

  @Test
  void refusesEveryFlippedBit() {
    SealedPacket packet = (SealedPacket) createSession(23).sealPacket(new DataPacket(1, 5));
    AeadSession receiver = createSession(23);
    for (int bit = 0; bit < Byte.SIZE * packet.length(); bit++) {
      packet.bytes()[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThat(receiver.openPacket(packet, 0)).isNull();
      packet.bytes()[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
    }
    assertThat(receiver.openPacket(packet, 0)).isNotNull();
  }
}
