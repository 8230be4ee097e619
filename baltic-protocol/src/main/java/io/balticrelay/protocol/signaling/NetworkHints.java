package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.context.PortContext;
import io.balticrelay.protocol.context.StoredValue;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * What earlier punches and catch-ups have measured on the latest networks. A hint only stands in
 * for a measurement that is repeated in any case, so a wrong one lasts until then.
 */
final class NetworkHints {
  private static final String STATE_KEY = "networks";
  private static final int MAX_NETWORK_COUNT = 8;

  /** A carrier's NAT gives each session another address from its pool. */
  private static final int PREFIX_BITS = 24;

  private static final int MAX_LIFETIME_MILLIS = 600_000;
  private static final int MAX_CLASS = 64;

  /**
   * The measurements of one network. Each is 0 if it is unknown.
   *
   * @param prefix the first bits of the NAT's external IPv4 address
   * @param capacity the mappings that the NAT has held at once
   * @param isLimit whether the NAT was full at {@code capacity}
   */
  record Hint(int prefix, int capacity, boolean isLimit, int lifetimeMillis, int downlinkClass) {
    static Hint createEmpty(int prefix) {
      return new Hint(prefix, 0, false, 0, 0);
    }

    private static Hint readFrom(WireReader reader) {
      return new Hint(
          reader.readInt(),
          reader.readCount(MappingBudget.MAX_MAPPING_COUNT),
          reader.readBoolean(),
          reader.readCount(MAX_LIFETIME_MILLIS),
          reader.readCount(MAX_CLASS));
    }

    private void writeTo(WireWriter writer) {
      writer.writeInt(prefix);
      writer.writeVarint(capacity);
      writer.writeBoolean(isLimit);
      writer.writeVarint(lifetimeMillis);
      writer.writeVarint(downlinkClass);
    }
  }

  /** The most recently changed first. */
  private final List<Hint> hints;

  private final StoredValue storedHints;

  NetworkHints(PortContext context) {
    List<Hint> stored =
        StoredValue.readVersioned(
            context.getStore(),
            STATE_KEY,
            reader -> reader.readList(MAX_NETWORK_COUNT, Hint::readFrom));
    hints = new ArrayList<>(Objects.requireNonNullElse(stored, List.of()));
    storedHints =
        StoredValue.createVersioned(
            context, STATE_KEY, writer -> writer.writeList(hints, Hint::writeTo));
  }

  /** Returns the hint of the network with the external addresses {@code mappedHosts}. */
  Hint findHint(List<InetAddress> mappedHosts) {
    int prefix = 0;
    for (InetAddress host : mappedHosts) {
      if (host instanceof Inet4Address) {
        prefix = ByteBuffer.wrap(host.getAddress()).getInt() >>> (Integer.SIZE - PREFIX_BITS);
      }
    }
    for (Hint hint : hints) {
      if (hint.prefix() == prefix) {
        return hint;
      }
    }
    return Hint.createEmpty(prefix);
  }

  /** Stores {@code hint} without a sync. A network without an external address has no hint. */
  void storeHint(Hint hint) {
    if (hint.prefix() != 0) {
      hints.removeIf(other -> other.prefix() == hint.prefix());
      hints.add(0, hint);
      hints.subList(Math.min(hints.size(), MAX_NETWORK_COUNT), hints.size()).clear();
      storedHints.markDirty();
      storedHints.writeWithoutSync();
    }
  }
}
