package io.balticrelay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.transport.packet.Acknowledgement;
import io.balticrelay.transport.packet.ConnectionIds;
import io.balticrelay.transport.packet.DataPacket;
import io.balticrelay.transport.packet.FrameChunk;
import io.balticrelay.transport.packet.Packet;
import io.balticrelay.transport.packet.QueuedFrame;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded fuzzing. {@code -Dbaltic.fuzzSeedCount} lengthens it. Any exception fails a test. */
class PacketFuzzTest {
  private static final long[] EXTREME_VALUES = {
    0, 1, -1, 1L << 31, 1L << 60, Long.MAX_VALUE, Long.MIN_VALUE
  };

  static IntStream getSeeds() {
    return IntStream.range(0, Integer.getInteger("baltic.fuzzSeedCount", 20));
  }

  private static byte[] mutateBytes(byte[] original, Random random) {
    byte[] bytes =
        Arrays.copyOf(
            original,
            random.nextInt(4) == 0 ? random.nextInt(1 << random.nextInt(12)) : original.length);
    for (int count = 1 + random.nextInt(3); count > 0 && bytes.length > 0; count--) {
      int index = random.nextInt(random.nextBoolean() ? Math.min(48, bytes.length) : bytes.length);
      bytes[index] ^= (byte) (random.nextBoolean() ? 1 << random.nextInt(8) : random.nextInt());
    }
    return bytes;
  }

