package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.NodeBuilder;
import io.balticrelay.node.Subscription;
import io.balticrelay.node.VirtualNode;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.FrameCodec;
import io.balticrelay.protocol.broadcast.GossipFrame;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.reconciliation.ResponseFrame;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.store.UnsyncedWrites;
import io.balticrelay.testbed.simulator.engine.EventLoop;
import io.balticrelay.testbed.simulator.engine.VirtualProcess;
import io.balticrelay.testbed.simulator.network.Host;
import io.balticrelay.testbed.simulator.network.SimulatedTransport;
import io.balticrelay.testbed.simulator.network.TrafficTap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Counts what a message costs whole nodes on real files, in virtual time. Each limit is about a
 * quarter above the count. A change that exceeds one has made every message more expensive.
 */
class DataPathCostTest {
  private static final List<String> CHANNELS = List.of("jobs", "chat", "alerts");
  private static final int LAPTOP_COUNT = 5;
  private static final int PHONE_COUNT = 2;
  private static final int POST_COUNT = 240;
  private static final int POSTS_PER_SECOND = 12;
  private static final int SEGMENT_BYTES = 64 << 20;
  private static final int MAX_WORKER_DELAY_MICROS = 2_000;

  private final List<CountedNode> nodes = new ArrayList<>();
  private World world;
  private List<CountedNode> laptops;
  private List<CountedNode> phones;

  private enum Cost {
    /** An instant at which any thread of the node runs. */
    WAKE_UPS,
    /** A range that the node sends, and does not hold in its encoded form. */
    ENCODINGS,
    RECEIVED_FRAMES,
    FILE_READS,
    SYNCS
  }

  @BeforeEach
  void startNodes(@TempDir Path directory) throws IOException {
    world = new World(new Random(1), LAPTOP_COUNT + PHONE_COUNT, directory, null);
    while (nodes.size() < LAPTOP_COUNT + PHONE_COUNT) {
      nodes.add(new CountedNode(nodes.size()));
    }
    laptops = nodes.subList(0, LAPTOP_COUNT);
    phones = nodes.subList(LAPTOP_COUNT, nodes.size());
    world.runFor(30_000);
    postMessages(POST_COUNT / 2);
    nodes.forEach(CountedNode::resetCounts);
  }

  @AfterEach
  void releaseNodes() {
    nodes.forEach(node -> node.virtualNode.abortNode());
    world.engine.close();
  }

  @Test
  void liveMessageStaysWithinItsLimits() {
    postMessages(POST_COUNT);

    assertThat(nodes).allMatch(node -> node.deliveredCount == POST_COUNT);
    assertCosts(
        phones,
        POST_COUNT,
        Map.of(
            Cost.WAKE_UPS, 4.5, Cost.RECEIVED_FRAMES, 2.7, Cost.FILE_READS, 0.1, Cost.SYNCS, 0.61));
    assertCosts(
        laptops,
        POST_COUNT,
        Map.of(
            Cost.WAKE_UPS,
            9.3,
            Cost.ENCODINGS,
            0.05,
            Cost.RECEIVED_FRAMES,
            4.2,
            Cost.FILE_READS,
            0.1,
            Cost.SYNCS,
            1.7));
  }

  @Test
  void fetchedMessageStaysWithinItsLimits() {
    CountedNode phone = phones.get(0);
    world.awaitResult(phone.getNode().disconnect());
    postMessages(POST_COUNT);
    nodes.forEach(CountedNode::resetCounts);

    world.awaitResult(phone.getNode().connect());
    world.runFor(3_000);

    assertThat(phone.deliveredCount).isEqualTo(POST_COUNT);
    assertCosts(
        List.of(phone),
        POST_COUNT,
        Map.of(
            Cost.WAKE_UPS, 1.1, Cost.RECEIVED_FRAMES, 0.8, Cost.FILE_READS, 0.2, Cost.SYNCS, 0.15));
  }

  @Test
  void idleSecondStaysWithinItsLimits() {
    world.runFor(30_000);
    nodes.forEach(CountedNode::resetCounts);

    world.runFor(60_000);

    assertCosts(phones, 60, Map.of(Cost.WAKE_UPS, 3.1, Cost.FILE_READS, 0.0, Cost.SYNCS, 0.0));
  }

  /** Posts from random laptops to random channels, at exponentially distributed intervals. */
  private void postMessages(int postCount) {
    Random random = new Random(postCount);
    for (int index = 0; index < postCount; index++) {
      laptops
          .get(random.nextInt(LAPTOP_COUNT))
          .getNode()
          .postMessage(CHANNELS.get(random.nextInt(CHANNELS.size())), new byte[1024]);
      world.runFor(Math.round(-StrictMath.log(random.nextDouble()) * 1_000 / POSTS_PER_SECOND));
    }
    world.runFor(1_000);
  }

