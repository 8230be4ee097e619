package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.identity.DeviceClass.PHONE;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The marks of the channels that a member carries without being a holder. */
class NonHolderDescriptorTest {
  private static final List<ChannelId> CHANNELS =
      IntStream.range(0, 20).mapToObj(index -> ChannelId.fromName("c" + index)).sorted().toList();

  private final Random random = new Random(1);

  @Test
  void neighborFollowsEachChangeOfTheChannelsAndTheirMarks() {
    TestNetwork network = new TestNetwork(1);
    TestMember contact = network.addMember(PUBLIC, LAPTOP, "c0");
    TestMember phone = network.addMember(CONE, PHONE, "c0");
    network.runFor(10_000);
    for (int count = 0; count < 50; count++) {
      if (random.nextBoolean()) {
        phone.membership.setCarriedChannels(drawChannels(0.9));
      } else {
        phone.membership.setNonHolderChannels(drawChannels(0.5));
      }
      network.runFor(500);

      assertThat(contact.neighbors)
          .singleElement()
          .extracting(neighbor -> neighbor.getDescriptor().nonHolderChannels())
          .isEqualTo(phone.membership.getDescriptor().nonHolderChannels());
    }
    assertThat(phone.membership.getDescriptor().nonHolderChannels()).isNotEmpty();
  }

  @Test
  void bitsOfAnyLengthMarkOnlyCarriedChannels() {
    PeerDescriptor plain = new PeerDescriptor(new MemberId(1), PHONE, CONE, CHANNELS);
    for (int byteCount = 0; byteCount < 200; byteCount++) {
      byte[] bits = new byte[byteCount];
      random.nextBytes(bits);
      PeerDescriptor decoded =
          PeerDescriptor.fromProto(
              plain.toProto().toBuilder().setNonHolderBits(ByteString.copyFrom(bits)).build());

      for (int index = 0; index < CHANNELS.size(); index++) {
        assertThat(decoded.isNonHolder(CHANNELS.get(index)))
            .isEqualTo(index / 8 < byteCount && (bits[index / 8] >> (index % 8) & 1) == 1);
      }
      assertThat(PeerDescriptor.fromProto(decoded.toProto())).isEqualTo(decoded);
    }
  }

  private List<ChannelId> drawChannels(double probability) {
    List<ChannelId> channels = new ArrayList<>(CHANNELS);
    channels.removeIf(channel -> random.nextDouble() >= probability);
    return channels;
  }
}
