package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.wire.schema.ReplicationSchema;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Publishes in one channel how far the own feeds in other channels are saved. It covers those whose
 * unsaved posts this channel's messages have named, so that this device does not release such a
 * post after the loss of its store. The next post carries a new length, or else a statement does.
 * Channels are identified as in headers.
 *
 * <p>A statement is prompt if it has the last awaited length, or if this channel has the newest
 * post that awaits one. Others back off, so that a save does not cost a statement in every channel.
 */
public final class SavedLengths {
  private static final String KIND = "saved lengths 1";

  /** The wait for the next post of a busy author, since a statement costs every follower more. */
  private static final int POST_TIMEOUT_MILLIS = 1_000;

  /** An author is busy for this long after it has published a length. */
  private static final int BUSY_MILLIS = 600_000;

  private static final int MAX_CHANNEL_COUNT = DraftHeaders.MAX_DEPENDENCY_COUNT;
  private static final int MAX_BACKOFF_EXPONENT = 10;

  private final ChannelId channel;
  private final NodeContext context;
  private final StatementSet statements;
  private final Timer timer;
  private final LengthPublisher publisher;

  /** In the order of their last change. */
  private final Map<ChannelId, Long> lengths = new LinkedHashMap<>();

  private final Map<ChannelId, Long> unpublished = new TreeMap<>();

  /** The channels whose named posts may be unsaved. */
  private final Set<ChannelId> awaitedChannels = new HashSet<>();

  /** The number of statements since the last post, up to {@link #MAX_BACKOFF_EXPONENT}. */
  private int backoffExponent;

  private long version;
  private long busyEndMillis;

  /** Takes the {@code listener} that gets each length of an own statement from a peer. */
  SavedLengths(
      ChannelId channel,
      NodeContext context,
      StatementSet statements,
      LengthPublisher publisher,
      BiConsumer<ChannelId, Long> listener) {
    this.publisher = publisher;
    this.channel = channel;
    this.context = context;
    this.statements = statements;
    this.timer = context.createTimer(this::signStatement);
    statements.getStatements(KIND).forEach(this::readStatement);
    statements.addListener(statement -> readStatement(statement).forEach(listener));
  }

  void awaitLength(ChannelId other) {
    awaitedChannels.add(other);
  }

  boolean isAwaited(ChannelId other) {
    return awaitedChannels.contains(other);
  }

  /** Returns whether the final length of every named channel is published. */
  boolean isComplete() {
    return awaitedChannels.isEmpty() && unpublished.isEmpty();
  }

  /** Like {@link #addLength}. With {@code isFinal}, {@code other} has no unsaved post. */
  void addAwaitedLength(ChannelId other, long length, boolean isFinal) {
    if (isFinal) {
      awaitedChannels.remove(other);
    }
    addLength(other, length);
  }

  /** Takes a saved {@code length} of the own feed in {@code other}. */
  void addLength(ChannelId other, long length) {
    if (raiseLength(other, length)) {
      unpublished.put(other, length);
    }
    if (awaitedChannels.isEmpty()) {
      schedulePromptStatement();
    } else if (!unpublished.isEmpty()) {
      timer.scheduleWithin(
          ((long) POST_TIMEOUT_MILLIS * awaitedChannels.size()) << backoffExponent);
    }
  }

  /** Takes the {@code draftLengths} of a draft that will never be signed. */
  void republishLengths(Map<ChannelId, Long> draftLengths) {
    draftLengths.forEach(
        (other, length) -> {
          raiseLength(other, length);
          unpublished.merge(other, length, Math::max);
        });
    schedulePromptStatement();
  }

  /** Publishes the new lengths within {@link #POST_TIMEOUT_MILLIS}. */
  void schedulePromptStatement() {
    if (!unpublished.isEmpty()) {
      timer.scheduleWithin(context.getTimeMillis() < busyEndMillis ? POST_TIMEOUT_MILLIS : 0);
    }
  }

  Map<ChannelId, Long> getUnpublished() {
    return unpublished;
  }

  /** Reports a post that carries {@link #getUnpublished}. */
  void onPosted() {
    backoffExponent = 0;
    if (!unpublished.isEmpty()) {
      markPublished();
    }
  }

  private void markPublished() {
    busyEndMillis = context.getTimeMillis() + BUSY_MILLIS;
    unpublished.clear();
    timer.cancel();
  }

  void close() {
    timer.cancel();
  }

  private boolean raiseLength(ChannelId other, long length) {
    if (length <= lengths.getOrDefault(other, 0L)) {
      return false;
    }
    publisher.raiseMaxLength(other, length);
    lengths.remove(other);
    lengths.put(other, length);
    if (lengths.size() > MAX_CHANNEL_COUNT) {
      lengths.remove(lengths.keySet().iterator().next());
    }
    return true;
  }

  /** Returns the signer's saved lengths, or none if {@code statement} is of another kind. */
  public static Map<ChannelId, Long> decodeStatement(Statement statement) {
    ReplicationSchema.SavedLengths body =
        statement.kind().equals(KIND)
            ? statement.parseBody(ReplicationSchema.SavedLengths.parser())
            : null;
    return body == null ? Map.of() : HeaderExtension.decodeLengths(body);
  }

  /** Returns the lengths that {@code statement} has raised. */
  private Map<ChannelId, Long> readStatement(Statement statement) {
    if (!statement.kind().equals(KIND) || !context.getSelf().equals(statement.getSignerId())) {
      return Map.of();
    }
    version = Math.max(version, statement.version());
    Map<ChannelId, Long> raised = new TreeMap<>(decodeStatement(statement));
    raised.entrySet().removeIf(entry -> !raiseLength(entry.getKey(), entry.getValue()));
    return raised;
  }

  private void signStatement() {
    backoffExponent = Math.min(MAX_BACKOFF_EXPONENT, backoffExponent + 1);
    markPublished();
    Statement statement =
        Statement.sign(
            context.getAuthenticator(),
            channel,
            KIND,
            0,
            version + 1,
            HeaderExtension.encodeLengths(lengths).toByteString());
    context.tryStoreOperation(() -> statements.addStatement(statement));
    context.requestSync();
  }
}
