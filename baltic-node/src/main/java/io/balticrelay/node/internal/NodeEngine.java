package io.balticrelay.node.internal;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.NodeConfiguration;
import io.balticrelay.node.identity.Crypto;
import io.balticrelay.node.identity.DeviceAuthenticator;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.node.internal.attachment.AttachmentHost;
import io.balticrelay.node.internal.execution.ApplicationFutures;
import io.balticrelay.node.internal.execution.DiskReads;
import io.balticrelay.node.internal.execution.EventLoopScheduler;
import io.balticrelay.node.internal.execution.PendingWrites;
import io.balticrelay.node.internal.execution.ProtocolCalls;
import io.balticrelay.node.internal.execution.StoreMonitor;
import io.balticrelay.node.internal.lan.LanAnnouncer;
import io.balticrelay.node.internal.posting.PostTracker;
import io.balticrelay.node.internal.privacy.OwnChannelNames;
import io.balticrelay.node.internal.privacy.PrivacyHost;
import io.balticrelay.node.internal.privacy.PrivateChannel;
import io.balticrelay.node.internal.privacy.PrivateChannels;
import io.balticrelay.node.internal.runtime.NodeThreads;
import io.balticrelay.node.internal.state.AuthorNames;
import io.balticrelay.node.internal.state.FollowedChannels;
import io.balticrelay.node.internal.state.IncompleteChannels;
import io.balticrelay.node.internal.state.NodeServices;
import io.balticrelay.node.internal.state.RevocationFile;
import io.balticrelay.node.internal.stream.DeviceStream;
import io.balticrelay.node.internal.stream.HistoryReader;
import io.balticrelay.node.internal.stream.MessageFactory;
import io.balticrelay.node.internal.stream.Releases;
import io.balticrelay.node.internal.stream.ServedOffsets;
import io.balticrelay.node.internal.stream.StoreStreams;
import io.balticrelay.node.internal.stream.Subscriptions;
import io.balticrelay.node.internal.stream.UnreadableMessages;
import io.balticrelay.protocol.ProtocolNode;
import io.balticrelay.protocol.attachment.AttachmentQuota;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.membership.MembershipConfig;
import io.balticrelay.protocol.port.Authenticator;
import io.balticrelay.protocol.port.Ports;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.port.Transport;
import io.balticrelay.protocol.retention.StoreUpgrade;
import io.balticrelay.store.DiskStore;
import io.balticrelay.transport.DeviceKeys;
import io.balticrelay.transport.socket.SocketSettings;
import io.balticrelay.transport.socket.SocketTransport;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/** Opens a node's resources, connects them to the protocol, and releases them. */
public final class NodeEngine implements PrivacyHost {
  private static final int MAX_CRYPTO_THREAD_COUNT = 4;
  private static final int FINAL_SYNC_TIMEOUT_SECONDS = 5;
  private static final int CALLBACK_TIMEOUT_SECONDS = 1;
  private static final int OPEN_RETRY_MILLIS = 10_000;

  public final DeviceIdentity identity;
  final NodeThreads threads;
  public final DiskStore store;
  final FollowedChannels followedChannels;
  final Transport transport;
  final TrafficMeter traffic;
  final ServedOffsets servedOffsets;
  public final ProtocolCalls calls;
  final ApplicationFutures futures;
  final Subscriptions subscriptions;
  final ContactResolver contactResolver;
  public final EventDispatcher events;
  public final ProtocolNode protocol;
  final PostTracker posts;
  final AttachmentHost attachments;
  final StoreMonitor storeMonitor;
  final DiskReads diskReads;
  final MessageFactory messageFactory;
  final HistoryReader historyReader;
  final AuthorNames authorNames;
  public final PrivateChannels privateChannels;
  public final EventLoopScheduler scheduler;
  public final Authenticator authenticator;
  final RevocationFile revocations;
  final Releases releases;
  final IncompleteChannels incompleteChannels;
  final DeviceStream deviceStream;
  public final Random random;
  public final NodeServices services;

  private final EventLoop eventLoop;

  /** Releases the resources, the last acquired first. */
  private final Deque<AutoCloseable> resources;

  /** The sets that have this node's listeners. Confined to the protocol thread. */
  private final Set<StatementSet> attachedStatements =
      Collections.newSetFromMap(new WeakHashMap<>());

  private boolean isStopped;

