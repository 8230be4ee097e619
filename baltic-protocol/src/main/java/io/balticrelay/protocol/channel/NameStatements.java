package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.NameCertificate;
import io.balticrelay.protocol.port.NameStore;
import io.balticrelay.protocol.port.StateStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Migrates display names, which earlier releases stored as a statement in each channel. */
final class NameStatements {
  static final String KIND = "name 1";

  private NameStatements() {}

  /**
   * Copies the names to the {@link NameStore}, and deletes their statements from {@code state} once
   * that is durable. After a failure, the channel's next opening repeats it.
   */
  static void moveNames(
      Map<String, Statement> statementsByKey, StateStore state, NodeContext context) {
    NameStore names = context.getStore().getNames();
    for (Statement statement : statementsByKey.values()) {
      Credential signer = statement.signer();
      if (signer != null && !names.containsName(signer.getMemberId())) {
        NameCertificate certificate = NameCertificate.of(signer, statement.body());
        if (certificate.isAuthentic(context.getAuthenticator()::isSignedByAuthority)
            && !context.tryStoreOperation(() -> names.writeName(certificate))) {
          return;
        }
      }
    }
    List<String> keys = new ArrayList<>(statementsByKey.keySet());
    names.syncNames(
        failure -> {
          if (failure == null) {
            context.tryStoreOperation(() -> keys.forEach(state::removeValue));
          }
        });
  }
}
