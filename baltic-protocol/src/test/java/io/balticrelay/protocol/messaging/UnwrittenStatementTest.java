package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.port.StoreException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Statements that reach a device while its disk is full. */
class UnwrittenStatementTest extends RetentionFleet {
  private static final String KIND = StatementSet.PRIVATE_KIND_PREFIX + "member";

  private final FakeDevice holder = laptops.get(1);
  private final Statement statement =
      Statement.sign(author.authenticator, CHANNEL, KIND, 1, 1, ByteString.EMPTY);

  @Test
  void takesEffectAtOnceAndCountsAsHeldOnlyOnceItIsWritten() {
    receiveStatementOnFullDisk();
    List<Long> fingerprints = List.of(statement.computeFingerprint());

    assertThat(getStatements(holder).getStatements(KIND)).hasSize(1);
    assertThat(getStatements(holder).containsAll(fingerprints)).isFalse();
    holder.disconnect();
    holder.store.isDiskFull = false;
    fleet.advanceTime(1_100);
    assertThat(getStatements(holder).containsAll(fingerprints)).isTrue();
    holder.restartProcess();
    assertThat(getStatements(holder).getStatements(KIND)).hasSize(1);
  }

  @Test
  void outlivesTheClosingOfItsChannel() {
    receiveStatementOnFullDisk();
    author.disconnect(); // It would recruit the holder for its unsaved statement.
    holder.service.unfollowChannel(CHANNEL);
    fleet.advanceTime(5_000);
    holder.disconnect();

    assertThat(holder.store.listOpenLogs()).isEmpty();
    assertThat(getStatements(holder).getStatements(KIND)).hasSize(1);
  }

  @Test
  void isNotConfirmedToACallerThatAddsItAgain() {
    receiveStatementOnFullDisk();

    assertThatThrownBy(() -> getStatements(holder).addStatement(statement))
        .isInstanceOf(StoreException.class);
  }

  @Test
  void policyThatEndsRetentionPreventsPruning() {
    setRetention(1, 7);
    postMessages(3);
    holder.store.isDiskFull = true;
    setRetention(2, 0);
    holder.disconnect();
    holder.store.isDiskFull = false;

    skipDays(8);

    assertThat(holder.getLog().getFloors(author.id)).isEmpty();
  }

  private void receiveStatementOnFullDisk() {
    holder.store.isDiskFull = true;
    getStatements(author).addStatement(statement);
    fleet.advanceTime(1_000);
  }

  private static StatementSet getStatements(FakeDevice device) {
    return device.service.getStatements(CHANNEL);
  }
}