  /** Compares the mean of each cost, for one of {@code group} and one unit, with its limit. */
  private static void assertCosts(
      List<CountedNode> group, int unitCount, Map<Cost, Double> limits) {
    Map<Cost, Double> means = new EnumMap<>(Cost.class);
    for (Cost cost : Cost.values()) {
      long total = group.stream().mapToLong(node -> node.getCount(cost)).sum();
      means.put(cost, (double) total / group.size() / unitCount);
    }

    limits.forEach(
        (cost, limit) ->
            assertThat(means.get(cost)).as("%s of %s", cost, means).isLessThanOrEqualTo(limit));
  }

  /** A node whose application reads every channel. */
  private final class CountedNode implements TrafficTap {
    final Host host;
    final VirtualNode virtualNode;
    int deliveredCount;

    private final VirtualProcess process;
    private final UnsyncedWrites unsyncedWrites;
    private final Map<Cost, Long> counts = new EnumMap<>(Cost.class);

    CountedNode(int index) throws IOException {
      boolean isContact = index < World.CONTACT_COUNT;
      Path directory = world.directory.resolve("d" + index);
      DeviceIdentity identity =
          world.authority.deriveDevice(
              index, index < LAPTOP_COUNT ? DeviceClass.LAPTOP : DeviceClass.PHONE);
      identity.saveIdentity(directory);
      EventLoop loop = world.engine.createLoop("d" + index);
      host =
          world.network.addHost(
              loop, isContact ? NatType.PUBLIC : NatType.CONE, Device.NORMAL_LINK, index);
      process = new VirtualProcess(loop, world.random.nextInt(1_000_000));
      unsyncedWrites = new UnsyncedWrites(directory.toRealPath().resolve("store"));
      NodeBuilder builder =
          BalticNode.builder(directory)
              .setReachability(isContact ? Reachability.PUBLIC : Reachability.UNKNOWN);
      CHANNELS.forEach(builder::addChannel);
      nodes.stream()
          .limit(World.CONTACT_COUNT)
          .forEach(contact -> builder.addContact(contact.host.getInitialAddress()));
      virtualNode =
          new VirtualNode(
              builder,
              process,
              new SimulatedTransport(host, process, identity.getMemberId(), this),
              process::getWallTimeMillis,
              this::countRead,
              unsyncedWrites,
              new Random(index),
              SEGMENT_BYTES,
              MAX_WORKER_DELAY_MICROS);
      CHANNELS.forEach(name -> readMessages(getNode().subscribe(name, Cursor.START), Cursor.START));
    }

    BalticNode getNode() {
      return virtualNode.getNode();
    }

    private void readMessages(Subscription subscription, Cursor after) {
      CompletableFuture<?> unused =
          subscription
              .readNext(after)
              .thenAccept(
                  messages -> {
                    deliveredCount += messages.size();
                    readMessages(subscription, messages.get(messages.size() - 1).cursor());
                  });
    }

    private boolean countRead(Path file) {
      counts.merge(Cost.FILE_READS, 1L, Long::sum);
      return false;
    }

    long getCount(Cost cost) {
      return counts.getOrDefault(cost, 0L)
          + switch (cost) {
            case WAKE_UPS -> process.getWakeUpCount();
            case SYNCS -> unsyncedWrites.getSyncCount();
            default -> 0;
          };
    }

    void resetCounts() {
      deliveredCount = 0;

      for (Cost cost : Cost.values()) {
        counts.merge(cost, -getCount(cost), Long::sum);
      }
    }

    @Override
    public Frame onSend(MemberId peer, Frame frame, int encodedBytes) {
      List<MessageRange> ranges =
          frame instanceof GossipFrame gossip
              ? List.of(gossip.range())
              : frame instanceof ResponseFrame response ? response.ranges() : List.of();
      counts.merge(
          Cost.ENCODINGS,
          ranges.stream().filter(range -> range.encoding() == null).count(),
          Long::sum);
      ByteBuffer bytes = ByteBuffer.allocate(encodedBytes);
      FrameCodec.encodeFrame(frame, bytes);
      return FrameCodec.decodeFrame(bytes.flip());
    }

    @Override
    public void onReceive(MemberId peer, Frame frame, VirtualProcess receiver, Runnable delivery) {
      counts.merge(Cost.RECEIVED_FRAMES, 1L, Long::sum);

      delivery.run();
    }

    @Override
    public void onConnectionEvent(MemberId peer, Supplier<String> description) {}
  }
}
