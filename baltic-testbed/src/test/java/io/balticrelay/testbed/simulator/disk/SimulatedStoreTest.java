package io.balticrelay.testbed.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.Authenticator;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.testbed.simulator.engine.Engine;
import io.balticrelay.testbed.simulator.engine.VirtualProcess;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimulatedStoreTest {
  private static final ChannelId CHANNEL = ChannelId.fromName("crew");

  private final Engine engine = new Engine(1, 0, 1);
  private final VirtualProcess process = new VirtualProcess(engine.createLoop("device"), 0);
  private final Credential credential = SimulatedAuthenticator.createCredential(new Random(1));
  private final Authenticator authenticator = new SimulatedAuthenticator(credential, process);
  private final Archive archive = new Archive();
  private final List<Long> deliveredIds = new ArrayList<>();
  private final SimulatedDisk disk =
      new SimulatedDisk(
          archive, new MemberId(2), (channel, message) -> deliveredIds.add(message.getPost().id()));
  private final SimulatedStore store = new SimulatedStore(disk, process, 1000);
  private final ChannelLog log = store.openLog(CHANNEL);

  @BeforeEach
  void registerAuthor() {
    archive.getChannel(CHANNEL).registerAuthor(credential);
  }

  @AfterEach
  void closeEngine() {
    engine.close();
  }

  @Test
  void deliversOnlyAfterSync() {
    copyRange(writeFeed(1, 2, 3), 1, 3);
    assertThat(log.getMessageCount()).isEqualTo(3);
    assertThat(deliveredIds).isEmpty();

    syncStore();

    assertThat(deliveredIds).containsExactly(1L, 2L, 3L);
  }

  @Test
  void refusesRangesWithoutPredecessorAndIgnoresDuplicates() {
    ChannelLog source = writeFeed(1, 2, 3);

    assertThat(copyRange(source, 2, 3)).isEqualTo(ChannelLog.AppendResult.MISSING_PREDECESSOR);
    assertThat(copyRange(source, 1, 2)).isEqualTo(ChannelLog.AppendResult.APPENDED);
    assertThat(copyRange(source, 1, 1)).isEqualTo(ChannelLog.AppendResult.DUPLICATE);
    assertThat(copyRange(source, 1, 3)).isEqualTo(ChannelLog.AppendResult.APPENDED);
    assertThat(log.getVectorHash()).isEqualTo(source.getVectorHash());
  }

  @Test
  void endsReadsOnlyAtStoredSignatures() {
    ChannelLog source = writeFeed(1, 2, 3, 4, 5);
    copyRange(source, 1, 3);
    copyRange(source, 4, 5);
    FeedPosition head = log.getHeads().get(0);

    assertThat(log.readRange(head, 1, 4, 1000).getLastSequence()).isEqualTo(3);
    assertThat(log.readRange(head, 1, 2, 1000).getLastSequence()).isEqualTo(3);
    assertThat(log.readRange(head, 1, 5, 40).getLastSequence()).isEqualTo(3);
    assertThat(log.readRange(head, 1, 5, 50).getLastSequence()).isEqualTo(5);
  }

  @Test
  void keepsBothBranchesOfAForkAndDeliversEachPostOnce() {
    copyRange(writeFeed(1, 2, 3), 1, 3);
    copyRange(writeFeed(1, 4, 3), 1, 3);
    syncStore();

    assertThat(log.getHeads()).hasSize(2);
    assertThat(log.getMessageCount()).isEqualTo(5);
    assertThat(deliveredIds).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void crashKeepsTheSyncedMessagesAndAPrefixOfTheOthers() {
    ChannelLog source = writeFeed(1, 2, 3, 4);
    copyRange(source, 1, 1);
    syncStore();
    Set<Long> survivingCounts = new HashSet<>();
    Random random = new Random(1);

    for (int trial = 0; trial < 100; trial++) {
      for (int sequence = 2; sequence <= 4; sequence++) {
        copyRange(source, sequence, sequence);
      }
      disk.discardUnsyncedWrites(random);
      survivingCounts.add(log.getMessageCount());
      assertThat(log.getHeads().get(0).sequence()).isEqualTo(log.getMessageCount());
    }

    assertThat(survivingCounts).containsExactlyInAnyOrder(1L, 2L, 3L, 4L);
  }

  @Test
  void fullDiskRefusesWritesAndChangesNothing() {
    ChannelLog source = writeFeed(1);
    disk.setFull(true);

    assertThatThrownBy(() -> copyRange(source, 1, 1)).isInstanceOf(StoreException.class);
    assertThat(log.getMessageCount()).isZero();
  }

  @Test
  void damageShrinksTheLogAndRepairDeliversNothingTwice() {
    ChannelLog source = writeFeed(1, 2, 3);
    copyRange(source, 1, 3);
    List<Long> countsAtReport = new ArrayList<>();
    store.setDamageListener(channel -> countsAtReport.add(log.getMessageCount()));

    store.damageLog(CHANNEL, new Random(1));
    syncStore();
    copyRange(source, 1, 3);
    syncStore();

    assertThat(countsAtReport).containsExactly(0L);
    assertThat(deliveredIds).containsExactly(1L, 2L, 3L);
  }

  /** Returns the log of an author that starts with an empty disk and posts 10 bytes for each id. */
  private ChannelLog writeFeed(long... postIds) {
    ChannelLog source =
        new SimulatedDisk(archive, credential.getMemberId(), (channel, message) -> {})
            .getLog(CHANNEL);
    Hash hash = Hash.ZERO;
    for (int index = 0; index < postIds.length; index++) {
      VerifiedRange range =
          authenticator.signPosts(
              CHANNEL, index + 1, hash, List.of(archive.createPost(postIds[index], 10)));
      source.appendRange(range);
      hash = range.getLastHash();
    }
    return source;
  }

  private ChannelLog.AppendResult copyRange(ChannelLog source, long first, long last) {
    List<VerifiedRange> verified = new ArrayList<>();
    MessageRange range = source.readRange(source.getHeads().get(0), first, last, 1000);
    authenticator.verifyRange(CHANNEL, range, credential, verified::add);
    runEvents();
    return log.appendRange(verified.get(0));
  }

  private void syncStore() {
    store.syncWrites(failure -> assertThat(failure).isNull());
    runEvents();
  }

  private void runEvents() {
    engine.runUntil(engine.getTimeMicros() + 1_000_000, () -> {});
  }
}
