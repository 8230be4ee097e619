package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.message.Post;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds a channel's drafts by id and by tag, and the last one whose post the log lacks. */
final class DraftIndex {
  private final Map<Long, Long> indexesById = new HashMap<>();
  private final Set<Integer> tags = new HashSet<>();
  private final TreeMap<Long, Post> unloggedDrafts = new TreeMap<>();
  private long lastIndex;

  /** Adds the newest {@code draft}. */
  void addDraft(Post draft, boolean isLogged) {
    indexesById.put(draft.id(), ++lastIndex);
    tags.add(draft.getTag());
    if (!isLogged) {
      unloggedDrafts.put(lastIndex, draft);
    }
  }

  void removeDraft(Post draft) {
    markLogged(draft.id());
    indexesById.remove(draft.id());
    tags.remove(draft.getTag());
  }

  void markLogged(long postId) {
    unloggedDrafts.remove(indexesById.getOrDefault(postId, 0L));
  }

  boolean containsId(long postId) {
    return indexesById.containsKey(postId);
  }

  boolean containsTag(int tag) {
    return tags.contains(tag);
  }

  @Nullable Post findUnlogged(long postId) {
    return unloggedDrafts.get(indexesById.getOrDefault(postId, 0L));
  }

  @Nullable Post findLastUnlogged() {
    return unloggedDrafts.isEmpty() ? null : unloggedDrafts.get(unloggedDrafts.lastKey());
  }
}
