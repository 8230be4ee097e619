package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.PrivacyPolicy;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.reconciliation.DigestFrame;
import io.balticrelay.protocol.sync.LastWriterWinsMap;
import io.balticrelay.protocol.wire.Frame;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An author encrypts nothing before it has learned of a removal that a carrier in reach knows. */
class RosterCheckTest {
  private static final ChannelId CHANNEL = FakeFleet.CHANNEL;
  private static final String REMOVAL_KIND = StatementSet.PRIVATE_KIND_PREFIX + "removal";

  private final FakeFleet fleet = new FakeFleet(1);
  private final List<FakeDevice> laptops = fleet.addMesh(3);
  private final FakeDevice administrator = laptops.get(0);
  private final FakeDevice author = fleet.addFollower(DeviceClass.PHONE);

  /** The number of removals that the author knew at each encryption. */
  private final List<Integer> knownRemovalCounts = new ArrayList<>();

  /** Sends the frames that an outage has delayed. */
  private final List<Runnable> retransmissions = new ArrayList<>();

  /** The first byte of a payload is 0 in a draft, and 1 once it is encrypted. */
  private class TestPolicy implements PrivacyPolicy {
    @Override
    public ChannelId getAlias(ChannelId channel) {
      return channel;
    }

    @Override
    public boolean isPrivate(ChannelId channel) {
      return true;
    }

    @Override
    public boolean needsKey(ChannelId channel, Post draft) {
      return draft.payload().get(0) == 0;
    }

    @Override
    public Post encryptDraft(ChannelId channel, StatementSet statements, Post draft) {
      knownRemovalCounts.add(countKnownRemovals());
      return new Post(draft.id(), draft.header(), ByteBuffer.allocate(100).put(0, (byte) 1));
    }
  }

  @BeforeEach
  void setPolicy() {
    author.service.setPrivacyPolicy(new TestPolicy());
  }

  @Test
  void postDuringAnUndetectedOutageWaitsForTheCarriers() {
    connectAndPostOnce();
    beginOutage();
    author.postMessage();
    fleet.advanceTime(5_000);
    publishRemoval();
    endOutage();
    fleet.advanceTime(1_000);

    assertThat(knownRemovalCounts).containsExactly(0, 1);
  }

  @Test
  void postDuringADetectedOutageWaitsForMoreThanTheFirstPeer() {
    connectAndPostOnce();
    FakeDevice stale = laptops.get(2);
    laptops.forEach(laptop -> closeLink(stale, laptop));
    beginOutage();
    author.links.forEach(link -> link.isSuspected = true);
    publishRemoval();
    author.postMessage();
    fleet.advanceTime(3_000);
    author.findLink(stale).isSuspected = false;
    author.findLink(stale).filter = frame -> frame;
    stale.findLink(author).filter = frame -> frame;
    fleet.advanceTime(3_000);
    author.links.forEach(link -> link.isSuspected = false);
    endOutage();
    fleet.advanceTime(10_000);

    assertThat(knownRemovalCounts).containsExactly(0, 1);
  }

  @Test
  void stallsDoNotShortenTheWaitForALaterLink() {
    publishRemoval();
    author.postMessage();
    fleet.linkDevices(author, fleet.addFollower(DeviceClass.LAPTOP));
    fleet.advanceTime(1_000);
    for (int elapsedMillis = 0; elapsedMillis < 12_000; elapsedMillis++) {
      author.stalledMillis++;
      fleet.advanceTime(1);
    }
    fleet.advanceTime(1_000);
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(10_000);

    assertThat(knownRemovalCounts).containsExactly(1);
  }

  @Test
  void postAfterAWakeUpWaitsForALaterLink() {
    FakeDevice stale = fleet.addFollower(DeviceClass.LAPTOP);
    fleet.linkDevices(author, stale);
    fleet.advanceTime(20_000);
    publishRemoval();
    author.resumeCount++;
    author.service.onResumed();
    author.postMessage();
    fleet.advanceTime(3_000);
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(10_000);

    assertThat(knownRemovalCounts).containsExactly(1);
  }

  @Test
  void offlinePostWaitsForALaterLinkAndIsSavedWithinTheDefaultTimeout() {
    List<FakeDevice> island = fleet.addMesh(2);
    publishRemoval();
    long postId = author.postMessage();
    fleet.linkToAll(author, island);
    fleet.advanceTime(3_000);
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(6_500);

    assertThat(knownRemovalCounts).containsExactly(1);
    assertThat(author.getHolders(postId)).hasSize(3);
  }

  @Test
  void removalThatArrivedOnAFullDiskCounts() {
    connectAndPostOnce();
    author.store.isDiskFull = true;
    publishRemoval();
    author.store.isDiskFull = false;
    author.postMessage();
    fleet.advanceTime(1_000);

    assertThat(knownRemovalCounts).containsExactly(0, 1);
  }

  @Test
  void soleFollowerRecruitsTheCarriersThatItsPostWaitsFor() {
    fleet.linkToAll(author, fleet.addBystanders(3, DeviceClass.LAPTOP));
    long postId = author.postMessage();
    fleet.advanceTime(9_500);

    assertThat(author.getHolders(postId)).hasSize(3);
  }

