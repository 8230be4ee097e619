package io.balticrelay.node;

import io.balticrelay.node.BalticException.Reason;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.messaging.Messaging;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.store.DiskStore;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Passes posts to the protocol, and completes their futures. */
final class PostTracker {
  /** The limit on the memory of the posts that are not yet stored. */
  private static final int MAX_UNSTORED_BYTES = 16 << 20;

  private static final int POST_OVERHEAD_BYTES = 512;

  private final MemberId self;
  private final Messaging messaging;
  private final DiskStore store;
  private final ProtocolCalls calls;
  private final FollowedChannels followedChannels;
  private final Semaphore unstoredBytes = new Semaphore(MAX_UNSTORED_BYTES);

  /** The promises of saved, by channel and post id. Confined to the protocol thread. */
  private final Map<ChannelId, Map<Long, List<ProtocolCalls.Promise<List<MemberId>>>>> waiters =
      new HashMap<>();

  PostTracker(
      MemberId self,
      Messaging messaging,
      DiskStore store,
      ProtocolCalls calls,
      FollowedChannels followedChannels) {
    this.self = self;
    this.messaging = messaging;
    this.store = store;
    this.calls = calls;
    this.followedChannels = followedChannels;
  }

  /** Stores copies of {@code payloads} in order, and stops at the first that is refused. */
  BatchReceipt submitPosts(String name, List<byte[]> payloads, List<Long> postIds) {
    String channelName = followedChannels.resolveName(name);
    ChannelId channel = ChannelId.fromName(channelName);
    int byteCount = countBatchBytes(payloads);
    List<MessageId> ids = new ArrayList<>();
    postIds.forEach(postId -> ids.add(new MessageId(self, postId)));
    MessageId lastId = ids.get(ids.size() - 1);
    if (!unstoredBytes.tryAcquire(byteCount)) {
      BalticException refusal =
          new BalticException(
              Reason.OVERLOADED, MAX_UNSTORED_BYTES + " bytes of posts are waiting for the disk");
      return new BatchReceipt(
          ids,
          new PostReceipt(
              lastId,
              CompletableFuture.failedFuture(refusal),
              CompletableFuture.failedFuture(refusal)));
    }
    List<Post> posts = new ArrayList<>();
    for (byte[] payload : payloads) {
      posts.add(new Post(postIds.get(posts.size()), ByteBuffer.wrap(payload.clone())));
    }
    CompletableFuture<Void> stored =
        calls
            .<Void>submitCall(promise -> storePosts(channelName, channel, posts, promise))
            .whenComplete((result, failure) -> unstoredBytes.release(byteCount));
    // The application gets a copy, so that its timeout or cancellation affects nothing else.
    return new BatchReceipt(
        ids, new PostReceipt(lastId, stored.copy(), awaitSavedAfter(stored, channel, lastId)));
  }

  private static int countBatchBytes(List<byte[]> payloads) {
    long byteCount = 0;
    for (byte[] payload : payloads) {
      if (payload.length > Post.MAX_PAYLOAD_BYTES) {
        throw new IllegalArgumentException(
            "payload must have at most "
                + Post.MAX_PAYLOAD_BYTES
                + " bytes, got "
                + payload.length);
      }
      byteCount += payload.length + POST_OVERHEAD_BYTES;
    }
    if (payloads.isEmpty() || byteCount > MAX_UNSTORED_BYTES) {
      throw new IllegalArgumentException(
          "a batch must have at least 1 payload and at most "
              + MAX_UNSTORED_BYTES
              + " bytes, counting "
              + POST_OVERHEAD_BYTES
              + " more for each payload, got "
              + byteCount);
    }
    return (int) byteCount;
  }

  /** Unlike {@code thenCompose}, passes a cancellation on, which releases the waiter. */
  @SuppressWarnings("FutureReturnValueIgnored") // The callbacks complete saved.
  private CompletableFuture<List<MemberId>> awaitSavedAfter(
      CompletableFuture<Void> stored, ChannelId channel, MessageId id) {
    CompletableFuture<List<MemberId>> saved = new CompletableFuture<>();
    stored
        .thenCompose(
            done -> {
              if (saved.isDone()) {
                return saved;
              }
              CompletableFuture<List<MemberId>> waiter = awaitSaved(channel, id);
              saved.whenComplete((holders, failure) -> waiter.cancel(false));
              return waiter;
            })
        .whenComplete(
            (holders, failure) -> {
              if (failure == null) {
                saved.complete(holders);
              } else {
                saved.completeExceptionally(failure);
              }
            });
    return saved;
  }

