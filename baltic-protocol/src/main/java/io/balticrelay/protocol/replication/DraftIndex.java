package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.message.Post;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds a channel's drafts by id and by tag, and the last one whose post the log lacks. */
final class DraftIndex {
  private final Map<Long, Long> indexesById = new HashMap<>();
  private final Map<Integer, Long> indexesByTag = new HashMap<>();
  private final TreeMap<Long, Post> unloggedDrafts = new TreeMap<>();
  private long lastIndex;

  /** Adds the newest {@code draft}. */
  void addDraft(Post draft, boolean isLogged) {
    indexesById.put(draft.id(), ++lastIndex);
    indexesByTag.put(draft.getTag(), lastIndex);
    if (!isLogged) {
      unloggedDrafts.put(lastIndex, draft);
    }
  }

  void removeDraft(Post draft) {
    markLogged(draft.id());
    indexesById.remove(draft.id());
    indexesByTag.remove(draft.getTag());
  }

  void markLogged(long postId) {
    unloggedDrafts.remove(indexesById.getOrDefault(postId, 0L));
  }

  boolean containsId(long postId) {
    return indexesById.containsKey(postId);
  }

  boolean containsTag(int tag) {
    return indexesByTag.containsKey(tag);
  }

  /** Returns a positive value that ascends in the order of the drafts, or 0 for no draft. */
  long findIndex(int tag) {
    return indexesByTag.getOrDefault(tag, 0L);
  }

  Collection<Post> getUnloggedDrafts() {
    return unloggedDrafts.values();
  }

  @Nullable Post findFirstUnlogged() {
    return unloggedDrafts.isEmpty() ? null : unloggedDrafts.get(unloggedDrafts.firstKey());
  }

  @Nullable Post findUnlogged(long postId) {
    return unloggedDrafts.get(indexesById.getOrDefault(postId, 0L));
  }

  @Nullable Post findLastUnlogged() {
    return unloggedDrafts.isEmpty() ? null : unloggedDrafts.get(unloggedDrafts.lastKey());
  }
}
