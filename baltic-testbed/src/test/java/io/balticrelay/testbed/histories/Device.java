package io.balticrelay.testbed.histories;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.NodeBuilder;
import io.balticrelay.node.NodeListener;
import io.balticrelay.node.VirtualNode;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.UnsyncedWrites;
import io.balticrelay.testbed.fleet.FileTrees;
import io.balticrelay.testbed.simulator.engine.EventLoop;
import io.balticrelay.testbed.simulator.engine.VirtualProcess;
import io.balticrelay.testbed.simulator.network.Host;
import io.balticrelay.testbed.simulator.network.SimulatedTransport;
import io.balticrelay.testbed.workload.AccessLink;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A device's process, clock and files. Its {@link Application} outlives its processes and stores.
 */
final class Device {
  static final AccessLink NORMAL_LINK = new AccessLink(20, 10, 10, 0);

  /** The fixture of release 0.1.0 has a revocation of the key with this index. */
  private static final int REVOKED_KEY_INDEX = 4;

  final int index;
  final MemberId id;
  final Credential credential;
  final DeviceClass deviceClass;
  final Host host;
  final Path directory;
  final Application application;

  /** The revocations that the running process has reported. */
  final Set<MemberId> knownRevocations = new HashSet<>();

  ModelStore store = new ModelStore();
  long storeReplacedMillis = -1;
  long clockErrorMillis;
  long lowestClockErrorMillis;
  boolean hasHadWrongClock;
  boolean hasPostedWithWrongClock;
  boolean isRevoked;
  boolean isDisconnected;
  long deviceStreamLostMillis = -1;
  Predicate<Path> isUnreadable = path -> false;
  Consumer<NodeBuilder> settings = builder -> {};

  /** Whether calls may fail because of an injected fault of the disk. */
  boolean hasDiskFault;

  /** Whether a restored backup lacks a segment, and no {@link QuietPeriod} has had time for it. */
  boolean isAwaitingRepair;

  private final World world;
  private final EventLoop loop;
  private final Map<ModelChannel, Following> followings = new HashMap<>();
  private UnsyncedWrites unsyncedWrites;
  private ModelStore backup;
  private long bootWallTimeMillis = VirtualProcess.EPOCH_MILLIS;
  private VirtualProcess process;
  private VirtualNode virtualNode;

  Device(World world, int index) throws IOException {
    this(
        world,
        index,
        index < World.CONTACT_COUNT || world.drawChance(0.6)
            ? DeviceClass.LAPTOP
            : DeviceClass.PHONE,
        world.drawChance(0.15));
  }

  Device(World world, int index, DeviceClass deviceClass, boolean isSymmetric) throws IOException {
    this.world = world;
    this.index = index;
    directory = world.directory.resolve(toString());
    this.deviceClass = deviceClass;
    DeviceIdentity identity =
        world.authority.deriveDevice(index < REVOKED_KEY_INDEX ? index : index + 1, deviceClass);
    identity.saveIdentity(directory);
    unsyncedWrites = new UnsyncedWrites(directory.toRealPath().resolve("store"));
    id = identity.getMemberId();
    credential = identity.getCredential();
    loop = world.engine.createLoop(toString());
    NatType natType = isSymmetric ? NatType.SYMMETRIC : NatType.CONE;
    host =
        world.network.addHost(
            loop, isContact() ? NatType.PUBLIC : natType, NORMAL_LINK, world.random.nextLong());
    application = new Application(world, this);
  }

  boolean isContact() {
    return index < World.CONTACT_COUNT;
  }

  boolean hasProcess() {
    return virtualNode != null;
  }

  /** Returns whether the node can answer a call. */
  boolean isRunning() {
    return hasProcess() && !process.isFrozen();
  }

  BalticNode getNode() {
    return virtualNode.getNode();
  }

  VirtualNode getVirtualNode() {
    return virtualNode;
  }

  VirtualProcess getProcess() {
    return process;
  }

  Following getFollowing(ModelChannel channel) {
    return followings.computeIfAbsent(channel, key -> new Following());
  }

  /** Returns whether retention or this device's limit may have removed {@code post} from it. */
  boolean mayHaveRemoved(ModelPost post) {
    return world.mayBePruned(post) || getFollowing(post.channel).wasLimited();
  }

  long getWallTimeMillis() {
    return process.getWallTimeMillis() + clockErrorMillis;
  }

  void setClockError(long errorMillis) {
    world.traceStep("%s has a clock error of %.2f h", this, errorMillis / 3.6e6);
    clockErrorMillis = errorMillis;
    hasHadWrongClock = true;
    lowestClockErrorMillis = Math.min(lowestClockErrorMillis, errorMillis);
  }

  void startProcess(boolean isOffline) {
    world.traceStep("%s (%s) starts%s", this, id, isOffline ? " offline" : "");
    process = new VirtualProcess(loop, world.random.nextInt(1_000_000));
    process.setBootWallTime(bootWallTimeMillis);
    isDisconnected = isOffline;
    knownRevocations.clear();
    NodeBuilder builder =
        BalticNode.builder(directory)
            .setOffline(isOffline)
            .setReachability(isContact() ? Reachability.PUBLIC : Reachability.UNKNOWN)
            .addListener(
                new NodeListener() {
                  @Override
                  public void onMemberRevoked(MemberId member) {
                    knownRevocations.add(member);
                    application.onMemberRevoked(member);
                  }
                });
    for (Device contact : world.devices.subList(0, World.CONTACT_COUNT)) {
      if (contact != this) {
        builder.addContact(contact.host.getInitialAddress());
      }
    }
    settings.accept(builder);
    virtualNode =
        new VirtualNode(
            builder,
            process,
            new SimulatedTransport(host, process, id, new WireTap(world, this)),
            this::getWallTimeMillis,
            path -> isUnreadable.test(path),
            unsyncedWrites,
            world.random.nextLong());
    application.onProcessStarted();
  }

