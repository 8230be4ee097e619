package io.balticrelay.node;

import java.util.List;

/**
 * Consecutive entries of the list of unsaved own posts.
 *
 * @param hasMore whether the list continues after the last of {@code posts}
 */
public record StoredPostPage(List<StoredPost> posts, boolean hasMore) {}
