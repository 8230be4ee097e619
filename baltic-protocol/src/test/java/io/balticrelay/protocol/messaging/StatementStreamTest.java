package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import org.junit.jupiter.api.Test;

/** An author signs private statements faster than a comparison of them takes. */
class StatementStreamTest extends RetentionFleet {
  private static final String KIND = StatementSet.PRIVATE_KIND_PREFIX + "member";

  @Test
  void peersGetStatementsWhileTheyKeepChanging() {
    for (int key = 1; key <= 300; key++) {
      author
          .service
          .getStatements(CHANNEL)
          .addStatement(
              Statement.sign(author.authenticator, CHANNEL, KIND, key, 1, ByteString.EMPTY));
      fleet.advanceTime(FakeLink.ROUND_TRIP_MILLIS / 4);
    }

    assertThat(laptops.get(1).service.getStatements(CHANNEL).getStatements(KIND).size())
        .isGreaterThan(250);
  }
}
