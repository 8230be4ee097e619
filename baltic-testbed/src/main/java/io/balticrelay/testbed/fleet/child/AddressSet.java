package io.balticrelay.testbed.fleet.child;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Collection;

/** An immutable set of socket addresses, as disjoint port ranges. */
public final class AddressSet {
  /** The first and the last key of each range, ascending. */
  private final long[] bounds;

  private AddressSet(long[] bounds) {
    this.bounds = bounds;
  }

  /** Returns the union of disjoint {@code blocks}. */
  public static AddressSet fromBlocks(Collection<PortBlock> blocks) {
    long[] bounds = new long[2 * blocks.size()];
    int index = 0;
    for (PortBlock block : blocks) {
      long firstKey = computeKey(block.firstAddress());
      bounds[index++] = firstKey;
      bounds[index++] = firstKey + block.portCount() - 1;
    }
    Arrays.sort(bounds);
    return new AddressSet(bounds);
  }

  static AddressSet readFrom(DataInput input) throws IOException {
    long[] bounds = new long[input.readInt()];
    for (int index = 0; index < bounds.length; index++) {
      bounds[index] = input.readLong();
    }
    return new AddressSet(bounds);
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeInt(bounds.length);
    for (long bound : bounds) {
      output.writeLong(bound);
    }
  }

  public boolean contains(InetSocketAddress address) {
    int index = Arrays.binarySearch(bounds, computeKey(address));
    return index >= 0 || (-index - 1) % 2 == 1;
  }

  /** The hash code of an IPv4 address is the address itself. */
  private static long computeKey(InetSocketAddress address) {
    return (long) address.getAddress().hashCode() << Short.SIZE | address.getPort();
  }
}
