package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.reconciliation.SetStepFrame;
import io.balticrelay.protocol.reconciliation.Statement;
import io.balticrelay.protocol.reconciliation.StatementSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
                            signStatement(laptops.get(1), key, 1, Statement.MAX_BODY_BYTES))))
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
