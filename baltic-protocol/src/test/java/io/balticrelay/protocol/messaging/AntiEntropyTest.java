package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.reconciliation.RequestFrame;
import io.balticrelay.protocol.reconciliation.SetStepFrame;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AntiEntropyTest {
  private static final String KIND = "test 1";

  private final FakeFleet fleet = new FakeFleet(1);

  private static StatementSet getStatements(FakeDevice device) {
    return device.service.getStatements(FakeFleet.CHANNEL);
  }

  private static Statement signStatement(FakeDevice signer, long key, long version, int bodyBytes) {
    return Statement.sign(
        signer.authenticator,
        FakeFleet.CHANNEL,
        KIND,
        key,
        version,
        ByteString.copyFrom(new byte[bodyBytes]));
  }

  @Test
  void holderWithFullDiskSuppliesShorterBranch() {
    FakeAuthenticator author = FakeAuthenticator.createForIndex(77, fleet.scheduler);
    List<FakeDevice> followers = fleet.addMesh(3);
    FakeDevice holder = fleet.addFollower(DeviceClass.LAPTOP);
    FakeFleet.storeRanges(List.of(holder), fleet.extendFeed(author, null, 5, 100));
    FakeFleet.storeRanges(followers, fleet.extendFeed(author, null, 10, 100));
    holder.store.isDiskFull = true;

    fleet.linkDevices(holder, followers.get(0));
    fleet.advanceTime(20_000);

    assertThat(followers).allMatch(follower -> follower.getLog().getMessageCount() == 15);
  }

  /** Returns a phone that lacks the last messages of {@code feedCount} feeds of {@code holders}. */
  private FakeDevice addOutdatedPhone(List<FakeDevice> holders, int feedCount) {
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    for (int index = 0; index < feedCount; index++) {
      List<VerifiedRange> feed = fleet.createFeed(20, 1_000);
      FakeFleet.storeRanges(holders, feed);
      FakeFleet.storeRanges(List.of(phone), feed.subList(0, index % 2));
    }
    return phone;
  }

  @Test
  void fetchesOneVectorFromManySourcesAndMessagesFromAll() {
    List<FakeDevice> laptops = fleet.addMesh(6);
    FakeDevice phone = addOutdatedPhone(laptops, 1_000);

    fleet.linkToAll(phone, laptops.subList(0, 4));
    fleet.advanceTime(300);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(6_000);

    assertThat(phone.getStatus().isCaughtUp()).isTrue();
    assertThat(phone.getLog().getMessageCount()).isEqualTo(20_000);
    assertThat(fleet.sumCounter("digest_heads_sent")).isBetween(1_000L, 1_200L);
    assertThat(phone.links)
        .allSatisfy(link -> assertThat(link.getSentFrames(RequestFrame.class)).isNotEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 15, 25, 35, 45, 65})
  void getsEveryHeadOfOtherSourcesIfTheFirstFallsSilent(int silentMillis) {
    List<FakeDevice> laptops = fleet.addMesh(3);
    FakeDevice phone = addOutdatedPhone(laptops, 500);
    FakeFleet.storeRanges(laptops.subList(2, 3), fleet.createFeed(5, 100));
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(silentMillis);

    laptops.get(0).findLink(phone).filter = frame -> null;
    fleet.advanceTime(500);
    laptops.get(0).findLink(phone).close();

    for (int millis = 0; !phone.getStatus().isCaughtUp(); millis += 10) {
      assertThat(millis).isLessThan(5_000);
      fleet.advanceTime(10);
    }
    assertThat(phone.getLog().getMessageCount()).isEqualTo(10_005);
  }

  @Test
  void fetchesFromTheLongestFeedInTheFirstRoundTripAndEachMessageOnce() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    FakeDevice phone = addOutdatedPhone(laptops, 10);
    List<VerifiedRange> feed = fleet.createFeed(500, 1_000);
    FakeFleet.storeRanges(laptops, feed);
    FakeFleet.storeRanges(List.of(phone), feed.subList(0, 10));
    long storedCount = phone.getLog().getMessageCount();
    laptops.forEach(laptop -> fleet.linkDevices(phone, laptop));
    laptops.forEach(laptop -> laptop.findLink(phone).bulkBytesPerMilli = 100_000);

    fleet.advanceTime(FakeLink.ROUND_TRIP_MILLIS * 3 / 2);
    assertThat(phone.getLog().contains(feed.get(10).getEnd())).isTrue();
    fleet.advanceTime(2_000);

    assertThat(phone.getStatus().isCaughtUp()).isTrue();
    assertThat(phone.getLog().getMessageCount()).isEqualTo(700);
    assertThat(phone.getCounter("fetched_messages"))
        .isBetween(700 - storedCount, 710 - storedCount);
  }

  @Test
  void repeatsNoComparisonDuringLongCatchUpAndStillSpreadsShorterBranch() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    FakeDevice phone = addOutdatedPhone(laptops, 200);
    FakeAuthenticator author = FakeAuthenticator.createForIndex(77, fleet.scheduler);
    FakeFleet.storeRanges(List.of(phone), fleet.extendFeed(author, null, 5, 100));
    FakeFleet.storeRanges(laptops, fleet.extendFeed(author, null, 10, 100));
    fleet.linkToAll(phone, laptops);
    laptops.forEach(laptop -> laptop.findLink(phone).bulkBytesPerMilli = 30);

    fleet.advanceTime(25_000);
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.BEHIND);
    assertThat(phone.getCounter("digest_heads_sent")).isLessThan(10);

    fleet.advanceTime(30_000);
    assertThat(fleet.devices).allMatch(device -> device.getLog().getMessageCount() == 4_015);
  }

  @Test
  void equalPeersAtRestExchangeNothing() {
    List<FakeDevice> laptops = fleet.addMesh(4);
    laptops.forEach(FakeDevice::postMessage);
    fleet.advanceTime(20_000);
    laptops.get(0).links.forEach(link -> link.sentFrames.clear());

    fleet.advanceTime(600_000);

    assertThat(laptops.get(0).links).allSatisfy(link -> assertThat(link.sentFrames).isEmpty());
  }

  @Test
  void latestStatementSpreadsAndSurvivesRestart() {
    List<FakeDevice> laptops = fleet.addMesh(2);
    getStatements(laptops.get(0)).addStatement(signStatement(laptops.get(0), 1, 2, 10));
    fleet.advanceTime(500);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    getStatements(phone).addStatement(signStatement(laptops.get(0), 1, 1, 10));

    fleet.linkDevices(phone, laptops.get(1));
    fleet.advanceTime(500);
    phone.restartProcess();

    for (FakeDevice device : fleet.devices) {
      assertThat(getStatements(device).getStatements(KIND))
          .extracting(Statement::version)
          .containsExactly(2L);
    }
  }

  @Test
  void refusesForgedStatementsAndThoseAboveTheSignersQuota() {
    List<FakeDevice> laptops = fleet.addMesh(2);
    StatementSet statements = getStatements(laptops.get(0));
    Statement valid = signStatement(laptops.get(1), 0, 1, 10);

    assertThat(
            statements.addStatement(
                new Statement(KIND, 0, 1, valid.body(), null, valid.signature())))
        .isEqualTo(StatementSet.AddResult.FORGED);
    assertThat(
            IntStream.range(0, 10)
                .mapToObj(
                    key ->
                        statements.addStatement(
                            signStatement(
                                laptops.get(1), key, 10 - key, Statement.MAX_BODY_BYTES))))
        .startsWith(StatementSet.AddResult.ADDED)
        .endsWith(StatementSet.AddResult.OVER_QUOTA);
    assertThat(statements.addStatement(signStatement(laptops.get(0), 0, 1, 10)))
        .isEqualTo(StatementSet.AddResult.ADDED);
  }

  @Test
  void comparesOnlyOnceMoreWithAPeerThatStaysBehind() {
    FakeDevice laptop = fleet.addMesh(2).get(0);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    List<VerifiedRange> feed = fleet.createFeed(20, 100);
    FakeFleet.storeRanges(List.of(laptop), feed);
    FakeFleet.storeRanges(List.of(phone), feed.subList(0, 1));
    phone.store.isDiskFull = true;
    fleet.linkDevices(phone, laptop);

    fleet.advanceTime(300_000);

    assertThat(laptop.findLink(phone).getSentFrames(SetStepFrame.Heads.class))
        .filteredOn(frame -> frame.step().isOpening())
        .hasSize(2);
  }
}
