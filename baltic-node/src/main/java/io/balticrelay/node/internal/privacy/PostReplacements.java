package io.balticrelay.node.internal.privacy;

import com.google.protobuf.ByteString;
import io.balticrelay.node.internal.codec.ByteBuffers;
import io.balticrelay.node.internal.roster.ChannelCrypto;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Post;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The second ciphertexts of posts whose epochs a restore has lost. A signed message cannot change,
 * and readers drop another one with its id, so the author publishes the ciphertext in statements.
 * Those are permanent, so they are encrypted under the logged payload and expire with it.
 * Immutable.
 */
final class PostReplacements {
  /** The key is the hash of the logged payload, plus the index of the part in the body. */
  static final String KIND = StatementSet.PRIVATE_KIND_PREFIX + "replacement 1";

  private static final int MAX_PART_COUNT = Post.MAX_PAYLOAD_BYTES / Statement.MAX_BODY_BYTES + 1;

  private final ChannelCrypto crypto;
  private final Map<PartKey, Statement> parts = new HashMap<>();

  private record PartKey(@Nullable MemberId signer, long key) {}

  PostReplacements(StatementSet statements, ChannelCrypto crypto) {
    this.crypto = crypto;
    for (Statement statement : statements.getStatements(KIND)) {
      parts.put(new PartKey(statement.getSignerId(), statement.key()), statement);
    }
  }

  static long computeFirstKey(Post logged) {
    return Identifiers.hashToLong(ByteBuffers.copyBytes(logged.payload()));
  }

  /** Returns the statements of the replacement of {@code logged}, in order. */
  List<Statement> findParts(MemberId author, Post logged) {
    List<Statement> found = new ArrayList<>(0);
    long firstKey = parts.isEmpty() ? 0 : computeFirstKey(logged);
    for (int index = 0; index < MAX_PART_COUNT; index++) {
      Statement part = parts.get(new PartKey(author, firstKey + index));
      if (part != null) {
        found.add(part);
      }
    }
    return found;
  }

  /** Returns {@code logged} with its second ciphertext, or null unless all of that has arrived. */
  @Nullable Post findReplacement(MemberId author, Post logged) {
    ByteString envelope = ByteString.EMPTY;
    for (Statement part : findParts(author, logged)) {
      envelope = envelope.concat(part.body());
    }
    byte[] payload = crypto.openReplacement(logged, envelope);
    return payload == null
        ? null
        : new Post(logged.id(), logged.header(), ByteBuffer.wrap(payload));
  }
}
