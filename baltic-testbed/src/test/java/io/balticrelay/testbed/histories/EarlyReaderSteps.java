package io.balticrelay.testbed.histories;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.ChannelProgress;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.Message;
import io.balticrelay.node.Subscription;
import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.testbed.workload.AccessLink;
import java.util.ArrayList;
import java.util.List;

/**
 * Opens a reader on an empty cache, which then returns to a large backlog over a slow link. Unlike
 * a {@link StreamReader}, that reader is owed each feed from its first message.
 */
final class EarlyReaderSteps {
  private static final int PAYLOAD_BYTES = 1_000;

  private final World world;
  private final Device cache;
  private final ModelChannel channel;
  private final SequenceJumpCheck jumps;

  private EarlyReaderSteps(World world, Device cache, ModelChannel channel) {
    this.world = world;
    this.cache = cache;
    this.channel = channel;
    jumps = new SequenceJumpCheck(world, cache, /* isOwedFromStart= */ true);
  }

  /** Precedes the first step of a history. */
  static void drawEarlyReader(World world) {
    if (!world.features.contains(Feature.EARLY_READERS)
        || world.features.contains(Feature.MIGRATION)) {
      return;
    }
    ModelChannel channel = world.channels.get(0);
    Device cache =
        world.drawElement(
            world.devices,
            device -> !device.isContact() && device.getFollowing(channel).isFetched());
    if (cache != null) {
      new EarlyReaderSteps(world, cache, channel).runSteps();
    }
  }

  private void runSteps() {
    cache.application.limitChannel(channel, 16_384 + world.drawLogUniform(100_000));
    world.runFor(world.drawLogUniform(20_000));
    ChannelProgress progress =
        world.awaitResult(cache.getNode().getStatus()).channels().get(channel.name);
    if (progress.syncState() != SyncState.CURRENT || progress.messageCount() > 0) {
      return;
    }
    readFrom(Cursor.START);
    world.runFor(100);
    for (int returnCount = 1 + world.random.nextInt(2); returnCount > 0; returnCount--) {
      cache.setDisconnected(true);
      for (int authorCount = 1 + world.random.nextInt(3); authorCount > 0; authorCount--) {
        postBacklog();
      }
      world.runFor(world.drawLogUniform(5_000));
      double mbitPerSecond = 0.1 * (double) world.drawLogUniform(50);
      world.traceStep("%s has a link of %.2f Mbit/s", cache, mbitPerSecond);
      world.setLink(cache, new AccessLink(mbitPerSecond, mbitPerSecond, 40, 0, 1_000));
      cache.setDisconnected(false);
      world.runFor(world.drawLogUniform(20_000));
    }
  }

  private void postBacklog() {
    Device author =
        world.drawElement(
            world.devices, device -> device != cache && device.getFollowing(channel).isFetched());
    if (author == null) {
      return;
    }
    List<ModelPost> posts = new ArrayList<>();
    for (int count = 1 + world.random.nextInt(80); count > 0; count--) {
      StringBuilder text = new StringBuilder("post#" + world.posts.size() + " ");
      world.random.ints(PAYLOAD_BYTES, 'A', 'Z').forEach(text::appendCodePoint);
      posts.add(world.addPost(author, channel, text.toString()));
    }
    world.awaitResult(author.application.submitPosts(posts));
  }

  /** Reads until a failure other than a gap, such as the end of the process. */
  private void readFrom(Cursor cursor) {
    readBatches(cache.getNode().subscribe(channel.name, cursor), cursor);
  }

  private void readBatches(Subscription subscription, Cursor cursor) {
    world.addCallback(
        subscription.readNext(cursor),
        (messages, failure) -> {
          if (failure == null) {
            for (Message message : messages) {
              jumps.checkMessage(channel, message);
            }
            readBatches(subscription, messages.get(messages.size() - 1).cursor());
          } else if (failure instanceof BalticException e && e.getResumeCursor() != null) {
            jumps.onGapReported();
            readBatches(subscription, e.getResumeCursor());
          } else {
            subscription.close();
          }
        });
  }
}
