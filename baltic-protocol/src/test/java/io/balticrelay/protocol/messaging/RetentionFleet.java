package io.balticrelay.protocol.messaging;

import io.balticrelay.protocol.FakeSignatures;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.retention.RetentionPolicy;
import java.util.ArrayList;
import java.util.List;

/** Four linked laptops, and the steps that the tests of retention share. */
abstract class RetentionFleet {
  static final ChannelId CHANNEL = FakeFleet.CHANNEL;
  static final long DAY_MILLIS = 86_400_000;

  final FakeFleet fleet = new FakeFleet(1);
  final List<FakeDevice> laptops = fleet.addMesh(4);
  final FakeDevice author = laptops.get(0);

  List<Long> createPrunedHistory() {
    setRetention(1, 7);
    postMessages(3);
    skipDays(8);
    return postMessages(2);
  }

  /**
   * Forks the author's feed into an old branch and one that is five days newer. Returns the ids of
   * the newer branch's posts, and last that of the post that follows both branches.
   */
  List<Long> createMergedFork(int oldCount, int recentCount) {
    postMessages(oldCount);
    author.restartWithEmptyDisk();
    author.service.followChannel(CHANNEL);
    fleet.linkDevices(author, fleet.addDevice(DeviceClass.PHONE));
    skipDays(5);
    List<Long> recentIds = postMessages(recentCount);
    author.disconnect();
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(20_000);
    recentIds.addAll(postMessages(1));
    return recentIds;
  }

  FakeDevice addLinkedPhone() {
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkToAll(phone, laptops);
    return phone;
  }

  void setRetention(long version, int dayCount) {
    author.service.applyRetention(
        CHANNEL,
        new RetentionPolicy(version, dayCount)
            .signStatement(
                CHANNEL,
                subject -> FakeSignatures.signAsAuthority(Statement.SIGNATURE_KIND, subject)));
    fleet.advanceTime(20_000);
  }

  /** Also lets an hour pass, after which each device has recorded that it holds the messages. */
  List<Long> postMessages(int count) {
    List<Long> ids = new ArrayList<>();
    while (ids.size() < count) {
      ids.add(author.postMessage());
      fleet.advanceTime(500);
    }
    skipMillis(3_600_000);
    return ids;
  }

  void skipDays(int dayCount) {
    skipMillis(dayCount * DAY_MILLIS);
  }

  void skipMillis(long millis) {
    fleet.scheduler.skipTime(millis);
    fleet.advanceTime(20_000);
  }

  long getWallTimeMillis() {
    return fleet.scheduler.getWallTimeMillis() + fleet.wallClockOffsetMillis;
  }
}
