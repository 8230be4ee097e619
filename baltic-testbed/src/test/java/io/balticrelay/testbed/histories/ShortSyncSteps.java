package io.balticrelay.testbed.histories;

import io.balticrelay.node.BalticNode.SyncResult;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.retention.RetentionPolicy;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A device writes, calls {@code syncChannels} and closes. Checks what a complete result claims. */
final class ShortSyncSteps {
  private static final Duration TIMEOUT = Duration.ofSeconds(25);

  /** Lets the callbacks of receipts run. The device is disconnected meanwhile. */
  private static final int CALLBACK_MILLIS = 500;

  private final World world;
  private final Consumer<Device> poster;
  private final AttachmentSteps attachments;
  private final Consumer<Device> statementWriter;

  /**
   * Takes a {@code poster} that starts posts of a device, and a {@code statementWriter} that may
   * make it change a roster or a policy.
   */
  ShortSyncSteps(
      World world,
      Consumer<Device> poster,
      AttachmentSteps attachments,
      Consumer<Device> statementWriter) {
    this.world = world;
    this.poster = poster;
    this.attachments = attachments;
    this.statementWriter = statementWriter;
  }

  void syncAndClose(Device device) throws IOException {
    if (world.drawChance(0.5)) {
      missPosts(device);
    }
    Map<ModelChannel, List<Statement>> statements = writeData(device);
    Map<Device, List<ModelPost>> heldPosts = new HashMap<>();
    for (Device other : world.devices) {
      heldPosts.put(other, other.store.heldPosts.stream().mapToObj(world.posts::get).toList());
    }
    world.traceStep("%s syncs", device);
    device.isDisconnected = false;
    CompletableFuture<SyncResult> sync = device.getNode().syncChannels(TIMEOUT);
    while (!sync.isDone()) {
      world.runFor(1);
    }
    world.traceStep("  %s has %s", device, sync.join());
    if (!sync.join().isComplete()) {
      return;
    }
    statements.forEach((channel, written) -> checkStatements(device, channel, written));
    Map<ModelChannel, List<MemberId>> peers = new HashMap<>();
    world.channels.forEach(
        channel -> peers.put(channel, device.getVirtualNode().listPeers(channel.name)));
    device.setDisconnected(true);
    world.runFor(CALLBACK_MILLIS);
    if (!device.store.unsavedPosts.isEmpty()) {
      world.reportViolation(
          "unsaved_after_sync", "%s has the unsaved posts %s", device, device.store.unsavedPosts);
    }
    attachments.checkAllSaved(device);
    for (ModelChannel channel : world.channels) {
      checkPosts(device, channel, peers.get(channel), heldPosts);
    }
    device.closeProcess();
    if (world.drawChance(0.3)) {
      device.replaceStore(false);
    }
  }

  /** Another device posts during an outage that is too short for {@code device} to notice. */
  private void missPosts(Device device) {
    Device author = world.drawElement(world.devices, other -> other != device && other.isRunning());
    if (author != null) {
      world.traceStep("%s has a short outage", device);
      device.host.setReachable(false);
      poster.accept(author);
      world.runFor(500 + world.random.nextInt(2_000));
      device.host.setReachable(true);
    }
  }

  /** Returns the statements that {@code device} has signed or applied during this call. */
  private Map<ModelChannel, List<Statement>> writeData(Device device) {
    Map<ModelChannel, List<Statement>> statements = new HashMap<>();
    if (world.drawChance(0.4) && world.features.contains(Feature.ATTACHMENTS)) {
      attachments.putAttachment(device);
    }
    if (world.drawChance(0.5)) {
      Map<ModelChannel, List<Statement>> earlier = new HashMap<>();
      world.channels.forEach(
          channel -> earlier.put(channel, device.getVirtualNode().listStatements(channel.name)));
      Map<ModelChannel, Long> policyVersions = new HashMap<>();
      world.channels.forEach(channel -> policyVersions.put(channel, channel.policyVersion));
      statementWriter.accept(device);
      for (ModelChannel channel : world.channels) {
        boolean hasNewPolicy = channel.policyVersion > policyVersions.get(channel);
        List<Statement> written = device.getVirtualNode().listStatements(channel.name);
        written.removeAll(earlier.get(channel));
        written.removeIf(
            statement ->
                RetentionPolicy.fromStatement(statement) != null
                    ? !hasNewPolicy
                    : !statement.isPrivate()
                        || !device.id.equals(statement.getSignerId())
                        || statement.kind().equals(Statement.PUBLIC_KEY_KIND));
        statements.put(channel, written);
      }
    }
    if (world.drawChance(0.4)) {
      poster.accept(device);
    }
    return statements;
  }

  private void checkStatements(Device device, ModelChannel channel, List<Statement> written) {
    // A later version may have replaced one.
    written.retainAll(device.getVirtualNode().listStatements(channel.name));
    if (!written.isEmpty()) {
      long holderCount =
          world.devices.stream()
              .filter(other -> other != device && other.hasProcess())
              .filter(
                  other -> other.getVirtualNode().listStatements(channel.name).containsAll(written))
              .count();
      if (holderCount < Application.HOLDER_COUNT) {
        world.reportViolation(
            "unsaved_after_sync",
            "%d others have the statements of %s in %s",
            holderCount,
            device,
            channel);
      }
    }
  }

  /**
   * Requires the posts that all {@code peers} held at the call, since any one may be the source.
   */
  private void checkPosts(
      Device device,
      ModelChannel channel,
      List<MemberId> peers,
      Map<Device, List<ModelPost>> heldPosts) {
    Following following = device.getFollowing(channel);
    if (!following.isFetched()
        || following.highestSinceMillis > 0
        || following.wasLimited()
        || peers.isEmpty()) {
      return;
    }
    List<ModelPost> expectedPosts = new ArrayList<>(channel.posts);
    for (MemberId id : peers) {
      Device peer = world.getDevice(id);
      expectedPosts.retainAll(heldPosts.get(peer));
      expectedPosts.removeIf(peer::mayHaveRemoved);
    }
    expectedPosts.removeIf(post -> post.author.isRevoked || post.id == null);
    for (ModelPost post : expectedPosts) {
      if (!device.getVirtualNode().hasMessage(channel.name, post.id)) {
        world.reportViolation(
            "missing_after_sync", "%s lacks %s, which all its peers held", device, post);
      }
    }
  }
}
