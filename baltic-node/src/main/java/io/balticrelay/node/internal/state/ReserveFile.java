package io.balticrelay.node.internal.state;

import io.balticrelay.node.BalticNode;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.store.file.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.zip.CRC32;
import org.slf4j.LoggerFactory;

/**
 * A file of a fixed size that is overwritten in place, so that it takes records on a full disk.
 * Each has a length and a CRC-32. Obsolete records are never erased, so they must be harmless.
 * Thread-safe.
 */
public final class ReserveFile {
  private static final int FRAMING_BYTES = 2 * Integer.BYTES;

  private final Path file;
  private final int capacityBytes;
  private byte[] writtenBytes = new byte[0];
  private boolean isAllocated;

  public ReserveFile(Path file, int capacityBytes) {
    this.file = file;
    this.capacityBytes = capacityBytes;
  }

  /** Extends the file to its capacity, if the disk allows it. */
  public synchronized void allocateFile() {
    if (isAllocated) {
      return;
    }
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
      // A file system could compress zeros.
      byte[] padding = new byte[(int) Math.max(0, capacityBytes - output.length())];
      new Random(0).nextBytes(padding);
      output.seek(output.length());
      output.write(padding);
      isAllocated = true;
    } catch (IOException e) {
      LoggerFactory.getLogger(BalticNode.class).debug("cannot allocate {}", file, e);
    }
  }

  /** Returns the records before the first damaged one. */
  public synchronized <T> List<T> readRecords(Function<WireReader, T> decoder) {
    List<T> records = new ArrayList<>();
    try {
      ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
      while (bytes.remaining() > FRAMING_BYTES) {
        int length = bytes.getInt();
        if (length <= 0 || length > bytes.remaining() - Integer.BYTES) {
          break;
        }
        byte[] body = new byte[length];
        bytes.get(body);
        if (bytes.getInt() != computeChecksum(body)) {
          break;
        }
        records.add(WireReader.decodeValue(ByteBuffer.wrap(body), decoder));
      }
    } catch (NoSuchFileException e) {
      LoggerFactory.getLogger(BalticNode.class).debug("{} does not exist yet", file);
    } catch (IOException | MalformedDataException e) {
      LoggerFactory.getLogger(BalticNode.class).warn("cannot read {}: {}", file, e.toString());
    }
    return records;
  }

  /**
   * Overwrites the file with those of {@code records} that fit, without a sync. Returns false if
   * the file already has them, or if the write fails.
   */
  public synchronized <T> boolean writeRecords(
      Collection<T> records, BiConsumer<T, WireWriter> encoder) {
    ByteBuffer buffer = ByteBuffer.allocate(capacityBytes);
    for (T record : records) {
      byte[] body = WireWriter.encodeValue(writer -> encoder.accept(record, writer));
      if (body.length + FRAMING_BYTES <= buffer.remaining()) {
        buffer.putInt(body.length).put(body).putInt(computeChecksum(body));
      }
    }
    byte[] bytes = Arrays.copyOf(buffer.array(), buffer.position());
    if (Arrays.equals(bytes, writtenBytes)) {
      return false;
    }
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
      output.write(bytes);
      writtenBytes = bytes;
      return true;
    } catch (IOException e) {
      LoggerFactory.getLogger(BalticNode.class).debug("cannot write {}", file, e);
      return false;
    }
  }

  /** Throws {@link io.balticrelay.protocol.port.StoreException} if the sync fails. */
  public void syncFile() {
    boolean isSynced = false;
    try {
      DurableFiles.syncFile(file);
      isSynced = true;
    } finally {
      if (!isSynced) {
        requireRewrite();
      }
    }
  }

  private synchronized void requireRewrite() {
    writtenBytes = new byte[0];
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32 checksum = new CRC32();
    checksum.update(bytes, 0, bytes.length);
    return (int) checksum.getValue();
  }
}
