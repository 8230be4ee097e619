package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.balticrelay.protocol.FrameCodec;
import io.balticrelay.protocol.broadcast.IHaveFrame;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.membership.Membership;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.reconciliation.PreviewRequestFrame;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.MalformedDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Fuzzes what peers and users can send. With JAZZER_FUZZ=1, a test searches for new inputs. */
class PeerInputFuzzTest {
  static Stream<byte[]> createFrames() throws IOException {
    List<byte[]> frames = new ArrayList<>(new LinkedPair().local.receivedFrames);
    for (ReleasedFramesTest.EncodedFrame frame : ReleasedFramesTest.readFrames()) {
      byte[] bytes = frame.parseBytes();
      if (bytes[0] >= FrameTypes.CONTROL_LIMIT && !frame.className().startsWith("Name")) {
        // A node ignores the frames of a channel that it does not carry.
        ByteBuffer.wrap(bytes).putLong(1, FakeFleet.CHANNEL.value());
      }
      frames.add(bytes);
    }
    frames.add(LinkedPair.encodeFrame(IndirectSourceTest.createFalseReport()));
    frames.add(
        LinkedPair.encodeFrame(
            new PreviewRequestFrame(FakeFleet.CHANNEL, 1, true, 0, null, 50, null, 1_000, true)));
    return addMutations(frames);
  }

  static Stream<byte[]> createInvites() {
    LinkedPair pair = new LinkedPair();
    String offer = pair.local.node.getMembership().createInvite();
    String answer = pair.remote.node.getMembership().acceptInvite(offer);
    return addMutations(
        Stream.of(pair.remote.node.getMembership().createInvite(), answer)
            .map(text -> Base64.getUrlDecoder().decode(text.substring(text.indexOf(':') + 1)))
            .toList());
  }

  @Test
  void pairExchangesMessages() {
    Messaging messaging = new LinkedPair().local.node.getMessaging();
    assertThat(messaging.getChannelStatus(FakeFleet.CHANNEL).messageCount()).isEqualTo(2);
  }

  @Test
  void refusesHeadWithSequenceZero() {
    FeedPosition head = new FeedPosition(new MemberId(1), 0, 0, 0);
    Frame frame = new IHaveFrame(FakeFleet.CHANNEL, List.of(head), 0);
    assertThat(decodeFrame(LinkedPair.encodeFrame(frame))).isNull();
  }

  @MethodSource("createFrames")
  @FuzzTest(maxDuration = "1m")
  void decodesFrameConsistentlyOrRefusesIt(byte[] input) {
    Frame frame = decodeFrame(input);
    if (frame != null) {
      byte[] canonical = LinkedPair.encodeFrame(frame);
      assertThat(LinkedPair.encodeFrame(FrameCodec.decodeFrame(ByteBuffer.wrap(canonical))))
          .isEqualTo(canonical);
    }
  }

  @MethodSource("createFrames")
  @FuzzTest(maxDuration = "3m")
  void keepsWorkingAfterAnyFrame(byte[] input) {
    Frame frame = decodeFrame(input);
    if (frame != null) {
      LinkedPair pair = new LinkedPair();
      pair.local.receiveFrame(frame);
      assertPostIsStored(pair);
    }
  }

  @MethodSource("createInvites")
  @FuzzTest(maxDuration = "1m")
  void keepsWorkingAfterAnyInvite(byte[] input) {
    LinkedPair pair = new LinkedPair();
    Membership membership = pair.local.node.getMembership();
    membership.createInvite();
    String encoded = Base64.getUrlEncoder().encodeToString(input);
    List<Consumer<String>> parsers =
        List.of(
            membership::acceptInvite, answer -> membership.completeInvite(answer, failure -> {}));
    for (String text :
        List.of(
            new String(input, StandardCharsets.UTF_8),
            "baltic-offer-2:" + encoded,
            "baltic-answer-2:" + encoded)) {
      for (Consumer<String> parser : parsers) {
        try {
          parser.accept(text);
        } catch (IllegalArgumentException e) {
          assertThat(e.getMessage()).isNotBlank();
        }
      }
    }
    assertPostIsStored(pair);
  }

  private static void assertPostIsStored(LinkedPair pair) {
    List<StoreException> results = new ArrayList<>();
    pair.local
        .node
        .getMessaging()
        .postMessage(FakeFleet.CHANNEL, new Post(2, ByteBuffer.allocate(1)), results::add);
    pair.scheduler.advanceTime(6_000);
    assertThat(results).hasSize(1).containsOnlyNulls();
  }

  private static Frame decodeFrame(byte[] input) {
    try {
      return FrameCodec.decodeFrame(ByteBuffer.wrap(input));
    } catch (MalformedDataException e) {
      return null;
    }
  }

  /** Returns the valid inputs, and copies of them with one byte changed. */
  private static Stream<byte[]> addMutations(List<byte[]> validInputs) {
    Random random = new Random(1);
    Stream<byte[]> mutations =
        Stream.generate(() -> validInputs.get(random.nextInt(validInputs.size())).clone())
            .peek(bytes -> bytes[random.nextInt(bytes.length)] = (byte) random.nextInt())
            .limit(100);
    return Stream.concat(validInputs.stream(), mutations);
  }
}
