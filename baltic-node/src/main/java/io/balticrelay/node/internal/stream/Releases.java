package io.balticrelay.node.internal.stream;

import io.balticrelay.node.internal.execution.ProtocolCalls;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.messaging.Messaging;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Tells the device stream which absent messages it must not wait for. Thread-safe. */
public final class Releases {
  static final long NONE = -1;

  private final Messaging messaging;
  private final ProtocolCalls calls;

  /** Avoids a call to the protocol thread for each message that a catch-up has yet to fetch. */
  private final Set<Feed> feedsWithReleases = ConcurrentHashMap.newKeySet();

  public Releases(Messaging messaging, ProtocolCalls calls) {
    this.messaging = messaging;
    this.calls = calls;
  }

  public void onReleased(ChannelId channel, MemberId author) {
    feedsWithReleases.add(new Feed(channel, author));
  }

  /** Returns the result of {@link Messaging#findRelease}. May wait for the protocol thread. */
  long findRelease(MemberId author, Dependency dependency) {
    if (!feedsWithReleases.contains(new Feed(dependency.channel(), author))) {
      return NONE;
    }
    return calls.supplyResult(() -> messaging.findRelease(author, dependency)).join();
  }

  /** Returns the result of {@link Messaging#findSurvivingHeads}. Waits for the protocol thread. */
  List<Dependency> findSurvivingHeads(MemberId author, Dependency dependency) {
    return calls.supplyResult(() -> messaging.findSurvivingHeads(author, dependency)).join();
  }

  /** Lets the protocol ask its peers whether they have pruned {@code dependency}. */
  void requestFloor(MemberId author, Dependency dependency) {
    CompletableFuture<Void> unused =
        calls.runCall(() -> messaging.requestFloor(author, dependency));
  }

  private record Feed(ChannelId channel, MemberId author) {}
}
