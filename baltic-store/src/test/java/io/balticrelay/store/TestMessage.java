package io.balticrelay.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.ConversationPosition;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Random;

/** A message in a tree of messages. Its "signature" repeats its hash, so tests can check ranges. */
public record TestMessage(
    MemberId author, TestMessage parent, long sequence, Post post, Hash hash) {
  public static final MemberId ALICE = new MemberId(1);
  static final MemberId BOB = new MemberId(2);

  static final Credential CREDENTIAL = new Credential(new byte[32], new byte[64]);

  /** The only author whose id matches the credential, as a floor requires. */
  static final MemberId CAROL = CREDENTIAL.getMemberId();

  /** Returns the successor of {@code parent}, or a first message if it is null. */
  public static TestMessage create(
      MemberId author, TestMessage parent, long postId, int payloadBytes) {
    byte[] payload = new byte[payloadBytes];
    new Random(postId).nextBytes(payload);
    return create(author, parent, new Post(postId, ByteBuffer.wrap(payload)));
  }

  /** Returns a message of format 2 whose timestamp and clock are {@code timeMillis}. */
  static TestMessage createAt(MemberId author, TestMessage parent, long postId, long timeMillis) {
    return create(
        author,
        parent,
        create(author, parent, postId, 20)
            .post
            .withHeader(new MessageHeader(timeMillis, timeMillis, List.of())));
  }

  /** Returns a feed whose post ids and times equal the sequence numbers. */
  public static List<TestMessage> createTimedFeed(MemberId author, int count) {
    List<TestMessage> feed = new ArrayList<>();
    for (int sequence = 1; sequence <= count; sequence++) {
      feed.add(createAt(author, sequence == 1 ? null : feed.get(sequence - 2), sequence, sequence));
    }
    return feed;
  }

  static TestMessage create(MemberId author, TestMessage parent, Post post) {
    long sequence = parent == null ? 1 : parent.sequence + 1;
    Hash previous = parent == null ? Hash.ZERO : parent.hash;
    return new TestMessage(author, parent, sequence, post, hashPost(author, previous, post));
  }

  /** Returns {@code count} successors of {@code parent} with consecutive post ids. */
  static List<TestMessage> createChain(
      MemberId author, TestMessage parent, long firstPostId, int count, int payloadBytes) {
    List<TestMessage> chain = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      TestMessage previous = index == 0 ? parent : chain.get(index - 1);
      chain.add(create(author, previous, firstPostId + index, payloadBytes));
    }
    return chain;
  }

  static VerifiedRange toRange(List<TestMessage> chain) {
    TestMessage first = chain.get(0);
    List<Hash> hashes = chain.stream().map(TestMessage::hash).toList();
    return new VerifiedRange(
        new MessageRange(
            first.author,
            first.sequence,
            first.parent == null ? Hash.ZERO : first.parent.hash,
            first.parent == null ? CREDENTIAL : null,
            chain.stream().map(TestMessage::post).toList(),
            signHash(hashes.get(hashes.size() - 1))),
        hashes);
  }

  /** Checks the encoding and the signature of {@code range}, as a peer would. */
  static VerifiedRange verifyRange(MessageRange sent) {
    MessageRange range =
        WireReader.decodeValue(
            ByteBuffer.wrap(WireWriter.encodeValue(sent::writeTo)), MessageRange::readFrom);
    List<Hash> hashes = new ArrayList<>();
    Hash hash = range.previousHash();
    for (Post post : range.posts()) {
      hash = hashPost(range.author(), hash, post);
      hashes.add(hash);
    }
    assertThat(range.signature()).isEqualTo(signHash(hash));
    return new VerifiedRange(range, hashes);
  }

  FeedFloor toFloor() {
    return new FeedFloor(CREDENTIAL, sequence, hash, post.header().clock());
  }

  ConversationPosition getConversationPosition() {
    return ConversationPosition.of(author, sequence, post.header(), hash);
  }

  public FeedPosition getPosition() {
    return new FeedPosition(author, sequence, hash);
  }

  /** Returns the chain from the feed's first message to this one. */
  List<TestMessage> getChain() {
    Deque<TestMessage> chain = new ArrayDeque<>();
    for (TestMessage message = this; message != null; message = message.parent) {
      chain.addFirst(message);
    }
    return List.copyOf(chain);
  }

  private static byte[] signHash(Hash hash) {
    return Arrays.copyOf(WireWriter.encodeValue(hash::writeTo), Credential.SIGNATURE_BYTES);
  }

  private static Hash hashPost(MemberId author, Hash previous, Post post) {
    long word =
        Identifiers.hashToLong(
            WireWriter.encodeValue(
                writer -> {
                  author.writeTo(writer);
                  previous.writeTo(writer);
                  post.writeTo(writer);
                  if (post.header() != null) {
                    post.header().writeTo(writer);
                  }
                }));
    return new Hash(word, ~word, word + 1, word - 1);
  }

  @Override
  public String toString() {
    return "post " + post.id() + " at " + sequence;
  }
}
