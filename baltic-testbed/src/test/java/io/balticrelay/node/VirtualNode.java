package io.balticrelay.node;

import io.balticrelay.node.internal.DefaultBalticNode;
import io.balticrelay.node.internal.DefaultNodeBuilder;
import io.balticrelay.node.internal.NodeEngine;
import io.balticrelay.node.internal.execution.NodeEnvironment;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.messaging.Messaging;
import io.balticrelay.protocol.port.BootTime;
import io.balticrelay.protocol.port.Transport;
import io.balticrelay.store.ChannelReader;
import io.balticrelay.store.DiskStore;
import io.balticrelay.store.MigrationListener;
import io.balticrelay.store.SmallStores;
import io.balticrelay.store.UnsyncedWrites;
import io.balticrelay.testbed.simulator.engine.VirtualProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** One process of a real {@link BalticNode} on real files, in virtual time. */
public final class VirtualNode {
  private static final int[] SEGMENT_BYTES = {1 << 10, 8 << 10, 64 << 10};

  /** Bounds on the duration of a disk task: memory, a fast disk and a busy flash card. */
  private static final int[] MAX_WORKER_DELAY_MICROS = {200, 5_000, 5_000, 60_000};

  private final VirtualThreads threads;
  private NodeEngine engine;
  private BalticNode node;
  private long clockReadMicros;
  private long clockOffsetMicros;

  /**
   * Starts the node of {@code builder}. {@code seed} also selects its segment size and disk speed.
   */
  public VirtualNode(
      NodeBuilder builder,
      VirtualProcess process,
      Transport transport,
      LongSupplier wallClockMillis,
      Predicate<Path> isUnreadable,
      UnsyncedWrites unsyncedWrites,
      long seed) {
    this(
        builder,
        process,
        transport,
        wallClockMillis,
        isUnreadable,
        unsyncedWrites,
        new Random(seed));
  }

  private VirtualNode(
      NodeBuilder builder,
      VirtualProcess process,
      Transport transport,
      LongSupplier wallClockMillis,
      Predicate<Path> isUnreadable,
      UnsyncedWrites unsyncedWrites,
      Random random) {
    this(
        builder,
        process,
        transport,
        wallClockMillis,
        isUnreadable,
        unsyncedWrites,
        random,
        SEGMENT_BYTES[random.nextInt(SEGMENT_BYTES.length)],
        MAX_WORKER_DELAY_MICROS[random.nextInt(MAX_WORKER_DELAY_MICROS.length)]);
  }

  /** Starts the node of {@code builder}, whose disk tasks take up to {@code maxDelayMicros}. */
  public VirtualNode(
      NodeBuilder builder,
      VirtualProcess process,
      Transport transport,
      LongSupplier wallClockMillis,
      Predicate<Path> isUnreadable,
      UnsyncedWrites unsyncedWrites,
      Random random,
      int segmentBytes,
      int maxDelayMicros) {
    threads = new VirtualThreads(process, () -> 1 + random.nextInt(maxDelayMicros));
    DefaultNodeBuilder settings = (DefaultNodeBuilder) builder;
    settings
        .setThreads(threads.createNodeThreads())
        .setMonotonicClock(() -> 1000 * (process.getClockMicros() + advanceClockOffset()))
        .setLanDiscovery(LanDiscovery.DISABLED);
    settings.environment =
        new NodeEnvironment() {
          @Override
          public long getWallTimeMillis() {
            return wallClockMillis.getAsLong();
          }

          @Override
          public BootTime readBootTime() {
            return process.readBootTime();
          }

          @Override
          public Random createRandom() {
            return new Random(random.nextLong());
          }

          @Override
          public DiskStore openStore(
              Path directory,
              MemberId self,
              Executor protocolExecutor,
              Executor diskExecutor,
              MigrationListener listener)
              throws IOException {
            return SmallStores.openStore(
                directory,
                self,
                segmentBytes,
                isUnreadable,
                unsyncedWrites,
                protocolExecutor,
                diskExecutor,
                listener);
          }

          @Override
          public Transport createSubstituteTransport() {
            return transport;
          }
        };
    threads.runBlockingCall(
        () -> {
          try {
            engine = NodeEngine.startNode(settings);
            node = new DefaultBalticNode(engine);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private long advanceClockOffset() {
    clockOffsetMicros += clockReadMicros;
    return clockOffsetMicros;
  }

  /** Advances the monotonic clock at each reading, as time passes within a real task. */
  public void setClockReadMicros(long clockReadMicros) {
    this.clockReadMicros = clockReadMicros;
  }

  public BalticNode getNode() {
    return node;
  }

  /** Returns a new list of the statements of {@code channel}. */
  public List<Statement> listStatements(String channel) {
    return engine
        .protocol
        .getMessaging()
        .getStatements(ChannelId.fromName(channel))
        .getItems(0, -1);
  }

  public List<MemberId> listPeers(String channel) {
    Messaging.ChannelStatus status =
        engine.protocol.getMessaging().getChannelStatus(ChannelId.fromName(channel));
    List<MemberId> peers = new ArrayList<>(status.eagerPeers());
    peers.addAll(status.lazyPeers());
    return peers;
  }

  /** Returns whether the log of {@code channel} has delivered the message {@code id}. */
  public boolean hasMessage(String channel, MessageId id) {
    return engine
        .store
        .getReader(ChannelId.fromName(channel))
        .hasDeliveredPost(id.author(), id.postId());
  }

  /** Returns the last message in the log of {@code channel}, without decrypting it. */
  public Post readLastPost(String channel) {
    ChannelReader reader = engine.store.getReader(ChannelId.fromName(channel));
    return reader.read(reader.getMessageCount() - 1, 1, Integer.MAX_VALUE).get(0).toPost();
  }

  /** Appends {@code post} as the first message of {@code author}, without any statement. */
  public CompletableFuture<Void> appendFirstPost(String channel, VirtualNode author, Post post) {
    ChannelId id = ChannelId.fromName(channel);
    VerifiedRange range = author.engine.authenticator.signPosts(id, 1, Hash.ZERO, List.of(post));
    return engine.calls.submitCall(
        promise -> {
          engine.store.openLog(id).appendRange(range);
          engine.store.syncWrites(failure -> promise.setResult(null));
        });
  }

  /** Adds {@code member} as an earlier release did, without publishing its credential. */
  public CompletableFuture<Void> addWithoutCredential(String channel, MemberId member) {
    return engine.calls.runCall(
        () -> engine.privateChannels.getChannel(channel).signChange(member, true));
  }

  /** Lets a test run between the tasks that use the application's streams and futures. */
  public void deferCallbacks() {
    threads.defersCallbacks = true;
  }

  /** Runs {@code task} after the next {@code taskCount} deferred callback tasks. */
  public void runAfterCallbacks(int taskCount, Runnable task) {
    AtomicInteger remainingCount = new AtomicInteger(taskCount);
    threads.callbackListener =
        () -> {
          if (remainingCount.decrementAndGet() == 0) {
            task.run();
          }
        };
  }

  /** Makes each read of an attachment's blocks take {@code delayMillis} longer. */
  public void delayAttachmentReads(long delayMillis) {
    threads.extraMillisByMethod.put("readBlocks", delayMillis);
  }

  public void closeNode() {
    threads.runClosingCall(node::close);
  }

  public void abortNode() {
    threads.runClosingCall(node::abort);
  }
}
