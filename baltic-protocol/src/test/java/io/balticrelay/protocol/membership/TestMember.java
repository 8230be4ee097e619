package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.FakeRevocationStore;
import io.balticrelay.protocol.FakeSignatures;
import io.balticrelay.protocol.FakeState;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.overlay.DownloadStatus;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.overlay.Neighbor;
import io.balticrelay.protocol.port.Authenticator;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.MessageStore;
import io.balticrelay.protocol.port.Outbox;
import io.balticrelay.protocol.port.Ports;
import io.balticrelay.protocol.port.RangeCompressor;
import io.balticrelay.protocol.port.Scheduler;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.wire.Frame;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** A device that runs only the membership, with a disk that holds only its state. */
final class TestMember
    implements Authenticator, Membership.Listener, MessageStore, Neighbor.Listener {
  static final byte[] AUTHORITY_SIGNATURE = new byte[Credential.SIGNATURE_BYTES];

  final MemberId id;
  final NatType natType;
  InetSocketAddress address;

  /** One address on each LAN of this member. A LAN is an IPv4 prefix of 24 bits. */
  final List<InetSocketAddress> lanAddresses = new ArrayList<>();

  final List<Neighbor> neighbors = new ArrayList<>();
  MembershipService membership;
  TestTransport transport;
  Ports ports;
  boolean isRunning;
  int partition;

  /** Delays every frame that this member sends. */
  int queueMillis;

  int inboundLossPercent;

  DownloadStatus downloadStatus = DownloadStatus.IDLE;
  final Map<ChannelId, Long> backlogBytes = new HashMap<>();

  int resumeEventCount;
  int pingCount;
  final FakeRevocationStore revocations = new FakeRevocationStore();
  final List<MemberId> duplicatedMembers = new ArrayList<>();

  /** The data plane's events, such as "up ID". */
  final List<String> events = new ArrayList<>();

  /** The wall clock minus the monotonic clock. */
  long wallOffsetMillis;

  /** Until then the process handles no timer and no frame. */
  long pausedUntilMillis;

  /** Added to the port that peers see, as after a rebind that the connections survive. */
  int portOffset;

  private final TestNetwork network;
  private final Credential credential;
  final Map<String, byte[]> state = new HashMap<>();
  private final List<ChannelId> channels;
  private MembershipConfig config;

  TestMember(
      TestNetwork network,
      int index,
      Credential credential,
      NatType natType,
      DeviceClass deviceClass,
      List<InetSocketAddress> contacts,
      String... channelNames) {
    this.network = network;
    this.natType = natType;
    this.credential = credential;
    id = credential.getMemberId();
    address = new InetSocketAddress("203.0.113.1", 1000 + index);
    channels = Arrays.stream(channelNames).map(ChannelId::fromName).toList();
    config =
        new MembershipConfig(
            deviceClass,
            natType == NatType.PUBLIC
                ? MembershipConfig.Reachability.PUBLIC
                : MembershipConfig.Reachability.FIREWALLED,
            contacts);
  }

  void setContacts(TestMember... contacts) {
    config =
        new MembershipConfig(
            config.deviceClass(),
            config.reachability(),
            Arrays.stream(contacts).map(contact -> contact.address).toList());
  }

  void startWithUnknownReachability() {
    config =
        new MembershipConfig(
            config.deviceClass(), MembershipConfig.Reachability.UNKNOWN, config.contacts());
    start();
  }

  /** Starts a new process. An earlier one vanishes without closing its connections. */
  void start() {
    TestTransport process = new TestTransport(network, this);
    transport = process;
    isRunning = true;
    neighbors.clear();
    Scheduler scheduler =
        new Scheduler() {
          @Override
          public long getWallTimeMillis() {
            return getTimeMillis() + wallOffsetMillis;
          }

          @Override
          public long getTimeMillis() {
            return network.getTimeMillis();
          }

          @Override
          public Cancellable schedule(long delayMillis, Runnable task) {
            return network.schedule(
                delayMillis,
                () -> {
                  if (isRunning && transport.equals(process)) {
                    runUnlessPaused(task);
                  }
                });
          }
        };
    ports =
        new Ports(
            scheduler,
            transport,
            this,
            this,
            new Random(network.random.nextLong()),
            RangeCompressor.NONE);
    membership = new MembershipService(config, ports, revocations, this);
    membership.start(this);
    membership.setCarriedChannels(channels);
    membership.connect();
  }

  Set<MemberId> getPeers() {
    return membership.getLinks().stream()
        .map(Membership.LinkStatus::peer)
        .collect(Collectors.toSet());
  }

  long getCounter(String name) {
    return ports.counters().toMap().get(name);
  }

  @Override
  public Credential getCredential() {
    return credential;
  }

  @Override
  public byte[] signStatement(String kind, byte[] subject) {
    return FakeSignatures.signAsMember(getCredential(), kind, subject);
  }

  @Override
  public boolean isSignedByMember(
      String kind, byte[] subject, Credential member, byte[] signature) {
    return Arrays.equals(signature, FakeSignatures.signAsMember(member, kind, subject));
  }

  @Override
  public boolean isSignedByAuthority(String kind, byte[] subject, byte[] signature) {
    return Arrays.equals(signature, FakeSignatures.signAsAuthority(kind, subject));
  }

  @Override
  public boolean isAuthentic(Revocation revocation) {
    return Arrays.equals(revocation.authoritySignature(), AUTHORITY_SIGNATURE);
  }

  @Override
  public byte[] readState(String key) {
    return state.get(key);
  }

  @Override
  public void writeState(String key, byte[] value) {
    state.put(key, value);
  }

  @Override
  public void syncWrites(SyncCallback callback) {
    network.schedule(0, () -> callback.onResult(null));
  }

  @Override
  public void onTick() {}

  @Override
  public void onHeartbeat() {}

  @Override
  public void onNeighborUp(Neighbor neighbor) {
    neighbors.add(neighbor);
    events.add("up " + neighbor.getDescriptor().id());
    neighbor.sendFrame(new DataFrame());
  }

  @Override
  public void onNeighborDown(Neighbor neighbor) {
    if (!neighbors.remove(neighbor)) {
      throw new AssertionError("a link went down that was not up");
    }
  }

  @Override
  public void onNeighborChanged(Neighbor neighbor) {}

  @Override
  public void onFrame(Neighbor neighbor, Frame frame) {
    events.add("frame " + neighbor.getDescriptor().id());
  }

  @Override
  public void onResumed() {
    resumeEventCount++;
  }

  @Override
  public void onRootChanged(ChannelId channel) {}

  @Override
  public DownloadStatus getDownloadStatus() {
    return downloadStatus;
  }

  @Override
  public long estimateBacklogBytes(ChannelId channel) {
    return backlogBytes.getOrDefault(channel, 0L);
  }

  @Override
  public void onMemberRevoked(MemberId member) {
    events.add("revoked " + member);
  }

  @Override
  public void onDuplicateIdentity(MemberId member, MemberId reporter) {
    duplicatedMembers.add(member);
  }

  /** Runs {@code task} now, or when the pause ends. */
  void runUnlessPaused(Runnable task) {
    if (network.getTimeMillis() < pausedUntilMillis) {
      network.schedule(pausedUntilMillis - network.getTimeMillis(), task);
    } else {
      task.run();
    }
  }

  @Override
  public VerifiedRange signPosts(
      ChannelId channel, long firstSequence, Hash previousHash, List<Post> posts) {
    throw new AssertionError("the membership signs no message");
  }

  @Override
  public void verifyRange(
      ChannelId channel, MessageRange range, Credential author, VerificationCallback callback) {
    throw new AssertionError("the membership verifies no message");
  }

  @Override
  public ChannelLog openLog(ChannelId channel) {
    throw new AssertionError("the membership opens no log");
  }

  @Override
  public void closeLog(ChannelId channel) {}

  @Override
  public List<ChannelId> listLogs() {
    return List.of();
  }

  @Override
  public long getLogBytes(ChannelId channel) {
    return 0;
  }

  @Override
  public StateStore getState() {
    return new FakeState(state, () -> false);
  }

  @Override
  public StateStore getChannelState(ChannelId channel) {
    throw new AssertionError("the membership has no channel state");
  }

  @Override
  public Outbox getOutbox() {
    throw new AssertionError("the membership has no outbox");
  }

  @Override
  public void setDamageListener(Consumer<ChannelId> listener) {}

  @Override
  public List<ChannelId> listOpenLogs() {
    return listLogs();
  }

  @Override
  public boolean isTrusted(Credential member) {
    return false;
  }
}
