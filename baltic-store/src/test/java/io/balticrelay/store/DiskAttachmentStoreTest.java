package io.balticrelay.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.protocol.attachment.AttachmentId;
import io.balticrelay.protocol.attachment.AttachmentRole;
import io.balticrelay.protocol.attachment.AttachmentStore.SpaceMargin;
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
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
        Runnable::run,
        Runnable::run,
        task -> {},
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
    attachments.scanBlocks(id, id.getAllChunks(), chunks::or, failures::add);
    return chunks;
  }

  /** Returns the deficit. */
  private long reserveSpace(AttachmentId target) {
    AtomicLong deficitBytes = new AtomicLong(-1);
    attachments.reserveSpace(
        target, target.getTotalBytes(), SpaceMargin.READER, deficitBytes::set, failures::add);
    return deficitBytes.get();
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
    reserveSpace(id);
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
      reserveSpace(other);

      assertThat(writeBlocks(other, 0, blocks)).isZero();
    }
  }

  @Test
  void syncsBlocksAndBothDirectoriesBeforeAPutOrAPinEnds() {
    reserveSpace(id);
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rewritesEachBlockAfterAFailedSync(boolean isRestarted) {
    reserveSpace(id);
    writeBlocks(id, 0, blocks);
    holder.disk.isSyncFailing = true;
    assertThat(pinAttachment()).isFalse();
    holder.disk.isSyncFailing = false;
    attachments = isRestarted ? openAttachments(holder) : attachments;
    holder.disk.freeBytes = id.getTotalBytes();

    assertThat(pinAttachment()).isTrue();

    assertThat(holder.disk.freeBytes).isZero();
    // A second receipt needs no write.
    assertThat(pinAttachment()).isTrue();
  }

  @Test
  void pinsNoFileWhoseBlocksAFailedSyncHasDropped() throws IOException {
    reserveSpace(id);
    writeBlocks(id, 0, blocks);
    holder.disk.isSyncFailing = true;
    assertThat(pinAttachment()).isFalse();
    holder.disk.isSyncFailing = false;

    Files.write(holder.directory.resolve("attachments/" + id + ".partial"), new byte[100]);

    assertThat(pinAttachment()).isFalse();
  }

  @Test
  void hungOperationsDelayOnlyTheirOwnAttachments() {
    List<Runnable> workers = new ArrayList<>();
    List<Runnable> delayedTasks = new ArrayList<>();
    attachments =
        new DiskAttachmentStore(
            author.store.getContext(),
            workers::add,
            Runnable::run,
            delayedTasks::add,
            DiskAttachmentStoreTest::createSha256,
            () -> 0);
    attachments.listAttachments();
    for (int size = 0; size < 4; size++) {
      attachments.recordUse(new AttachmentId(id.channel(), size, id.hash()));
      attachments.recordUse(new AttachmentId(id.channel(), size, id.hash()));
    }
    List<ByteBuffer> readBlocks = new ArrayList<>();
    attachments.readBlocks(id, 0, CHUNK_COUNT, readBlocks::addAll);
    assertThat(workers).hasSize(4);

    delayedTasks.get(0).run();
    assertThat(workers).hasSize(5);
    workers.get(4).run();

    assertThat(readBlocks).isEqualTo(blocks);
  }

  @Test
  void leavesNoFileAndSomeSpaceOnAFullDisk() throws IOException {
    holder.disk.fillVolume(holder.directory);
    holder.disk.capacityBytes += (8 << 20) + 2 * AttachmentId.CHUNK_BYTES;

    assertThat(reserveSpace(id)).isPositive();
    try (AttachmentWriter writer = attachments.createWriter()) {
      writer.appendChunk(createChunk(0));
      assertThatThrownBy(() -> writer.appendChunk(createChunk(1)))
          .isInstanceOfSatisfying(StoreException.class, failures::add);
    }

    assertThat(failures).hasSize(1).allMatch(StoreException::isDiskFull);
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
