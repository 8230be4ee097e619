package io.balticrelay.node.internal.state;

import io.balticrelay.node.BalticNode;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The credentials of the devices to which this one has had a link, also before its start. A private
 * channel's key can be granted to them while they are offline. Confined to the protocol thread.
 */
public final class StoredCredentials {
  private static final String STATE_KEY_PREFIX = "credential-";
  private static final int MAX_CREDENTIAL_COUNT = 1_024;

  private StoredCredentials() {}

  /** Stores the verified credential of {@code peer}. At the limit it replaces another one. */
  public static void storeCredential(NodeServices services, MemberId peer) {
    Credential credential = services.identity().findTrustedCredential(peer);
    try {
      StateStore state = services.store().getState();
      if (credential == null || state.readValue(STATE_KEY_PREFIX + peer) != null) {
        return;
      }
      List<String> stateKeys = state.listKeys(STATE_KEY_PREFIX);
      if (stateKeys.size() >= MAX_CREDENTIAL_COUNT) {
        state.removeValue(stateKeys.get(Math.floorMod(peer.hashCode(), stateKeys.size())));
      }
      state.writeValue(STATE_KEY_PREFIX + peer, WireWriter.encodeValue(credential::writeTo));
    } catch (StoreException e) {
      // The next link to the peer repeats the write.
      LoggerFactory.getLogger(BalticNode.class).debug("cannot store the credential of {}", peer, e);
    }
  }

  /** Returns the verified or the stored credential of {@code member}, or null. */
  public static @Nullable Credential findCredential(NodeServices services, MemberId member) {
    if (member.equals(services.identity().getMemberId())) {
      return services.identity().getCredential();
    }
    Credential cached = services.identity().findTrustedCredential(member);
    byte[] bytes =
        cached == null ? services.store().getState().readValue(STATE_KEY_PREFIX + member) : null;
    return bytes == null
        ? cached
        : WireReader.decodeValue(ByteBuffer.wrap(bytes), Credential::readFrom);
  }
}
