package io.balticrelay.protocol.membership;

import static io.balticrelay.protocol.identity.DeviceClass.LAPTOP;
import static io.balticrelay.protocol.identity.DeviceClass.PHONE;
import static io.balticrelay.protocol.overlay.NatType.CONE;
import static io.balticrelay.protocol.overlay.NatType.PUBLIC;
import static io.balticrelay.protocol.overlay.NatType.SYMMETRIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.overlay.DownloadStatus;
import io.balticrelay.protocol.port.MappingLease;
import io.balticrelay.protocol.port.UplinkStatus;
import io.balticrelay.protocol.signaling.PunchFrame;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How a symmetric phone and its sources spend scarce mappings. No birthday punch succeeds. */
class LastPunchTest {
  private static final ChannelId ALPHA = ChannelId.fromName("alpha");
  private static final ChannelId COMMON = ChannelId.fromName("common");
  private static final int BACKLOG_BYTES = 133_000_000;
  private static final int FAST_MBIT = 100;
  private static final int SLOW_MBIT = 5;

  private final TestNetwork network = new TestNetwork(1);

  @BeforeEach
  void addContacts() {
    network.addMembers(2, PUBLIC, LAPTOP);
  }

  @ParameterizedTest
  @CsvSource({"100, 10, false", "100, 32, true", "20, 10, true"})
  void fastSourceSpendsNoProbesOnIdleLinksForALifetimeAfterACatchUpHasAsked(
      int uplinkMbit, int delaySeconds, boolean isAccepted) {
    TestMember source = addSource(uplinkMbit, "alpha");
    TestMember returning = addPhone("alpha");
    runCatchUp(returning, 1);
    returning.isRunning = false;
    network.runFor(1000L * delaySeconds);
    TestMember idle = addPhone("alpha");
    List<PunchFrame> answers = recordPunchFrames(source);

    idle.transport.injectFrame(source, new PunchFrame(true, false));
    network.runFor(200);

    assertThat(answers).first().extracting(PunchFrame::hasLease).isEqualTo(isAccepted);
  }

  @ParameterizedTest
  @CsvSource({"448, 0, true", "480, 0, false", "640, 384, true", "672, 384, false"})
  void busySourceAcceptsIfItsRemainingProbesSuffice(
      int chargedCount, int knownCapacity, boolean isAccepted) {
    TestMember phone = addPhone("alpha");
    if (knownCapacity > 0) {
      runEarlierSession(phone, knownCapacity, false);
    }
    phone.isRunning = false;
    TestMember source = addBusySource(chargedCount);
    startPhone(phone);

    runCatchUp(phone, 3);

    assertThat(source.transport.startedPunches).hasSize(isAccepted ? 2 : 1);
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 1"})
  void keepsTheLastPunchForASourceThatIsFastEnough(boolean isNatSmall, int slowPunchCount) {
    TestMember phone = addPhone("alpha");
    runEarlierSession(phone, isNatSmall ? 160 : 640, isNatSmall);
    TestMember slow = addSource(SLOW_MBIT, "alpha");
    addBusySource(896);
    startPhone(phone);

    runCatchUp(phone, 10);

    assertThat(slow.transport.startedPunches).hasSize(slowPunchCount);
  }

  @Test
  void usesASlowSourceIfTheFastOneKeepsRejecting() {
    TestMember phone = addPhone("alpha");
    runEarlierSession(phone, 160, true);
    TestMember slow = addSource(SLOW_MBIT, "alpha");
    addBusySource(896);
    startPhone(phone);

    runCatchUp(phone, 22);

    assertThat(slow.transport.startedPunches).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"0, 256", "192, 192", "352, 160", "864, 384"})
  void keepsRoomForASecondPunchIfTheNatIsKnownToHoldTwo(int mappingLimit, int socketCount) {
    TestMember phone = addPhone("alpha");
    if (mappingLimit > 0) {
      runEarlierSession(phone, mappingLimit, true);
    }
    phone.isRunning = false;
    addSource(FAST_MBIT, "alpha");
    startPhone(phone);

    runCatchUp(phone, 1);

    assertThat(getLastLease(phone).getReservedCount()).isEqualTo(socketCount);
  }

  @Test
  void waitsForTheComparisonOfAChannelThatTheSourceLacks() {
    TestMember minor = addSource(FAST_MBIT, "common");
    TestMember major = addSource(20, "alpha", "common");
    TestMember phone = addPhone("alpha", "common");
    phone.backlogBytes.put(COMMON, 14_000_000L);
    phone.backlogBytes.put(ALPHA, Long.MAX_VALUE);

    phone.membership.requestSources(COMMON, 3);
    network.runFor(1500);
    phone.backlogBytes.put(ALPHA, (long) BACKLOG_BYTES);
    runCatchUp(phone, 5);

    assertThat(minor.transport.startedPunches).isEmpty();
    assertThat(major.transport.startedPunches).hasSize(1);
  }

