package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.port.Ports;
import io.balticrelay.protocol.port.RangeCompressor;
import io.balticrelay.protocol.port.UplinkStatus;
import io.balticrelay.protocol.uplink.SendScheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The scheduler's invariants, with eight eager peers whose rank is their index. */
class SendSchedulerTest {
  private static final int PEER_COUNT = 8;
  private static final int MAX_PUSH_BYTES = 20_000;
  private static final int TIMER_SLACK_MILLIS = 10;

  private final FakeFleet fleet = new FakeFleet(1);
  private final FakeDevice device = fleet.addDevice(DeviceClass.LAPTOP);
  private final NodeContext context =
      new NodeContext(
          new Ports(
              fleet.scheduler,
              null,
              device.store,
              device.authenticator,
              fleet.random,
              RangeCompressor.NONE),
          device);
  private final Channel channel = new Channel(context, FakeFleet.CHANNEL, Channel.Role.FOLLOWER);
  private final SendScheduler scheduler = new SendScheduler(context);
  private final List<Receiver> receivers =
      IntStream.range(0, PEER_COUNT).mapToObj(Receiver::new).toList();
  private long sentBytes;

  /** One peer, and the pushes for it that are neither sent nor discarded. */
  private final class Receiver {
    final int rank;
    final FakeLink link = new FakeLink(device, fleet.scheduler);
    final ChannelPeer peer = channel.addPeer(context.addLink(link));
    final ArrayDeque<TestPush> pending = new ArrayDeque<>();
    int sentCount;
    int discardedCount;

    Receiver(int rank) {
      this.rank = rank;
      peer.setEager(true);
    }

    void addPush(int byteCount) {
      TestPush push = new TestPush(this, byteCount);
      pending.add(push);
      scheduler.addPush(peer, rank, push);
    }

    boolean isReady() {
      return !pending.isEmpty() && link.queuedLiveBytes == 0;
    }
  }

  private final class TestPush implements SendScheduler.Push {
    private final Receiver receiver;
    private final int byteCount;
    private final long queuedMillis = context.getTimeMillis();

    TestPush(Receiver receiver, int byteCount) {
      this.receiver = receiver;
      this.byteCount = byteCount;
    }

    @Override
    public int getByteCount() {
      return byteCount;
    }

    @Override
    public void sendTo(ChannelPeer peer) {
      assertThat(receiver.pending.poll()).as("the oldest push").isSameAs(this);
      assertThat(receiver.link.queuedLiveBytes).as("the transport's queue").isZero();
      receiver.sentCount++;
      sentBytes += byteCount;
    }

