package io.balticrelay.testbed.histories;

import io.balticrelay.node.BalticException;
import java.util.concurrent.CompletableFuture;

/** An author knows each own post that its log has delivered, also after pruning or eviction. */
final class OwnPostCheck {
  private OwnPostCheck() {}

  static void checkDevices(World world) {
    // These faults can lose a message together with its tombstone.
    if (world.features.contains(Feature.SEGMENT_DAMAGE)
        || world.features.contains(Feature.CONCURRENT_BACKUPS)) {
      return;
    }
    for (ModelPost post : world.posts) {
      if (post.id != null
          && post.author.isRunning()
          && post.author.store.offsets.containsKey(post.index)) {
        checkPost(world, post);
      }
    }
  }

  private static void checkPost(World world, ModelPost post) {
    CompletableFuture<Void> end = new CompletableFuture<>();
    world.addCallback(
        post.author.getNode().getPostStatus(post.channel.name, post.id),
        (status, failure) -> {
          end.complete(null);
          if (failure instanceof BalticException refusal
              && refusal.getReason() == BalticException.Reason.UNKNOWN_MESSAGE) {
            world.reportViolation("forgotten_post", "the author of %s does not know it", post);
          }
        });
    world.awaitResult(end);
  }
}
