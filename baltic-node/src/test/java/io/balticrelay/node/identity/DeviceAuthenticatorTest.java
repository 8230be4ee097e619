package io.balticrelay.node.identity;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.Authenticator;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

class DeviceAuthenticatorTest {
  private static final ChannelId CHANNEL = new ChannelId(1);

  private final Authority authority = Authority.fromSeed(1);
  private final DeviceIdentity author = authority.deriveDevice(0, DeviceClass.PHONE);
  private final DeviceIdentity reader = authority.deriveDevice(1, DeviceClass.PHONE);
  private final List<Post> posts = List.of(createPost(1, "a"), createPost(2, "b"));
  private final Deque<Runnable> workerTasks = new ArrayDeque<>();
  private final Deque<Runnable> protocolTasks = new ArrayDeque<>();
  private final Authenticator authenticator =
      new DeviceAuthenticator(reader, protocolTasks::add, workerTasks::add);

  @Test
  void hashesRangeLikeSingleMessages() {
    Authenticator signer = new DeviceAuthenticator(author, protocolTasks::add, workerTasks::add);
    VerifiedRange first = signer.signPosts(CHANNEL, 1, Hash.ZERO, posts.subList(0, 1));
    VerifiedRange second = signer.signPosts(CHANNEL, 2, first.getLastHash(), posts.subList(1, 2));
    MessageRange joined =
        new MessageRange(
            author.getMemberId(),
            1,
            Hash.ZERO,
            author.getCredential(),
            posts,
            second.range().signature());
    assertThat(reader.verifyRange(CHANNEL, joined, author.getCredential()).hashes())
        .containsExactly(first.getLastHash(), second.getLastHash());
  }

  @Test
  void rejectsChangeOfAnyByte() {
    for (long firstSequence : List.of(1L, 5L)) {
      MessageRange range = author.signRange(CHANNEL, firstSequence, Hash.ZERO, posts).range();
      byte[] bytes = WireWriter.encodeValue(range::writeTo);
      assertThat(isAccepted(bytes)).isTrue();
      for (int index = 0; index < bytes.length; index++) {
        byte[] altered = bytes.clone();
        altered[index] ^= 2;
        assertThat(isAccepted(altered)).as("byte %d", index).isFalse();
      }
    }
  }

  @Test
  void rejectsOtherChannelAuthorOrDeployment() {
    MessageRange range = author.signRange(CHANNEL, 1, Hash.ZERO, posts).range();
    assertThat(reader.verifyRange(new ChannelId(2), range, author.getCredential())).isNull();
    assertThat(reader.verifyRange(CHANNEL, range, reader.getCredential())).isNull();
    DeviceIdentity outsider = Authority.fromSeed(2).deriveDevice(0, DeviceClass.PHONE);
    MessageRange foreign = outsider.signRange(CHANNEL, 1, Hash.ZERO, posts).range();
    assertThat(reader.verifyRange(CHANNEL, foreign, outsider.getCredential())).isNull();
  }

  @Test
  void verifiesBatchesAndReportsResultsInOrderOfCalls() {
    List<Long> sequences = new ArrayList<>();
    List<Long> expectedSequences = new ArrayList<>();
    for (long sequence = 1; sequence <= 2 * DeviceAuthenticator.MAX_BATCH_COUNT + 3; sequence++) {
      expectedSequences.add(sequence);
      authenticator.verifyRange(
          CHANNEL,
          author.signRange(CHANNEL, sequence, Hash.ZERO, posts).range(),
          author.getCredential(),
          result -> sequences.add(result.range().firstSequence()));
    }
    while (!protocolTasks.isEmpty()) {
      protocolTasks.remove().run();
    }
    assertThat(workerTasks).hasSize(3);
    while (!workerTasks.isEmpty()) {
      assertThat(sequences).isEmpty();
      workerTasks.removeLast().run();
      protocolTasks.remove().run();
    }
    assertThat(sequences).isEqualTo(expectedSequences);
  }

  @Test
  void verifiesLoneMessageWithoutWorkerAndReportsLater() {
    MessageRange range = author.signRange(CHANNEL, 1, Hash.ZERO, posts.subList(0, 1)).range();
    List<Boolean> results = new ArrayList<>();
    for (ChannelId channel : List.of(CHANNEL, new ChannelId(2))) {
      int previousCount = results.size();
      authenticator.verifyRange(
          channel, range, author.getCredential(), result -> results.add(result != null));
      assertThat(results).hasSize(previousCount);
      protocolTasks.remove().run();
    }
    assertThat(workerTasks).isEmpty();
    assertThat(results).containsExactly(true, false);
  }

  @Test
  void verifiesRestOfBatchAfterException() {
    MessageRange range = author.signRange(CHANNEL, 1, Hash.ZERO, posts).range();
    MessageRange empty =
        new MessageRange(range.author(), 1, Hash.ZERO, null, List.of(), range.signature());
    List<Boolean> results = new ArrayList<>();
    for (MessageRange next : List.of(empty, range)) {
      authenticator.verifyRange(
          CHANNEL, next, author.getCredential(), result -> results.add(result != null));
    }
    protocolTasks.remove().run();
    workerTasks.remove().run();
    protocolTasks.remove().run();
    assertThat(results).containsExactly(false, true);
  }

  @Test
  void providersAgree() {
    Assumptions.assumeTrue(ConscryptProvider.isAvailable());
    byte[] message = {1, 2, 3};
    byte[] publicKey = author.getCredential().getPublicKey();
    byte[] invalidKey = new byte[CryptoProvider.KEY_BYTES];
    invalidKey[0] = 2;
    byte[] expected =
        new PortableProvider().createSigner(author.getPrivateKey()).signMessage(message);
    for (CryptoProvider provider : List.of(new ConscryptProvider(), new PortableProvider())) {
      assertThat(provider.createSigner(author.getPrivateKey()).signMessage(message))
          .isEqualTo(expected);
      assertThat(provider.verifySignature(publicKey, message, expected)).isTrue();
      assertThat(provider.verifySignature(publicKey, new byte[3], expected)).isFalse();
      assertThat(provider.verifySignature(invalidKey, message, expected)).isFalse();
      assertThat(provider.createSha256().digest())
          .startsWith(HexFormat.of().parseHex("e3b0c44298fc1c14"));
    }
    Crypto.preloadProvider();
  }

  private boolean isAccepted(byte[] encodedRange) {
    try {
      MessageRange range =
          WireReader.decodeValue(ByteBuffer.wrap(encodedRange), MessageRange::readFrom);
      return reader.verifyRange(CHANNEL, range, author.getCredential()) != null;
    } catch (MalformedDataException e) {
      return false;
    }
  }

  private static Post createPost(long id, String text) {
    return new Post(id, ByteBuffer.wrap(text.getBytes(StandardCharsets.UTF_8)));
  }
}
