package io.balticrelay.store.state;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.NameCertificate;
import io.balticrelay.protocol.port.MessageStore;
import io.balticrelay.protocol.port.NameStore;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.file.BlockScanner;
import io.balticrelay.store.file.Blocks;
import io.balticrelay.store.file.Disk;
import io.balticrelay.store.file.FileCache;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Appends one block for each display name to a file. The heap has only the blocks' positions. */
public final class NameFile implements NameStore {
  public static final String FILE_NAME = "names";

  private record Location(long position, int blockBytes) {}

  private final StoreContext context;
  private final Path path;
  private final Map<MemberId, Location> locations = new ConcurrentHashMap<>();
  private @Nullable StoreException syncFailure;

  /** Skips damaged and torn blocks, and ends at a read error. */
  public NameFile(StoreContext context) {
    this.context = context;
    path = context.getDirectory().resolve(FILE_NAME);
    try (BlockScanner scanner = new BlockScanner(context.disk(), path)) {
      for (long position = 0; position < scanner.getFileBytes(); ) {
        int blockBytes = scanner.readBlockBytes(position);
        NameCertificate certificate =
            scanner.readBlock(position, blockBytes, NameCertificate::readFrom);
        if (certificate != null) {
          locations.put(certificate.computeMemberId(), new Location(position, blockBytes));
        }
        position += certificate == null ? 1 : blockBytes;
      }
    } catch (IOException e) {
      context.reportFailure("read " + FILE_NAME, context.getDirectory(), e);
    }
  }

  @Override
  public int getNameCount() {
    return locations.size();
  }

  @Override
  public boolean containsName(MemberId member) {
    return locations.containsKey(member);
  }

  /** Forgets a damaged block, so that its name is fetched again. */
  @Override
  public @Nullable NameCertificate readName(MemberId member) {
    Location location = locations.get(member);
    if (location == null) {
      return null;
    }
    try {
      ByteBuffer block = context.files().readBytes(path, location.position, location.blockBytes);
      NameCertificate certificate = Blocks.decodeBlock(block, NameCertificate::readFrom);
      if (certificate != null && certificate.computeMemberId().equals(member)) {
        return certificate;
      }
      locations.remove(member, location);
    } catch (IOException e) {
      context.reportFailure("read " + FILE_NAME, context.getDirectory(), e);
    }
    return null;
  }

  @Override
  public void writeName(NameCertificate certificate) {
    String readOnlyReason = context.lock().getReadOnlyReason();
    if (readOnlyReason != null) {
      throw new StoreException(readOnlyReason, false, null);
    }
    byte[] block = Blocks.encodeBlock(certificate::writeTo);
    long position;
    try {
      if (!Files.exists(path)) {
        context.lock().requireIntactStore();
        context.files().evictFiles(path);
        context.entries().createFile(path);
      }
      try (FileCache.OpenFile file = context.files().openForWriting(path)) {
        position = file.channel.size();
        Disk.writeFully(file.channel, ByteBuffer.wrap(block), position);
      }
    } catch (IOException e) {
      throw context.reportFailure("write " + FILE_NAME, context.getDirectory(), e);
    }
    locations.put(certificate.computeMemberId(), new Location(position, block.length));
  }

  @Override
  public void syncNames(MessageStore.SyncCallback callback) {
    context
        .committer()
        .runInBackground(
            () -> {
              StoreException failure = syncFile();
              return () -> callback.onResult(failure);
            });
  }

  /** A failure is permanent, because the operating system may then drop the dirty pages. */
  private synchronized @Nullable StoreException syncFile() {
    try {
      if (syncFailure == null && !locations.isEmpty()) {
        context.files().syncFile(path);
        context.disk().syncDirectory(context.getDirectory());
      }
    } catch (IOException e) {
      syncFailure = context.reportFailure("sync " + FILE_NAME, context.getDirectory(), e);
    }
    return syncFailure;
  }
}