  void setDisconnected(boolean isDisconnected) {
    world.traceStep("%s %s", this, isDisconnected ? "disconnects" : "connects");
    this.isDisconnected = false;
    world.awaitResult(isDisconnected ? getNode().disconnect() : getNode().connect());
    this.isDisconnected = isDisconnected;
  }

  /** Freezes the process. In a suspension its monotonic clock stops, and its packets are lost. */
  void freezeProcess(boolean isSuspension) {
    world.traceStep("%s is %s", this, isSuspension ? "suspended" : "frozen");
    if (isSuspension) {
      process.suspendProcess();
      host.setReachable(false);
    } else {
      process.pauseProcess();
    }
  }

  /** Starts, wakes or resumes the process, and connects it. */
  void bringOnline() {
    if (!hasProcess()) {
      startProcess(false);
    } else if (process.isSuspended()) {
      world.traceStep("%s wakes", this);
      host.setReachable(true);
      process.wakeProcess();
    } else if (process.isFrozen()) {
      world.traceStep("%s resumes", this);
      process.resumeProcess();
    }
    if (isDisconnected) {
      setDisconnected(false);
    }
  }

  void closeProcess() {
    setDisconnected(true);
    world.traceStep("%s closes", this);
    virtualNode.closeNode();
    endProcess();
  }

  /** Leaves the files as they are now: what the node writes while it is released is discarded. */
  void killProcess() throws IOException {
    world.traceStep("%s is killed", this);
    Path image = directory.resolveSibling(this + "-killed");
    copyTree(directory, image);
    unsyncedWrites = unsyncedWrites.copyWrites();
    application.onProcessEnding();
    virtualNode.abortNode();
    endProcess();
    FileTrees.deleteTree(directory);
    Files.move(image, directory);
  }

  /** Kills the process, if it runs, and drops writes that the store has not synced. */
  void losePower() throws IOException {
    if (hasProcess()) {
      killProcess();
    }
    world.traceStep("%s loses power", this);
    unsyncedWrites.losePower(world.random);
    bootWallTimeMillis = world.getTimeMillis();
  }

  void setWriteFault(UnsyncedWrites.WriteFault fault) {
    world.traceStep("%s has the write fault %s", this, fault);
    unsyncedWrites.setWriteFault(fault);
  }

  /** Makes the free space {@code byteCount}, less what the attachments take. */
  void setAttachmentCapacity(long byteCount) {
    unsyncedWrites.setAttachmentCapacity(byteCount);
  }

  /** Must follow a change of the stopped store's files, which a power loss would otherwise undo. */
  void syncStoreFiles() throws IOException {
    unsyncedWrites.syncAllFiles();
  }

  /** Releases the files at the end of a history. */
  void releaseProcess() {
    if (hasProcess()) {
      application.onProcessEnding();
      virtualNode.abortNode();
    }
  }

  private void endProcess() {
    application.onProcessEnding();
    process.killProcess();
    host.closeSockets();
    host.setReachable(true);
    virtualNode = null;
  }

  void writeBackup() throws IOException {
    world.traceStep("%s is backed up", this);
    copyTree(directory.resolve("store"), getBackupDirectory());
    backup = store.copyStore();
  }

  /** Records the {@code contents} that a caller has copied to {@link #getBackupDirectory}. */
  void setBackup(ModelStore contents) {
    backup = contents;
  }

  /** Returns whether an injected fault of the disk explains {@code failure}. */
  boolean isDiskFailure(Throwable failure) {
    return (hasDiskFault && failure instanceof StoreException)
        || ((hasDiskFault || isAwaitingRepair)
            && failure instanceof BalticException refusal
            && refusal.getReason() == BalticException.Reason.DAMAGED);
  }

  void discardBackup() {
    backup = null;
  }

  /**
   * Replaces the store of a stopped device with its backup, if asked and possible, or erases it.
   */
  void replaceStore(boolean prefersBackup) throws IOException {
    boolean usesBackup = prefersBackup && backup != null;
    world.traceStep("%s %s", this, usesBackup ? "is restored" : "loses its store");
    FileTrees.deleteTree(directory.resolve("store"));
    if (usesBackup) {
      copyTree(getBackupDirectory(), directory.resolve("store"));
    }
    syncStoreFiles();
    store.unsavedPosts.stream().forEach(post -> world.posts.get(post).mayBeReleased = true);
    store = usesBackup ? backup.copyStore() : new ModelStore();
    isAwaitingRepair = !store.missingSegments.isEmpty();
    store.unsavedPosts.stream().forEach(post -> world.posts.get(post).isRestored = true);
    store.concurrentPosts.stream().forEach(post -> world.posts.get(post).isRestored = true);
    storeReplacedMillis = world.getTimeMillis();
    followings.values().forEach(following -> following.behindMessageCount = -1);
  }

  Path getBackupDirectory() {
    return directory.resolveSibling(this + "-backup");
  }

  static void copyTree(Path source, Path target) throws IOException {
    FileTrees.deleteTree(target);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  @Override
  public String toString() {
    return "d" + index;
  }
}
