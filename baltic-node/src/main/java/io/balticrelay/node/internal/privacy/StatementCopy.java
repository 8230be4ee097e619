package io.balticrelay.node.internal.privacy;

import com.google.protobuf.ByteString;
import io.balticrelay.node.BalticException;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.internal.privacy.RosterFiles.Contents;
import io.balticrelay.node.internal.state.NodeServices;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.replication.ReplicateRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Copies the private statements of an open channel to {@link RosterFiles} and back, because its log
 * is unreadable without them. Confined to the protocol thread.
 */
final class StatementCopy {
  private static final int RETRY_DELAY_MILLIS = 1_000;

  /** Coalesces the statements that no acknowledgement waits for. */
  private static final int UPDATE_DELAY_MILLIS = 1_000;

  /** How long reads of the file may fail before the store and the peers replace it. */
  private static final int READ_TIMEOUT_MILLIS = 10_000;

  /** The interval at which a write that has not ended is reported. */
  private static final int HUNG_WRITE_MILLIS = 5_000;

  private final NodeServices services;
  private final Timer hungWriteTimer;
  private final ChannelId id;
  private final StatementSet statements;
  private final RosterFiles files;

  /** What the file has or is to get. Null until the file has been read. */
  private @Nullable Contents latestContents;

  private final List<Statement> restoredStatements = new ArrayList<>();
  private Set<Long> durableFingerprints = Set.of();
  private Runnable writeListener = () -> {};
  private boolean hasNewStatements = true;
  private boolean isWriting;
  private boolean isOpen = true;
  private long readDeadlineMillis = Long.MAX_VALUE;

  StatementCopy(NodeServices services, ChannelId id, StatementSet statements, RosterFiles files) {
    this.services = services;
    this.id = id;
    this.statements = statements;
    this.files = files;
    hungWriteTimer = new Timer(services.scheduler(), this::reportHungWrite);
    Timer updateTimer = new Timer(services.scheduler(), this::updateExistingFile);
    statements.addListener(
        statement -> {
          if (statement.isPrivate()) {
            hasNewStatements = true;
            updateTimer.scheduleWithin(UPDATE_DELAY_MILLIS);
          }
        });
  }

  /** A member that is added later needs later statements to read what this device holds. */
  private void updateExistingFile() {
    if (isOpen && hasNewStatements && latestContents != null) {
      updateStatements();
    }
  }

  StatementSet getStatements() {
    return statements;
  }

  /** Returns false once the protocol has closed the channel, and so no longer uses the set. */
  boolean isOpen() {
    return isOpen;
  }

  void close() {
    isOpen = false;
    writeListener = () -> {};
  }

  /**
   * Adds the file's statements to the set, at the first call.
   *
   * @throws StoreException if the file cannot be read
   */
  Contents restoreStatements() {
    if (latestContents != null) {
      return latestContents;
    }
    Contents contents = readFile();
    for (Statement statement : contents.statements()) {
      if (statements.keepStatement(statement) == StatementSet.AddResult.ADDED) {
        restoredStatements.add(statement);
      }
    }
    latestContents = contents;
    // An earlier session may have left them unwritten.
    startWrite(contents);
    return contents;
  }

  /** Returns the statements of the file that the store lacked. */
  List<Statement> getRestoredStatements() {
    return restoredStatements;
  }

  private Contents readFile() {
    try {
      return files.readContents(id);
    } catch (StoreException e) {
      long nowMillis = services.scheduler().getTimeMillis();
      readDeadlineMillis = Math.min(readDeadlineMillis, nowMillis + READ_TIMEOUT_MILLIS);
      if (nowMillis < readDeadlineMillis) {
        throw e;
      }
      files.renameUnreadableFile(id, services.scheduler().getWallTimeMillis());
      return Contents.EMPTY;
    }
  }

  /** Starts to write the present statements and {@code sealedKeys}, unless the file has them. */
  void updateFile(List<ByteString> sealedKeys) {
    Contents previous = restoreStatements();
    List<Statement> privateStatements = statements.getItems(0, -1);
    privateStatements.removeIf(statement -> !statement.isPrivate());
    hasNewStatements = false;
    Contents contents = new Contents(privateStatements, sealedKeys);
    if (!contents.equals(previous)) {
      latestContents = contents;
      files.setContents(id, contents);
      startWrite(contents);
    }
  }

  /** Like {@link #updateFile}, with the keys that the file has. */
  void updateStatements() {
    updateFile(restoreStatements().sealedKeys());
  }

  boolean isDurable(Statement statement) {
    return durableFingerprints.contains(statement.computeFingerprint());
  }

  /**
   * Returns whether the file has the private ones of the statements with {@code fingerprints}, all
   * of which the set has. Otherwise {@code onWritten} runs after the next write.
   *
   * @throws StoreException if the file cannot be read
   */
  boolean checkStatements(List<Long> fingerprints, Runnable onWritten) {
    boolean mayBeTruncated = fingerprints.size() >= ReplicateRequest.MAX_STATEMENT_COUNT;
    if (!mayBeTruncated && durableFingerprints.containsAll(fingerprints)) {
      return true;
    } else if (hasNewStatements) {
      updateStatements();
    }
    writeListener = onWritten;
    return !isWriting;
  }

  private void startWrite(Contents contents) {
    if (!isWriting) {
      isWriting = true;
      hungWriteTimer.cancel();
      hungWriteTimer.scheduleWithin(HUNG_WRITE_MILLIS);
      services.diskExecutor().execute(() -> writeFile(contents));
    }
  }

  /** A failed write is retried, which restarts the timer, before this runs. */
  private void reportHungWrite() {
    hungWriteTimer.scheduleWithin(HUNG_WRITE_MILLIS);
    String cause = "a sync has not ended within " + HUNG_WRITE_MILLIS / 1_000 + " s";
    services
        .storeMonitor()
        .recordFailure(
            new StoreException(
                "cannot sync " + files.getFile(id) + ": " + cause, false, new IOException(cause)));
  }

  /** Runs on a disk thread. */
  private void writeFile(Contents contents) {
    try {
      files.writeFile(id);
      Set<Long> fingerprints =
          contents.statements().stream()
              .map(Statement::computeFingerprint)
              .collect(Collectors.toSet());
      services.scheduler().execute(() -> finishWrite(contents, fingerprints));
    } catch (StoreException e) {
      services.storeMonitor().recordFailure(e);
      services
          .scheduler()
          .execute(
              () ->
                  services
                      .scheduler()
                      .schedule(
                          RETRY_DELAY_MILLIS,
                          () -> {
                            isWriting = false;
                            startWrite(restoreStatements());
                          }));
    } catch (BalticException e) {
      LoggerFactory.getLogger(BalticNode.class).debug("the node has written its rosters", e);
    }
  }

  private void finishWrite(Contents contents, Set<Long> fingerprints) {
    isWriting = false;
    hungWriteTimer.cancel();
    durableFingerprints = fingerprints;
    if (!contents.equals(latestContents)) {
      startWrite(restoreStatements());
    }
    writeListener.run();
  }
}
