package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ExpiringSet;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.RateLimiter;
import io.balticrelay.protocol.link.Session;
import java.util.List;

/** Floods a {@link CredentialQuery} up to its hop limit. A member with the credential replies. */
final class CredentialFlood {
  private static final int ID_LIFETIME_MILLIS = 30_000;
  private static final int MAX_ID_COUNT = 1_024;

  /** Bounds the traffic that a faulty member can cause. Three quarters of the burst are usable. */
  private final RateLimiter forwardingLimiter = new RateLimiter(5, 256);

  private final LocalMember self;
  private final ActiveView activeView;
  private final Membership.Listener listener;
  private final ExpiringSet<Long> handledIds;

  CredentialFlood(LocalMember self, ActiveView activeView, Membership.Listener listener) {
    this.self = self;
    this.activeView = activeView;
    this.listener = listener;
    handledIds = new ExpiringSet<>(self.getScheduler(), MAX_ID_COUNT);
  }

  void sendRequest(MemberId member, int maxHopCount) {
    long id = self.getRandom().nextLong();
    forwardRequest(new CredentialQuery(id, member, maxHopCount, List.of(self.getId()), null));
  }

  void onQuery(Session sender, CredentialQuery query) {
    Credential credential = query.credential();
    if (credential != null) {
      if (activeView.routeReply(sender, query.path(), query)) {
        listener.onCredentialReceived(credential);
      }
    } else if (Paths.isRequestFrom(sender.getPeer(), query.path())
        && !handledIds.contains(query.id())) {
      handledIds.add(query.id(), ID_LIFETIME_MILLIS);
      handleRequest(query);
    }
  }

  private void handleRequest(CredentialQuery request) {
    List<MemberId> path = Paths.extendPath(request.path(), self.getId());
    Credential credential = listener.findCredential(request.member());
    CredentialQuery next =
        new CredentialQuery(
            request.id(), request.member(), request.maxHopCount(), path, credential);
    if (credential != null) {
      activeView.sendTowardsOrigin(path, next);
    } else if (path.size() <= request.maxHopCount()
        && forwardingLimiter.tryAcquire(self.getTimeMillis(), false)) {
      forwardRequest(next);
    }
  }

  private void forwardRequest(CredentialQuery request) {
    activeView
        .selectLinks(link -> !request.path().contains(link.getPeer()))
        .forEach(link -> ActiveView.forwardFrame(link, request));
  }
}
