package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.channel.PrivacyPolicy;
import io.balticrelay.protocol.channel.SharedQuota;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.channel.StatementSet.AddResult;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.reconciliation.SetStep;
import io.balticrelay.protocol.reconciliation.SetStepFrame;
import io.balticrelay.protocol.wire.Frame;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The protocol's part of private channels: quotas, late encryption and required statements. */
class PrivatePostTest {
  private static final ChannelId CHANNEL = FakeFleet.CHANNEL;
  private static final String REMOVAL_KIND = StatementSet.PRIVATE_KIND_PREFIX + "removal";

  private final FakeFleet fleet = new FakeFleet(1);
  private final FakeDevice author = fleet.addFollower(DeviceClass.PHONE);
  private final FakeDevice signer = fleet.addDevice(DeviceClass.LAPTOP);
  private final List<Long> requiredStatements = new ArrayList<>();

  /** The number of removals that the author knew at each encryption. */
  private final List<Integer> knownRemovalCounts = new ArrayList<>();

  /** The first byte of a payload is 0 in a draft, and 1 once it is encrypted. */
  private final PrivacyPolicy policy =
      new PrivacyPolicy() {
        @Override
        public ChannelId getAlias(ChannelId channel) {
          return channel;
        }

        /** {@link RosterCheckTest} covers the default. */
        @Override
        public int getRequiredOnlineMillis() {
          return 0;
        }

        @Override
        public boolean needsKey(ChannelId channel, Post draft) {
          return draft.payload().get(0) == 0;
        }

        @Override
        public Post encryptDraft(ChannelId channel, StatementSet statements, Post draft) {
          knownRemovalCounts.add(statements.getStatements(REMOVAL_KIND).size());
          return new Post(draft.id(), draft.header(), ByteBuffer.wrap(new byte[] {1}));
        }

        @Override
        public List<Long> findRequiredStatements(ChannelId channel, StatementSet statements) {
          return requiredStatements;
        }
      };

  @BeforeEach
  void setPolicy() {
    author.service.setPrivacyPolicy(policy);
  }

  @Test
  void carriersKeepTheSameStatementsOfASignerThatExceedsItsQuota() {
    List<FakeDevice> laptops = fleet.addMesh(4);
    for (int key = 0; key < 16; key++) {
      addStatement(laptops.get(key % 2), CHANNEL, "test 1", key, Statement.MAX_BODY_BYTES - key);
    }
    fleet.linkToAll(author, laptops);

    long postId = author.postMessage();
    fleet.advanceTime(30_000);

    assertThat(author.getHolders(postId)).hasSize(3);
    for (FakeDevice laptop : laptops) {
      assertThat(laptop.service.getStatements(CHANNEL).getStatements("test 1"))
          .extracting(Statement::version)
          .containsExactlyInAnyOrder(12L, 13L, 14L, 15L);
    }
  }

  @Test
  void rostersOfOneSignerShareOneQuotaAcrossChannels() {
    ChannelId other = ChannelId.fromName("other");
    author.service.followChannel(other);
    int count = 0;
    while (addStatement(author, CHANNEL, REMOVAL_KIND, count, 50_000) == AddResult.ADDED) {
      count++;
    }
    int otherCount = 0;
    while (addStatement(author, other, REMOVAL_KIND, otherCount, 50_000) == AddResult.ADDED) {
      otherCount++;
    }

    assertThat(50_000 * count).isGreaterThan(SharedQuota.MAX_BYTES_PER_SIGNER);
    assertThat(author.service.getStatements(CHANNEL).getStatements(REMOVAL_KIND)).hasSize(count);
    assertThat(otherCount).isBetween(5, 6);
  }

  @Test
  void keyGoesFirstAndHoldersAcknowledgeOnlyOnceTheyHaveIt() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    fleet.linkToAll(author, laptops);
    author.postMessage();
    fleet.advanceTime(2_000);
    author.links.forEach(link -> link.filter = PrivatePostTest::removeStatements);
    Statement grant = createStatement(CHANNEL, StatementSet.GRANT_KIND, 0, 10);
    author.service.getStatements(CHANNEL).addStatement(grant);
    requiredStatements.add(grant.computeFingerprint());

