package io.balticrelay.store.row;

import com.google.protobuf.CodedOutputStream;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.store.file.Blocks;
import java.io.IOException;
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
    int[] index = {0};
    byte[] bytes = new byte[content.remaining()];
    content.get(bytes);
    List<long[]> rows = new ArrayList<>();
    long[] previous = {};
    while (index[0] < bytes.length) {
      long length =
          WireReader.requireRange(
              "row length",
              readVarint(bytes, index),
              height == 0 ? 1 : KEY_LENGTH + 2,
              bytes.length);
      long[] row = Arrays.copyOf(previous, (int) length);
      for (int column = 0; column < row.length; column++) {
        long zigzag = readVarint(bytes, index);
        row[column] += (zigzag >>> 1) ^ -(zigzag & 1);
      }
      rows.add(row);
      previous = row;
    }
    return new RunPage(height, rows);
  }

  /**
   * Advances {@code index[0]}. Protobuf's decoder needs three calls for each word, which a node's
   * JVM does not inline.
   */
  private static long readVarint(byte[] bytes, int[] index) {
    long value = 0;
    for (int position = index[0], shift = 0;
        position < bytes.length && shift < Long.SIZE;
        shift += 7) {
      byte next = bytes[position++];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        index[0] = position;
        return value;
      }
    }
    throw new MalformedDataException("invalid varint at byte " + index[0] + " of an index page");
  }

  public byte[] encodeBlock() throws IOException {
    int wordCount = rows.size();
    for (long[] row : rows) {
      wordCount += row.length;
    }
    byte[] content = new byte[wordCount * MAX_VARINT_BYTES];
    CodedOutputStream output = CodedOutputStream.newInstance(content);
    long[] previous = {};
    for (long[] row : rows) {
      output.writeUInt32NoTag(row.length);
      for (int index = 0; index < row.length; index++) {
        output.writeSInt64NoTag(row[index] - (index < previous.length ? previous[index] : 0));
      }
      previous = row;
    }
    return Blocks.encodeBlock(
        writer -> {
          writer.writeByte(height);
          writer.writeBuffer(ByteBuffer.wrap(content, 0, output.getTotalBytesWritten()));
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
