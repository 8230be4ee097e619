package io.balticrelay.store.index;

import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.file.BlockScanner;
import io.balticrelay.store.file.Blocks;
import io.balticrelay.store.file.Disk;
import io.balticrelay.store.record.LogPrefix;
import io.balticrelay.store.row.Rows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The index of a log's records up to {@code end}, all of which are durable.
 *
 * @param floor the pruned records
 * @param runEnds for each message run, the records that it and the older runs cover
 */
public record Checkpoint(
    LogPrefix floor,
    LogPrefix end,
    RunList feedRuns,
    RunList messageRuns,
    List<LogPrefix> runEnds) {

  /** The newest checkpoint, from which a start replays. */
  public static final String FILE_NAME = "checkpoint";

  /** Returns null if the file is missing or invalid, or if a run does not have its size. */
  public static @Nullable Checkpoint readFile(StoreContext context, Path path) throws IOException {
    Path directory = Disk.getParent(path);
    Function<WireReader, SortedRun> runDecoder =
        reader ->
            new SortedRun(
                    context, RunList.getRunPath(directory, reader.readLong()), reader.readVarint())
                .asDerived();
    Checkpoint checkpoint;
    try (BlockScanner scanner = new BlockScanner(context.disk(), path)) {
      checkpoint =
          scanner.readBlock(
              0,
              scanner.readBlockBytes(0),
              reader ->
                  new Checkpoint(
                      LogPrefix.readFrom(reader),
                      LogPrefix.readFrom(reader),
                      new RunList(reader.readList(Blocks.MAX_CONTENT_BYTES, runDecoder)),
                      new RunList(reader.readList(Blocks.MAX_CONTENT_BYTES, runDecoder)),
                      reader.readList(Blocks.MAX_CONTENT_BYTES, LogPrefix::readFrom)));
    }
    if (checkpoint == null
        || checkpoint.runEnds.size() != checkpoint.messageRuns.runs().size()
        || checkpoint.floor.position() > checkpoint.end.position()) {
      return null;
    }
    for (SortedRun run : checkpoint.listRuns()) {
      if (Disk.readFileBytes(run.getPath()) != run.getFileBytes()) {
        return null;
      }
    }
    return checkpoint;
  }

  /** Returns the checkpoint of a log that has no record above {@code floor}, without its feeds. */
  public static Checkpoint fromFloor(LogPrefix floor) {
    return new Checkpoint(floor, floor, RunList.EMPTY, RunList.EMPTY, List.of());
  }

  /** Returns whether a run orders messages of format 1 by sequence number, and not by offset. */
  public boolean hasObsoleteOrderRows() throws IOException {
    for (SortedRun run : messageRuns.runs()) {
      if (run.seekRow(Rows.ORDER, ~0L, ~0L).readRow() != null) {
        return true;
      }
    }
    return false;
  }

  public void writeFile(StoreContext context, Path path) throws IOException {
    BiConsumer<SortedRun, WireWriter> runEncoder =
        (run, writer) -> {
          writer.writeLong(RunList.getRunId(run.getPath()));
          writer.writeVarint(run.getFileBytes());
        };
    byte[] block =
        Blocks.encodeBlock(
            writer -> {
              floor.writeTo(writer);
              end.writeTo(writer);
              writer.writeList(feedRuns.runs(), runEncoder);
              writer.writeList(messageRuns.runs(), runEncoder);
              writer.writeList(runEnds, LogPrefix::writeTo);
            });
    context.replaceFile(path, output -> output.write(block));
  }

  /** Returns the size of the runs that are only in memory. */
  public long getMemoryBytes() {
    return listRuns().stream()
        .filter(SortedRun::isInMemory)
        .mapToLong(SortedRun::getFileBytes)
        .sum();
  }

  List<SortedRun> listRuns() {
    List<SortedRun> runs = new ArrayList<>(feedRuns.runs());
    runs.addAll(messageRuns.runs());
    return runs;
  }
}
