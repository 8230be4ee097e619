package io.balticrelay.testbed.simulator;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.membership.Membership;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.messaging.Messaging;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Passes a node's events to the checker, with indexes in place of identifiers. */
final class ObserverAdapter implements Membership.Listener, Messaging.Listener {
  /** The devices that any process of this one has rejected. */
  final Set<Integer> rejectedDevices = new TreeSet<>();

  private final DeviceContext context;
  private final DeviceTap tap;
  private final DeviceStorage storage;
  private final Supplier<Messaging> currentMessaging;

  /** The channel of each own post that is stored but not known to be saved. */
  private final Map<Long, Integer> unsavedPosts = new LinkedHashMap<>();

  ObserverAdapter(
      DeviceContext context,
      DeviceTap tap,
      DeviceStorage storage,
      Supplier<Messaging> currentMessaging) {
    this.storage = storage;
    this.currentMessaging = currentMessaging;
    this.context = context;
    this.tap = tap;
  }

  void onPostStored(int channel, long postId) {
    unsavedPosts.put(postId, channel);
    context.observer().onPostStored(context.getTimeMicros(), postId);
  }

  /** Reports the posts that an earlier process saved without telling the application. */
  void querySavedPosts(Messaging messaging) {
    new LinkedHashMap<>(unsavedPosts)
        .forEach(
            (postId, channel) -> {
              ChannelId channelId = context.directory().getChannelId(channel);
              List<MemberId> holders = messaging.getHolders(channelId, postId);
              if (holders != null && !holders.isEmpty()) {
                onSaved(channelId, postId, holders);
              }
            });
  }

  @Override
  public void onSaved(ChannelId channel, long postId, List<MemberId> holders) {
    tap.traceLine(() -> "saved post " + postId + " in " + channel + " on " + holders);
    unsavedPosts.remove(postId);
    int[] devices = holders.stream().mapToInt(context.directory()::findDevice).toArray();
    context.observer().onPostSaved(context.getTimeMicros(), postId, devices);
  }

  @Override
  public void onCaughtUpChanged(ChannelId channel, boolean isCaughtUp) {
    tap.traceLine(() -> "caughtUp " + isCaughtUp + " in " + channel);
    int index = context.directory().findChannel(channel);
    context.observer().onCaughtUpChanged(context.getTimeMicros(), index, isCaughtUp);
  }

  @Override
  public void onPreviewChanged(ChannelId channel) {
    int index = context.directory().findChannel(channel);
    for (VerifiedRange verified : currentMessaging.get().getPreview(channel)) {
      verified
          .range()
          .posts()
          .forEach(
              post -> context.observer().onPreviewed(context.getTimeMicros(), index, post.id()));
    }
  }

  @Override
  public void onReleased(ChannelId channel, MemberId author) {
    storage.onReleased();
  }

  void onUnticketedLink(MemberId peer) {
    context
        .observer()
        .onUnticketedLink(context.getTimeMicros(), context.directory().findDevice(peer));
  }

  @Override
  public void onPeerRejected(MemberId peer, String reason) {
    tap.traceLine(() -> "rejects " + peer + ": " + reason);
    rejectedDevices.add(context.directory().findDevice(peer));
  }

  @Override
  public void onStateChanged(Membership.State state) {
    tap.traceLine(() -> "state " + state);
  }

  @Override
  public void onLinkUp(Membership.LinkStatus link) {
    tap.traceLine(() -> "link up " + link);
    Directory directory = context.directory();
    int[] channels = link.channels().stream().mapToInt(directory::findChannel).toArray();
    context
        .observer()
        .onLinkUp(context.getTimeMicros(), directory.findDevice(link.peer()), channels);
  }

  @Override
  public void onLinkDown(MemberId peer) {
    tap.traceLine(() -> "link down " + peer);
    context.observer().onLinkDown(context.getTimeMicros(), context.directory().findDevice(peer));
  }
}
