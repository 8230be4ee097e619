package io.balticrelay.testbed.fleet.child;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Collection;

/** An immutable set of socket addresses. */
public final class AddressSet {
  /** In ascending order. */
  private final long[] keys;

  private AddressSet(long[] keys) {
    this.keys = keys;
  }

  public static AddressSet copyOf(Collection<InetSocketAddress> addresses) {
    return new AddressSet(addresses.stream().mapToLong(AddressSet::computeKey).sorted().toArray());
  }

  static AddressSet readFrom(DataInput input) throws IOException {
    long[] keys = new long[input.readInt()];
    for (int index = 0; index < keys.length; index++) {
      keys[index] = input.readLong();
    }
    return new AddressSet(keys);
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeInt(keys.length);
    for (long bound : keys) {
      output.writeLong(bound);
    }
  }

  public boolean contains(InetSocketAddress address) {
    return Arrays.binarySearch(keys, computeKey(address)) >= 0;
  }

  /** The hash code of an IPv4 address is the address itself. */
  private static long computeKey(InetSocketAddress address) {
    return (long) address.getAddress().hashCode() << Short.SIZE | address.getPort();
  }
}
