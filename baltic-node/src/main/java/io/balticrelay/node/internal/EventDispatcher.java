package io.balticrelay.node.internal;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.NodeListener;
import io.balticrelay.node.internal.state.FollowedChannels;
import io.balticrelay.node.internal.state.StoredCredentials;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.membership.Membership;
import io.balticrelay.protocol.messaging.Messaging;
import io.balticrelay.protocol.port.Scheduler;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Passes the protocol's events to the application, whose exceptions must not reach the protocol.
 */
public final class EventDispatcher implements Membership.Listener, Messaging.Listener {
  /**
   * A preview arrives as dozens of ranges, and an application reads a page of history for each
   * event. See journal/decisions/real-catch-up.md.
   */
  private static final int PREVIEW_DELAY_MILLIS = 20;

  private final MemberId self;
  private final List<NodeListener> listeners;
  private final FollowedChannels followedChannels;
  private final EventCoalescer previewEvents;

  /** Fully constructed before the first event of a channel. */
  private final NodeEngine engine;

  EventDispatcher(
      MemberId self,
      List<NodeListener> listeners,
      FollowedChannels followedChannels,
      Scheduler scheduler,
      NodeEngine engine) {
    this.self = self;
    this.listeners = List.copyOf(listeners);
    this.followedChannels = followedChannels;
    this.engine = engine;
    previewEvents = new EventCoalescer(scheduler, PREVIEW_DELAY_MILLIS, this::dispatchPreview);
  }

  @Override
  public void onStateChanged(Membership.State state) {
    dispatchEvent(listener -> listener.onStateChanged(state));
  }

  @Override
  public @Nullable Credential findCredential(MemberId member) {
    return StoredCredentials.findCredential(engine.services, member);
  }

  @Override
  public void onCredentialReceived(Credential credential) {
    engine.privateChannels.getCredentialLookups().onCredentialReceived(credential);
  }

  @Override
  public void onLinkUp(Membership.LinkStatus link) {
    StoredCredentials.storeCredential(engine.services, link.peer());
    dispatchEvent(listener -> listener.onLinkUp(link));
  }

  @Override
  public void onLinkDown(MemberId peer) {
    dispatchEvent(listener -> listener.onLinkDown(peer));
  }

  @Override
  public void onPeerRejected(MemberId peer, String reason) {
    LoggerFactory.getLogger(BalticNode.class).warn("rejected member {}: {}", peer, reason);
  }

  @Override
  public void onMemberRevoked(MemberId member) {
    if (member.equals(self)) {
      LoggerFactory.getLogger(BalticNode.class).error("this device ({}) is revoked", member);
    } else {
      LoggerFactory.getLogger(BalticNode.class).debug("member {} is revoked", member);
    }
    engine.privateChannels.onMemberRevoked();
    engine.attachments.onMemberRevoked();
    dispatchEvent(listener -> listener.onMemberRevoked(member));
  }

  @Override
  public void onDuplicateIdentity(MemberId member, MemberId reporter) {
    LoggerFactory.getLogger(BalticNode.class)
        .warn(
            "duplicate identity: member {} has seen two devices with the identity of {}",
            reporter,
            member.equals(self) ? "this device" : member);
  }

  @Override
  public void onPreviewChanged(ChannelId channel) {
    previewEvents.addEvent(channel);
  }

  private void dispatchPreview(ChannelId channel) {
    String name = followedChannels.findName(channel);
    if (name != null) {
      dispatchEvent(listener -> listener.onPreviewChanged(name));
    }
  }

  @Override
  public void onSaved(ChannelId channel, long postId, List<MemberId> holders) {
    engine.posts.onSaved(channel, postId, holders);
  }

  @Override
  public void onReleased(ChannelId channel, MemberId author) {
    engine.releases.onReleased(channel, author);
    engine.subscriptions.onChannelChanged(channel);
  }

  @Override
  public void onFloorAdded() {
    engine.incompleteChannels.onFloorAdded(followedChannels.getNames().keySet());
  }

  @Override
  public boolean wasChannelRead(ChannelId channel) {
    return engine.servedOffsets.hasEntries(channel);
  }

  @Override
  public boolean isChannelLimited(ChannelId channel) {
    return followedChannels.isLimited(channel);
  }

  @Override
  public void onDigestFailed(ChannelId channel, RuntimeException failure) {
    LoggerFactory.getLogger(BalticNode.class)
        .warn("the digest of channel {} failed", followedChannels.findName(channel), failure);
  }

  @Override
  public void onCaughtUpChanged(ChannelId channel, boolean isCaughtUp) {
    engine.incompleteChannels.setCaughtUp(channel, isCaughtUp);
    if (isCaughtUp) {
      engine.subscriptions.onChannelChanged(channel);
    }
    String name = followedChannels.findName(channel);
    if (name != null) {
      engine.privateChannels.runIfPrivate(name, target -> target.setCaughtUp(isCaughtUp));
      dispatchEvent(listener -> listener.onCaughtUpChanged(name, isCaughtUp));
    }
  }

  private void dispatchEvent(Consumer<NodeListener> event) {
    callListeners(listeners, event);
  }

  /** Neither a listener's failure nor its interrupt flag reaches the caller, whose step goes on. */
  static void callListeners(List<NodeListener> listeners, Consumer<NodeListener> event) {
    for (NodeListener listener : listeners) {
      try {
        event.accept(listener);
      } catch (Throwable e) {
        LoggerFactory.getLogger(NodeListener.class).error("a listener has thrown an exception", e);
      }
      Thread.interrupted();
    }
  }
}
