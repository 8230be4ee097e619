package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.util.List;

/** Races contacts while this member has no responsive link. */
final class EntryDialer {
  private static final int ENTRY_RACE_COUNT = 4;
  private static final int ENTRY_INTERVAL_MILLIS = 750;

  /**
   * After this long without a link the network is probably down, and only one round runs at a time.
   */
  private static final int EAGER_ENTRY_MILLIS = 30_000;

  private final LocalMember self;
  private final SessionTable sessions;
  private final ActiveView activeView;
  private final ContactDialer dialer;
  private long isolationStartMillis;
  private long nextEntryMillis;

  EntryDialer(
      LocalMember self, SessionTable sessions, ActiveView activeView, ContactDialer dialer) {
    this.self = self;
    this.sessions = sessions;
    this.activeView = activeView;
    this.dialer = dialer;
  }

  /** Starts over at the full rate, because the network has changed. */
  void restartEntry() {
    dialer.abandonDials();
    isolationStartMillis = self.getTimeMillis();
    nextEntryMillis = 0;
  }

  /** Starts a round of dials if one is due. Returns whether to call again before the next tick. */
  boolean enterIfIsolated(boolean isLinkExpected) {
    long nowMillis = self.getTimeMillis();
    if (!activeView.selectLinks(link -> sessions.isResponsive(link.session)).isEmpty()) {
      isolationStartMillis = nowMillis;
      return false;
    }
    boolean isEager = nowMillis - isolationStartMillis < EAGER_ENTRY_MILLIS;
    // With one observer the NAT type is a guess, and the expected punches may be impossible.
    if (nowMillis >= nextEntryMillis
        && (!isLinkExpected || sessions.getPublicSessions().size() < 2)) {
      nextEntryMillis = nowMillis + ENTRY_INTERVAL_MILLIS;
      List<ContactDirectory.Entry> entries = dialer.getDialableEntries();
      PeerDescriptor own = self.getDescriptor();
      entries.sort(
          (first, second) ->
              first.isSuspected && second.isSuspected
                  ? Long.compare(first.dialMillis, second.dialMillis)
                  : ContactDirectory.getUsefulness(second, own)
                      - ContactDirectory.getUsefulness(first, own));
      coverChannelsFirst(entries);
      dialer.dialFirst(
          entries, ENTRY_RACE_COUNT - (isEager ? 0 : dialer.getDialCount()), Join.Purpose.ENTER);
    }
    return isEager && dialer.getDialCount() > 0;
  }

  /** Moves one carrier of each own channel to the front: its neighbors carry the channel too. */
  private void coverChannelsFirst(List<ContactDirectory.Entry> entries) {
    int frontCount = 0;
    for (ChannelId channel : self.getDescriptor().channels()) {
      for (int index = 0; index < entries.size() && frontCount < ENTRY_RACE_COUNT; index++) {
        if (entries.get(index).carries(channel) && !entries.get(index).isSuspected) {
          if (index >= frontCount) {
            entries.add(frontCount++, entries.remove(index));
          }
          break;
        }
      }
    }
  }
}