  /** Confined to the protocol thread. */
  public static NodeEngine startNode(DefaultNodeBuilder settings) throws IOException {
    Deque<AutoCloseable> resources = new ArrayDeque<>();
    try {
      return new NodeEngine(settings, resources);
    } catch (IOException | RuntimeException e) {
      releaseResources(resources);
      throw e;
    } catch (LinkageError e) {
      releaseResources(resources);
      Crypto.requireNativeProvider();
      throw e;
    }
  }

  private NodeEngine(DefaultNodeBuilder settings, Deque<AutoCloseable> resources)
      throws IOException {
    this.resources = resources;
    random = settings.environment.createRandom();
    identity = DeviceIdentity.loadIdentity(settings.dataDirectory);
    // Netty has cyclic class initializers, which can deadlock if two threads enter them.
    settings.preloading.join();
    if (settings.threads == null) {
      int processorCount = Runtime.getRuntime().availableProcessors();
      threads = new NodeThreads(1, Math.min(MAX_CRYPTO_THREAD_COUNT, processorCount));
      resources.push(threads);
    } else {
      threads = settings.threads;
    }
    threads.getCryptoExecutor().execute(Crypto::preloadProvider);
    eventLoop = threads.selectEventLoop();
    scheduler = new EventLoopScheduler(eventLoop, settings.monotonicClock, settings.environment);
    calls = new ProtocolCalls(scheduler);
    futures = new ApplicationFutures(scheduler, threads.getCallbackExecutor());

    storeMonitor = new StoreMonitor(scheduler);
    diskReads = new DiskReads(threads.getDiskExecutor(), storeMonitor);
    Path storeDirectory = settings.dataDirectory.resolve("store");
    // The store's lock guards the whole data directory, so nothing is written before it is held.
    store =
        settings.environment.openStore(
            storeDirectory,
            identity.getMemberId(),
            scheduler,
            threads.getDiskExecutor(),
            (doneBytes, totalBytes) -> {
              storeMonitor.recordMigrationProgress(doneBytes, totalBytes);
              EventDispatcher.callListeners(
                  settings.listeners,
                  listener -> listener.onMigrationProgress(doneBytes, totalBytes));
            });
    store.setFailureListener(storeMonitor::recordFailure);
    resources.push(() -> runOnEventLoop(this::closeStore));

    NodeConfiguration configuration = new NodeConfiguration(settings.dataDirectory);
    followedChannels = new FollowedChannels(configuration);
    runOnEventLoop(
        () ->
            StoreUpgrade.loadUpgrade(
                store, followedChannels.getAll().values(), scheduler.getWallTimeMillis()));

    List<InetSocketAddress> configuredContacts =
        new ArrayList<>(configuration.updateAddedContacts(settings.contacts));
    configuredContacts.addAll(configuration.readContacts());
    Set<String> channelNames = new HashSet<>(followedChannels.getAll().keySet());
    settings.channels.forEach(
        (name, options) -> channelNames.add(followedChannels.resolveName(name, options)));
    channelNames.forEach(this::checkChannelName);
    settings
        .channels
        .values()
        .forEach(options -> options.checkSince(scheduler.getWallTimeMillis()));
    threads.getDiskExecutor().execute(() -> preloadLogs(channelNames));
    MembershipConfig membershipConfig =
        new MembershipConfig(
            identity.getDeviceClass(),
            settings.reachability,
            configuredContacts.stream()
                .filter(contact -> !contact.isUnresolved())
                .collect(Collectors.toList()));

    Transport substitute = settings.environment.createSubstituteTransport();
    transport =
        settings.transportDecorator.apply(substitute == null ? bindSocket(settings) : substitute);
    followedChannels.addAll(channelNames);
    settings.channels.forEach(
        (name, options) ->
            followedChannels.addChannel(followedChannels.resolveName(name), options));

    authenticator = new DeviceAuthenticator(identity, scheduler, threads.getCryptoExecutor());
    authorNames = new AuthorNames(identity, store.getNames());
    revocations = new RevocationFile(settings.dataDirectory, diskReads);
    services =
        new NodeServices(
            identity,
            authenticator,
            random,
            scheduler,
            calls,
            futures,
            new PendingWrites(),
            store,
            storeMonitor,
            diskReads,
            threads.getDiskExecutor(),
            followedChannels,
            authorNames,
            revocations,
            this::getProtocol);
    privateChannels =
        new PrivateChannels(services, this, identity.getMemberId(), settings.dataDirectory);
    resources.push(privateChannels);
    attachments =
        new AttachmentHost(
            services,
            threads.getCallbackExecutor(),
            settings.attachmentQuota == null
                ? AttachmentQuota.getDefault(identity.getDeviceClass())
                : settings.attachmentQuota);
    resources.push(attachments::close);
    incompleteChannels = new IncompleteChannels(store.getState());
    Ports ports =
        new Ports(scheduler, transport, store, authenticator, random, new ZstdCompressor());
    events =
        new EventDispatcher(
            identity.getMemberId(), settings.listeners, followedChannels, scheduler, this);
    protocol =
        eventLoop
            .submit(
                () -> {
                  ProtocolNode node =
                      new ProtocolNode(membershipConfig, ports, revocations, events, events);
                  node.getMessaging().setPrivacyPolicy(privateChannels);
                  return node;
                })
            .syncUninterruptibly()
            .getNow();
    posts = new PostTracker(services, privateChannels, this::attachChannel);
    traffic = new TrafficMeter(transport);
    servedOffsets = new ServedOffsets(settings.dataDirectory, store);
    messageFactory =
        new MessageFactory(revocations::isRevoked, authorNames, privateChannels, servedOffsets);
    historyReader = new HistoryReader(services, messageFactory);
    releases = new Releases(protocol.getMessaging(), calls);
    deviceStream =
        new DeviceStream(
            storeDirectory.resolve("device-stream"),
            new StoreStreams(
                store, followedChannels, releases, incompleteChannels, privateChannels),
            store::isCache,
            followedChannels,
            messageFactory,
            random);
    subscriptions =
        new Subscriptions(
            store,
            diskReads,
            futures,
            followedChannels,
            deviceStream,
            messageFactory,
            servedOffsets,
            incompleteChannels,
            new UnreadableMessages(privateChannels),
            scheduler,
            protocol::isCpuLimited);
    contactResolver =
        new ContactResolver(
            configuredContacts, protocol.getMembership(), scheduler, threads.getDiskExecutor());
    contactResolver.startLookups();
    resources.push(
        new LanAnnouncer(settings.lanDiscovery, protocol.getMembership(), transport, scheduler));
    runOnEventLoop(() -> startProtocol(settings));
    threads.getCryptoExecutor().execute(this::checkIdentity);
  }

