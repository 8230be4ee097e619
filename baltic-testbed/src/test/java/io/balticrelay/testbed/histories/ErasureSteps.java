package io.balticrelay.testbed.histories;

import io.balticrelay.node.NodeStatus;
import io.balticrelay.store.file.Disk;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Erases devices as an operator may without a retirement: while they show nothing unsaved. */
final class ErasureSteps {
  private final World world;

  ErasureSteps(World world) {
    this.world = world;
  }

  /** Erases {@code first}, or each device in turn, if its status allows that. */
  void eraseDevices(Device first) throws IOException {
    for (Device device : world.drawChance(0.3) ? world.devices : List.of(first)) {
      if (device.isRunning() && showsNothingUnsaved(device)) {
        checkOtherCopies(device);
        device.closeProcess();
        device.replaceStore(false);
        device.bringOnline();
        world.runFor(world.drawLogUniform(10_000));
      }
    }
  }

  private boolean showsNothingUnsaved(Device device) {
    NodeStatus status = world.awaitResult(device.getNode().getStatus());
    return status.unconfirmedChannels().isEmpty()
        && status.uncountedChannels().isEmpty()
        && status.unfollowedUnsavedCounts().isEmpty()
        && status.channels().values().stream().allMatch(progress -> progress.unsavedCount() == 0);
  }

  private void checkOtherCopies(Device device) throws IOException {
    Set<String> ids = listDurableIds(device);
    for (Device other : world.devices) {
      if (other != device) {
        ids.removeAll(listDurableIds(other));
      }
    }
    if (!ids.isEmpty()) {
      world.reportViolation("last_copy", "%s shows 0 with the last copy of %s", device, ids);
    }
  }

  private static Set<String> listDurableIds(Device device) throws IOException {
    Set<String> ids = new HashSet<>();
    for (String name : Disk.listFileNames(device.directory.resolve("store/attachments"))) {
      if (name.endsWith(".own") || name.endsWith("pinned")) {
        ids.add(name.substring(0, name.indexOf('.')));
      }
    }
    return ids;
  }
}
