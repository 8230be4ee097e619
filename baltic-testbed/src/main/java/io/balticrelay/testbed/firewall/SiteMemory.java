package io.balticrelay.testbed.firewall;

import io.balticrelay.testbed.nat.Ipv4Addresses;
import io.balticrelay.testbed.workload.LinkQueue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Consumer;

/**
 * What the processes of one site share, in a mapped file: the access link's queues and the mDNS
 * announcements.
 */
final class SiteMemory {
  private static final int ANNOUNCEMENTS_OFFSET = 2 * Double.BYTES;

  private final Placement placement;
  private final ByteBuffer memory;

  SiteMemory(Placement placement) {
    this.placement = placement;
    int byteCount = ANNOUNCEMENTS_OFFSET + Character.BYTES * placement.siteDeviceCount();
    if (placement.siteFile() == null) {
      memory = ByteBuffer.allocate(byteCount);
      return;
    }
    try (FileChannel file =
        FileChannel.open(
            placement.siteFile(),
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE)) {
      memory = file.map(FileChannel.MapMode.READ_WRITE, 0, byteCount);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  LinkQueue createUplink() {
    return new LinkQueue(memory.slice(0, Double.BYTES));
  }

  LinkQueue createDownlink() {
    return new LinkQueue(memory.slice(Double.BYTES, Double.BYTES));
  }

  /** Announces the device's port, and reports the others that have announced theirs. */
  void announceAddresses(
      List<InetSocketAddress> ownAddresses, Consumer<InetSocketAddress> onFound) {
    for (int index = 0; index < placement.siteDeviceCount(); index++) {
      int offset = ANNOUNCEMENTS_OFFSET + Character.BYTES * index;
      if (index == placement.lanIndex()) {
        memory.putChar(offset, ownAddresses.isEmpty() ? 0 : (char) ownAddresses.get(0).getPort());
      } else if (!ownAddresses.isEmpty() && memory.getChar(offset) != 0) {
        onFound.accept(
            new InetSocketAddress(Ipv4Addresses.createLanAddress(index), memory.getChar(offset)));
      }
    }
  }
}