  /** Runs in the background, because loading the cryptography provider would delay the start. */
  private void checkIdentity() {
    try {
      identity.checkConsistency();
    } catch (IOException e) {
      LoggerFactory.getLogger(BalticNode.class).error("no link can form: {}", e.getMessage());
    }
  }

  /** Refuses a mistyped name of an own private channel, unless that is already followed. */
  void checkChannelName(String name) {
    if (followedChannels.findName(ChannelId.fromName(name)) == null) {
      OwnChannelNames.checkOwnName(identity, name);
    }
  }

  /**
   * Tells the protocol to follow {@code name} with its options, once its log is open. Runs on the
   * protocol thread.
   */
  void applyChannel(String name) {
    privateChannels.addName(name);
    ChannelId channel = ChannelId.fromName(name);
    if (store.isRebuilding(channel)) {
      LoggerFactory.getLogger(BalticNode.class).warn("rebuilding the index of channel '{}'", name);
    }
    store.prepareLog(
        channel,
        () -> {
          try {
            if (followedChannels.findName(channel) != null) {
              followedChannels.applyChannel(name, protocol.getMessaging());
              attachChannel(name);
              privateChannels.runIfPrivate(name, PrivateChannel::invalidateState);
            }
          } catch (StoreException e) {
            storeMonitor.recordFailure(e);
            scheduler.schedule(OPEN_RETRY_MILLIS, () -> applyChannel(name));
          }
        });
  }

  /**
   * Follows {@code name} and its statements, if that is still to do. Runs on the protocol thread.
   */
  @Override
  public void attachChannel(String name) {
    ChannelId channel = ChannelId.fromName(name);
    protocol.getMessaging().followChannel(channel);
    StatementSet statements = protocol.getMessaging().getStatements(channel);
    if (!attachedStatements.contains(statements)) {
      // A post can precede applyChannel, which waits for its retry after a read error.
      followedChannels.applyChannel(name, protocol.getMessaging());
      attachedStatements.add(statements);
      privateChannels.attachChannel(name, statements);
    }
  }

  @Override
  public void onStreamChanged(ChannelId channel) {
    subscriptions.onChannelChanged(channel);
  }

