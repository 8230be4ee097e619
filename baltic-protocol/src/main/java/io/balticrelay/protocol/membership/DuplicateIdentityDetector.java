package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.collection.BoundedCollections;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.Hello;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.port.Counter;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Detects one identity on two devices. After a restart the earlier process is silent for ever, so a
 * peer whose two incarnations alternate runs twice. Both keep their links, and both are told.
 */
final class DuplicateIdentityDetector {
  /** Longer than any network holds the last packets of a process. */
  private static final int MAX_PACKET_LIFETIME_MILLIS = 15_000;

  private static final int MAX_MEMBER_COUNT = 1024;
  private static final int REPORT_LIFETIME_MILLIS = 600_000;

  private record Incarnations(long previous, long latest, long changeMillis) {}

  private final LocalMember self;
  private final Membership.Listener listener;
  private final Map<MemberId, Incarnations> incarnationsByMember =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private @Nullable MemberId reporter;
  private long reportMillis;

  DuplicateIdentityDetector(LocalMember self, Membership.Listener listener) {
    this.self = self;
    this.listener = listener;
  }

  /** Records that the process at the other end of {@code session} has sent a frame. */
  void recordActivity(Session session) {
    Hello hello = session.getHello();
    if (hello == null) {
      return;
    }
    long incarnation = hello.incarnation();
    long nowMillis = self.getClock().getRunningMillis();
    Incarnations known = incarnationsByMember.get(session.getPeer());
    if (known != null && incarnation == known.latest()) {
      return;
    }
    if (known != null && incarnation == known.previous()) {
      if (nowMillis - known.changeMillis() < MAX_PACKET_LIFETIME_MILLIS) {
        return;
      }
      self.incrementCounter(Counter.DUPLICATE_IDENTITIES);
      session.sendFrame(new DuplicateIdentityNotice());
      listener.onDuplicateIdentity(session.getPeer(), self.getId());
    }
    incarnationsByMember.put(
        session.getPeer(),
        new Incarnations(known == null ? incarnation : known.latest(), incarnation, nowMillis));
    BoundedCollections.evictEldest(incarnationsByMember, MAX_MEMBER_COUNT);
  }

  void onNotice(Session session) {
    boolean isNew = getReporter() == null;
    reporter = session.getPeer();
    reportMillis = self.getTimeMillis();
    if (isNew) {
      listener.onDuplicateIdentity(self.getId(), session.getPeer());
    }
  }

  /** Returns the peer that has recently reported this member's identity, or null. */
  @Nullable MemberId getReporter() {
    return self.getTimeMillis() - reportMillis < REPORT_LIFETIME_MILLIS ? reporter : null;
  }
}
