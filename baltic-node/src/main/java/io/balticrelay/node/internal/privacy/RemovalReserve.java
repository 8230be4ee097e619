package io.balticrelay.node.internal.privacy;

import io.balticrelay.node.internal.roster.Attestations;
import io.balticrelay.node.internal.roster.ChannelRoster;
import io.balticrelay.node.internal.roster.Removal;
import io.balticrelay.node.internal.state.ReserveFile;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.ChannelId;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The statements that end a device's access and that {@link RosterFiles} cannot write, so that a
 * restart on a full disk forgets none. Thread-safe.
 */
final class RemovalReserve {
  /** Holds about 100 removals. */
  private static final int CAPACITY_BYTES = 64 * 1024;

  private final ReserveFile file;

  /** In the order of the file, so that an interrupted write of a further one damages none. */
  private final Set<Entry> entries;

  private record Entry(ChannelId channel, Statement statement) {}

  RemovalReserve(Path path) {
    file = new ReserveFile(path, CAPACITY_BYTES);
    entries =
        new LinkedHashSet<>(
            file.readRecords(
                reader -> new Entry(ChannelId.readFrom(reader), Statement.readFrom(reader))));
  }

  void allocateFile() {
    file.allocateFile();
  }

  synchronized List<Statement> getStatements(ChannelId channel) {
    List<Statement> statements = new ArrayList<>();
    for (Entry entry : entries) {
      if (entry.channel.equals(channel)) {
        statements.add(entry.statement);
      }
    }
    return statements;
  }

  /** Blocks until those of {@code statements} that end an access are durable, if they fit. */
  void storeStatements(ChannelId channel, List<Statement> statements) {
    if (writeStatements(channel, statements)) {
      file.syncFile();
    }
  }

  private synchronized boolean writeStatements(ChannelId channel, List<Statement> statements) {
    statements.stream()
        .filter(RemovalReserve::mayEndAccess)
        .forEach(statement -> entries.add(new Entry(channel, statement)));
    return file.writeRecords(
        entries,
        (entry, writer) -> {
          entry.channel.writeTo(writer);
          entry.statement.writeTo(writer);
        });
  }

  /** Reports that the file of {@code channel} has its statements. */
  synchronized void releaseStatements(ChannelId channel) {
    entries.removeIf(entry -> entry.channel.equals(channel));
  }

  private static boolean mayEndAccess(Statement statement) {
    return statement.signer() == null
        || statement.kind().equals(Attestations.KIND)
        || statement.kind().equals(Attestations.FIRST_ROSTER_KIND)
        || Removal.parseStatement(statement) != null
        || (statement.kind().equals(ChannelRoster.MEMBER_KIND)
            && !statement.body().startsWith(ChannelRoster.ADDITION));
  }
}
