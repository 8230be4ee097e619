package io.balticrelay.store.row;

import io.balticrelay.protocol.collection.BoundedCollections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The most recently used pages of a store's sorted runs, decoded. Thread-safe. */
public final class PageCache {
  private static final int MAX_LEAF_COUNT = 256;
  private static final int MAX_INNER_COUNT = 512;

  /** About 3 MiB. */
  private static final int MAX_LOADED_FEED_COUNT = 8192;

  // Separate, so that random lookups do not displace the inner pages that they all share.
  private final Map<Long, RunPage> leaves = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<Long, RunPage> innerPages = new LinkedHashMap<>(16, 0.75f, true);
  private long nextAddress;
  private long loadedFeedCount;

  /** Returns whether a log may load {@code feedCount} feeds. The first logs of a process may. */
  public synchronized boolean tryReserveFeeds(long feedCount) {
    boolean isReserved = loadedFeedCount + feedCount <= MAX_LOADED_FEED_COUNT;
    loadedFeedCount += isReserved ? feedCount : 0;
    return isReserved;
  }

  /** Returns the first address of a range that no other file has. */
  public synchronized long allocateAddresses(long fileBytes) {
    nextAddress += fileBytes;
    return nextAddress - fileBytes;
  }

  public synchronized @Nullable RunPage findPage(long address) {
    RunPage page = innerPages.get(address);
    return page != null ? page : leaves.get(address);
  }

  public synchronized void addPage(long address, RunPage page) {
    boolean isLeaf = page.height() == 0;
    Map<Long, RunPage> pages = isLeaf ? leaves : innerPages;
    pages.put(address, page);
    BoundedCollections.evictEldest(pages, isLeaf ? MAX_LEAF_COUNT : MAX_INNER_COUNT);
  }
}
