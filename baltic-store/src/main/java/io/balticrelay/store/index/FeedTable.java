package io.balticrelay.store.index;

import io.balticrelay.protocol.collection.BoundedCollections;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.store.row.RowCursor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A channel's feeds. Memory holds those that the checkpoint's runs lack or that have lost messages,
 * and a few recently used ones; during a start it may hold all. Not thread-safe.
 */
final class FeedTable {
  /** A feed's row is keyed by its author. */
  static final int KEY_LENGTH = 1;

  private static final int MAX_CACHED_COUNT = 256;

  private final Map<MemberId, Feed> cachedFeeds = new LinkedHashMap<>(16, 0.75f, true);
  private Map<MemberId, Feed> modifiedFeeds = new HashMap<>();

  /** The feeds of the checkpoint that is being written, or whose write has failed. */
  private Map<MemberId, Feed> frozenFeeds = new HashMap<>();

  private RunList runs;

  /** Whether memory holds every feed. */
  private boolean isComplete;

  FeedTable(RunList runs) {
    this.runs = runs;
  }

  @Nullable Feed findFeed(MemberId author) throws IOException {
    Feed feed = modifiedFeeds.get(author);
    feed = feed != null ? feed : frozenFeeds.get(author);
    feed = feed != null ? feed : cachedFeeds.get(author);
    long[] row = feed == null && !isComplete ? runs.findRow(author.value()) : null;
    if (row != null) {
      feed = Feed.fromRow(row);
      cachedFeeds.put(author, feed);
      BoundedCollections.evictEldest(cachedFeeds, MAX_CACHED_COUNT);
    }
    return feed;
  }

  void markModified(Feed feed) {
    if (modifiedFeeds.put(feed.getAuthor(), feed) == null) {
      cachedFeeds.remove(feed.getAuthor());
    }
  }

  /** Returns an upper bound on the number of feeds in the runs. */
  long countRows() throws IOException {
    long rowCount = 0;
    for (SortedRun run : runs.runs()) {
      rowCount += run.readRowCount();
    }
    return rowCount;
  }

  int countCachedFeeds() {
    return cachedFeeds.size() + modifiedFeeds.size();
  }

  /** Keeps all feeds of the runs until {@link #evictFeeds}. No feed may be in memory yet. */
  void loadFeeds() throws IOException {
    scanRuns(feed -> cachedFeeds.put(feed.getAuthor(), feed));
    isComplete = true;
  }

  void evictFeeds() {
    isComplete = false;
    BoundedCollections.evictEldest(cachedFeeds, MAX_CACHED_COUNT);
  }

  /** Passes each feed once to {@code visitor}. */
  void visitFeeds(Visitor visitor) throws IOException {
    if (isComplete) {
      for (Feed feed : new ArrayList<>(cachedFeeds.values())) {
        visitor.visitFeed(feed);
      }
    } else {
      scanRuns(visitor);
    }
    for (Feed feed : frozenFeeds.values()) {
      if (!modifiedFeeds.containsKey(feed.getAuthor())) {
        visitor.visitFeed(feed);
      }
    }
    for (Feed feed : modifiedFeeds.values()) {
      visitor.visitFeed(feed);
    }
  }

  /** Visits the feeds that are unchanged since the runs were written. */
  private void scanRuns(Visitor visitor) throws IOException {
    RowCursor rows = runs.mergeRows(0, List.of(), KEY_LENGTH);
    for (long[] row = rows.readRow(); row != null; row = rows.readRow()) {
      if (!isChanged(new MemberId(row[0]))) {
        visitor.visitFeed(Feed.fromRow(row));
      }
    }
  }

  private boolean isChanged(MemberId author) {
    return modifiedFeeds.containsKey(author) || frozenFeeds.containsKey(author);
  }

  /** Returns the sorted rows that the runs lack. */
  List<long[]> freezeRows() {
    frozenFeeds.putAll(modifiedFeeds);
    modifiedFeeds = new HashMap<>();
    return encodeFeeds(frozenFeeds);
  }

  /** Takes runs that have the rows of the last {@link #freezeRows}. */
  void installRuns(RunList newRuns) {
    runs = newRuns;
    evictFeeds();
    for (Feed feed : frozenFeeds.values()) {
      if (feed.hasLostMessages()) {
        markModified(feed);
      }
    }
    frozenFeeds = new HashMap<>();
  }

  private static List<long[]> encodeFeeds(Map<MemberId, Feed> feeds) {
    List<long[]> rows = new ArrayList<>(feeds.size());
    for (Feed feed : feeds.values()) {
      rows.add(feed.toRow());
    }
    rows.sort(RowCursor::compareRows);
    return rows;
  }

  interface Visitor {
    void visitFeed(Feed feed) throws IOException;
  }
}
