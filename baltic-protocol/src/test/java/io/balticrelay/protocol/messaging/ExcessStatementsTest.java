package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.PrivacyPolicy;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.replication.ReplicateRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A post may need more statements than one request can name. */
class ExcessStatementsTest {
  private final FakeFleet fleet = new FakeFleet(1);
  private final FakeDevice author = fleet.addFollower(DeviceClass.PHONE);
  private final List<Long> requiredStatements = new ArrayList<>();

  @Test
  void postIsSavedOnlyOnceTheHoldersHaveTheLastStatement() {
    author.service.setPrivacyPolicy(
        new PrivacyPolicy() {
          @Override
          public ChannelId getAlias(ChannelId channel) {
            return channel;
          }

          @Override
          public List<Long> findRequiredStatements(ChannelId channel, StatementSet statements) {
            return requiredStatements;
          }
        });
    List<FakeDevice> laptops = fleet.addMesh(3);
    fleet.linkToAll(author, laptops);
    for (int key = 0; key < ReplicateRequest.MAX_STATEMENT_COUNT; key++) {
      addRequiredStatement(key);
    }
    fleet.advanceTime(30_000);
    author.links.forEach(link -> link.filter = PrivatePostTest::removeStatements);
    Statement last = addRequiredStatement(ReplicateRequest.MAX_STATEMENT_COUNT);

    long postId = author.postMessage();
    fleet.advanceTime(10_000);

    assertThat(laptops).allMatch(laptop -> laptop.getLog().getMessageCount() == 1);
    assertThat(author.getHolders(postId)).isEmpty();
    laptops.forEach(laptop -> laptop.service.getStatements(FakeFleet.CHANNEL).addStatement(last));
    fleet.advanceTime(10_000);
    assertThat(author.getHolders(postId)).hasSize(3);
  }

  private Statement addRequiredStatement(int key) {
    String kind = StatementSet.PRIVATE_KIND_PREFIX + "epoch";
    Statement statement =
        Statement.sign(author.authenticator, FakeFleet.CHANNEL, kind, key, 0, ByteString.EMPTY);
    author.service.getStatements(FakeFleet.CHANNEL).addStatement(statement);
    requiredStatements.add(statement.computeFingerprint());
    return statement;
  }
}
