package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.reconciliation.SetStepFrame;
import io.balticrelay.protocol.replication.ReplicateRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The retirement of a log with many statements or authors. */
class RetirementLimitsTest extends RetentionFleet {
  /** Returns the statement that only {@code author} has, which is the last in fingerprint order. */
  private Statement addStatements(int statementCount) {
    laptops.forEach(FakeDevice::disconnect);
    StatementSet source = author.service.getStatements(CHANNEL);
    String kind = StatementSet.PRIVATE_KIND_PREFIX + "member 1";
    for (int key = 0; key < statementCount; key++) {
      source.addStatement(
          Statement.sign(author.authenticator, CHANNEL, kind, key, 1, ByteString.EMPTY));
    }
    List<Statement> statements = source.getItems(0, -1);
    assertThat(statements).hasSize(statementCount);
    Statement last = statements.remove(statementCount - 1);
    for (FakeDevice laptop : laptops) {
      statements.forEach(laptop.service.getStatements(CHANNEL)::addStatement);
    }
    return last;
  }

  private void assertConfirmedWithCopies(Statement statement) {
    assertThat(author.service.listUnconfirmedLogs()).isEmpty();
    List<Long> fingerprints = List.of(statement.computeFingerprint());
    assertThat(laptops)
        .allMatch(laptop -> laptop.service.getStatements(CHANNEL).containsAll(fingerprints));
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 1})
  void waitsUntilPeersHaveReceivedEveryStatement(int excessCount) {
    postMessages(1);
    Statement last = addStatements(ReplicateRequest.MAX_STATEMENT_COUNT + excessCount);
    fleet.linkToAll(author, laptops);
    for (FakeLink link : author.links) {
      link.filter = frame -> frame instanceof SetStepFrame.Statements ? null : frame;
    }
    author.service.startRetirement();
    fleet.advanceTime(10_000);
    assertThat(laptops.get(1).service.getStatements(CHANNEL).getItems(0, -1)).doesNotContain(last);
    assertThat(author.service.listUnconfirmedLogs()).containsExactly(CHANNEL);

    author.links.forEach(link -> link.filter = frame -> frame);
    fleet.advanceTime(60_000);

    assertConfirmedWithCopies(last);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 1})
  void waitsUntilPeersHaveWrittenEveryStatement(int excessCount) {
    postMessages(1);
    Statement last = addStatements(ReplicateRequest.MAX_STATEMENT_COUNT + excessCount);
    laptops.get(1).store.isDiskFull = true;
    fleet.linkToAll(author, laptops);
    author.service.startRetirement();
    fleet.advanceTime(30_000);
    assertThat(author.service.listUnconfirmedLogs()).containsExactly(CHANNEL);

    laptops.get(1).store.isDiskFull = false;
    fleet.advanceTime(30_000);

    assertConfirmedWithCopies(last);
  }

  @Test
  void followerWithSinceFetchesAllAuthorsAfterOneRefusalTimeout() {
    laptops.forEach(FakeDevice::postMessage);
    postMessages(1);
    skipDays(2);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    phone.service.setSince(CHANNEL, getWallTimeMillis() - DAY_MILLIS);
    fleet.linkToAll(phone, laptops);
    List<Long> recentIds = postMessages(2);
    laptops.get(3).disconnect();

    author.service.startRetirement();
    fleet.advanceTime(30_000);

    assertThat(author.service.listUnconfirmedLogs()).isEmpty();
    assertThat(author.getLog().getHeads()).hasSize(4).allMatch(phone.getLog()::contains);
    assertThat(phone.getLog().getPostIds()).isEqualTo(recentIds);
  }
}