  private void storePosts(
      String channelName,
      ChannelId channel,
      List<Post> posts,
      ProtocolCalls.Promise<Void> promise) {
    followedChannels.checkFollowed(channelName);
    // The followed set changes on another thread, possibly just before the protocol is told.
    messaging.followChannel(channel);
    for (int index = 0; index < posts.size(); index++) {
      Post post = posts.get(index);
      boolean isLast = index == posts.size() - 1;
      checkKeyConflict(channel, post);
      messaging.postMessage(
          channel,
          post,
          failure -> {
            if (failure != null) {
              promise.setFailure(failure);
            } else if (isLast) {
              promise.setResult(null);
            }
          });
      // The outbox has refused the post, and its callback follows. A later post would overtake it.
      if (messaging.getHolders(channel, post.id()) == null) {
        return;
      }
    }
  }

  private void checkKeyConflict(ChannelId channel, Post post) {
    Post earlier = findPost(channel, post.id());
    if (earlier != null && !earlier.payload().equals(post.payload())) {
      throw new BalticException(
          Reason.KEY_CONFLICT,
          "message "
              + new MessageId(self, post.id())
              + " has the same idempotency key and a different payload");
    }
  }

  /** Returns an own post, or null if the store does not have it. */
  private @Nullable Post findPost(ChannelId channel, long postId) {
    ChannelLog log = store.openLog(channel);
    FeedPosition position = log.findOwnPost(postId);
    if (position == null) {
      return store.findPendingPost(channel, postId);
    }
    MessageRange range = log.readRange(position, position.sequence(), position.sequence(), 0);
    return range == null ? null : range.posts().get(0);
  }

  /** Syncs first, because the post may be in the outbox and not yet be durable. */
  CompletableFuture<PostStatus> getPostStatus(ChannelId channel, MessageId id) {
    return calls.submitCall(
        promise -> {
          PostStatus status = new PostStatus(id, getHolders(channel, id));
          if (status.isSaved()) {
            promise.setResult(status);
            return;
          }
          store.syncWrites(
              failure -> {
                if (failure == null) {
                  promise.setResult(status);
                } else {
                  promise.setFailure(failure);
                }
              });
        });
  }

  CompletableFuture<List<MemberId>> awaitSaved(ChannelId channel, MessageId id) {
    return calls.submitCall(
        promise -> {
          List<MemberId> holders = getHolders(channel, id);
          if (holders.isEmpty()) {
            List<ProtocolCalls.Promise<List<MemberId>>> promises =
                waiters
                    .computeIfAbsent(channel, key -> new HashMap<>())
                    .computeIfAbsent(id.postId(), key -> new ArrayList<>(1));
            promises.add(promise);
            promise.onAbandoned(() -> promises.remove(promise));
          } else {
            promise.setResult(holders);
          }
        });
  }

  /** Runs on the protocol thread. */
  void onSaved(ChannelId channel, long postId, List<MemberId> holders) {
    Map<Long, List<ProtocolCalls.Promise<List<MemberId>>>> channelWaiters = waiters.get(channel);
    List<ProtocolCalls.Promise<List<MemberId>>> promises =
        channelWaiters == null ? null : channelWaiters.remove(postId);
    if (promises != null) {
      promises.forEach(promise -> promise.setResult(List.copyOf(holders)));
    }
  }

  private List<MemberId> getHolders(ChannelId channel, MessageId id) {
    List<MemberId> holders =
        id.author().equals(self) ? messaging.getHolders(channel, id.postId()) : null;
    if (holders == null) {
      throw new BalticException(
          Reason.UNKNOWN_MESSAGE, "this device has no record of posting message " + id);
    }
    return List.copyOf(holders);
  }
}
