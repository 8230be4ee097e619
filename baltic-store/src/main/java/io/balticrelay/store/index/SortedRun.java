package io.balticrelay.store.index;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.store.context.ReadErrorTimeout;
import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.file.Blocks;
import io.balticrelay.store.file.UnreadableFileException;
import io.balticrelay.store.row.RowCursor;
import io.balticrelay.store.row.RowSource;
import io.balticrelay.store.row.RunPage;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An immutable file of sorted rows: the pages of a B+ tree, children first, and a footer. */
public final class SortedRun implements RowSource {
  private static final int PAGE_WORD_COUNT = 384;

  /** The root's position and size, and the row count. */
  private static final int FOOTER_BYTES = Blocks.FRAME_BYTES + 3 * Long.BYTES;

  private final StoreContext context;
  private final Path path;
  private final long fileBytes;
  private final long cacheAddress;
  private final boolean isDerived;

  /** The bytes of a run that has no file, or null. */
  private final @Nullable ByteString content;

  private volatile @Nullable Footer footer;

  /** For each block whose last read has failed, the tick of the first such failure. */
  private final Map<Long, Long> failureTicks = new ConcurrentHashMap<>();

  /** Reads nothing until its first use. */
  public SortedRun(StoreContext context, Path path, long fileBytes) {
    this(context, path, fileBytes, false, null);
  }

  private SortedRun(
      StoreContext context,
      Path path,
      long fileBytes,
      boolean isDerived,
      @Nullable ByteString content) {
    this.content = content;
    this.isDerived = isDerived;
    this.context = context;
    this.path = path;
    this.fileBytes = fileBytes;
    this.cacheAddress = context.pages().allocateAddresses(fileBytes);
  }

  /** Atomically and durably writes {@code rows} to {@code path}. */
  public static SortedRun writeRun(StoreContext context, Path path, RowCursor rows)
      throws IOException {
    long fileBytes = context.replaceFile(path, output -> new TreeWriter(output).writeTree(rows));
    context.files().evictFiles(path);
    return new SortedRun(context, path, fileBytes);
  }

  /** Encodes {@code rows} in memory. Nothing is written to {@code path}. */
  static SortedRun encodeRun(StoreContext context, Path path, RowCursor rows) throws IOException {
    ByteString.Output output = ByteString.newOutput();
    new TreeWriter(output).writeTree(rows);
    return new SortedRun(context, path, output.size(), false, output.toByteString());
  }

  /** Returns this run as part of an index, which is rebuilt after a read error too. */
  SortedRun asDerived() {
    return new SortedRun(context, path, fileBytes, true, content);
  }

  boolean isInMemory() {
    return content != null;
  }

  public Path getPath() {
    return path;
  }

  long getFileBytes() {
    return fileBytes;
  }

  public long readRowCount() throws IOException {
    return readFooter().rowCount;
  }

  /**
   * For a search, a page that has stayed unreadable counts as damaged. A merge must not drop it.
   */
  @Override
  public RowCursor seekRow(long... key) throws IOException {
    RowCursor rows;
    try {
      Footer root = readFooter();
      rows = new TreeCursor(readPage(root.position, root.pageBytes, true), key, true);
    } catch (BadSectorException e) {
      throw e.toDamage();
    }
    return () -> {
      try {
        return rows.readRow();
      } catch (BadSectorException e) {
        throw e.toDamage();
      }
    };
  }

  /**
   * Returns all rows, without displacing cached pages. After an {@link IndexDamagedException}, the
   * cursor continues behind the damaged page.
   */
  public RowCursor scanRows() throws IOException {
    Footer root = readFooter();
    return new TreeCursor(readPage(root.position, root.pageBytes, false), new long[0], false);
  }

  private Footer readFooter() throws IOException {
    Footer result = footer;
    if (result == null) {
      result =
          readBlock(
              fileBytes - FOOTER_BYTES,
              FOOTER_BYTES,
              reader -> new Footer(reader.readLong(), reader.readLong(), reader.readLong()));
      footer = result;
    }
    return result;
  }

  private RunPage readPage(long position, long pageBytes, boolean isCached) throws IOException {
    RunPage page = isCached ? context.pages().findPage(cacheAddress + position) : null;
    if (page == null) {
      page = readBlock(position, pageBytes, RunPage::readFrom);
      if (isCached) {
        context.pages().addPage(cacheAddress + position, page);
      }
    }
    return page;
  }