  /** Sends mutated copies of each packet, ahead of it, to its receiver and back to its sender. */
  private static void startMutations(VirtualClock clock, int copyCount, VirtualHost... hosts) {
    for (VirtualHost host : hosts) {
      int[] budget = {3000};
      host.isDropped =
          (packet, recipient) -> {
            byte[] original = VirtualHost.encodePacket(packet);
            for (int count = clock.random.nextInt(copyCount + 1);
                count > 0 && budget[0]-- > 0;
                count--) {
              byte[] bytes = mutateBytes(original, clock.random);
              VirtualHost target = hosts[clock.random.nextInt(hosts.length)];
              InetSocketAddress source =
                  clock.random.nextBoolean()
                      ? host.address
                      : new InetSocketAddress(
                          host.address.getAddress(), 100 + clock.random.nextInt(50));
              clock.scheduleTask(
                  clock.random.nextInt(15_000), () -> target.receiveBytes(bytes, source));
            }
            return false;
          };
    }
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void mutatedPacketsDoNotAffectEstablishedLink(int seed) {
    VirtualClock clock = new VirtualClock(seed);
    VirtualHost sender = new VirtualHost(clock);
    VirtualHost receiver = new VirtualHost(clock);
    receiver.openLink(1, sender, false);
    Connection link = sender.openLink(1, receiver, true, Candidate.createDirect(receiver.address));
    clock.runFor(100);
    startMutations(clock, 20, sender, receiver);

    List<Frame> frames =
        IntStream.range(0, 50)
            .<Frame>mapToObj(index -> TestFrame.createRandom(Lane.LIVE, 1 + 100 * index, index))
            .toList();
    frames.forEach(
        frame -> {
          link.sendFrame(frame);
          clock.runFor(20);
        });

    assertThat(receiver.frames).isEqualTo(frames);
    assertThat(receiver.connected.get(0).getRemoteAddress()).isEqualTo(sender.address);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void mutatedHandshakesFailOrAuthenticateAndLeaveNothing(int seed) {
    VirtualClock clock = new VirtualClock(seed);
    VirtualHost dialer = new VirtualHost(clock);
    VirtualHost contact = new VirtualHost(clock);
    startMutations(clock, 4, dialer, contact);
    Frame frame = TestFrame.createRandom(Lane.CONTROL, 100, seed);

    for (int index = 0; index < 25; index++) {
      Connection attempt = dialer.dialContact(contact);
      attempt.sendFrame(frame);
      clock.runFor(300);
      attempt.close();
    }
    clock.runFor(80_000);

    assertThat(contact.frames).allMatch(frame::equals);
    assertThat(contact.connected).allMatch(connection -> connection.getPeer().equals(dialer.id));
    assertThat(contact.transport.getConnections(0)).isEmpty();
    assertThat(dialer.transport.getConnections(0)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void mutatedBodyIsRefusedOrEncodesAgain(int seed) {
    Random random = new Random(seed);
    byte[] body = new byte[4096];
    for (int index = 0; index < 2000; index++) {
      DataPacket original = createRandomPacket(1, index, random);
      int length = original.encodeBody(body);
      assertThat(DataPacket.HEADER_BYTES + length + DataPacket.TAG_BYTES)
          .isEqualTo(original.getByteCount());
      byte[] bytes = mutateBytes(Arrays.copyOf(body, length), random);
      DataPacket decoded = new DataPacket(1, index);
      try {
        decoded.decodeBody(bytes, bytes.length);
      } catch (MalformedDataException expected) {
        continue;
      }
      assertThat(decoded.encodeBody(body)).isLessThanOrEqualTo(bytes.length);
    }
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void faultyMemberAffectsOnlyItsOwnConnection(int seed) {
    Transfer transfer = new Transfer(seed, 1, 1, 20);
    transfer.getUplink().mbitPerSecond = 4;
    transfer.startTransfer();
    VirtualClock clock = transfer.clock;
    VirtualHost correct = transfer.senders.get(0);
    VirtualHost faulty = new VirtualHost(clock);

    for (int nonce = 0; nonce < 10; nonce++) {
      faulty.uplink.lossPercent = 0;
      faulty.openLink(nonce, correct, false);
      Connection link =
          correct.openLink(nonce, faulty, true, Candidate.createDirect(faulty.address));
      clock.runFor(1000);
      faulty.uplink.lossPercent = 100;
      Transfer.fillQueue(link);
      for (long number = 100_000;
          number < 100_300 && !correct.closed.contains(link);
          number += 1 + clock.random.nextInt(3)) {
        clock.runFor(clock.random.nextInt(10));
        Packet sealed =
            faulty.lastSession.sealPacket(
                createRandomPacket(ConnectionIds.fromNonce(nonce), number, clock.random));
        correct.receiveBytes(VirtualHost.encodePacket(sealed), faulty.address);
      }
      link.close();
    }
    clock.runFor(3000);

    assertThat(transfer.measureGoodput(1000)).isGreaterThan(3);
  }

  private static DataPacket createRandomPacket(long receiverId, long number, Random random) {
    DataPacket packet = new DataPacket(receiverId, number);
    packet.ackMode = List.of(DataPacket.AckMode.values()).get(random.nextInt(4));
    packet.challenge = random.nextInt(10) == 0 ? random.nextLong() : 0;
    packet.response = random.nextInt(10) == 0 ? random.nextLong() : 0;
    if (random.nextBoolean()) {
      long[] ranges = new long[2 + 2 * random.nextInt(4)];
      Arrays.setAll(
          ranges,
          index ->
              drawValue(
                  index == 0 ? 3 + (int) (number % 1000) / 8 : 1 + (int) (ranges[index - 1] & 0xFF),
                  random));
      packet.acknowledgement =
          new Acknowledgement(
              drawValue(100_000, random),
              (short) random.nextInt(),
              1 + random.nextInt(Acknowledgement.MAX_SOURCE_COUNT),
              random.nextInt(300) - 1,
              ranges);
    }
    for (int count = random.nextInt(4); count > 0; count--) {
      long offset = drawValue(3000, random) & ((1L << 61) - 1);
      Frame frame = TestFrame.createRandom(Lane.CONTROL, 100, 0);
      packet.chunks.add(
          new FrameChunk(
              random.nextInt(3),
              offset,
              1 + random.nextInt(103),
              new QueuedFrame(frame, 102, offset)));
    }
    return packet;
  }

  private static long drawValue(int bound, Random random) {
    return random.nextInt(300) == 0
        ? EXTREME_VALUES[random.nextInt(EXTREME_VALUES.length)]
        : random.nextInt(bound);
  }
}
