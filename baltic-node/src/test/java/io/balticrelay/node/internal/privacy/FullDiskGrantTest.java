package io.balticrelay.node.internal.privacy;

import static io.balticrelay.node.TestDeployment.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.internal.NodeEngine;
import io.balticrelay.node.internal.roster.ChannelCrypto;
import io.balticrelay.node.internal.roster.ChannelRoster;
import io.balticrelay.node.internal.roster.KeyWrapper;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.MessageStore;
import io.balticrelay.protocol.port.Ports;
import io.balticrelay.protocol.port.RangeCompressor;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.port.StoreException;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The only member with a key grants it although it can write no statement. */
final class FullDiskGrantTest extends OfflineChannelFixture {
  private static final StateStore FULL_STATE =
      new StateStore() {
        @Override
        public byte[] readValue(String key) {
          return null;
        }

        @Override
        public void writeValue(String key, byte[] value) {
          removeValue(key);
        }

        @Override
        public void removeValue(String key) {
          throw new StoreException("the disk is full", true, null);
        }

        @Override
        public List<String> listKeys(String prefix) {
          return List.of();
        }
      };

  @Test
  void newMemberGetsTheKey() throws IOException {
    Post post = encryptPost(creator);
    NodeEngine newcomer = startMember("newcomer");
    List<Statement> known =
        readStatements(creator).stream()
            .filter(statement -> !statement.kind().equals(KeyGrant.KIND))
            .toList();

    addStatements(newcomer, awaitResult(creator.calls.supplyResult(() -> addGrants(known))));

    assertThat(getMembers(newcomer).members()).contains(getId(newcomer));
    assertThat(isReadable(newcomer, creator, post)).isTrue();
  }

  /** Returns {@code known}, and the grants that the creator signs for them on a full disk. */
  private List<Statement> addGrants(List<Statement> known) {
    MessageStore store =
        (MessageStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {MessageStore.class},
                (proxy, method, arguments) -> FULL_STATE);
    Ports ports =
        new Ports(
            creator.scheduler,
            null,
            store,
            creator.authenticator,
            creator.random,
            RangeCompressor.NONE);
    ChannelId id = ChannelId.fromName(channel);
    StatementSet statements = new StatementSet(id, new NodeContext(ports, null));
    known.forEach(statements::keepStatement);
    ChannelCrypto crypto = new ChannelCrypto(creator.identity, channel);
    KeyWrapper wrapper = new KeyWrapper(crypto.deriveSecret("hpke key"));
    KeyRing keyRing =
        new KeyVault(getId(creator), statements, FULL_STATE, crypto, wrapper)
            .createKeyRing(
                new ChannelRoster(getId(creator), getId(creator), statements, member -> false),
                Set.of(),
                grants -> Set.of());
    new KeyPublisher(id, statements, creator.authenticator, crypto, wrapper)
        .publishGrants(keyRing, keyRing.getHeads(), List.of());
    return statements.getItems(0, -1);
  }
}
