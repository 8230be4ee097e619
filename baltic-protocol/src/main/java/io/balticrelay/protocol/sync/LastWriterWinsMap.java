package io.balticrelay.protocol.sync;

import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A replicated map in memory, as an example of a {@link Digest}. For each key the write with the
 * highest hybrid logical clock wins, and a hash of the write breaks a tie. Thread-safe.
 *
 * <p>A write always beats the value that it replaces in this map. Writes that have not seen each
 * other, such as those before and after a restart, are ordered by their devices' wall clocks.
 *
 * <p>{@link #put} adds no key to a map of {@link #MAX_ENTRY_COUNT}, but concurrent writers may
 * exceed that together. Merges keep up to twice as many; beyond that, every map keeps the keys that
 * sort first.
 *
 * <p>The summary has a hash for each of a fixed number of key buckets. A request lists the
 * requester's versions in the buckets that differ, and the delta holds the entries that beat them.
 */
public final class LastWriterWinsMap implements Digest {
  public static final int MAX_ENTRY_COUNT = 8_192;
  public static final int MAX_KEY_BYTES = 256;
  public static final int MAX_VALUE_BYTES = 65_536;
  private static final int BUCKET_COUNT = Long.SIZE;

  private static final int MAX_MERGED_COUNT = 2 * MAX_ENTRY_COUNT;

  /** The year 3111. It leaves room for successors below the limit of a varint, 2^56. */
  private static final long MAX_WALL_CLOCK_MICROS = 1L << 55;

  /** A key's hash, a clock and a fingerprint each take up to 8 bytes, and so do mask and count. */
  private static final int MAX_LISTED_COUNT = (MAX_BYTES - 2 * Long.BYTES) / (3 * Long.BYTES);

  private final NavigableMap<String, Entry> entries = new TreeMap<>();
  private final LongSupplier wallClock;

  /** The bucket with which the next request starts, so that those that do not fit take turns. */
  private int firstBucketIndex;

  /** Creates an empty map that reads the system's wall clock. */
  public LastWriterWinsMap() {
    this(SystemClock::getTimeMicros);
  }

  /** Creates an empty map that reads epoch microseconds from {@code wallClock}. */
  public LastWriterWinsMap(LongSupplier wallClock) {
    this.wallClock = wallClock;
  }

  /** Strictly increasing within a process, so that writes in one millisecond keep their order. */
  private static final class SystemClock {
    private static long lastTimeMicros;

    static synchronized long getTimeMicros() {
      lastTimeMicros = Math.max(lastTimeMicros + 1, System.currentTimeMillis() * 1_000);
      return lastTimeMicros;
    }
  }

  private static final class Entry {
    final String key;
    final long clock;
    final byte[] value;
    final long keyHash;
    final long fingerprint;

    Entry(String key, long clock, byte[] value) {
      this.key = key;
      this.clock = clock;
      this.value = value;
      this.keyHash = Identifiers.hashToLong(key.getBytes(StandardCharsets.UTF_8));
      this.fingerprint = Identifiers.hashToLong(WireWriter.encodeValue(this::writeTo));
    }

    static Entry readFrom(WireReader reader) {
      byte[] key = reader.readBytes(reader.readCount(MAX_KEY_BYTES));
      long clock = reader.readVarint();
      byte[] value = reader.readBytes(reader.readCount(MAX_VALUE_BYTES));
      return new Entry(new String(key, StandardCharsets.UTF_8), clock, value);
    }

    void writeTo(WireWriter writer) {
      writer.writeBuffer(StandardCharsets.UTF_8.encode(key));
      writer.writeVarint(clock);
      writer.writeBuffer(ByteBuffer.wrap(value));
    }

    int getBucketIndex() {
      return (int) (keyHash & (BUCKET_COUNT - 1));
    }

    boolean isInBuckets(long bucketMask) {
      return (bucketMask >>> getBucketIndex() & 1) != 0;
    }

    /** Orders the writes of one key; the fingerprint breaks a tie of the clocks. */
    boolean isNewerThan(long otherClock, long otherFingerprint) {
      return clock > otherClock || (clock == otherClock && fingerprint > otherFingerprint);
    }
  }

  /**
   * Sets {@code key}. The caller then announces the change on the channel.
   *
   * @throws IllegalArgumentException if a limit of this class is exceeded
   */
  public synchronized void put(String key, byte[] value) {
    int keyBytes = key.getBytes(StandardCharsets.UTF_8).length;
    if (keyBytes > MAX_KEY_BYTES || value.length > MAX_VALUE_BYTES) {
      throw new IllegalArgumentException(
          "key and value must have at most "
              + MAX_KEY_BYTES
              + " and "
              + MAX_VALUE_BYTES
              + " bytes, got "
              + keyBytes
              + " and "
              + value.length);
    }
    Entry current = entries.get(key);
    if (current == null && entries.size() >= MAX_ENTRY_COUNT) {
      throw new IllegalArgumentException("the map already has " + MAX_ENTRY_COUNT + " keys");
    }
    long nowMicros = wallClock.getAsLong();
    if (nowMicros > MAX_WALL_CLOCK_MICROS) {
      throw new IllegalArgumentException(
          "wallClock must give epoch microseconds of at most "
              + MAX_WALL_CLOCK_MICROS
              + ", got "
              + nowMicros);
    }
    long clock = Math.max(nowMicros, current == null ? 0 : current.clock + 1);
    entries.put(key, new Entry(key, clock, value.clone()));
  }

  public synchronized byte @Nullable [] get(String key) {
    Entry entry = entries.get(key);
    return entry == null ? null : entry.value.clone();
  }

  @Override
  public synchronized byte[] summarize() {
    ByteBuffer summary = ByteBuffer.allocate(BUCKET_COUNT * Long.BYTES);
    for (Entry entry : entries.values()) {
      int offset = entry.getBucketIndex() * Long.BYTES;
      summary.putLong(offset, summary.getLong(offset) + entry.fingerprint);
    }
    return summary.array();
  }

  @Override
  public synchronized byte @Nullable [] compare(byte[] remoteSummary) {
    ByteBuffer local = ByteBuffer.wrap(summarize());
    WireReader remote = new WireReader(ByteBuffer.wrap(remoteSummary));
    long differing = 0;
    for (int index = 0; index < BUCKET_COUNT; index++) {
      differing |= local.getLong() == remote.readLong() ? 0 : 1L << index;
    }
    return differing == 0 ? null : encodeRequest(selectBuckets(differing));
  }

  /** Returns as many of the buckets in {@code bucketMask} as one request can list. */
  private long selectBuckets(long bucketMask) {
    int[] entryCounts = new int[BUCKET_COUNT];
    entries.values().forEach(entry -> entryCounts[entry.getBucketIndex()]++);
    long selectedMask = 0;
    int listedCount = 0;
    for (int step = 0; step < BUCKET_COUNT; step++) {
      int index = (firstBucketIndex + step) % BUCKET_COUNT;
      if ((bucketMask >>> index & 1) != 0 && entryCounts[index] <= MAX_LISTED_COUNT) {
        listedCount += entryCounts[index];
        if (listedCount > MAX_LISTED_COUNT) {
          firstBucketIndex = index;
          break;
        }
        selectedMask |= 1L << index;
      }
    }
    return selectedMask;
  }

  private byte[] encodeRequest(long bucketMask) {
    List<Entry> listed =
        entries.values().stream()
            .filter(e -> e.isInBuckets(bucketMask))
            .collect(Collectors.toList());
    return WireWriter.encodeValue(
        writer -> {
          writer.writeLong(bucketMask);
          writer.writeVarint(listed.size());
          for (Entry entry : listed) {
            writer.writeLong(entry.keyHash);
            writer.writeVarint(entry.clock);
            writer.writeLong(entry.fingerprint);
          }
        });
  }

  @Override
  public synchronized byte[] fetch(byte[] request) {
    WireReader reader = new WireReader(ByteBuffer.wrap(request));
    long bucketMask = reader.readLong();
    Map<Long, long[]> versions = new HashMap<>();
    for (int count = reader.readCount(MAX_LISTED_COUNT); count > 0; count--) {
      versions.put(reader.readLong(), new long[] {reader.readVarint(), reader.readLong()});
    }
    List<Entry> missing = new ArrayList<>();
    for (Entry entry : entries.values()) {
      long[] version = versions.get(entry.keyHash);
      if (entry.isInBuckets(bucketMask)
          && (version == null || entry.isNewerThan(version[0], version[1]))) {
        missing.add(entry);
      }
    }
    // The requester's stalest keys go first, so that busy keys starve no other.
    long[] absentVersion = {-1};
    missing.sort(
        Comparator.comparingLong(entry -> versions.getOrDefault(entry.keyHash, absentVersion)[0]));
    List<Entry> delta = new ArrayList<>();
    int byteCount = Integer.BYTES;
    for (Entry entry : missing) {
      byteCount += WireWriter.countBytes(entry::writeTo);
      if (byteCount > MAX_BYTES) {
        break;
      }
      delta.add(entry);
    }
    return WireWriter.encodeValue(writer -> writer.writeList(delta, Entry::writeTo));
  }

  @Override
  public synchronized boolean merge(byte[] delta) {
    // The limit rises with time, so the successor of any accepted clock is soon accepted too.
    long maxClock =
        MAX_WALL_CLOCK_MICROS + Math.min(wallClock.getAsLong(), MAX_WALL_CLOCK_MICROS / 2);
    boolean isChanged = false;
    for (Entry entry :
        WireReader.decodeValue(
            ByteBuffer.wrap(delta), reader -> reader.readList(MAX_MERGED_COUNT, Entry::readFrom))) {
      isChanged |= entry.clock <= maxClock && applyEntry(entry);
    }
    return isChanged;
  }

  private boolean applyEntry(Entry entry) {
    Entry current = entries.get(entry.key);
    if (current != null && !entry.isNewerThan(current.clock, current.fingerprint)) {
      return false;
    }
    entries.put(entry.key, entry);
    if (entries.size() > MAX_MERGED_COUNT) {
      entries.remove(entries.lastKey());
    }
    return entries.containsKey(entry.key);
  }
}
