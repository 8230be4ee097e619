package io.balticrelay.testbed.histories;

import io.balticrelay.node.RetentionPolicies;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.replication.RecruitFrame;
import io.balticrelay.protocol.wire.Frame;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The steps that the tests of retention and retirement on whole nodes share. */
abstract class RetentionFixture extends AttachmentFixture {
  /** Covers a pruning run and its lookup of the policy. */
  static final int PRUNING_MILLIS = 40_000;

  List<Device> getDevices(int... indexes) {
    return Arrays.stream(indexes).mapToObj(world.devices::get).toList();
  }

  /** A replica would carry the channel, and pass the policies on. */
  void refuseRecruitments() {
    Frame ignored = new RecruitFrame(ChannelId.fromName("other"), 0, RecruitFrame.Kind.REFUSAL);
    for (Device device : world.devices) {
      world.frameRewriters.put(device, frame -> frame instanceof RecruitFrame ? ignored : frame);
    }
  }

  void followChannel(List<Device> devices) {
    devices.forEach(device -> world.awaitResult(device.getNode().followChannel(CHANNEL)));
    world.runFor(10_000);
  }

  void unfollowChannel(List<Device> devices) {
    devices.forEach(device -> world.awaitResult(device.getNode().unfollowChannel(CHANNEL)));
    world.runFor(3_000);
  }

  void savePost(String text) {
    awaitLongCall(
        author.getNode().postMessage(CHANNEL, text.getBytes(StandardCharsets.UTF_8)).saved());
  }

  void setRetention(Device device, int dayCount) {
    String policy =
        RetentionPolicies.signPolicy(world.authority, CHANNEL, dayCount, world.getTimeMillis());
    world.awaitResult(device.getNode().applyRetention(CHANNEL, policy));
    world.runFor(PRUNING_MILLIS);
  }

  /** Closes the running devices, and lets the time pass. */
  void skipDays(int dayCount) {
    world.devices.stream().filter(Device::hasProcess).forEach(Device::closeProcess);
    world.runFor(TimeUnit.DAYS.toMillis(dayCount));
  }

  static boolean hasText(Device device, String text) {
    try (Stream<Path> paths = Files.walk(device.directory.resolve("store"))) {
      for (Path path : paths.filter(each -> each.toString().endsWith(".segment")).toList()) {
        if (Files.readString(path, StandardCharsets.ISO_8859_1).contains(text)) {
          return true;
        }
      }
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
