package io.balticrelay.node;

import io.balticrelay.node.BalticException.Reason;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.messaging.Messaging;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.MessageStore;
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
  private final MessageStore store;
  private final ProtocolCalls calls;
  private final FollowedChannels followedChannels;
  private final Semaphore unstoredBytes = new Semaphore(MAX_UNSTORED_BYTES);

  /** The promises of saved, by channel and post id. Confined to the protocol thread. */
  private final Map<ChannelId, Map<Long, List<ProtocolCalls.Promise<List<MemberId>>>>> waiters =
      new HashMap<>();

  PostTracker(
      MemberId self,
      Messaging messaging,
      MessageStore store,
      ProtocolCalls calls,
      FollowedChannels followedChannels) {
    this.self = self;
    this.messaging = messaging;
    this.store = store;
    this.calls = calls;
    this.followedChannels = followedChannels;
  }

  PostReceipt submitPost(String channelName, byte[] payload, long postId) {
    ChannelId channel = ChannelNames.toChannelId(channelName);
    if (payload.length > Post.MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "payload must have at most " + Post.MAX_PAYLOAD_BYTES + " bytes, got " + payload.length);
    }
    MessageId id = new MessageId(self, postId);
    int byteCount = payload.length + POST_OVERHEAD_BYTES;
    if (!unstoredBytes.tryAcquire(byteCount)) {
      BalticException refusal =
          new BalticException(
              Reason.OVERLOADED, MAX_UNSTORED_BYTES + " bytes of posts are waiting for the disk");
      return new PostReceipt(
          id, CompletableFuture.failedFuture(refusal), CompletableFuture.failedFuture(refusal));
    }
    Post post = new Post(postId, ByteBuffer.wrap(payload.clone()));
    CompletableFuture<Void> stored =
        calls
            .<Void>submit(promise -> storePost(channelName, channel, post, promise))
            .whenComplete((result, failure) -> unstoredBytes.release(byteCount));
    // The application gets a copy, so that its timeout or cancellation affects nothing else.
    return new PostReceipt(id, stored.copy(), awaitSavedAfter(stored, channel, id));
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

  private void storePost(
      String channelName, ChannelId channel, Post post, ProtocolCalls.Promise<Void> promise) {
    followedChannels.checkFollowed(channelName);
    ByteBuffer earlierPayload = findPayload(channel, post.id());
    if (earlierPayload != null && !earlierPayload.equals(post.payload())) {
      throw new BalticException(
          Reason.KEY_CONFLICT,
          "message "
              + new MessageId(self, post.id())
              + " has the same idempotency key and a different payload");
    }
    // The followed set changes on another thread, possibly just before the protocol is told.
    messaging.follow(channel);
    messaging.post(
        channel,
        post,
        failure -> {
          if (failure == null) {
            promise.complete(null);
          } else {
            promise.fail(failure);
          }
        });
  }

  /** Returns the payload of an own post, or null if the store does not have it. */
  private @Nullable ByteBuffer findPayload(ChannelId channel, long postId) {
    ChannelLog log = store.openLog(channel);
    FeedPosition position = log.findOwnPost(postId);
    List<Post> candidates = List.of();
    if (position != null) {
      MessageRange range = log.read(position, position.sequence(), position.sequence(), 0);
      candidates = range == null ? candidates : range.posts();
    } else if (store.getOutbox().isPending(channel, postId)) {
      candidates = store.getOutbox().getPendingPosts(channel);
    }
    for (Post candidate : candidates) {
      if (candidate.id() == postId) {
        return candidate.payload();
      }
    }
    return null;
  }

  /** Syncs first, because the post may be in the outbox and not yet be durable. */
  CompletableFuture<PostStatus> getPostStatus(ChannelId channel, MessageId id) {
    return calls.submit(
        promise -> {
          PostStatus status = new PostStatus(id, getHolders(channel, id));
          if (status.isSaved()) {
            promise.complete(status);
            return;
          }
          store.sync(
              failure -> {
                if (failure == null) {
                  promise.complete(status);
                } else {
                  promise.fail(failure);
                }
              });
        });
  }

  CompletableFuture<List<MemberId>> awaitSaved(ChannelId channel, MessageId id) {
    return calls.submit(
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
            promise.complete(holders);
          }
        });
  }

  /** Runs on the protocol thread. */
  void onSaved(ChannelId channel, long postId, List<MemberId> holders) {
    Map<Long, List<ProtocolCalls.Promise<List<MemberId>>>> channelWaiters = waiters.get(channel);
    List<ProtocolCalls.Promise<List<MemberId>>> promises =
        channelWaiters == null ? null : channelWaiters.remove(postId);
    if (promises != null) {
      promises.forEach(promise -> promise.complete(List.copyOf(holders)));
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
