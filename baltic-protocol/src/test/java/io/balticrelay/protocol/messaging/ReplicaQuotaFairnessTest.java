package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.replication.RecruitFrame;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A crew of three needs one phone as a replica, which another member has recruited before. */
class ReplicaQuotaFairnessTest {
  private static final ChannelId OTHER_CHANNEL = ChannelId.fromName("other");
  private static final int QUOTA_MESSAGE_COUNT = (256 << 20) / Post.MAX_PAYLOAD_BYTES;

  private final FakeFleet fleet = new FakeFleet(1);

  @Test
  void postIsSavedWhileAnotherMemberUsesHalfOfTheQuota() {
    assertThat(postAfterOtherMember(QUOTA_MESSAGE_COUNT / 2)).hasSize(3);
  }

  @Test
  void postIsSavedWhileAnotherMemberUsesAllOfTheQuota() {
    assertThat(postAfterOtherMember(QUOTA_MESSAGE_COUNT)).as("holders after 10 min").hasSize(3);
  }

  /** Returns the holders of a post that follows {@code messageCount} of the other member's. */
  private List<MemberId> postAfterOtherMember(int messageCount) {
    FakeDevice phone = fleet.addDevice(DeviceClass.PHONE);
    FakeDevice recruiter = fleet.addDevice(DeviceClass.LAPTOP);
    ByteBuffer payload = ByteBuffer.allocate(Post.MAX_PAYLOAD_BYTES);
    Hash previousHash = Hash.ZERO;
    for (int sequence = 1; sequence <= messageCount; sequence++) {
      VerifiedRange range =
          recruiter.authenticator.signPosts(
              OTHER_CHANNEL, sequence, previousHash, List.of(new Post(sequence, payload)));
      recruiter.store.openLog(OTHER_CHANNEL).appendRange(range);
      previousHash = range.getLastHash();
    }
    recruiter.service.followChannel(OTHER_CHANNEL);
    fleet.linkDevices(recruiter, phone);
    // The frame understates the size of the history.
    recruiter
        .findLink(phone)
        .sendFrame(new RecruitFrame(OTHER_CHANNEL, 0, RecruitFrame.Kind.AVAILABILITY));
    fleet.advanceTime(120_000);
    recruiter.disconnect();

    List<FakeDevice> crew = fleet.addMesh(3);
    fleet.linkToAll(phone, crew);
    long postId = crew.get(0).postMessage();
    fleet.advanceTime(600_000);
    return crew.get(0).getHolders(postId);
  }
}
