package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.NodeBuilder;
import io.balticrelay.node.NodeListener;
import io.balticrelay.node.Subscription;
import io.balticrelay.node.VirtualNode;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.FrameCodec;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.membership.Membership;
import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.store.UnsyncedWrites;
import io.balticrelay.testbed.simulator.engine.EventLoop;
import io.balticrelay.testbed.simulator.engine.VirtualProcess;
import io.balticrelay.testbed.simulator.network.Host;
import io.balticrelay.testbed.simulator.network.SimulatedTransport;
import io.balticrelay.testbed.simulator.network.TrafficTap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A killed phone starts again and fetches 0.25 MB, on real files and in virtual time. It must be
 * loaded by a {@link CallCounter.Loader}.
 */
public final class ShortReturn implements Callable<Map<String, Long>> {
  private static final List<String> CHANNELS = List.of("jobs", "chat", "alerts");
  private static final int LAPTOP_COUNT = 12;
  private static final int STORED_POST_COUNT = 36;
  private static final int MISSED_POST_COUNT = 240;
  private static final int RETURN_WINDOW_MILLIS = 3_000;
  private static final int SEGMENT_BYTES = 64 << 20;
  private static final int MAX_WORKER_DELAY_MICROS = 2_000;

  /** The number of calls after which node-jvm.options lets the JVM compile a method. */
  private static final int COMPILE_THRESHOLD = 32;

  private final World world;
  private final List<Node> nodes = new ArrayList<>();

  public ShortReturn(Path directory) {
    world = new World(new Random(1), LAPTOP_COUNT + 1, directory, null);
  }

  /** Returns the phone's costs in the first seconds of its new process, by name. */
  @Override
  public Map<String, Long> call() throws IOException {
    try {
      while (nodes.size() <= LAPTOP_COUNT) {
        nodes.add(new Node(nodes.size()));
      }
      Node phone = nodes.get(LAPTOP_COUNT);
      world.runFor(10_000);
      postMessages(STORED_POST_COUNT);
      phone.virtualNode.abortNode();
      phone.process.killProcess();
      phone.host.closeSockets();
      postMessages(MISSED_POST_COUNT);
      // The peers give up on the old process.
      world.runFor(15_000);

      phone.isMeasured = true;
      CallCounter.isEnabled = true;
      phone.startProcess();
      world.runFor(RETURN_WINDOW_MILLIS);
      CallCounter.isEnabled = false;

      assertThat(phone.deliveredCount).isEqualTo(STORED_POST_COUNT + MISSED_POST_COUNT);
      assertThat(phone.caughtUpChannels).hasSameSizeAs(CHANNELS);
      addCodeCosts(phone.costs);
      return phone.costs;
    } finally {
      nodes.forEach(node -> node.virtualNode.abortNode());
      world.engine.close();
    }
  }

  private static void addCodeCosts(Map<String, Long> costs) {
    Map<String, Integer> counts = CallCounter.CALL_COUNTS;
    costs.put(
        "classes",
        counts.keySet().stream()
            .map(method -> method.substring(0, method.indexOf('#')))
            .distinct()
            .count());
    costs.put("methods", (long) counts.size());
    costs.put(
        "compiled_methods",
        counts.values().stream().filter(count -> count >= COMPILE_THRESHOLD).count());
    costs.put("calls", counts.values().stream().mapToLong(count -> count).sum());
  }

  private void postMessages(int postCount) {
    for (int index = 0; index < postCount; index++) {
      byte[] payload = new byte[1024];
      world.random.nextBytes(payload);
      nodes
          .get(index % LAPTOP_COUNT)
          .virtualNode
          .getNode()
          .postMessage(CHANNELS.get(index / LAPTOP_COUNT % CHANNELS.size()), payload);
    }
    world.runFor(1_000);
  }

  /** A device whose application reads every channel. */
  private final class Node implements TrafficTap, NodeListener {
    final Map<String, Long> costs = new TreeMap<>();
    final Set<String> caughtUpChannels = new HashSet<>();
    final Host host;
    VirtualProcess process;
    VirtualNode virtualNode;
    boolean isMeasured;
    int deliveredCount;

    private final boolean isContact;
    private final Path directory;
    private final DeviceIdentity identity;
    private final EventLoop loop;

    Node(int index) throws IOException {
      isContact = index < World.CONTACT_COUNT;
      directory = world.directory.resolve("d" + index);
      identity =
          world.authority.deriveDevice(
              index, index < LAPTOP_COUNT ? DeviceClass.LAPTOP : DeviceClass.PHONE);
      identity.saveIdentity(directory);
      loop = world.engine.createLoop("d" + index);
      host =
          world.network.addHost(
              loop, isContact ? NatType.PUBLIC : NatType.CONE, Device.NORMAL_LINK, index);
      startProcess();
    }

    void startProcess() throws IOException {
      deliveredCount = 0;
      caughtUpChannels.clear();
      process = new VirtualProcess(loop, world.random.nextInt(1_000_000));
      process.setWakeUpListener(() -> CallCounter.isEnabled = isMeasured);
      NodeBuilder builder =
          BalticNode.builder(directory)
              .setReachability(isContact ? Reachability.PUBLIC : Reachability.UNKNOWN)
              .addListener(this);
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
              file -> false,
              new UnsyncedWrites(directory.toRealPath().resolve("store")),
              new Random(world.random.nextLong()),
              SEGMENT_BYTES,
              MAX_WORKER_DELAY_MICROS);
      for (String name : CHANNELS) {
        readMessages(virtualNode.getNode().subscribe(name, Cursor.START), Cursor.START);
      }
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

    private void addCost(String name, long amount) {
      if (isMeasured) {
        costs.merge(name, amount, Long::sum);
      }
    }

    @Override
    public void onCaughtUpChanged(String channel, boolean isCaughtUp) {
      if (isCaughtUp) {
        caughtUpChannels.add(channel);
      }
    }

    @Override
    public void onLinkUp(Membership.LinkStatus link) {
      addCost("links", 1);
    }

    @Override
    public Frame onSend(MemberId peer, Frame frame, int encodedBytes) {
      addCost("sent_frames", 1);
      addCost("sent_bytes", encodedBytes);
      return frame;
    }

    @Override
    public void onReceive(MemberId peer, Frame frame, VirtualProcess receiver, Runnable delivery) {
      addCost("received_frames", 1);
      addCost("received_bytes", FrameCodec.getEncodedSize(frame));
      delivery.run();
    }

    @Override
    public void onConnectionEvent(MemberId peer, Supplier<String> description) {}

    @Override
    public void onHandshakeCompleted() {
      addCost("handshakes", 1);
    }
  }
}
