package io.balticrelay.store.log;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.file.BlockScanner;
import io.balticrelay.store.file.Disk;
import io.balticrelay.store.record.RecordBody;
import io.balticrelay.store.record.RecordHeader;
import io.balticrelay.store.segment.StoredSegment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Appends the records of a {@link UnreadableSegments renamed segment} that is readable again, as if
 * a peer had sent them. Invariant: the file is deleted only once the log has synced all of them.
 */
final class SegmentImporter {
  private final StoreContext context;
  private final DiskChannelLog log;
  private int runningReadCount;

  /** A floor has no {@code body}. */
  private record IntactRecord(RecordHeader header, @Nullable RecordBody body) {}

  SegmentImporter(StoreContext context, DiskChannelLog log) {
    this.context = context;
    this.log = log;
  }

  /** Called once a second. */
  void runMaintenance() {
    if (runningReadCount > 0
        || context.clock().getTickCount() % CheckSchedule.MAX_RETRY_TICK_COUNT != 0) {
      return;
    }
    OpenLog openLog = log.getOpenLog();
    for (Path path : openLog.getRenamedSegments()) {
      runningReadCount++;
      context.committer().runInBackground(() -> readSegment(openLog, path));
    }
  }

  /** Runs in the background, and returns its continuation. */
  private Runnable readSegment(OpenLog openLog, Path path) {
    try {
      List<IntactRecord> records = readRecords(path);
      return () -> {
        runningReadCount--;
        importRecords(openLog, path, records);
      };
    } catch (IOException e) {
      context.reportFailure(
          "read messages",
          log.getDirectory(),
          new IOException(
              path.getFileName() + " is unreadable; delete it to abandon its messages", e));
      return () -> runningReadCount--;
    } finally {
      context.files().evictFiles(path);
    }
  }

  private List<IntactRecord> readRecords(Path path) throws IOException {
    List<IntactRecord> records = new ArrayList<>();
    if (Disk.readFileBytes(path) == 0) {
      return records;
    }
    StoredSegment segment = new StoredSegment(path);
    // Each read allocates its buffer, so the decoded bodies stay valid.
    try (BlockScanner scanner =
        new BlockScanner(
            (start, byteCount) -> segment.readBytes(context.files(), start, byteCount),
            segment.readSegmentBytes(context.files()))) {
      long position = 0;
      while (true) {
        int headerBytes = scanner.readBlockBytes(position);
        RecordHeader header = scanner.readBlock(position, headerBytes, RecordHeader::readFrom);
        if (header == null) {
          return records;
        }
        RecordBody body =
            header.isFloor()
                ? null
                : scanner.readBlock(
                    position + headerBytes, header.bodyBytes(), RecordBody::readFrom);
        if (header.isFloor() || body != null) {
          records.add(new IntactRecord(header, body));
        }
        position += headerBytes + header.bodyBytes();
      }
    }
  }

  private void importRecords(OpenLog openLog, Path path, List<IntactRecord> records) {
    if (!openLog.isWritable() || (!records.isEmpty() && openLog.tryRestoreSegment(path))) {
      return;
    }
    long startPosition = log.getAppendPosition();
    boolean isComplete = true;
    try {
      for (IntactRecord record : records) {
        isComplete &= appendRecord(record.header(), record.body());
      }
    } catch (StoreException e) {
      isComplete = false; // The log has reported the failure.
    }
    if (log.getAppendPosition() > startPosition) {
      context.committer().requestCommit(log);
      context.listener().onDamage(log.getChannel()); // The protocol compares the new heads.
    } else if (isComplete && !log.hasUnsyncedWrites()) {
      openLog.deleteRenamedSegment(path);
    }
  }

  /** Returns false if the record cannot attach to the log yet. */
  private boolean appendRecord(RecordHeader header, @Nullable RecordBody body) {
    if (body == null) {
      FeedFloor floor =
          new FeedFloor(
              WireReader.decodeValue(ByteBuffer.wrap(header.credential()), Credential::readFrom),
              header.firstSequence() - 1,
              header.lastHash(),
              header.floorClock(),
              header.floorTimestamp(),
              header.floorReason());
      return log.contains(floor.getPosition())
          || log.isBelowFloor(floor.getPosition())
          || log.addFloor(floor, header.isGap(), header.isGapDeferred());
    }
    List<Hash> hashes = new ArrayList<>();
    for (int index = 0; index < body.range().posts().size(); index++) {
      hashes.add(body.getHash(index));
    }
    VerifiedRange range = new VerifiedRange(body.range(), hashes);
    ChannelLog.AppendResult result = log.appendRange(range);
    return result == ChannelLog.AppendResult.APPENDED
        || result == ChannelLog.AppendResult.DUPLICATE;
  }
}
