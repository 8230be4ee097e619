package io.balticrelay.store.index;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.store.row.Rows.PostRow;
import java.io.IOException;
import java.util.List;

/**
 * Finds the copies of a post in its feed. A keyed post of release 0.1.0 has the key's hash as its
 * id, and its retry has {@link Post#getRetryId}.
 */
public final class PostCopies {
  private PostCopies() {}

  /** Returns the id that a copy from another release has, or else the id of {@code post}. */
  static long getAlternateId(Post post) {
    long keyHash = post.isEncrypted() ? 0 : HeaderExtension.getKeyHash(post.header());
    return keyHash == 0 ? post.getRetryId() : keyHash;
  }

  /** Returns the rows of {@code author} that have either id of {@code post}. */
  public static List<PostRow> findCandidates(IndexView view, long author, Post post)
      throws IOException {
    List<PostRow> rows = view.findPosts(author, post.id(), post.id());
    long alternateId = getAlternateId(post);
    if (alternateId != post.id()) {
      rows.addAll(view.findPosts(author, alternateId, alternateId));
    }
    return rows;
  }

  /** Returns whether the log has pruned {@code post} under either id. */
  public static boolean hasTombstone(Tombstones tombstones, MemberId author, Post post)
      throws IOException {
    long alternateId = getAlternateId(post);
    return tombstones.containsPost(author, post)
        || (alternateId != post.id()
            && tombstones.containsPost(author, new Post(alternateId, post.payload())));
  }

  /** Returns false only if a cache has dropped no tombstone of {@code post} under either id. */
  static boolean mayHaveDroppedTombstone(Tombstones tombstones, MemberId author, Post post)
      throws IOException {
    long alternateId = getAlternateId(post);
    return tombstones.mayHaveDroppedPost(author, post)
        || (alternateId != post.id()
            && tombstones.mayHaveDroppedPost(author, new Post(alternateId, post.payload())));
  }
}
