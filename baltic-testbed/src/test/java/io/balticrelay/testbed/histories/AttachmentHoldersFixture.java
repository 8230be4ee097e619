package io.balticrelay.testbed.histories;

import io.balticrelay.node.RetentionPolicies;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** The operations that change the holders of an attachment, or its age. */
abstract class AttachmentHoldersFixture extends AttachmentFixture {
  /** Returns the running devices with a pinned file. */
  List<Device> listPinningDevices() {
    return world.devices.stream().filter(Device::isRunning).filter(this::hasPinnedFile).toList();
  }

  private boolean hasPinnedFile(Device device) {
    try {
      return listFiles(device).stream().anyMatch(file -> file.toString().endsWith("pinned"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void revokeDevice(Device device) throws IOException {
    if (device.hasProcess()) {
      device.killProcess();
    }
    Device operator = world.drawElement(world.devices, Device::isRunning);
    world.awaitResult(
        operator.getNode().applyRevocation(world.authority.signRevocation(device.id)));
  }

  boolean hasUnconfirmedChannel(Device device) {
    return !world.awaitResult(device.getNode().getStatus()).unconfirmedChannels().isEmpty();
  }

  void retireDevice(Device device) throws IOException {
    world.awaitResult(device.getNode().startRetirement());
    runUntil(() -> !hasUnconfirmedChannel(device));
    device.closeProcess();
  }

  void setMetered(List<Device> devices, boolean isMetered) {
    devices.forEach(device -> world.awaitResult(device.getNode().setMetered(isMetered)));
  }

  void deleteCopy(Device device, String reference) {
    world.awaitResult(getAttachments(device).deleteAttachment(reference));
  }

  /** Makes every device follow the channel, under a retention period of one day. */
  void enableRetention() {
    world.devices.forEach(device -> world.awaitResult(device.getNode().followChannel(CHANNEL)));
    String policy = RetentionPolicies.signPolicy(world.authority, CHANNEL, 1, 1);
    world.awaitResult(author.getNode().applyRetention(CHANNEL, policy));
    world.runFor(60_000);
  }

  /** Stops all devices, and starts {@code devices} later. Each prunes soon after its start. */
  void restartAfterHours(int hourCount, List<Device> devices) {
    world.devices.stream().filter(Device::hasProcess).forEach(Device::closeProcess);
    world.runFor(hourCount * 3_600_000L);
    devices.forEach(Device::bringOnline);
    world.runFor(60_000);
  }
}
