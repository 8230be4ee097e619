package io.balticrelay.testbed.histories;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The steps and the check of {@link Feature#SHORT_PROCESSES}. */
final class ShortProcessSteps {
  private static final int PROCESS_COUNT = 10;
  private static final int SETTLE_MILLIS = 60_000;

  private final World world;

  ShortProcessSteps(World world) {
    this.world = world;
  }

  /** Kills {@code device} during its first comparisons, which may leave it a part of a roster. */
  void interruptComparisons(Device device) throws IOException {
    device.killProcess();
    device.bringOnline();
    world.runFor(world.drawLogUniform(1_000));
    device.killProcess();
  }

  /** Requires that processes of 3 to 6 s save a private post, if a long one has just saved one. */
  void postInShortProcesses(Device device) throws IOException {
    ModelChannel channel =
        world.drawElement(
            world.channels,
            candidate ->
                candidate.isPrivate()
                    && device.getFollowing(candidate).isFetched()
                    && device.getFollowing(candidate).isMember);
    if (channel == null || world.devices.stream().anyMatch(other -> other.hasDiskFault)) {
      return;
    }
    world.traceStep("the network recovers, and %s posts in short processes", device);
    world.network.setPartition(null);
    for (Device other : world.devices) {
      other.host.setLink(Device.NORMAL_LINK);
      other.bringOnline();
    }
    world.runFor(SETTLE_MILLIS);
    ModelPost controlPost = startPost(device, channel);
    world.runFor(SETTLE_MILLIS);
    if (controlPost.savedMillis == ModelPost.NEVER) {
      return;
    }
    device.setDisconnected(true);
    ModelPost post = startPost(device, channel);
    world.runFor(1_000);
    for (int count = 0; count < PROCESS_COUNT; count++) {
      device.closeProcess();
      world.runFor(world.drawLogUniform(SETTLE_MILLIS));
      device.bringOnline();
      world.runFor(3_000 + world.random.nextInt(3_000));
      if (world.awaitResult(device.getNode().getStoredPosts()).isEmpty()) {
        return;
      }
    }
    world.reportViolation("unsaved", "%s is unsaved after %d short processes", post, PROCESS_COUNT);
  }

  private ModelPost startPost(Device author, ModelChannel channel) {
    String text = Operations.PRIVATE_LABEL_PREFIX + world.posts.size() + " ";
    ModelPost post = world.addPost(author, channel, text);
    CompletableFuture<Void> unused = author.application.submitPosts(List.of(post));
    return post;
  }
}
