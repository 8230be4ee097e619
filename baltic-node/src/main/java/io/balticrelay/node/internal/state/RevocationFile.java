package io.balticrelay.node.internal.state;

import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.node.internal.execution.DiskReads;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.port.RevocationStore;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.store.file.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code identity/revocations-2}: records of a fixed size, each a revocation and its
 * CRC-32. A damaged record is skipped, and peers supply it again. The file {@code
 * identity/revocations} of earlier releases has records without an id, and is only read.
 */
public final class RevocationFile implements RevocationStore {
  private static final int RECORD_BYTES = Revocation.ENCODED_BYTES + Integer.BYTES;

  private final Path file;
  private final Map<MemberId, Long> idsByMember = new ConcurrentHashMap<>();

  private final DiskReads diskTasks;

  /** The failure of the last append. Each append repeats the revocations of the failed ones. */
  private volatile @Nullable StoreException appendFailure;

  public RevocationFile(Path dataDirectory, DiskReads diskTasks) {
    this.diskTasks = diskTasks;
    file = DeviceIdentity.getDirectory(dataDirectory).resolve("revocations-2");
  }

  @Override
  public List<Revocation> readRevocations() {
    List<Revocation> revocations =
        new ArrayList<>(
            readRecords(
                file.resolveSibling("revocations"),
                Revocation.LEGACY_ENCODED_BYTES,
                Revocation::readLegacyFrom));
    revocations.addAll(readRecords(file, Revocation.ENCODED_BYTES, Revocation::readFrom));
    revocations.forEach(
        revocation -> idsByMember.putIfAbsent(revocation.member(), revocation.id()));
    return revocations;
  }

  private static List<Revocation> readRecords(
      Path file, int bodyBytes, Function<WireReader, Revocation> decoder) {
    int recordBytes = bodyBytes + Integer.BYTES;
    byte[] bytes;
    try {
      bytes = Files.readAllBytes(file);
    } catch (NoSuchFileException e) {
      return List.of();
    } catch (IOException e) {
      throw new StoreException("cannot read " + file + ": " + e, false, e);
    }
    List<Revocation> revocations = new ArrayList<>();
    for (int offset = 0; offset + recordBytes <= bytes.length; offset += recordBytes) {
      WireReader reader = new WireReader(ByteBuffer.wrap(bytes, offset, recordBytes));
      Revocation revocation = decoder.apply(reader);
      if (reader.readInt() == computeChecksum(bytes, offset, bodyBytes)) {
        revocations.add(revocation);
      }
    }
    return revocations;
  }

  @Override
  public void appendRevocations(List<Revocation> revocations) {
    ByteBuffer records = ByteBuffer.allocate(revocations.size() * RECORD_BYTES);
    for (Revocation revocation : revocations) {
      idsByMember.putIfAbsent(revocation.member(), revocation.id());
      byte[] body = WireWriter.encodeValue(revocation::writeTo);
      records.put(body).putInt(computeChecksum(body, 0, body.length));
    }
    try {
      DurableFiles.appendRecords(file, RECORD_BYTES, records.array());
    } catch (StoreException e) {
      appendFailure = e;
      throw e;
    }
    appendFailure = null;
    CompletableFuture<Void> unused = syncFile();
  }

  /**
   * Makes the appended revocations durable, on a disk thread, and logs a failure. Fails while one
   * is not written.
   */
  public CompletableFuture<Void> syncFile() {
    return diskTasks.submitTask(
        () -> {
          StoreException failure = appendFailure;
          if (failure != null) {
            throw failure;
          }
          DurableFiles.syncFile(file);
        });
  }

  /**
   * Returns whether {@code member} is revoked, even if the write has failed. Any thread may call
   * it.
   */
  public boolean isRevoked(MemberId member) {
    return idsByMember.containsKey(member);
  }

  /** Returns the id of the first received revocation of {@code member}, which must be revoked. */
  public long getRevocationId(MemberId member) {
    return Objects.requireNonNull(idsByMember.get(member));
  }

  private static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32 checksum = new CRC32();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