    @Override
    public void discardFor(ChannelPeer peer) {
      assertThat(receiver.pending.poll()).as("the oldest push").isSameAs(this);
      receiver.discardedCount++;
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsItsInvariantsUnderRandomLoadsAndStalls(int seed) {
    Random random = new Random(seed);
    int capacity = 100_000 << random.nextInt(6);
    device.uplinkStatus = new UplinkStatus(capacity, 0, 0);
    double pushProbability = 0;
    long readySinceMillis = 0;
    long readySinceBytes = 0;
    for (int millis = 0; millis < 10_000; millis++) {
      if (millis % 500 == 0) {
        pushProbability = 6 * random.nextDouble() * capacity / MAX_PUSH_BYTES / 1_000;
      }
      Receiver receiver = receivers.get(random.nextInt(PEER_COUNT));
      if (random.nextDouble() < pushProbability) {
        receiver.addPush(1 + random.nextInt(MAX_PUSH_BYTES));
      } else if (random.nextInt(100) == 0) {
        receiver.link.queuedLiveBytes = random.nextInt(4) == 0 ? 100_000 : 0;
      }
      fleet.advanceTime(1);

      for (Receiver other : receivers) {
        assertThat(other.pending.isEmpty() ? millis : other.pending.element().queuedMillis)
            .as("the time of the oldest pending push")
            .isGreaterThan(millis - SendScheduler.TIMEOUT_MILLIS - TIMER_SLACK_MILLIS);
        assertThat(other.peer.getLink().getUnsentLiveBytes() - other.link.queuedLiveBytes)
            .isEqualTo(other.pending.stream().mapToLong(TestPush::getByteCount).sum());
      }
      assertThat(sentBytes)
          .as("the rate limit")
          .isLessThan((long) (1.1 * capacity * (millis + 60) / 1_000) + MAX_PUSH_BYTES);
      if (receivers.stream().noneMatch(Receiver::isReady)) {
        readySinceMillis = millis;
        readySinceBytes = sentBytes;
      }
      assertThat(sentBytes - readySinceBytes + MAX_PUSH_BYTES)
          .as("the bytes sent while a push was always ready")
          .isGreaterThan(capacity * (millis - readySinceMillis - TIMER_SLACK_MILLIS) / 1_000);
    }
    assertThat(sentBytes).isGreaterThan(2L * capacity);
  }

  /** Pushes 100 kB/s to each eager peer. */
  private void pushToEagerPeers(int durationMillis) {
    for (int millis = 0; millis < durationMillis; millis += 10) {
      receivers.stream().filter(r -> r.peer.isEager()).forEach(r -> r.addPush(1_000));
      fleet.advanceTime(10);
    }
  }

  @Test
  void overloadStopsTheLastPeersAndSparesTheFirst() {
    device.uplinkStatus = new UplinkStatus(300_000, 0, 0);

    pushToEagerPeers(5_000);

    assertThat(receivers.subList(0, 3)).allMatch(r -> r.discardedCount == 0 && r.sentCount > 495);
    assertThat(receivers.subList(4, PEER_COUNT)).allMatch(r -> r.sentCount < 10);
  }

  @Test
  void stalledPeerNeitherDelaysNorShedsOthers() {
    device.uplinkStatus = new UplinkStatus(2_000_000, 0, 0);
    scheduler.addTree(FakeFleet.CHANNEL, new TestTree());
    receivers.get(0).link.queuedLiveBytes = 100_000;

    pushToEagerPeers(2_000);

    assertThat(receivers.subList(1, PEER_COUNT)).allMatch(r -> r.sentCount == 200);
  }

  @Test
  void shedsChildrenUntilTheLoadFits() {
    device.uplinkStatus = new UplinkStatus(500_000, 0, 0);
    scheduler.addTree(FakeFleet.CHANNEL, new TestTree());

    pushToEagerPeers(300);

    assertThat(channel.countPeers(ChannelPeer::isEager)).isEqualTo(3);
    assertThat(scheduler.getSpareRate()).isPositive();
  }

  @Test
  void closesOnlyTheShedLinksThatHoldACollapsedUplink() {
    device.uplinkStatus = new UplinkStatus(500_000, 0, 1_000);
    scheduler.addTree(FakeFleet.CHANNEL, new TestTree());
    receivers.forEach(receiver -> receiver.link.reverse = new FakeLink(device, fleet.scheduler));
    receivers.forEach(receiver -> receiver.link.reverse.isOpen = false);
    receivers.subList(4, PEER_COUNT).forEach(receiver -> receiver.link.queuedLiveBytes = 50_000);

    pushToEagerPeers(100);

    assertThat(receivers).allMatch(receiver -> receiver.link.isOpen == (receiver.rank < 4));
  }

  @Test
  void keepsShedLinksOpenWhileTheUplinksQueueIsShort() {
    device.uplinkStatus = new UplinkStatus(500_000, 0, 400);
    scheduler.addTree(FakeFleet.CHANNEL, new TestTree());
    receivers.forEach(receiver -> receiver.link.queuedLiveBytes = 50_000);

    pushToEagerPeers(100);

    assertThat(channel.countPeers(ChannelPeer::isEager)).isOne();
    assertThat(receivers).allMatch(receiver -> receiver.link.isOpen);
  }

  /** The load is 80% of the capacity, and the bucket pays for 1,100 bytes a millisecond. */
  @ParameterizedTest
  @CsvSource({"200, 8", "250, 6"})
  void shedsOnlyIfABurstExceedsTheTargetDelay(int burstKilobytes, int expectedEagerCount) {
    device.uplinkStatus = new UplinkStatus(1_000_000, 0, 0);
    scheduler.addTree(FakeFleet.CHANNEL, new TestTree());

    IntStream.range(0, burstKilobytes).forEach(index -> receivers.get(0).addPush(1_000));
    fleet.advanceTime(500);

    assertThat(channel.countPeers(ChannelPeer::isEager)).isEqualTo(expectedEagerCount);
  }

  @Test
  void sendsAShortBurstAtOnceAndThenExceedsTheMeasuredCapacity() {
    device.uplinkStatus = new UplinkStatus(1_000_000, 0, 0);

    IntStream.range(0, 1_000).forEach(index -> receivers.get(0).addPush(1_000));
    assertThat(sentBytes).isBetween(50_000L, 60_000L);
    fleet.advanceTime(500);

    assertThat(sentBytes).isBetween(590_000L, 610_000L);
  }

  @Test
  void discardsThePushesOfALinkThatHasNotDrainedForHalfASecond() {
    receivers.get(0).link.queuedLiveBytes = 100_000;

    pushToEagerPeers(450);
    assertThat(receivers.get(0).discardedCount).isZero();
    pushToEagerPeers(100);

    assertThat(receivers.get(0).discardedCount).isEqualTo(55);
  }

  @Test
  void limitsTheRepairsOfLazyPeersWhileTheCapacityIsUnknown() {
    ChannelPeer lazyPeer = receivers.get(0).peer;
    lazyPeer.setEager(false);

    scheduler.recordRepair(lazyPeer, 200_000);

    assertThat(scheduler.getRepairDelayMillis(lazyPeer)).isBetween(400, 500);
  }

  @Test
  void pushesToTheLanWithoutCredit() {
    device.uplinkStatus = new UplinkStatus(10_000, 0, 0);
    receivers.get(PEER_COUNT - 1).link.isOnLan = true;

    pushToEagerPeers(1_000);

    assertThat(receivers.get(PEER_COUNT - 1).sentCount).isEqualTo(100);
  }

  @Test
  void lazyPeersGetATenthOfAnUplinkThatTheTreesFill() {
    device.uplinkStatus = new UplinkStatus(1_000_000, 0, 0);
    ChannelPeer lazyPeer = receivers.get(0).peer;
    lazyPeer.setEager(false);
    scheduler.addTree(FakeFleet.CHANNEL, new TestTree());
    List<Integer> repairTimes = new ArrayList<>();

    for (int millis = 0; millis < 10_000; millis++) {
      if (scheduler.getRepairDelayMillis(lazyPeer) == 0) {
        scheduler.recordRepair(lazyPeer, 10_000);
        repairTimes.add(millis);
      }
      assertThat(scheduler.getRepairDelayMillis(receivers.get(1).peer)).isZero();
      fleet.advanceTime(1);
    }

    assertThat(repairTimes).hasSizeBetween(100, 102);
  }

  private final class TestTree implements SendScheduler.Tree {
    @Override
    public double getLoad() {
      return 100_000.0 * channel.countPeers(ChannelPeer::isEager);
    }

    @Override
    public boolean isOverloaded() {
      return false;
    }

    @Override
    public boolean isEager(Link link) {
      return channel.findPeer(link).isEager();
    }

    @Override
    public @Nullable ChannelPeer shedChild(boolean isForced) {
      ChannelPeer last = receivers.get(channel.countPeers(ChannelPeer::isEager) - 1).peer;
      last.setEager(false);
      return last;
    }
  }
}
