package io.balticrelay.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.protocol.attachment.AttachmentId;
import io.balticrelay.protocol.attachment.AttachmentRole;
import io.balticrelay.protocol.attachment.AttachmentStore.SpaceCheck;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.attachment.AttachmentWriter;
import io.balticrelay.store.attachment.DiskAttachmentStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Verification, durability and space of the attachment files. */
class DiskAttachmentStoreTest {
  private static final int CHUNK_COUNT = 5;

  private final List<StoreException> failures = new ArrayList<>();
  private TestStore author;
  private TestStore holder;
  private DiskAttachmentStore attachments;
  private AttachmentId id;
  private List<ByteBuffer> blocks;

  @BeforeEach
  void writeAttachment(@TempDir Path directory) throws IOException {
    author = new TestStore(directory.resolve("author"));
    holder = new TestStore(directory.resolve("holder"));
    attachments = openAttachments(holder);
    DiskAttachmentStore source = openAttachments(author);
    AttachmentWriter writer = source.createWriter();
    for (int index = 0; index < CHUNK_COUNT; index++) {
      writer.appendChunk(createChunk(index));
    }
    id = writer.finishAttachment(TestStore.CHANNEL);
    writer.installAttachment(id);
    source.readBlocks(id, 0, CHUNK_COUNT, result -> blocks = result);
  }

  @AfterEach
  void closeStores() throws IOException {
    author.close();
    holder.close();
  }

  private static ByteBuffer createChunk(int index) {
    byte[] bytes = new byte[AttachmentId.CHUNK_BYTES + AttachmentId.TAG_BYTES];
    new Random(index).nextBytes(bytes);
    return ByteBuffer.wrap(bytes);
  }

  private static DiskAttachmentStore openAttachments(TestStore store) {
    return new DiskAttachmentStore(
        store.store.getContext(),
        List.of(Runnable::run),
        Runnable::run,
        DiskAttachmentStoreTest::createSha256,
        () -> 0);
  }

  private static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private BitSet scanBlocks() {
    BitSet chunks = new BitSet();
    attachments.scanBlocks(id, SpaceCheck.READER, chunks::or, failures::add);
    return chunks;
  }

  private int writeBlocks(AttachmentId target, int firstIndex, List<ByteBuffer> written) {
    AtomicInteger writtenCount = new AtomicInteger(-1);
    attachments.writeBlocks(target, firstIndex, written, writtenCount::set, failures::add);
    return writtenCount.get();
  }

  private boolean pinAttachment() {
    AtomicBoolean isPinned = new AtomicBoolean();
    attachments.raiseRole(id, AttachmentRole.PINNED, () -> isPinned.set(true), failures::add);
    return isPinned.get();
  }

  @Test
  void refusesEveryAlteredShortenedOrMovedBlock() {
    scanBlocks();
    byte[] intact = blocks.get(2).array();
    for (int position = 0;
        position < intact.length;
        position += position < AttachmentId.CHUNK_BYTES ? 1024 : 1) {
      byte[] altered = intact.clone();
      altered[position] ^= 1;
      assertThat(writeBlocks(id, 2, List.of(ByteBuffer.wrap(altered)))).isZero();
      assertThat(writeBlocks(id, 2, List.of(ByteBuffer.wrap(intact, 0, position)))).isZero();
    }
    assertThat(writeBlocks(id, 3, blocks.subList(2, 3))).isZero();
    assertThat(writeBlocks(id, 1, List.of(blocks.get(1), blocks.get(3), blocks.get(3))))
        .isEqualTo(1);

    assertThat(scanBlocks().stream()).containsExactly(1);
  }

  @Test
  void refusesBlocksUnderAnIdWithAnotherChannelOrSize() {
    for (AttachmentId other :
        List.of(
            new AttachmentId(new ChannelId(8), id.size(), id.hash()),
            new AttachmentId(id.channel(), id.size() + 1, id.hash()))) {
      attachments.scanBlocks(other, SpaceCheck.READER, chunks -> {}, failures::add);

      assertThat(writeBlocks(other, 0, blocks)).isZero();
    }
  }

  @Test
  void syncsBlocksAndBothDirectoriesBeforeAPutOrAPinEnds() {
    scanBlocks();
    writeBlocks(id, 0, blocks);
    holder.disk.syncedSizes.clear();

    assertThat(pinAttachment()).isTrue();

    for (TestStore store : List.of(author, holder)) {
      assertThat(store.disk.syncedSizes)
          .containsValue(id.getTotalBytes())
          .containsKeys(store.directory, store.directory.resolve("attachments"));
    }
    assertThat(openAttachments(holder).listAttachments())
        .containsExactly(Map.entry(id, AttachmentRole.PINNED));
  }

  @Test
  void trustsNoSyncAfterAFailedOne() {
    scanBlocks();
    writeBlocks(id, 0, blocks);
    holder.disk.isSyncFailing = true;
    assertThat(pinAttachment()).isFalse();
    holder.disk.isSyncFailing = false;

    assertThat(pinAttachment()).isFalse();
  }

  @Test
  void leavesNoFileAndSomeSpaceOnAFullDisk() throws IOException {
    holder.disk.fillVolume(holder.directory);
    holder.disk.capacityBytes += (8 << 20) + 2 * AttachmentId.CHUNK_BYTES;

    scanBlocks();
    try (AttachmentWriter writer = attachments.createWriter()) {
      writer.appendChunk(createChunk(0));
      assertThatThrownBy(() -> writer.appendChunk(createChunk(1)))
          .isInstanceOfSatisfying(StoreException.class, failures::add);
    }

    assertThat(failures).hasSize(2).allMatch(StoreException::isDiskFull);
    assertThat(holder.directory.resolve("attachments")).isEmptyDirectory();
  }

  @Test
  void deletesAnUnfinishedPutAndALowerRoleAtTheStart() throws IOException {
    Path directory = author.directory.resolve("attachments");
    Files.write(directory.resolve("1.tmp"), new byte[1]);
    Files.write(directory.resolve(id + ".partial"), new byte[1]);
    Files.write(directory.resolve("foreign"), new byte[1]);

    assertThat(openAttachments(author).listAttachments())
        .containsExactly(Map.entry(id, AttachmentRole.OWN));
    assertThat(directory.toFile().list()).containsExactlyInAnyOrder(id + ".own", "foreign");
  }
}
