package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.message.Post;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Completes a channel's drafts in the outbox. A change is durable before the draft can be signed,
 * so a post that is signed again after a power loss has the same ciphertext and the same clock.
 */
final class DraftRewriter {
  private final Channel channel;
  private final NodeContext context;
  private final Timer retryTimer;
  private boolean isSyncing;

  /** Takes the {@code retryTimer} that tries to sequence the drafts again. */
  DraftRewriter(Channel channel, Timer retryTimer) {
    this.channel = channel;
    this.context = channel.getContext();
    this.retryTimer = retryTimer;
  }

  boolean isSyncing() {
    return isSyncing;
  }

  /**
   * Replaces at most the first {@code maxCount} of {@code drafts} after a sync, unless one is
   * running.
   *
   * @param rewrite returns a draft's replacement, or null to end before that draft
   */
  void rewriteDrafts(Deque<Post> drafts, int maxCount, Function<Post, @Nullable Post> rewrite) {
    if (isSyncing) {
      return;
    }
    Map<Long, Post> replacements = new HashMap<>();
    context.tryStoreOperation(
        () -> {
          for (Post draft : drafts) {
            Post replacement = replacements.size() < maxCount ? rewrite.apply(draft) : null;
            if (replacement == null) {
              return;
            }
            context.getStore().getOutbox().replacePost(channel.getId(), replacement);
            replacements.put(draft.id(), replacement);
          }
        });
    if (replacements.isEmpty()) {
      return;
    }
    isSyncing = true;
    context
        .getStore()
        .syncWrites(
            channel.getId(),
            failure -> {
              isSyncing = false;
              if (failure == null) {
                replaceDrafts(drafts, replacements);
                retryTimer.scheduleWithin(0);
              }
            });
  }

  private static void replaceDrafts(Deque<Post> drafts, Map<Long, Post> replacements) {
    Deque<Post> reversedPrefix = new ArrayDeque<>();
    while (!replacements.isEmpty() && !drafts.isEmpty()) {
      Post draft = drafts.removeFirst();
      Post replacement = replacements.remove(draft.id());
      reversedPrefix.addFirst(replacement == null ? draft : replacement);
    }
    reversedPrefix.forEach(drafts::addFirst);
  }
}
