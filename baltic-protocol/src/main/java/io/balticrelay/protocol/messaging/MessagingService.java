package io.balticrelay.protocol.messaging;

import io.balticrelay.protocol.broadcast.ChildBudget;
import io.balticrelay.protocol.broadcast.TreeMode;
import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.channel.Counter;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.channel.LeaveFrame;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.overlay.Neighbor;
import io.balticrelay.protocol.overlay.Overlay;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.MessageStore;
import io.balticrelay.protocol.port.Outbox;
import io.balticrelay.protocol.port.Ports;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.reconciliation.FetchScheduler;
import io.balticrelay.protocol.reconciliation.RangeServer;
import io.balticrelay.protocol.reconciliation.SetStepFrame;
import io.balticrelay.protocol.reconciliation.StatementSet;
import io.balticrelay.protocol.replication.CarriedChannels;
import io.balticrelay.protocol.replication.ProbeFrame;
import io.balticrelay.protocol.replication.RecruitFrame;
import io.balticrelay.protocol.replication.Recruiter;
import io.balticrelay.protocol.sync.Digest;
import io.balticrelay.protocol.wire.Frame;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A device's data plane: broadcast, catch-up and saving for each channel that it carries. */
public final class MessagingService implements Messaging, Neighbor.Listener {

  /** The interval at which channels that a neighbor has left, and still lists, are opened again. */
  private static final int REOPEN_INTERVAL_MILLIS = 5_000;

  private final NodeContext context;
  private final SharedServices shared;
  private final Map<ChannelId, ChannelSession> sessions = new LinkedHashMap<>();

  private long nextReopenMillis;

  /** Resumes carrying the channels of the previous run, and registers with the store. */
  public MessagingService(Ports ports, Overlay overlay, Messaging.Listener listener) {
    this(ports, overlay, listener, TreeMode.ROOTED);
  }

  /** Uses {@code treeMode} instead of the default. */
  public MessagingService(
      Ports ports, Overlay overlay, Messaging.Listener listener, TreeMode treeMode) {
    context = new NodeContext(ports, overlay);

    shared =
        new SharedServices(
            treeMode,
            new FetchScheduler(context),
            new RangeServer(context),
            new ChildBudget(context),
            new CarriedChannels(context),
            Recruiter.createBudget(),
            listener);
    ports.store().setDamageListener(this::onLogDamaged);
    shared.carriedChannels().readRoles().forEach(this::addSession);
    publishChannels();
  }

  @Override
  public boolean canFollow(ChannelId channel) {
    return sessions.size() < PeerDescriptor.MAX_CHANNEL_COUNT || sessions.containsKey(channel);
  }

  @Override
  public void followChannel(ChannelId channel) {
    ChannelSession session = sessions.get(channel);
    if (session == null) {
      if (!canFollow(channel)) {
        throw new IllegalStateException(
            "a device can carry at most " + PeerDescriptor.MAX_CHANNEL_COUNT + " channels");
      }
      addSession(channel, Channel.Role.FOLLOWER);
      publishChannels();
    } else if (session.getChannel().getRole() != Channel.Role.FOLLOWER) {
      shared.carriedChannels().changeRole(session.getChannel(), Channel.Role.FOLLOWER);
      if (session.isReportedCaughtUp()) {
        shared.listener().onCaughtUpChanged(channel, true);
      }
    }
  }

  @Override
  public void unfollowChannel(ChannelId channel) {
    ChannelSession session = sessions.get(channel);
    if (session != null && session.getChannel().getRole() == Channel.Role.FOLLOWER) {
      shared.carriedChannels().changeRole(session.getChannel(), Channel.Role.FORMER_FOLLOWER);
      session.setDigest(null);
      session.getCatchUp().setPriority(FetchPriority.NORMAL);
    }
  }

