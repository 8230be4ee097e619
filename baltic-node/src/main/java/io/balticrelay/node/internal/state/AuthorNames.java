package io.balticrelay.node.internal.state;

import com.google.protobuf.ByteString;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.Authenticator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Display names. A device publishes its own as a statement in each channel where it posts. */
public final class AuthorNames {
  private static final String KIND = "name 1";

  private final DeviceIdentity identity;
  private final Authenticator authenticator;
  private final Map<MemberId, Certificate> certificates = new ConcurrentHashMap<>();

  /** The channels that lack this device's name. Confined to the protocol thread. */
  private final Map<ChannelId, StatementSet> unpublishedChannels = new HashMap<>();

  public AuthorNames(DeviceIdentity identity, Authenticator authenticator) {
    this.identity = identity;
    this.authenticator = authenticator;
  }

  /** Reads the present and future names of a channel. Runs on the protocol thread. */
  public void attachChannel(ChannelId channel, StatementSet statements) {
    if (!identity.getNameCertificate().isEmpty()) {
      unpublishedChannels.put(channel, statements);
    }
    statements.getStatements(KIND).forEach(statement -> indexStatement(channel, statement));
    statements.addListener(statement -> indexStatement(channel, statement));
  }

  /** Runs on the protocol thread, before each post. */
  public void publishName(ChannelId channel) {
    StatementSet statements = unpublishedChannels.get(channel);
    if (statements != null) {
      statements.addStatement(
          Statement.sign(authenticator, channel, KIND, 0, 0, identity.getNameCertificate()));
    }
  }

  /** Returns null if no valid name of {@code member} has arrived. Any thread may call it. */
  public @Nullable String findName(MemberId member) {
    Certificate certificate = certificates.get(member);
    return certificate == null ? null : certificate.getName();
  }

  private void indexStatement(ChannelId channel, Statement statement) {
    Credential signer = statement.signer();
    if (signer != null && statement.kind().equals(KIND)) {
      certificates.put(signer.getMemberId(), new Certificate(signer, statement.body()));
      if (signer.getMemberId().equals(identity.getMemberId())) {
        unpublishedChannels.remove(channel);
      }
    }
  }

  /** Verified at its first use, so that a start checks no signature. */
  private final class Certificate {
    private final Credential device;
    private @Nullable ByteString unverifiedBytes;
    private @Nullable String name;

    Certificate(Credential device, ByteString bytes) {
      this.device = device;
      this.unverifiedBytes = bytes;
    }

    synchronized @Nullable String getName() {
      if (unverifiedBytes != null) {
        name = identity.verifyName(device, unverifiedBytes);
        unverifiedBytes = null;
      }
      return name;
    }
  }
}
