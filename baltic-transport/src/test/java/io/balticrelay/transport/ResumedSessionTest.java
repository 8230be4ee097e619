package io.balticrelay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.transport.tls.TlsSecurity;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.conscrypt.Conscrypt;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** TLS checks no certificate when it resumes a session, so the transport must. */
class ResumedSessionTest {
  private static final int BUFFER_BYTES = 1 << 16;

  private final DeviceKeys clientKeys = TestEndpoint.createKeys(1);
  private final TlsSecurity client = new TlsSecurity(clientKeys);
  private boolean isClientTrusted = true;
  private int trustCheckCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptsResumedSessionOnlyIfItsCredentialIsStillTrusted(boolean isStillTrusted)
      throws SSLException {
    DeviceKeys keys = TestEndpoint.createKeys(1);
    TlsSecurity server =
        new TlsSecurity(
            new DeviceKeys(
                keys.privateKey(), keys.credential(), keys.deploymentSecret(), this::checkTrust));
    assertThat(server.verifyPeer(runHandshake(server)))
        .isEqualTo(clientKeys.credential().getMemberId());
    isClientTrusted = isStillTrusted;
    trustCheckCount = 0;

    SSLEngine resumed = runHandshake(server);

    assertThat(trustCheckCount).as("credential checks in the second handshake").isZero();
    assertThat(server.verifyPeer(resumed))
        .isEqualTo(isStillTrusted ? clientKeys.credential().getMemberId() : null);
  }

  private boolean checkTrust(Credential credential) {
    trustCheckCount++;
    return isClientTrusted;
  }

  /** Returns the server's engine after a handshake and the delivery of its session tickets. */
  private SSLEngine runHandshake(TlsSecurity server) throws SSLException {
    SSLEngine clientEngine = client.createTcpEngine(true);
    // Unlike the transport's, an engine with a host name caches sessions and offers them again.
    Conscrypt.setHostname(clientEngine, "contact.example");
    SSLEngine serverEngine = server.createTcpEngine(false);
    // The transport's engines issue no tickets; its check must not depend on that default.
    Conscrypt.setUseSessionTickets(clientEngine, true);
    Conscrypt.setUseSessionTickets(serverEngine, true);
    for (int round = 0; round < 4; round++) {
      transferRecords(clientEngine, serverEngine);
      transferRecords(serverEngine, clientEngine);
    }
    return serverEngine;
  }

  private static void transferRecords(SSLEngine sender, SSLEngine receiver) throws SSLException {
    ByteBuffer records = ByteBuffer.allocate(BUFFER_BYTES);
    sender.wrap(ByteBuffer.allocate(1), records);
    records.flip();
    while (records.hasRemaining()) {
      if (receiver.unwrap(records, ByteBuffer.allocate(BUFFER_BYTES)).bytesConsumed() == 0) {
        throw new SSLException(records.remaining() + " bytes of records were not consumed");
      }
    }
  }
}
