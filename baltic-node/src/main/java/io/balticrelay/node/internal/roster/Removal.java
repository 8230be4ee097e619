package io.balticrelay.node.internal.roster;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The permanent statement of one removal. Its kind ends with the removal's id, and its key is the
 * member's id. Whatever replaces it is therefore the same removal, even with a stolen signing key.
 *
 * @param term the term in which it was signed
 * @param predecessorIds earlier removals of the member, which an addition ends along with this one
 */
public record Removal(long id, long term, List<Long> predecessorIds, Statement statement) {
  private static final String KIND_PREFIX = StatementSet.PRIVATE_KIND_PREFIX + "removal 1 ";
  private static final Pattern KIND_PATTERN = Pattern.compile(KIND_PREFIX + "[0-9a-f]{16}");

  public static String formatKind(long id) {
    return KIND_PREFIX + Identifiers.formatHex(id);
  }

  public static ByteString encodeBody(long term, Collection<Long> predecessorIds) {
    ByteBuffer body = ByteBuffer.allocate((1 + predecessorIds.size()) * Long.BYTES).putLong(term);
    predecessorIds.forEach(body::putLong);
    return ByteString.copyFrom(body.array());
  }

  /** Returns null for another kind. A malformed body does not invalidate the removal. */
  public static @Nullable Removal parseStatement(Statement statement) {
    String kind = statement.kind();
    if (!kind.startsWith(KIND_PREFIX) || !KIND_PATTERN.matcher(kind).matches()) {
      return null;
    }
    ByteBuffer body = statement.body().asReadOnlyByteBuffer();
    long term = body.remaining() >= Long.BYTES ? body.getLong() : Long.MAX_VALUE;
    List<Long> predecessorIds = new ArrayList<>();
    while (body.remaining() >= Long.BYTES) {
      predecessorIds.add(body.getLong());
    }
    long id = Long.parseUnsignedLong(kind.substring(KIND_PREFIX.length()), 16);
    return new Removal(id, term, predecessorIds, statement);
  }

  MemberId getMember() {
    return new MemberId(statement.key());
  }

  long getVersion() {
    return statement.version();
  }
}