  @Test
  void peerThatNeverAnswersDelaysOnlyOnePost() {
    connectAndPostOnce();
    administrator.findLink(author).filter = frame -> null;
    author.postMessage();
    fleet.advanceTime(29_000);
    assertThat(knownRemovalCounts).hasSize(1);
    fleet.advanceTime(3_000);
    author.postMessage();
    fleet.advanceTime(1_000);

    assertThat(knownRemovalCounts).hasSize(3);
  }

  @Test
  void digestWaitsForALaterLink() {
    FakeDevice removed = fleet.addFollower(DeviceClass.LAPTOP);
    LastWriterWinsMap removedMap = attachMap(removed);
    attachMap(author).put("code", new byte[] {2});
    fleet.linkDevices(author, removed);
    fleet.advanceTime(7_000);
    assertThat(removedMap.get("code")).isNull();
    assertThat(author.getStatus().isCaughtUp()).isFalse();

    fleet.advanceTime(2_500);
    assertThat(removedMap.get("code")).containsExactly(2);
    assertThat(author.getStatus().isCaughtUp()).isTrue();
  }

  @Test
  void digestChangeWaitsForEveryResponsivePeer() {
    LastWriterWinsMap removedMap = attachMap(laptops.get(2));
    LastWriterWinsMap map = attachMap(author);
    connectAndPostOnce();
    delayFrames(administrator.findLink(author));
    map.put("code", new byte[] {2});
    author.service.announceDigest(CHANNEL);
    fleet.advanceTime(5_000);
    assertThat(removedMap.get("code")).isNull();

    endOutage();
    fleet.advanceTime(5_000);
    assertThat(removedMap.get("code")).containsExactly(2);
  }

  @Test
  void digestRepliesWaitForEveryResponsivePeer() {
    FakeDevice removed = laptops.get(2);
    LastWriterWinsMap map = attachMap(author);
    connectAndPostOnce();
    ByteString checkedSummary = ByteString.copyFrom(map.summarize());
    delayFrames(administrator.findLink(author));
    List<ByteString> sentBodies = new ArrayList<>();
    author.findLink(removed).filter =
        frame -> {
          if (frame instanceof DigestFrame step && !step.body().isEmpty()) {
            sentBodies.add(step.body());
          }
          return frame;
        };
    map.put("code", new byte[] {2});

    // The removed member queries the author, and offers an entry for it to request.
    LastWriterWinsMap removedMap = new LastWriterWinsMap();
    removedMap.put("offer", new byte[] {3});
    removed.service.attachDigest(CHANNEL, removedMap);
    fleet.advanceTime(5_000);
    assertThat(sentBodies).containsOnly(checkedSummary);

    endOutage();
    fleet.advanceTime(5_000);
    assertThat(map.get("offer")).containsExactly(3);
    assertThat(removedMap.get("code")).containsExactly(2);
  }

  @Test
  void formerMemberWithADigestRelaysBetweenMembers() {
    FakeDevice member = fleet.addFollower(DeviceClass.LAPTOP);
    FakeDevice removed = fleet.addFollower(DeviceClass.LAPTOP);
    removed.service.setPrivacyPolicy(
        new TestPolicy() {
          @Override
          public boolean isMember(ChannelId channel) {
            return false;
          }
        });
    LastWriterWinsMap removedMap = attachMap(removed);
    LastWriterWinsMap memberMap = attachMap(member);
    attachMap(author).put("code", new byte[] {2});
    fleet.linkToAll(removed, List.of(author, member));
    fleet.advanceTime(12_000);

    assertThat(memberMap.get("code")).containsExactly(2);
    assertThat(removedMap.get("code")).isNull();
  }

  private void connectAndPostOnce() {
    fleet.linkToAll(author, laptops);
    author.postMessage();
    fleet.advanceTime(12_000);
  }

  private void publishRemoval() {
    administrator
        .service
        .getStatements(CHANNEL)
        .addStatement(
            Statement.sign(
                administrator.authenticator, CHANNEL, REMOVAL_KIND, 1, 1, ByteString.EMPTY));
    fleet.advanceTime(1_000);
  }

  private int countKnownRemovals() {
    return author.service.getStatements(CHANNEL).getStatements(REMOVAL_KIND).size();
  }

  private void beginOutage() {
    for (FakeLink link : author.links) {
      delayFrames(link);
      delayFrames(link.reverse);
    }
  }

  private void delayFrames(FakeLink link) {
    link.filter =
        (Frame frame) -> {
          retransmissions.add(() -> link.sendFrame(frame));
          return null;
        };
  }

  private void endOutage() {
    for (FakeLink link : author.links) {
      link.filter = frame -> frame;
      link.reverse.filter = frame -> frame;
    }
    retransmissions.forEach(Runnable::run);
  }

  private static void closeLink(FakeDevice device, FakeDevice peer) {
    if (device != peer) {
      device.findLink(peer).close();
    }
  }

  private static LastWriterWinsMap attachMap(FakeDevice device) {
    LastWriterWinsMap map = new LastWriterWinsMap();
    device.service.attachDigest(CHANNEL, map);
    return map;
  }
}