  @Test
  void releasesTheOnlyLeaseSoonIfItsPeerHasLeft() {
    TestMember phone = addPhone("alpha");
    runEarlierSession(phone, 160, true);
    List<TestMember> silent = List.of(addSource(40, "alpha"), addSource(40, "alpha"));
    TestMember remaining = addSource(20, "alpha");
    startPhone(phone);
    network.frameFilter =
        (sender, frame) -> !(frame instanceof PunchFrame && silent.contains(sender));

    runCatchUp(phone, 4);

    assertThat(remaining.transport.startedPunches).hasSize(1);
  }

  @Test
  void keepsAProposalThroughAStallOfItsOwnProcess() {
    TestMember source = addSource(20, "alpha");
    TestMember phone = addPhone("alpha");
    runCatchUp(phone, 5);
    MappingLease lease = getLastLease(phone);

    for (int stallIndex = 0; stallIndex < 2; stallIndex++) {
      phone.pausedUntilMillis = network.getTimeMillis() + 2500;
      network.runFor(2600);
    }

    assertThat(phone.getPeers()).contains(source.id);
    assertThat(lease.tryConsume(0)).isTrue();
  }

  @Test
  void measuresTheLifetimeSoonAfterAnInterruption() {
    addSource(20, "alpha");
    TestMember phone = addPhone("alpha");
    phone.transport.mappingTestOutageEndMillis = network.getTimeMillis() + 35_000;
    runCatchUp(phone, 1);
    fillNat(phone, 160);

    runCatchUp(phone, 46);

    assertThat(phone.transport.startedPunches).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"203.0.113.1, 2", "203.0.113.77, 2", "198.51.100.1, 1"})
  void remembersTheLifetimeOnlyOnTheSameNetwork(String host, int punchCount) {
    TestMember phone = addPhone("alpha");
    runEarlierSession(phone, 160, true);
    addSource(20, "alpha");
    phone.address = new InetSocketAddress(host, phone.address.getPort());
    startPhone(phone);
    phone.transport.mappingTestOutageEndMillis = Long.MAX_VALUE;
    runCatchUp(phone, 1);
    fillNat(phone, 160);

    runCatchUp(phone, 40);

    assertThat(phone.transport.startedPunches).hasSize(punchCount);
  }

  @Test
  void discardsALifetimeThatTheNetworkNoLongerHas() {
    TestMember phone = addPhone("alpha");
    runEarlierSession(phone, 160, true);
    addSource(20, "alpha");
    startPhone(phone);
    phone.transport.mappingLifetimeMillis = 300_000;
    network.runFor(10_000);
    runCatchUp(phone, 1);
    fillNat(phone, 160);

    runCatchUp(phone, 100);

    assertThat(phone.transport.startedPunches).hasSize(1);
  }

  @Test
  void raisesACapacityThatTheNetworkExceeds() {
    TestMember phone = addPhone("alpha");
    runEarlierSession(phone, 160, true);
    runEarlierSession(phone, 640, false);
    addSource(FAST_MBIT, "alpha");
    startPhone(phone);

    runCatchUp(phone, 1);

    assertThat(getLastLease(phone).getReservedCount()).isEqualTo(320);
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 1"})
  void leavesFastSourcesToOthersIfTheDownlinkWasSlow(boolean wasFull, int fastPunchCount) {
    TestMember earlierSource = addSource(20, "alpha");
    TestMember phone = addPhone("alpha");
    runCatchUp(phone, 1);
    completePunch(phone);
    runDownload(phone, wasFull);
    phone.isRunning = false;
    earlierSource.isRunning = false;
    TestMember fast = addSource(FAST_MBIT, "alpha");
    TestMember sufficient = addSource(20, "alpha");
    startPhone(phone);

    runCatchUp(phone, 1);

    assertThat(fast.transport.startedPunches).hasSize(fastPunchCount);
    assertThat(sufficient.transport.startedPunches).hasSize(1 - fastPunchCount);
  }

  @ParameterizedTest
  @CsvSource({"20, true, false", "20, false, true", "100, true, false", "100, false, true"})
  void asksForAnUrgentSecondSourceOnlyIfTheFirstLimitsTheRate(
      int firstUplinkMbit, boolean isFull, boolean isUrgent) {
    addSource(firstUplinkMbit, "alpha");
    TestMember phone = addPhone("alpha");
    runCatchUp(phone, 1);
    completePunch(phone);
    runDownload(phone, isFull);
    List<PunchFrame> proposals = recordPunchFrames(phone);
    TestMember fast = network.addMember(CONE, LAPTOP, "common");
    fast.transport.uplinkStatus = new UplinkStatus(125_000L * FAST_MBIT, 0, 0);
    runDownload(phone, isFull);
    fast.membership.setCarriedChannels(List.of(ALPHA));

    runDownload(phone, isFull);

    assertThat(proposals).first().extracting(PunchFrame::isUrgent).isEqualTo(isUrgent);
  }

  @Test
  void startsWithDamagedHints() {
    TestMember phone = addPhone("alpha");
    runEarlierSession(phone, 160, true);
    byte[] stored = phone.state.get("networks");
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      byte[] damaged = stored.clone();
      damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
      phone.state.put("networks", damaged);

      assertThatCode(phone::start).doesNotThrowAnyException();
    }
  }

  private TestMember addSource(int uplinkMbit, String... channels) {
    TestMember source = network.addMember(CONE, LAPTOP, channels);
    source.transport.mappingLifetimeMillis = 30_000;
    source.transport.uplinkStatus = new UplinkStatus(125_000L * uplinkMbit, 0, 0);
    network.runFor(35_000);
    return source;
  }

  /** Adds a fast source that has just spent {@code chargedCount} probes on another phone. */
  private TestMember addBusySource(int chargedCount) {
    TestMember source = addSource(FAST_MBIT, "alpha", "beta");
    TestMember other = network.addMember(SYMMETRIC, PHONE, "beta");
    network.runFor(2000);
    other.membership.requestSources(ChannelId.fromName("beta"), 1);
    network.runFor(1000);
    consumeMappings(source, chargedCount);
    getLastLease(source).release();
    other.isRunning = false;
    return source;
  }

  private TestMember addPhone(String... channels) {
    TestMember phone = network.addMember(SYMMETRIC, PHONE, channels);
    phone.transport.mappingLifetimeMillis = 30_000;
    network.runFor(2000);
    return phone;
  }

  private void startPhone(TestMember phone) {
    phone.downloadStatus = DownloadStatus.IDLE;
    phone.start();
    phone.transport.mappingLifetimeMillis = 30_000;
    network.runFor(2000);
  }

  /** Runs a session in which one punch creates {@code mappingCount} mappings, and stops it. */
  private void runEarlierSession(TestMember phone, int mappingCount, boolean isNatFull) {
    phone.isRunning = false;
    TestMember source = addSource(20, "alpha");
    startPhone(phone);
    runCatchUp(phone, 1);
    if (isNatFull) {
      fillNat(phone, mappingCount);
    } else {
      consumeMappings(phone, mappingCount);
    }
    network.runFor(35_000);
    phone.isRunning = false;
    source.isRunning = false;
    network.runFor(60_000);
  }

  private void runCatchUp(TestMember phone, int durationSeconds) {
    phone.downloadStatus = new DownloadStatus(BACKLOG_BYTES, 0, false);
    for (int elapsedSeconds = 0; elapsedSeconds < durationSeconds; elapsedSeconds++) {
      phone.membership.requestSources(ALPHA, 7);
      network.runFor(1000);
    }
  }

  /** Fetches 8 Mbit/s for 8 s. */
  private void runDownload(TestMember phone, boolean isDownlinkFull) {
    for (int step = 0; step < 80; step++) {
      long arrivedBytes = phone.downloadStatus.arrivedBytes() + 100_000;
      phone.downloadStatus = new DownloadStatus(BACKLOG_BYTES, arrivedBytes, isDownlinkFull);
      phone.membership.requestSources(ALPHA, 7);
      network.runFor(100);
    }
  }

  private List<PunchFrame> recordPunchFrames(TestMember member) {
    List<PunchFrame> frames = new ArrayList<>();
    network.frameFilter =
        (sender, frame) ->
            sender != member || !(frame instanceof PunchFrame punch) || frames.add(punch);
    return frames;
  }

  private static MappingLease getLastLease(TestMember member) {
    List<TestTransport.StartedPunch> punches = member.transport.startedPunches;
    return punches.get(punches.size() - 1).lease();
  }

  private static void consumeMappings(TestMember member, int mappingCount) {
    for (int count = 0; count < mappingCount; count += MappingLease.BATCH_SIZE) {
      assertThat(getLastLease(member).tryConsume(MappingLease.BATCH_SIZE)).isTrue();
    }
  }

  private static void completePunch(TestMember member) {
    consumeMappings(member, MappingLease.SOCKET_COUNT);
    member.transport.startedPunches.get(0).completion().run();
  }

  private static void fillNat(TestMember member, int mappingCount) {
    consumeMappings(member, mappingCount + MappingLease.BATCH_SIZE);
    getLastLease(member).onNatFull(MappingLease.BATCH_SIZE);
  }
}
