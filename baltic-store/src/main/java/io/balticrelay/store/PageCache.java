package io.balticrelay.store;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The most recently used pages of a store's sorted runs, decoded. Thread-safe. */
final class PageCache {
  private static final int MAX_PAGE_COUNT = 512;

  private final Map<Long, RunPage> pages = new LinkedHashMap<>(16, 0.75f, true);
  private long nextAddress;

  /** Returns the first address of a range that no other file has. */
  synchronized long allocateAddresses(long fileBytes) {
    nextAddress += fileBytes;
    return nextAddress - fileBytes;
  }

  synchronized @Nullable RunPage findPage(long address) {
    return pages.get(address);
  }

  synchronized void addPage(long address, RunPage page) {
    pages.put(address, page);
    if (pages.size() > MAX_PAGE_COUNT) {
      pages.remove(pages.keySet().iterator().next());
    }
  }
}
