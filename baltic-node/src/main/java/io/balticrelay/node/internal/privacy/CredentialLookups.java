package io.balticrelay.node.internal.privacy;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.ChannelMembers;
import io.balticrelay.node.internal.execution.ProtocolCalls;
import io.balticrelay.node.internal.state.NodeServices;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.membership.CredentialQuery;
import io.balticrelay.protocol.membership.Membership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Asks the reachable members for a device's credential, with an expanding ring search. Confined to
 * the protocol thread, apart from {@link #requestCredential}.
 */
public final class CredentialLookups {
  /** The timeouts add up to 10 s. The repetitions find a device that is still joining. */
  private static final List<Attempt> ATTEMPTS =
      List.of(
          new Attempt(1, 200),
          new Attempt(2, 400),
          new Attempt(CredentialQuery.MAX_HOP_COUNT, 1_400),
          new Attempt(CredentialQuery.MAX_HOP_COUNT, 2_000),
          new Attempt(CredentialQuery.MAX_HOP_COUNT, 3_000),
          new Attempt(CredentialQuery.MAX_HOP_COUNT, 3_000));

  private final NodeServices services;
  private final Map<MemberId, Lookup> lookups = new HashMap<>();

  private record Attempt(int maxHopCount, int timeoutMillis) {}

  /** Shared by the concurrent calls for one member. */
  private static final class Lookup {
    final List<ProtocolCalls.Promise<Credential>> promises = new ArrayList<>();
  }

  CredentialLookups(NodeServices services) {
    this.services = services;
  }

  /** Fails with {@code KEY_UNAVAILABLE} after the last attempt, or at once while offline. */
  public CompletableFuture<Credential> requestCredential(MemberId member) {
    return services
        .calls()
        .submitCall(
            promise -> {
              if (!lookups.containsKey(member)
                  && lookups.size() >= ChannelMembers.MAX_MEMBER_COUNT) {
                throw new BalticException(
                    BalticException.Reason.OVERLOADED,
                    lookups.size() + " credential lookups are in progress; retry later");
              }
              Lookup lookup = lookups.computeIfAbsent(member, unused -> new Lookup());
              lookup.promises.add(promise);
              if (lookup.promises.size() == 1) {
                startAttempt(member, lookup, 0);
              }
            });
  }

  private void startAttempt(MemberId member, Lookup lookup, int attemptIndex) {
    if (!lookup.equals(lookups.get(member))) {
      return;
    }
    Membership membership = services.getProtocol().getMembership();
    boolean isOffline = membership.getState() == Membership.State.OFFLINE;
    if (!isOffline && attemptIndex < ATTEMPTS.size()) {
      Attempt attempt = ATTEMPTS.get(attemptIndex);
      membership.requestCredential(member, attempt.maxHopCount());
      services
          .scheduler()
          .schedule(attempt.timeoutMillis(), () -> startAttempt(member, lookup, attemptIndex + 1));
      return;
    }
    lookups.remove(member);
    BalticException refusal =
        new BalticException(
            BalticException.Reason.KEY_UNAVAILABLE,
            (isOffline ? "this device is offline and lacks" : "no member in reach has")
                + " the credential of "
                + member
                + ", so it was not added; check the id, bring that device online, or pass to"
                + " add-member the credential that 'baltic device credential' prints on it");
    lookup.promises.forEach(promise -> promise.setFailure(refusal));
  }

  /** Takes the unverified {@code credential} of a reply. */
  public void onCredentialReceived(Credential credential) {
    Lookup lookup = lookups.get(credential.getMemberId());
    if (lookup != null && services.identity().isTrusted(credential)) {
      lookups.remove(credential.getMemberId());
      lookup.promises.forEach(promise -> promise.setResult(credential));
    }
  }
}
