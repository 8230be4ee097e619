package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.broadcast.GraftFrame;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.reconciliation.DigestFrame;
import io.balticrelay.protocol.sync.Digest;
import io.balticrelay.protocol.sync.LastWriterWinsMap;
import io.balticrelay.protocol.wire.Frame;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ApplicationDigestTest {
  private final FakeFleet fleet = new FakeFleet(1);

  private LastWriterWinsMap attachMap(FakeDevice device) {
    LastWriterWinsMap map = new LastWriterWinsMap();
    device.service.attachDigest(FakeFleet.CHANNEL, map);
    return map;
  }

  @Test
  void convergesAlongChainAfterConcurrentWritesLargerThanOneFrame() {
    List<LastWriterWinsMap> maps = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      maps.add(attachMap(fleet.addFollower(DeviceClass.LAPTOP)));
      maps.get(index).put("shared", new byte[] {(byte) index});
    }
    for (int index = 0; index < 20; index++) {
      maps.get(0).put("large" + index, new byte[60_000]);
    }

    for (int index = 1; index < 4; index++) {
      fleet.linkDevices(fleet.devices.get(index - 1), fleet.devices.get(index));
    }
    fleet.advanceTime(2_000);

    for (LastWriterWinsMap map : maps) {
      assertThat(map.get("shared")).isEqualTo(maps.get(0).get("shared"));
      assertThat(map.summarize()).isEqualTo(maps.get(0).summarize());
    }
    assertThat(maps.get(3).get("large19")).hasSize(60_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 100, 2_000})
  void catchesUpWhileTheStateKeepsChanging(int intervalMillis) {
    List<FakeDevice> laptops = fleet.addMesh(4);
    List<LastWriterWinsMap> maps = laptops.stream().map(this::attachMap).toList();
    for (int index = 0; index < 20; index++) {
      maps.get(0).put("large" + index, new byte[60_000]);
    }
    fleet.advanceTime(15_000);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    LastWriterWinsMap phoneMap = attachMap(phone);
    fleet.linkToAll(phone, laptops);
    for (FakeLink link : phone.links) {
      link.delayMillis = 110;
      link.reverse.delayMillis = 110;
    }

    for (int index = 0; !phone.getStatus().isCaughtUp(); index++) {
      assertThat(index * intervalMillis).isLessThan(15_000);
      maps.get(index % 4).put("position" + index % 4, new byte[] {(byte) index});
      laptops.get(index % 4).service.announceDigest(FakeFleet.CHANNEL);
      fleet.advanceTime(intervalMillis);
    }

    for (int index = 0; index < 20; index++) {
      assertThat(phoneMap.get("large" + index)).isNotNull();
    }
  }

  @Test
  void convergesBetweenOnDemandMembersThroughMembersWithoutADigest() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    List<FakeDevice> phones = new ArrayList<>();
    for (FakeDevice laptop : laptops) {
      FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
      phone.service.setPriority(FakeFleet.CHANNEL, FetchPriority.ON_DEMAND);
      fleet.linkDevices(phone, laptop);
      phones.add(phone);
    }
    LastWriterWinsMap writerMap = attachMap(phones.get(0));
    LastWriterWinsMap readerMap = attachMap(phones.get(1));
    fleet.advanceTime(10_000);
    List<Frame> bystanderFrames = new ArrayList<>();
    laptops.get(2).findLink(phones.get(2)).filter =
        frame -> {
          bystanderFrames.add(frame);
          return frame;
        };

    writerMap.put("gate", new byte[] {4});
    phones.get(0).service.announceDigest(FakeFleet.CHANNEL);
    fleet.advanceTime(1_000);

    assertThat(readerMap.get("gate")).containsExactly(4);
    assertThat(bystanderFrames).noneMatch(frame -> frame instanceof DigestFrame);
  }

  /** A counter whose summary is padded to {@code summaryBytes}. */
  private static class LevelDigest implements Digest {
    final int summaryBytes;
    byte level;

    LevelDigest(int summaryBytes) {
      this.summaryBytes = summaryBytes;
    }

    @Override
    public byte[] summarize() {
      return Arrays.copyOf(new byte[] {level}, summaryBytes);
    }

    @Override
    public byte[] compare(byte[] remoteSummary) {
      return remoteSummary[0] > level ? new byte[1] : null;
    }

    @Override
    public byte[] fetch(byte[] request) {
      return new byte[] {level};
    }

    @Override
    public boolean merge(byte[] delta) {
      boolean isChanged = delta[0] > level;
      level = isChanged ? delta[0] : level;
      return isChanged;
    }
  }

  @Test
  void queuesOneLargeSummaryAtATimeAndSendsTheLatest() {
    List<FakeDevice> laptops = fleet.addMesh(2);
    LevelDigest writer = new LevelDigest(100_000);
    LevelDigest reader = new LevelDigest(100_000);
    laptops.get(0).service.attachDigest(FakeFleet.CHANNEL, writer);
    laptops.get(1).service.attachDigest(FakeFleet.CHANNEL, reader);
    fleet.advanceTime(5_000);
    FakeLink link = laptops.get(0).findLink(laptops.get(1));
    link.filter =
        frame -> {
          link.queuedLiveBytes += frame instanceof DigestFrame step ? step.body().size() : 0;
          return frame;
        };

    for (int index = 0; index < 10; index++) {
      writer.level++;
      laptops.get(0).service.announceDigest(FakeFleet.CHANNEL);
      fleet.advanceTime(250);
    }
    assertThat(link.queuedLiveBytes).isLessThan(2 * 100_000);
    link.queuedLiveBytes = 0;
    fleet.advanceTime(3_000);

    assertThat(reader.level).isEqualTo(writer.level);
  }

  @Test
  void slowPeerDelaysNoSummaryForAnother() {
    FakeDevice author = fleet.addFollower(DeviceClass.LAPTOP);
    FakeDevice slow = fleet.addFollower(DeviceClass.PHONE);
    FakeDevice fast = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkToAll(author, List.of(slow, fast));
    LevelDigest writer = new LevelDigest(10_000);
    LevelDigest reader = new LevelDigest(10_000);
    author.service.attachDigest(FakeFleet.CHANNEL, writer);
    slow.service.attachDigest(FakeFleet.CHANNEL, new LevelDigest(10_000));
    fast.service.attachDigest(FakeFleet.CHANNEL, reader);
    fleet.advanceTime(10_000);
    FakeLink link = author.findLink(slow);
    link.filter =
        frame -> {
          link.queuedLiveBytes += frame instanceof DigestFrame step ? step.body().size() : 0;
          return frame;
        };

    for (int index = 0; index < 5; index++) {
      writer.level++;
      author.service.announceDigest(FakeFleet.CHANNEL);
      fleet.advanceTime(500);
      assertThat(reader.level).isEqualTo(writer.level);
    }
  }

  @Test
  void rejectedRequestsDoNotDelayTheCatchUp() {
    List<FakeDevice> laptops = fleet.addMesh(4);
    for (FakeDevice laptop : laptops) {
      LevelDigest digest =
          new LevelDigest(1) {
            @Override
            public byte[] fetch(byte[] request) {
              throw new AssertionError("an unknown format");
            }
          };
      digest.level = 5;
      laptop.service.attachDigest(FakeFleet.CHANNEL, digest);
    }
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    phone.service.attachDigest(FakeFleet.CHANNEL, new LevelDigest(1));

    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(5_000);

    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @Test
  void catchesUpWhileLargeValuesKeepChanging() {
    FakeDevice laptop = fleet.addMesh(2).get(0);
    LastWriterWinsMap map = attachMap(laptop);
    map.put("camera0", new byte[50_000]);
    map.put("camera1", new byte[50_000]);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    attachMap(phone);
    fleet.linkDevices(phone, laptop);
    laptop.findLink(phone).bulkBytesPerMilli = 125;

    for (int elapsedMillis = 0; !phone.getStatus().isCaughtUp(); elapsedMillis += 250) {
      assertThat(elapsedMillis).isLessThan(30_000);
      map.put("camera0", new byte[50_000]);
      map.put("camera1", new byte[50_000]);
      laptop.service.announceDigest(FakeFleet.CHANNEL);
      fleet.advanceTime(250);
    }
  }

  @Test
  void spreadsAnnouncedOverwrite() {
    List<FakeDevice> laptops = fleet.addMesh(2);
    LastWriterWinsMap first = attachMap(laptops.get(0));
    LastWriterWinsMap second = attachMap(laptops.get(1));
    first.put("key", new byte[] {9});
    fleet.advanceTime(300);

    second.put("key", new byte[] {1});
    laptops.get(1).service.announceDigest(FakeFleet.CHANNEL);
    fleet.advanceTime(300);

    assertThat(first.get("key")).containsExactly(1);
  }

  @Test
  void countsMalformedDeltasReportsTheFirstAndKeepsState() {
    List<FakeDevice> laptops = fleet.addMesh(2);
    LastWriterWinsMap map = attachMap(laptops.get(1));
    map.put("key", new byte[] {1});

    DigestFrame frame =
        new DigestFrame(
            FakeFleet.CHANNEL,
            DigestFrame.Step.DELTA,
            ByteString.copyFrom(new byte[] {5}),
            List.of(),
            List.of());
    laptops.get(0).links.get(0).sendFrame(frame);
    laptops.get(0).links.get(0).sendFrame(frame);
    fleet.advanceTime(100);

    assertThat(laptops.get(1).getCounter("application_digest_failures")).isEqualTo(2);
    assertThat(laptops.get(1).digestFailures).hasSize(1);
    assertThat(map.get("key")).containsExactly(1);
  }

  @Test
  void passesThroughMembersWithoutADigest() {
    FakeDevice first = fleet.addFollower(DeviceClass.LAPTOP);
    for (int index = 1; index < 5; index++) {
      fleet.linkDevices(fleet.addFollower(DeviceClass.LAPTOP), fleet.devices.get(index - 1));
    }
    fleet.advanceTime(3_000);
    LastWriterWinsMap near = attachMap(first);
    near.put("key", new byte[] {1});
    LastWriterWinsMap far = attachMap(fleet.devices.get(4));
    fleet.advanceTime(1_000);
    assertThat(far.get("key")).containsExactly(1);

    near.put("key", new byte[] {2});
    first.service.announceDigest(FakeFleet.CHANNEL);
    fleet.advanceTime(1_000);

    assertThat(far.get("key")).containsExactly(2);
  }

  @Test
  void graftsAnnouncerOfStateThatTheParentWithholds() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    List<LastWriterWinsMap> maps = laptops.stream().map(this::attachMap).toList();
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    LastWriterWinsMap phoneMap = attachMap(phone);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(5_000);
    MemberId parent = phone.getStatus().eagerPeers().get(0);
    for (FakeLink link : phone.links) {
      link.sentFrames.clear();
      link.reverse.filter = frame -> link.target.id.equals(parent) ? null : frame;
    }

    maps.get(0).put("key", new byte[] {1});
    laptops.get(0).service.announceDigest(FakeFleet.CHANNEL);
    fleet.advanceTime(4_000);

    assertThat(phoneMap.get("key")).containsExactly(1);
    assertThat(phone.links.stream().flatMap(link -> link.getSentFrames(GraftFrame.class).stream()))
        .singleElement()
        .extracting(GraftFrame::applicationSummary)
        .isEqualTo(ByteString.copyFrom(phoneMap.summarize()));
  }

  @Test
  void isNotCaughtUpBeforeTheStateHasArrived() {
    FakeDevice laptop = fleet.addMesh(2).get(0);
    attachMap(laptop).put("key", new byte[] {1});
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    LastWriterWinsMap map = attachMap(phone);
    fleet.linkDevices(phone, laptop);
    laptop.findLink(phone).stallBulkLane(5_000);

    fleet.advanceTime(4_000);
    assertThat(phone.getStatus().isCaughtUp()).isFalse();
    fleet.advanceTime(2_000);

    assertThat(map.get("key")).containsExactly(1);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }
}
