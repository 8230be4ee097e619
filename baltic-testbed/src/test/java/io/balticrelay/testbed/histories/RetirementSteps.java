package io.balticrelay.testbed.histories;

import io.balticrelay.node.HistoryFloor;
import io.balticrelay.node.NodeStatus;
import io.balticrelay.store.segment.DeflatedSegment;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/**
 * Retires a device. Once that succeeds, three other stores must have each retained post that its
 * segments have, and its store is erased. The posts of a private channel are not visible in files.
 */
final class RetirementSteps {
  private static final double PROBABILITY_PER_STEP = 0.03;
  private static final int TIMEOUT_MILLIS = 60_000;
  private static final int POLL_INTERVAL_MILLIS = 250;
  private static final Pattern LABEL_PATTERN = Pattern.compile("post#\\d+ ");

  private final World world;

  RetirementSteps(World world) {
    this.world = world;
  }

  /** Follows each step of a history. */
  static void drawRetirement(World world) throws IOException {
    if (world.features.contains(Feature.RETIREMENTS) && world.drawChance(PROBABILITY_PER_STEP)) {
      Device device =
          world.drawElement(
              world.devices,
              candidate ->
                  candidate.isRunning() && !candidate.isRevoked && !candidate.hasDiskFault);
      if (device != null) {
        new RetirementSteps(world).retireDevice(device);
      }
    }
  }

  /** Returns false after a timeout, which ends the process and keeps the store. */
  boolean retireDevice(Device device) throws IOException {
    world.traceStep("%s retires", device);
    List<Following> fetched = new ArrayList<>();
    world.channels.forEach(channel -> fetched.add(device.getFollowing(channel)));
    fetched.removeIf(following -> following.isPaused);
    fetched.forEach(following -> following.isPaused = true);
    // The device may still fetch messages for its peers, which a retirement need not hand over.
    BitSet heldPosts = readStoredPosts(device);
    world.awaitResult(device.getNode().startRetirement());
    boolean isRetired = awaitRetirement(device);
    if (isRetired) {
      heldPosts.and(readStoredPosts(device));
      checkCopies(device, heldPosts);
    }
    device.killProcess();
    fetched.forEach(following -> following.isPaused = false);
    if (isRetired) {
      device.replaceStore(false);
    }
    return isRetired;
  }

  private boolean awaitRetirement(Device device) {
    for (int waitMillis = 0; waitMillis < TIMEOUT_MILLIS; waitMillis += POLL_INTERVAL_MILLIS) {
      NodeStatus status = world.awaitResult(device.getNode().getStatus());
      if (status.unconfirmedChannels().isEmpty()
          && status.uncountedChannels().isEmpty()
          && status.unfollowedUnsavedCounts().isEmpty()
          && status.channels().values().stream()
              .allMatch(progress -> progress.unsavedCount() == 0)) {
        world.traceStep("%s has retired", device);
        return true;
      }
      world.runFor(POLL_INTERVAL_MILLIS);
    }
    return false;
  }

  private void checkCopies(Device device, BitSet heldPosts) throws IOException {
    List<BitSet> otherStores = new ArrayList<>();
    for (Device other : world.devices) {
      if (other != device) {
        otherStores.add(readStoredPosts(other));
      }
    }
    for (int index : heldPosts.stream().toArray()) {
      ModelPost post = world.posts.get(index);
      long copyCount = otherStores.stream().filter(posts -> posts.get(index)).count();
      if (copyCount < Application.HOLDER_COUNT && isRetained(device, post)) {
        world.reportViolation(
            "retired_without_copies",
            "%s has retired with %d copies of %s",
            device,
            copyCount,
            post);
      }
    }
  }

  /** After an extension, only the policy that the device has, and right clocks, decide. */
  private boolean isRetained(Device device, ModelPost post) {
    if (!world.mayBePruned(post)) {
      return true;
    } else if (!device.getFollowing(post.channel).isFollowed) {
      return false;
    }
    HistoryFloor floor = world.awaitResult(device.getNode().getHistoryFloor(post.channel.name));
    long ageMillis = world.getTimeMillis() - post.postedMillis;
    return floor.retentionVersion() > 0
        && (floor.retentionDays() == 0
            || (ageMillis < TimeUnit.DAYS.toMillis(floor.retentionDays())
                && world.devices.stream().noneMatch(other -> other.hasHadWrongClock)));
  }

  private BitSet readStoredPosts(Device device) throws IOException {
    BitSet posts = new BitSet();
    Path store = device.directory.resolve("store");
    try (Stream<Path> paths = Files.exists(store) ? Files.walk(store) : Stream.empty()) {
      for (Path path : paths.filter(each -> each.toString().endsWith(".segment")).toList()) {
        byte[] bytes = Files.readAllBytes(path);
        Matcher matcher =
            LABEL_PATTERN.matcher(
                new String(bytes, StandardCharsets.ISO_8859_1) + inflateChunks(bytes));
        while (matcher.find()) {
          ModelPost post = world.findPost(matcher.group());
          if (post != null) {
            posts.set(post.index);
          }
        }
      }
    }
    return posts;
  }

  /** Returns the text of a deflated segment, or nothing for a plain one. */
  private static String inflateChunks(byte[] bytes) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    Inflater inflater = new Inflater(true);
    byte[] buffer = new byte[65_536];
    try {
      for (int start = DeflatedSegment.DESCRIPTOR_BYTES;
          start < bytes.length;
          start = bytes.length - inflater.getRemaining()) {
        inflater.reset();
        inflater.setInput(bytes, start, bytes.length - start);
        while (!inflater.finished() && !inflater.needsInput()) {
          output.write(buffer, 0, inflater.inflate(buffer));
        }
      }
    } catch (DataFormatException expected) {
      // The chunks have ended.
    } finally {
      inflater.end();
    }
    return output.toString(StandardCharsets.ISO_8859_1);
  }
}
