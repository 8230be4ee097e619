package io.balticrelay.node.internal.posting;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.internal.roster.ChannelCrypto;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.Post;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * A post that the application has submitted.
 *
 * <p>The id of a post with an idempotency key covers the payload too, so that a device that has
 * lost its store cannot give two payloads one id. Its high bits depend only on the key, so that the
 * store can find an earlier post with the same key. Release 0.1.0 used the key's hash as the id.
 *
 * @param keyHash null without an idempotency key
 * @param crypto blinds the id of a keyed post in a private channel, and is otherwise null
 */
public record PostRequest(Post post, @Nullable Long keyHash, @Nullable ChannelCrypto crypto) {
  /** The bits of an id that depend on the payload. */
  public static final long PAYLOAD_MASK = Post.PAYLOAD_ID_MASK;

  public static PostRequest fromId(byte[] payload, long postId) {
    return new PostRequest(new Post(postId, ByteBuffer.wrap(payload.clone())), null, null);
  }

  public static PostRequest fromKey(byte[] payload, String idempotencyKey) {
    if (idempotencyKey.isEmpty() || idempotencyKey.length() > BalticNode.MAX_KEY_LENGTH) {
      throw new IllegalArgumentException(
          "an idempotency key must have 1 to "
              + BalticNode.MAX_KEY_LENGTH
              + " characters, got "
              + idempotencyKey.length());
    }
    long keyHash = Identifiers.hashToLong(idempotencyKey.getBytes(StandardCharsets.UTF_8));
    ByteBuffer copy = ByteBuffer.wrap(payload.clone());
    return new PostRequest(new Post(derivePostId(keyHash, copy, null), copy), keyHash, null);
  }

  /** Returns the request for a private channel, whose id reveals nothing about the payload. */
  PostRequest blindKey(ChannelCrypto crypto) {
    if (keyHash == null) {
      return this;
    }
    long secretHash = crypto.blindHash(keyHash);
    return new PostRequest(
        new Post(derivePostId(secretHash, post.payload(), crypto), post.payload()),
        secretHash,
        crypto);
  }

  /** Returns the post to store. The id has too few bits of the key to find it after a pruning. */
  Post createPost(long postId) {
    return new Post(
        postId, keyHash == null ? null : HeaderExtension.createKeyHeader(keyHash), post.payload());
  }

  /** Returns whether {@code earlier} was posted with this request's id or idempotency key. */
  boolean hasSameKey(Post earlier) {
    return earlier.id() == post.id()
        || (keyHash != null
            && (earlier.id() == keyHash
                || earlier.id() == derivePostId(keyHash, earlier.payload(), crypto)));
  }

  private static long derivePostId(
      long keyHash, ByteBuffer payload, @Nullable ChannelCrypto crypto) {
    long hash = Post.hashKeyedPayload(keyHash, payload);
    return Post.joinKeyedId(keyHash, crypto == null ? hash : crypto.blindHash(hash));
  }
}