  @Override
  public void onPreviewChanged(ChannelId channel) {
    events.onPreviewChanged(channel);
  }

  private ProtocolNode getProtocol() {
    return protocol;
  }

  void setMetered(boolean isMetered) {
    traffic.setMetered(isMetered);
    protocol.getMessaging().setMetered(isMetered);
  }

  /** Opens the logs while the socket is bound. The protocol thread waits for any that is late. */
  private void preloadLogs(Set<String> channelNames) {
    try {
      // Several threads would each interpret the replay before it is compiled, and end later.
      channelNames.forEach(name -> store.getReader(ChannelId.fromName(name)));
    } catch (StoreException e) {
      LoggerFactory.getLogger(BalticNode.class).debug("the protocol will open the log again", e);
    }
  }

  private SocketTransport bindSocket(DefaultNodeBuilder settings) throws IOException {
    DeviceKeys keys =
        new DeviceKeys(
            identity.getPrivateKey(),
            identity.getCredential(),
            identity.getDeploymentSecret(),
            identity::isTrusted);
    Future<SocketTransport> binding =
        SocketTransport.bind(
                eventLoop,
                new SocketSettings(
                    settings.listenAddress,
                    settings.extraTcpAddress,
                    settings.udpHandlers,
                    settings.tcpHandlers,
                    settings.emulatedInterface),
                keys)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      Crypto.requireNativeProvider();
      throw new IOException(binding.cause().getMessage(), binding.cause());
    }
    resources.push(() -> binding.getNow().close().awaitUninterruptibly());
    return binding.getNow();
  }

  private void startProtocol(DefaultNodeBuilder settings) {
    store.setDeliveryListener(subscriptions::onChannelChanged);
    // The first join names all channels, except those whose index is being rebuilt.
    followedChannels.getNames().keySet().forEach(store::getReader);
    followedChannels.getAll().keySet().forEach(this::applyChannel);
    privateChannels.startChannels();
    attachments.startService();
    setMetered(settings.isMetered);
    if (!settings.isOffline) {
      protocol.getMembership().connect();
    }
  }

  /** Stops the node. If {@code isGraceful}, first tells the neighbors and syncs the store. */
  public void stopNode(boolean isGraceful) {
    if (eventLoop.inEventLoop()) {
      throw new IllegalStateException("a node cannot be closed from its protocol thread");
    }
    // An interrupt would cut the final sync short, and close any file that this thread writes.
    boolean isInterrupted = Thread.interrupted();
    try {
      // The application's callbacks may block, so they get only a short time.
      if (!releaseNode(isGraceful).await(CALLBACK_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        LoggerFactory.getLogger(BalticNode.class).debug("a callback is still running after close");
      }
    } catch (InterruptedException e) {
      isInterrupted = true;
    } finally {
      if (isInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Returns the latch of {@link ApplicationFutures#close}. */
  private synchronized CountDownLatch releaseNode(boolean isGraceful) {
    if (isStopped) {
      return new CountDownLatch(0);
    }
    isStopped = true;
    if (isGraceful) {
      disconnectAndSync();
    }
    scheduler.discardTasks();
    CountDownLatch completionLatch = futures.close();
    resources.push(subscriptions::close);
    resources.push(diskReads::close);
    resources.push(calls::close);
    releaseResources(resources);
    return completionLatch;
  }

  private void disconnectAndSync() {
    CountDownLatch syncLatch = new CountDownLatch(1);
    scheduler.execute(
        () -> {
          protocol.getMembership().disconnect();
          store.syncWrites(failure -> syncLatch.countDown());
        });
    try {
      if (!syncLatch.await(FINAL_SYNC_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        LoggerFactory.getLogger(BalticNode.class)
            .warn("the final sync has not ended within {} s", FINAL_SYNC_TIMEOUT_SECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void closeStore() {
    scheduler.discardTasks();
    releaseResource(store);
  }

  private void runOnEventLoop(Runnable task) {
    eventLoop.submit(task).syncUninterruptibly();
  }

  private static void releaseResources(Deque<AutoCloseable> resources) {
    resources.forEach(NodeEngine::releaseResource);
  }

  private static void releaseResource(AutoCloseable resource) {
    try {
      resource.close();
    } catch (Exception e) {
      LoggerFactory.getLogger(BalticNode.class).warn("cannot release a resource of the node", e);
    }
  }
}
