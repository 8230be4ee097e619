package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.Alarm;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.reconciliation.Statement;
import io.balticrelay.protocol.reconciliation.StatementSet;
import io.balticrelay.protocol.wire.schema.ReplicationSchema;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A statement in one channel of how far the own feeds in other channels are saved. It covers those
 * whose unsaved posts this channel's messages have named, so that this device does not release such
 * a post after the loss of its store. Channels are identified as in headers.
 */
final class SavedLengths {
  private static final String KIND = "saved lengths 1";

  /** Each statement costs every follower about as much as a message. */
  private static final int MIN_INTERVAL_MILLIS = 5_000;

  private static final int MAX_CHANNEL_COUNT = 256;

  private final ChannelId channel;
  private final NodeContext context;
  private final StatementSet statements;
  private final Alarm alarm;

  /** In the order of their last change. */
  private final Map<ChannelId, Long> lengths = new LinkedHashMap<>();

  private long version;
  private long nextWriteMillis;

  SavedLengths(ChannelId channel, NodeContext context, StatementSet statements) {
    this.channel = channel;
    this.context = context;
    this.statements = statements;
    this.alarm = context.createAlarm(this::signStatement);
    statements.getStatements(KIND).forEach(this::readStatement);
    statements.addListener(this::readStatement);
  }

  long getLength(ChannelId other) {
    return lengths.getOrDefault(other, 0L);
  }

  /** Takes a saved {@code length} of the own feed in {@code other}, for the next statement. */
  void addLength(ChannelId other, long length) {
    if (raiseLength(other, length)) {
      alarm.scheduleWithin(Math.max(0, nextWriteMillis - context.getTimeMillis()));
    }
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

  private void readStatement(Statement statement) {
    ReplicationSchema.SavedLengths body =
        statement.kind().equals(KIND) && context.getSelf().equals(statement.getSignerId())
            ? statement.parseBody(ReplicationSchema.SavedLengths.parser())
            : null;
    if (body != null && body.getChannelsCount() == body.getLengthsCount()) {
      version = Math.max(version, statement.version());
      for (int index = 0; index < body.getChannelsCount(); index++) {
        raiseLength(new ChannelId(body.getChannels(index)), body.getLengths(index));
      }
    }
  }

  private void signStatement() {
    nextWriteMillis = context.getTimeMillis() + MIN_INTERVAL_MILLIS;
    ReplicationSchema.SavedLengths.Builder body = ReplicationSchema.SavedLengths.newBuilder();
    lengths.forEach((other, length) -> body.addChannels(other.value()).addLengths(length));
    Statement statement =
        Statement.sign(
            context.getAuthenticator(), channel, KIND, 0, version + 1, body.build().toByteString());
    context.tryStoreOperation(() -> statements.addStatement(statement));
    context.requestSync();
  }
}