  @Override
  public void postMessage(ChannelId channel, Post post, MessageStore.SyncCallback onStored) {
    if (post.payload().remaining() > Post.MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "payload must have at most "
              + Post.MAX_PAYLOAD_BYTES
              + " bytes, got "
              + post.payload().remaining());
    }
    ChannelSession session = getFollowedSession(channel);
    shared.carriedChannels().writeState();
    session.addPost(post, onStored);
  }

  @Override
  public void attachDigest(ChannelId channel, Digest digest) {
    getFollowedSession(channel).setDigest(digest);
  }

  @Override
  public StatementSet getStatements(ChannelId channel) {
    ChannelSession session = sessions.get(channel);
    return session != null
        ? session.getStatements()
        : new StatementSet(channel, context.getStore(), context.getAuthenticator());
  }

  @Override
  public void announceDigest(ChannelId channel) {
    getFollowedSession(channel).announceDigest();
  }

  @Override
  public @Nullable List<MemberId> getHolders(ChannelId channel, long postId) {
    Outbox outbox = context.getStore().getOutbox();
    List<MemberId> holders = outbox.getHolders(channel, postId);
    return holders.isEmpty() && !outbox.isPending(channel, postId) ? null : holders;
  }

  @Override
  public ChannelStatus getChannelStatus(ChannelId channel) {
    ChannelSession session = sessions.get(channel);
    return session == null
        ? new ChannelStatus(0, 0, SyncState.UNKNOWN, -1, List.of(), List.of())
        : session.getStatus();
  }

  @Override
  public void setPriority(ChannelId channel, FetchPriority priority) {
    getFollowedSession(channel).getCatchUp().setPriority(priority);
  }

  @Override
  public void setMetered(boolean isMetered) {
    shared.rangeServer().setMetered(isMetered);
  }

  @Override
  public List<VerifiedRange> getPreview(ChannelId channel) {
    ChannelSession session = sessions.get(channel);
    return session == null ? List.of() : session.getCatchUp().getPreview();
  }

  @Override
  public void forgetBacklog(ChannelId channel) {
    getFollowedSession(channel).getCatchUp().forgetBacklog();
  }

  @Override
  public Map<String, Long> getCounters() {
    return context.getCounters();
  }

  @Override
  public void onNeighborUp(Neighbor neighbor) {
    if (context.getLinks().isEmpty()) {
      shared.carriedChannels().getRetiredChannels().onConnected();
    }
    openSharedChannels(context.addLink(neighbor));
  }

  @Override
  public void onNeighborChanged(Neighbor neighbor) {
    Link link = context.findLink(neighbor);
    if (link != null) {
      openSharedChannels(link);
    }
  }

  @Override
  public void onNeighborDown(Neighbor neighbor) {
    Link link = context.removeLink(neighbor);
    if (link != null) {
      sessions.values().forEach(session -> session.closePeer(link));
      shared.fetchScheduler().removeLink(link);
      shared.rangeServer().removeLink(link);
    }
  }

  @Override
  public void onFrame(Neighbor neighbor, Frame frame) {
    Link link = context.findLink(neighbor);
    if (link == null || !(frame instanceof ChannelFrame channelFrame)) {
      return;
    }
    context.getAccessLink().recordPayload(frame.getLane(), frame.getPayloadBytes());
    ChannelSession session = sessions.get(channelFrame.channel());
    if (frame instanceof RecruitFrame recruit) {
      onRecruit(link, recruit, session);
    } else if (frame instanceof ProbeFrame probe) {
      if (session != null) {
        session.onProbe(link, probe);
      }
    } else if (session != null) {
      session.onFrame(link, channelFrame);
    } else if (frame instanceof SetStepFrame.Heads heads
        && heads.step().isOpening()
        && !link.isLiveLaneFull()) {
      link.sendFrame(new LeaveFrame(channelFrame.channel()));
    }
  }

  private void onRecruit(Link link, RecruitFrame recruit, @Nullable ChannelSession session) {
    boolean hasRoom = shared.carriedChannels().hasRoomForReplica(recruit.payloadBytes());
    if (session != null) {
      if (hasRoom && session.getChannel().getRole() == Channel.Role.RETIRED) {
        shared.carriedChannels().changeRole(session.getChannel(), Channel.Role.REPLICA);
      }
      session.openPeer(link);
    } else if (hasRoom && tryCarryChannel(recruit.channel(), Channel.Role.REPLICA)) {
      context.incrementCounter(Counter.REPLICAS_ACCEPTED);
      // Peers count this copy from now on, so a restart must not leave its log unopened.
      shared.carriedChannels().writeState();
      Objects.requireNonNull(sessions.get(recruit.channel())).openPeer(link);
    } else {
      shared.carriedChannels().getRetiredChannels().requestCheck(recruit.channel());
    }
  }

  private boolean tryCarryChannel(ChannelId channel, Channel.Role role) {
    try {
      addSession(channel, role);
    } catch (StoreException e) {
      context.incrementCounter(Counter.STORE_FAILURES);
      return false;
    }
    publishChannels();
    return true;
  }

  private void checkRetiredChannel() {
    ChannelId channel = shared.carriedChannels().getRetiredChannels().findDueChannel();
    if (channel != null
        && !context.getLinks().isEmpty()
        && sessions.size() < PeerDescriptor.MAX_CHANNEL_COUNT) {
      tryCarryChannel(channel, Channel.Role.RETIRED);
    }
  }

  private void onLogDamaged(ChannelId channel) {
    ChannelSession session = sessions.get(channel);
    if (session != null) {
      session.onLogDamaged();
    }
  }

  private ChannelSession getFollowedSession(ChannelId channel) {
    ChannelSession session = sessions.get(channel);
    if (session == null || session.getChannel().getRole() != Channel.Role.FOLLOWER) {
      throw new IllegalStateException("channel " + channel + " is not followed");
    }
    return session;
  }

  private void addSession(ChannelId id, Channel.Role role) {
    Channel channel = new Channel(context, id, role);
    sessions.put(id, new ChannelSession(channel, shared));
    shared.carriedChannels().addChannel(channel);
  }

  private void publishChannels() {
    context.getOverlay().setCarriedChannels(new ArrayList<>(sessions.keySet()));
    context.getLinks().forEach(this::openSharedChannels);
  }

  private void openSharedChannels(Link link) {
    for (ChannelId channel : link.getNeighbor().getDescriptor().channels()) {
      ChannelSession session = sessions.get(channel);
      if (session != null) {
        session.openPeer(link);
      }
    }
  }

  @Override
  public void onTick() {
    context
        .getAccessLink()
        .sampleLinks(
            context.getLinks(),
            sessions.size(),
            sessions.values().stream().mapToLong(ChannelSession::getMissingCount).sum(),
            context.getTimeMillis());
    if (context.getAccessLink().isThrottled()) {
      context.getOverlay().reportCongestion();
    }
    shared.fetchScheduler().runMaintenance();
    shared.carriedChannels().enforceQuota();
    for (ChannelSession session : new ArrayList<>(sessions.values())) {
      if (session.runMaintenance()) {
        context.incrementCounter(Counter.REPLICAS_RETIRED);
        session.close();
        sessions.remove(session.getChannel().getId());
        shared.carriedChannels().retireChannel(session.getChannel());
        publishChannels();
      }
    }
    checkRetiredChannel();
    shared.carriedChannels().writeState();
  }

  @Override
  public void onResumed() {
    sessions.values().forEach(ChannelSession::onResumed);
  }

  @Override
  public void onHeartbeat() {
    sessions.values().forEach(ChannelSession::onHeartbeat);
    if (context.getTimeMillis() >= nextReopenMillis) {
      nextReopenMillis = context.getTimeMillis() + REOPEN_INTERVAL_MILLIS;
      shared.carriedChannels().getRetiredChannels().sendProbes();
      context.getLinks().forEach(this::openSharedChannels);
    }
  }
}