  private <T> T readBlock(long position, long blockBytes, Function<WireReader, T> decoder)
      throws IOException {
    boolean isInFile =
        position >= 0
            && position < fileBytes
            && blockBytes >= 0
            && blockBytes <= Blocks.MAX_CONTENT_BYTES;
    T value;
    try {
      value = isInFile ? Blocks.decodeBlock(readBytes(position, (int) blockBytes), decoder) : null;
    } catch (UnreadableFileException e) {
      if (isDerived) {
        throw new IndexDamagedException(String.valueOf(e.getMessage()));
      }
      long tickCount = context.clock().getTickCount();
      long failedTickCount = tickCount - failureTicks.merge(position, tickCount, Math::min);
      throw failedTickCount < ReadErrorTimeout.LOSS_DELAY_TICK_COUNT
          ? e
          : new BadSectorException(e);
    }
    failureTicks.remove(position);
    if (value == null) {
      throw new IndexDamagedException(path + " is damaged at position " + position);
    }
    return value;
  }

  private ByteBuffer readBytes(long position, int byteCount) throws IOException {
    return content == null
        ? context.files().readBytes(path, position, byteCount)
        : ByteBuffer.wrap(
            content.substring((int) position, (int) position + byteCount).toByteArray());
  }

  /** The reads of a block have failed for a while. */
  private static final class BadSectorException extends IOException {
    private static final long serialVersionUID = 1;

    BadSectorException(UnreadableFileException cause) {
      super(cause.getMessage(), cause);
    }

    IndexDamagedException toDamage() {
      return new IndexDamagedException(String.valueOf(getMessage()));
    }
  }

  private record Footer(long position, long pageBytes, long rowCount) {}

  /** Iterates over a subtree, from a key. */
  private final class TreeCursor implements RowCursor {
    private final RunPage page;
    private final long[] key;
    private final boolean isCached;
    private int index;
    private @Nullable TreeCursor child;

    TreeCursor(RunPage page, long[] key, boolean isCached) {
      this.page = page;
      this.key = key;
      this.isCached = isCached;
      this.index = page.findRow(key);
    }

    @Override
    public long @Nullable [] readRow() throws IOException {
      long[] row = child == null ? null : child.readRow();
      while (row == null && index < page.rows().size()) {
        row = page.rows().get(index++);
        if (page.height() > 0) {
          // A scan reads its further leaves once, and in the cache they would reach the old
          // generation.
          RunPage next =
              readPage(
                  row[RunPage.KEY_LENGTH],
                  row[RunPage.KEY_LENGTH + 1],
                  isCached && (child == null || page.height() > 1));
          if (next.height() != page.height() - 1) {
            throw new IndexDamagedException(
                path + " has a page of height " + next.height() + " below one of " + page.height());
          }
          child = new TreeCursor(next, key, isCached);
          row = child.readRow();
        }
      }
      return row;
    }
  }

  /** Builds the tree from its leaves, with one open page for each height. */
  private static final class TreeWriter {
    private final OutputStream output;
    private final List<List<long[]>> openPages = new ArrayList<>();
    private byte[] buffer = {};
    private long position;

    TreeWriter(OutputStream output) {
      this.output = output;
      openPages.add(new ArrayList<>());
    }

    void writeTree(RowCursor rows) throws IOException {
      List<long[]> leaf = openPages.get(0);
      long rowCount = 0;
      int wordCount = 0;
      for (long[] row = rows.readRow(); row != null; row = rows.readRow()) {
        if (wordCount >= PAGE_WORD_COUNT) {
          closePage(0);
          wordCount = 0;
        }
        leaf.add(row);
        wordCount += row.length;
        rowCount++;
      }
      int height = 0;
      while (height < openPages.size() - 1) {
        closePage(height++);
      }
      long rootPosition = position;
      Footer footer = new Footer(rootPosition, writePage(height), rowCount);
      output.write(
          Blocks.encodeBlock(
              writer -> {
                writer.writeLong(footer.position);
                writer.writeLong(footer.pageBytes);
                writer.writeLong(footer.rowCount);
              }));
    }

    private void closePage(int height) throws IOException {
      if (height + 1 == openPages.size()) {
        openPages.add(new ArrayList<>());
      } else if (openPages.get(height + 1).size() * RunPage.KEY_LENGTH >= PAGE_WORD_COUNT) {
        closePage(height + 1);
      }
      List<long[]> rows = openPages.get(height);
      long[] entry = Arrays.copyOf(rows.get(rows.size() - 1), RunPage.KEY_LENGTH + 2);
      entry[RunPage.KEY_LENGTH] = position;
      entry[RunPage.KEY_LENGTH + 1] = writePage(height);
      openPages.get(height + 1).add(entry);
    }

    private int writePage(int height) throws IOException {
      RunPage page = new RunPage(height, openPages.get(height));
      int maxBytes = page.getMaxContentBytes();
      buffer = buffer.length < maxBytes ? new byte[2 * maxBytes] : buffer;
      byte[] block = page.encodeBlock(buffer);
      output.write(block);
      position += block.length;
      openPages.get(height).clear();
      return block.length;
    }
  }
}
