package io.balticrelay.store.index;

import io.balticrelay.protocol.collection.BoundedCollections;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.store.row.RowCursor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A channel's feeds. Memory holds those that the checkpoint's runs lack or that have lost messages,
 * and a few recently used ones. Not thread-safe.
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

  FeedTable(RunList runs) {
    this.runs = runs;
  }

  @Nullable Feed findFeed(MemberId author) throws IOException {
    Feed feed = modifiedFeeds.get(author);
    feed = feed != null ? feed : frozenFeeds.get(author);
    feed = feed != null ? feed : cachedFeeds.get(author);
    long[] row = feed == null ? runs.findRow(author.value()) : null;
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

  /** Returns the rows of the feeds that are unchanged since the runs were written. */
  RowCursor scanUnchangedRows() throws IOException {
    RowCursor rows = runs.mergeRows(0, List.of(), KEY_LENGTH);
    return () -> {
      long[] row = rows.readRow();
      while (row != null && isChanged(new MemberId(row[0]))) {
        row = rows.readRow();
      }
      return row;
    };
  }

  Collection<Feed> listChangedFeeds() {
    Map<MemberId, Feed> feeds = new HashMap<>(frozenFeeds);
    feeds.putAll(modifiedFeeds);
    return feeds.values();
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
}
