package io.balticrelay.testbed.histories;

import io.balticrelay.node.ChannelProgress;
import io.balticrelay.node.PostStatus;
import io.balticrelay.store.UnsyncedWrites.WriteFault;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The step of {@link Feature#UNWRITABLE_DISKS}, and its checks. */
final class UnwritableDisks {
  private static final int SAVE_TIMEOUT_MILLIS = 2_000;
  private static final int MAX_FAULT_MILLIS = 20_000;

  private final World world;
  private final Consumer<Device> postStarter;

  /** Takes the {@code postStarter} that submits posts on a running device without waiting. */
  UnwritableDisks(World world, Consumer<Device> postStarter) {
    this.world = world;
    this.postStarter = postStarter;
  }

  /**
   * Cuts the power right after a receipt, and restarts with a disk that may be full or read-only.
   * The post must still be saved, and each log must have all that it had delivered.
   */
  void losePowerAfterSave(Device author) throws IOException {
    ModelPost saved = null;
    // Several rounds, so that the store uses its write-ahead log.
    for (int count = 1 + world.random.nextInt(4); count > 0; count--) {
      saved = postAndAwaitSave(author);
    }
    Map<String, ChannelProgress> previous = getProgress(author);
    author.losePower();
    WriteFault fault = world.drawElement(List.of(WriteFault.values()), candidate -> true);
    if (fault == WriteFault.READ_ONLY && saved == null && isStoreEmpty(author)) {
      fault = WriteFault.NONE; // No node can create its store on a read-only file system.
    }
    author.setWriteFault(fault);
    author.hasDiskFault |= fault != WriteFault.NONE;
    author.startProcess(true);
    if (saved != null) {
      checkSaved(author, saved);
    }
    world.runFor(1_000);
    checkMessageCounts(author, previous);
    if (fault != WriteFault.NONE) {
      author.bringOnline();
      world.runFor(world.drawLogUniform(MAX_FAULT_MILLIS));
      endFault(author, fault);
    }
  }

  private static boolean isStoreEmpty(Device device) {
    return !Files.exists(device.directory.resolve("store/lock"))
        && device.store.heldPosts.isEmpty()
        && device.store.unsavedPosts.isEmpty();
  }

  /** Returns null if no post has been saved in time. */
  private ModelPost postAndAwaitSave(Device author) {
    int index = world.posts.size();
    postStarter.accept(author);
    for (int millis = 0; index < world.posts.size() && millis < SAVE_TIMEOUT_MILLIS; millis++) {
      if (world.posts.get(index).savedMillis != ModelPost.NEVER) {
        return world.posts.get(index);
      }
      world.runFor(1);
    }
    return null;
  }

  private void checkSaved(Device author, ModelPost post) {
    PostStatus status =
        world.awaitResult(author.getNode().getPostStatus(post.channel.name, post.id));
    if (!status.isSaved() && world.devices.stream().noneMatch(device -> device.isRevoked)) {
      world.reportViolation("saved_regressed", "%s is stored after a power loss", post);
    }
  }

  private void checkMessageCounts(Device device, Map<String, ChannelProgress> previous) {
    Map<String, ChannelProgress> current = getProgress(device);
    for (ModelChannel channel : world.channels) {
      ChannelProgress before = previous.get(channel.name);
      ChannelProgress after = current.get(channel.name);
      if (before != null
          && after != null
          && after.messageCount() < before.messageCount()
          && channel.posts.stream().noneMatch(device::mayHaveRemoved)) {
        world.reportViolation(
            "omitted_message",
            "%s had %d messages in %s, and has %d after a power loss",
            device,
            before.messageCount(),
            channel,
            after.messageCount());
      }
    }
  }

  private Map<String, ChannelProgress> getProgress(Device device) {
    return world.awaitResult(device.getNode().getStatus()).channels();
  }

  private void endFault(Device device, WriteFault fault) throws IOException {
    if (fault == WriteFault.READ_ONLY) {
      device.killProcess();
      // The order that it had only in memory is lost.
      device.deviceStreamLostMillis = world.getTimeMillis();
    }
    device.setWriteFault(WriteFault.NONE);
    device.bringOnline();
    world.runFor(DiskFaults.RECOVERY_MILLIS);
    device.application.endDiskFault();
  }
}
