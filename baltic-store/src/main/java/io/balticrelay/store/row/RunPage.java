package io.balticrelay.store.row;

import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.store.file.Blocks;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A node of a sorted run's B+ tree. A row of an inner page is the key of a child's last row,
 * followed by the child's position and size. Each word is stored as its difference from the word
 * above it.
 *
 * @param height 0 for a leaf
 */
public record RunPage(int height, List<long[]> rows) {
  /** The maximum length of a search key. Shorter keys of inner pages are padded with zeros. */
  public static final int KEY_LENGTH = 6;

  private static final int MAX_VARINT_BYTES = 10;

  public static RunPage readFrom(WireReader reader) {
    int height = reader.readByte();
    ByteBuffer content = reader.readBuffer(Blocks.MAX_CONTENT_BYTES);
    byte[] bytes = new byte[content.remaining()];
    content.get(bytes);
    List<long[]> rows = new ArrayList<>();
    long[] row = {};
    // One loop without calls, which a node's JVM would not inline. Column -1 is a row's length.
    int column = -1;
    for (int position = 0; position < bytes.length || column >= 0; ) {
      long value = 0;
      byte next = -1;
      for (int shift = 0; next < 0; shift += 7) {
        if (position == bytes.length || shift >= Long.SIZE) {
          throw new MalformedDataException(
              "invalid varint at byte " + position + " of an index page");
        }
        next = bytes[position++];
        value |= (long) (next & 0x7F) << shift;
      }
      if (column < 0) {
        WireReader.requireRange(
            "row length", value, height == 0 ? 1 : KEY_LENGTH + 2, bytes.length);
        row = Arrays.copyOf(row, (int) value);
        rows.add(row);
      } else {
        row[column] += (value >>> 1) ^ -(value & 1);
      }
      column = column + 1 == row.length ? -1 : column + 1;
    }
    return new RunPage(height, rows);
  }

  /** Returns the size of a buffer that suffices for {@link #encodeBlock}. */
  public int getMaxContentBytes() {
    int wordCount = rows.size();
    for (int index = rows.size() - 1; index >= 0; index--) {
      wordCount += rows.get(index).length;
    }
    return wordCount * MAX_VARINT_BYTES;
  }

  /** Takes a {@code buffer} of at least {@link #getMaxContentBytes}, which it overwrites. */
  public byte[] encodeBlock(byte[] buffer) {
    int position = 0;
    long[] previous = {};
    for (int index = 0, count = rows.size(); index < count; index++) {
      long[] row = rows.get(index);
      for (int column = -1; column < row.length; column++) {
        long value = row.length;
        if (column >= 0) {
          long difference = row[column] - (column < previous.length ? previous[column] : 0);
          value = (difference << 1) ^ (difference >> (Long.SIZE - 1));
        }
        for (; (value & ~0x7FL) != 0; value >>>= 7) {
          buffer[position++] = (byte) (value | 0x80);
        }
        buffer[position++] = (byte) value;
      }
      previous = row;
    }
    ByteBuffer content = ByteBuffer.wrap(buffer, 0, position);
    return Blocks.encodeBlock(
        writer -> {
          writer.writeByte(height);
          writer.writeBuffer(content);
        });
  }

  /** Returns the index of the first row that is not less than {@code key}, or the row count. */
  public int findRow(long[] key) {
    int low = 0;
    int high = rows.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (RowCursor.compareKeys(rows.get(middle), key, key.length) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
