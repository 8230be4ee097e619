package io.balticrelay.store.log;

import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.file.BlockScanner;
import io.balticrelay.store.file.Blocks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/**
 * The state of the daily pass over a log's segments, which a restart continues. Its file is not
 * synced, and its age comes from the wall clock: an error in either only moves the next pass.
 *
 * @param position the end of the checked records, or {@link #COMPLETE}
 * @param ageSeconds the time since the pass has reached {@code position}
 */
public record CheckProgress(long position, long ageSeconds) {
  public static final String FILE_NAME = "checked";
  static final long COMPLETE = Long.MAX_VALUE;
  static final CheckProgress NONE = new CheckProgress(0, 0);

  /** Returns {@link #NONE} if the file is missing, damaged or unreadable. */
  static CheckProgress readFile(StoreContext context, Path logDirectory) {
    Path path = logDirectory.resolve(FILE_NAME);
    try (BlockScanner file = new BlockScanner(context.disk(), path)) {
      Long position = file.readBlock(0, file.readBlockBytes(0), WireReader::readLong);
      if (position == null) {
        return NONE;
      }
      long ageMillis = System.currentTimeMillis() - Files.getLastModifiedTime(path).toMillis();
      return new CheckProgress(position, TimeUnit.MILLISECONDS.toSeconds(Math.abs(ageMillis)));
    } catch (IOException e) {
      return NONE;
    }
  }

  static void writeFile(StoreContext context, Path logDirectory, long position) {
    try {
      context.lock().requireIntactStore();
      writePosition(logDirectory, position);
    } catch (IOException expected) {
      // The next opening repeats the pass.
    }
  }

  /** Records that a pass has just ended, in a log that is not open. */
  public static void writeCompletePass(Path logDirectory) throws IOException {
    writePosition(logDirectory, COMPLETE);
  }

  private static void writePosition(Path logDirectory, long position) throws IOException {
    Files.write(
        logDirectory.resolve(FILE_NAME), Blocks.encodeBlock(writer -> writer.writeLong(position)));
  }
}