    long postId = author.postMessage();
    fleet.advanceTime(4_000);
    assertThat(author.getLog().getMessageCount()).as("messages ahead of their key").isEqualTo(1);
    fleet.advanceTime(3_010);
    assertThat(author.getLog().getMessageCount()).isEqualTo(2);
    assertThat(author.getHolders(postId)).isEmpty();
    laptops.forEach(laptop -> laptop.service.getStatements(CHANNEL).addStatement(grant));
    fleet.advanceTime(200);

    assertThat(author.getHolders(postId)).hasSize(3);
  }

  @Test
  void encryptsAfterEachReconnectionsComparisonAndNeverAgain() {
    List<FakeDevice> laptops = fleet.addMesh(2);
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(2_000);
    author.postMessage();
    fleet.advanceTime(1_000);
    author.disconnect();
    addStatement(laptops.get(0), CHANNEL, REMOVAL_KIND, 0, 1);
    author.postMessage();
    fleet.advanceTime(5_000);
    assertThat(knownRemovalCounts).containsExactly(0);

    fleet.linkToAll(author, laptops);
    fleet.advanceTime(2_000);
    addStatement(laptops.get(0), CHANNEL, REMOVAL_KIND, 1, 1);
    author.restartProcess();
    author.service.setPrivacyPolicy(policy);
    author.service.followChannel(CHANNEL);
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(5_000);

    assertThat(knownRemovalCounts).containsExactly(0, 1);
    assertThat(laptops.get(1).getLog().getMessageCount()).isEqualTo(2);
  }

  @Test
  void sendsNoCiphertextThatIsNotDurable() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    long postId = author.postMessage();
    fleet.advanceTime(1_000);
    author.store.isSyncFailing = true;
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(5_000);
    assertThat(author.getLog().getMessageCount()).isZero();

    author.store.isSyncFailing = false;
    fleet.advanceTime(3_000);

    assertThat(author.getHolders(postId)).hasSize(3);
  }

  @Test
  void peerThatNeverComparesDelaysPostsForABoundedTime() {
    List<FakeDevice> laptops = fleet.addMesh(4);
    addStatement(laptops.get(0), CHANNEL, REMOVAL_KIND, 0, 1);
    fleet.linkToAll(author, laptops);
    laptops.get(0).findLink(author).filter = frame -> null;

    long postId = author.postMessage();
    fleet.advanceTime(10_000);
    assertThat(knownRemovalCounts).isEmpty();
    fleet.advanceTime(30_000);

    assertThat(author.getHolders(postId)).hasSize(3);
  }

  @Test
  void pausedPeerAcknowledgesStatementsOfRetiringDeviceUnlessItRetires() {
    List<FakeDevice> members = fleet.addMesh(4);
    addStatement(members.get(0), CHANNEL, REMOVAL_KIND, 0, 1);
    members.get(1).service.setPriority(CHANNEL, FetchPriority.PAUSED);
    fleet.advanceTime(10_000);

    members.get(0).service.startRetirement();
    fleet.advanceTime(30_000);
    assertThat(members.get(0).service.listUnconfirmedLogs()).isEmpty();

    members.get(2).service.startRetirement();
    fleet.advanceTime(30_000);
    assertThat(members.get(2).service.listUnconfirmedLogs()).containsExactly(CHANNEL);
  }

  /** Lets a comparison finish without the delivery of a statement. */
  static Frame removeStatements(Frame frame) {
    if (!(frame instanceof SetStepFrame.Statements statements)) {
      return frame;
    }
    SetStep<Statement> step = statements.step();
    return new SetStepFrame.Statements(
        CHANNEL,
        new SetStep<>(
            step.comparisonId(),
            step.isRepeat(),
            step.weight(),
            step.endsTurn(),
            step.ranges(),
            List.of()));
  }

  private AddResult addStatement(
      FakeDevice device, ChannelId channel, String kind, int key, int bodyBytes) {
    return device
        .service
        .getStatements(channel)
        .addStatement(createStatement(channel, kind, key, bodyBytes));
  }

  /** The version equals {@code key}. */
  private Statement createStatement(ChannelId channel, String kind, int key, int bodyBytes) {
    return Statement.sign(
        signer.authenticator, channel, kind, key, key, ByteString.copyFrom(new byte[bodyBytes]));
  }
}
