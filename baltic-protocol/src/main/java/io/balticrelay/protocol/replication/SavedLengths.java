package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.Alarm;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.reconciliation.Statement;
import io.balticrelay.protocol.reconciliation.StatementSet;
import io.balticrelay.protocol.wire.schema.ReplicationSchema;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Publishes in one channel how far the own feeds in other channels are saved. It covers those whose
 * unsaved posts this channel's messages have named, so that this device does not release such a
 * post after the loss of its store. The next post carries a new length, or else a statement does.
 * Channels are identified as in headers.
 */
public final class SavedLengths {
  private static final String KIND = "saved lengths 1";

  /** The wait for the next post of a busy author, since a statement costs every follower more. */
  private static final int POST_TIMEOUT_MILLIS = 1_000;

  /** An author is busy for this long after it has published a length. */
  private static final int BUSY_MILLIS = 600_000;

  private static final int MAX_CHANNEL_COUNT = 256;

  private final ChannelId channel;
  private final NodeContext context;
  private final StatementSet statements;
  private final Alarm alarm;

  /** In the order of their last change. */
  private final Map<ChannelId, Long> lengths = new LinkedHashMap<>();

  private final Map<ChannelId, Long> unpublished = new TreeMap<>();

  private long version;
  private long busyEndMillis;

  /** Takes the {@code listener} that gets each length of an own statement from a peer. */
  SavedLengths(
      ChannelId channel,
      NodeContext context,
      StatementSet statements,
      BiConsumer<ChannelId, Long> listener) {
    this.channel = channel;
    this.context = context;
    this.statements = statements;
    this.alarm = context.createAlarm(this::signStatement);
    statements.getStatements(KIND).forEach(this::readStatement);
    statements.addListener(statement -> readStatement(statement).forEach(listener));
  }

  long getLength(ChannelId other) {
    return lengths.getOrDefault(other, 0L);
  }

  /** Takes a saved {@code length} of the own feed in {@code other}. */
  void addLength(ChannelId other, long length) {
    if (raiseLength(other, length)) {
      unpublished.put(other, length);
      alarm.scheduleWithin(context.getTimeMillis() < busyEndMillis ? POST_TIMEOUT_MILLIS : 0);
    }
  }

  Map<ChannelId, Long> getUnpublished() {
    return unpublished;
  }

  /** Reports a post that carries {@link #getUnpublished}. */
  void onPosted() {
    if (!unpublished.isEmpty()) {
      markPublished();
    }
  }

  private void markPublished() {
    busyEndMillis = context.getTimeMillis() + BUSY_MILLIS;
    unpublished.clear();
    alarm.cancel();
  }

  void close() {
    alarm.cancel();
  }

  private boolean raiseLength(ChannelId other, long length) {
    if (length <= getLength(other)) {
      return false;
    }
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
