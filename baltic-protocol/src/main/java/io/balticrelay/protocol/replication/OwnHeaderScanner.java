package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.StoredValue;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.RangeQuery;
import io.balticrelay.protocol.port.RangeResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/**
 * Reads all own messages again after the loss of the state, in which {@link DependencyAuditor} had
 * what their headers name. The last header would not do: it need not repeat a lost dependency.
 */
final class OwnHeaderScanner {
  private static final int MAX_READ_BYTES = 256 * 1024;

  private final NodeContext context;
  private final BiConsumer<ChannelId, MessageRange> consumer;
  private final Set<ChannelId> unscannedChannels = new TreeSet<>();
  private final StoredValue storedValue;
  private final Map<ChannelId, Scan> scans = new TreeMap<>();

  /** The scan of one open log, up to the heads that it had when it was opened. */
  private final class Scan {
    final ChannelId channel;
    final ChannelLog log;
    final ArrayDeque<FeedPosition> heads;

    /** How far the chain to the first of {@link #heads} has been read. */
    long scannedSequence;

    boolean isReading;

    Scan(ChannelId channel, ChannelLog log) {
      this.channel = channel;
      this.log = log;
      this.heads = new ArrayDeque<>(log.getHeads(context.getSelf()));
    }

    void startRead() {
      while (!heads.isEmpty() && isFinished(heads.getFirst())) {
        heads.removeFirst();
        scannedSequence = 0;
      }
      if (heads.isEmpty() || isReading) {
        return;
      }
      FeedPosition head = heads.getFirst();
      FeedFloor floor = log.findChainFloor(head);
      long firstSequence = 1 + Math.max(scannedSequence, floor == null ? 0 : floor.sequence());
      isReading = true;
      log.readRanges(
          List.of(new RangeQuery(head, firstSequence, head.sequence())),
          MAX_READ_BYTES,
          results -> context.tryStoreOperation(() -> onRead(head, results)));
    }

    /** A head that damage hides may be repaired. */
    boolean isFinished(FeedPosition head) {
      return scannedSequence >= head.sequence()
          || (!log.contains(head) && log.getDamagedFeedLength(head.author()) == 0);
    }

    /** The next maintenance repeats a failed read. */
    void onRead(FeedPosition head, List<RangeResult> results) {
      isReading = false;
      if (scans.get(channel) != this || !head.equals(heads.peekFirst()) || results.isEmpty()) {
        return;
      }
      for (MessageRange range : results.get(0).ranges()) {
        consumer.accept(channel, range);
        scannedSequence = range.getLastSequence();
      }
      if (!results.get(0).ranges().isEmpty()) {
        startRead();
      }
    }
  }

  /** Takes the {@code consumer} of each own range that a scan reads. */
  OwnHeaderScanner(
      NodeContext context, boolean isStateLost, BiConsumer<ChannelId, MessageRange> consumer) {
    this.context = context;
    this.consumer = consumer;
    storedValue =
        new StoredValue(
            context,
            "unscanned-channels",
            writer -> unscannedChannels.forEach(channel -> channel.writeTo(writer)));
    storedValue.readEntries(reader -> unscannedChannels.add(ChannelId.readFrom(reader)));
    if (isStateLost) {
      unscannedChannels.addAll(context.getStore().listLogs());
      storedValue.markDirty();
      storedValue.writeWithoutSync();
    }
  }

  void onLogOpened(ChannelId channel, ChannelLog log) {
    if (unscannedChannels.contains(channel)) {
      scans.put(channel, new Scan(channel, log));
    }
  }

  void onLogClosed(ChannelId channel) {
    scans.remove(channel);
  }

  /** Returns whether the log of {@code channel} has to stay open. */
  boolean isScanning(ChannelId channel) {
    return scans.containsKey(channel);
  }

  /** Called once a second, after the results of the scans have been written. */
  void runMaintenance() {
    for (Scan scan : new ArrayList<>(scans.values())) {
      if (scan.heads.isEmpty()) {
        scans.remove(scan.channel);
        unscannedChannels.remove(scan.channel);
        storedValue.markDirty();
      } else {
        context.tryStoreOperation(scan::startRead);
      }
    }
    storedValue.flush();
  }
}
