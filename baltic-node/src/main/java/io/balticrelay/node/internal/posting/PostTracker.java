package io.balticrelay.node.internal.posting;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.BalticException.Reason;
import io.balticrelay.node.BatchReceipt;
import io.balticrelay.node.MessageId;
import io.balticrelay.node.PostReceipt;
import io.balticrelay.node.PostStatus;
import io.balticrelay.node.StoredPost;
import io.balticrelay.node.internal.execution.ApplicationFuture;
import io.balticrelay.node.internal.execution.EventLoopScheduler;
import io.balticrelay.node.internal.execution.ProtocolCalls;
import io.balticrelay.node.internal.privacy.PrivateChannels;
import io.balticrelay.node.internal.roster.ChannelCrypto;
import io.balticrelay.node.internal.roster.PrivateChannelNames;
import io.balticrelay.node.internal.state.FollowedChannels;
import io.balticrelay.node.internal.state.NodeServices;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.membership.Membership;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.messaging.Messaging;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.MessageStore.SyncCallback;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.ChannelReader;
import io.balticrelay.store.DiskStore;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes posts to the protocol, and completes their futures. */
public final class PostTracker {
  private static final int HOLDER_POLL_MILLIS = 250;

  /** The limit on the memory of the posts that are not yet stored. */
  private static final int MAX_UNSTORED_BYTES = 16 << 20;

  private static final int POST_OVERHEAD_BYTES = 512;

  /** A full outbox counts as a full disk once no post has been saved for this long. */
  private static final int SAVE_STALL_MILLIS = 10_000;

  private final NodeServices services;
  private final PrivateChannels privateChannels;
  private final Consumer<String> channelAttacher;
  private final MemberId self;
  private final Membership membership;
  private final EventLoopScheduler scheduler;
  private final Messaging messaging;
  private final DiskStore store;
  private final ProtocolCalls calls;
  private final FollowedChannels followedChannels;
  private final PostQueue queue;
  private final PostAdmission admission;
  private final Semaphore unstoredBytes = new Semaphore(MAX_UNSTORED_BYTES);

  /** The promises of saved, by channel and post id. Confined to the protocol thread. */
  private final Map<ChannelId, Map<Long, List<ProtocolCalls.Promise<List<MemberId>>>>> waiters =
      new HashMap<>();

  // Confined to the protocol thread.
  private final Map<ChannelId, Long> savedCounts = new HashMap<>();
  private long lastProgressMillis;

  public PostTracker(
      NodeServices services, PrivateChannels privateChannels, Consumer<String> channelAttacher) {
    this.services = services;
    this.privateChannels = privateChannels;
    this.channelAttacher = channelAttacher;
    this.self = services.identity().getMemberId();
    this.messaging = services.getProtocol().getMessaging();
    this.membership = services.getProtocol().getMembership();
    this.scheduler = services.scheduler();
    this.store = services.store();
    this.calls = services.calls();
    this.followedChannels = services.followedChannels();
    this.queue = new PostQueue(store, messaging);
    this.admission = new PostAdmission(scheduler, this::countUnsavedPosts);
  }

  /** Stores {@code requests} in order, and stops at the first that is refused. */
  public BatchReceipt submitPosts(String name, List<PostRequest> requests) {
    String channelName = followedChannels.resolveName(name);
    Submission submission = new Submission(channelName, blindKeys(channelName, requests));
    int byteCount = countBatchBytes(requests);
    CompletableFuture<Void> stored;
    if (!unstoredBytes.tryAcquire(byteCount)) {
      stored = refusePosts(MAX_UNSTORED_BYTES + " bytes of posts are waiting for the disk");
    } else if (!admission.tryAcquire(requests.size())) {
      unstoredBytes.release(byteCount);
      stored =
          refusePosts("posts arrive faster than this device's CPU can save them; retry in 1 s");
    } else {
      Runnable releaseWrites = services.pendingWrites().addWrites(requests.size());
      stored =
          calls
              .<Void>submitCall(
                  task -> queue.addTask(services.createLogGate(channelName), task),
                  promise -> {
                    releaseWrites.run();
                    submission.storePosts(promise);
                  })
              .whenComplete(
                  (result, failure) -> {
                    releaseWrites.run();
                    unstoredBytes.release(byteCount);
                    admission.release(submission.size());
                  });
    }
    stored =
        stored.whenComplete(
            (result, failure) -> {
              submission.lookupEnd.complete(null);
              if (failure != null) {
                submission.saved.completeExceptionally(failure);
              }
            });
    ApplicationFuture<Void> publishedStored = services.futures().publishResult(stored);
    return new BatchReceipt(
        submission,
        new PostReceipt(
            publishedStored,
            services.futures().publishWaitAfter(stored, publishedStored, submission.saved),
            () -> submission.get(requests.size() - 1)));
  }

  private static CompletableFuture<Void> refusePosts(String reason) {
    return ProtocolCalls.createFailedFuture(new BalticException(Reason.OVERLOADED, reason));
  }

  private long countUnsavedPosts() {
    return membership.getState() == Membership.State.CONNECTED
        ? messaging.getUnsavedCounts().values().stream().mapToLong(Long::longValue).sum()
        : 0;
  }

  private List<PostRequest> blindKeys(String channelName, List<PostRequest> requests) {
    if (!PrivateChannelNames.isPrivate(channelName)) {
      return requests;
    }
    ChannelCrypto crypto = new ChannelCrypto(services.identity(), channelName);
    List<PostRequest> blinded = new ArrayList<>(requests);
    blinded.replaceAll(request -> request.blindKey(crypto));
    return blinded;
  }

  private static int countBatchBytes(List<PostRequest> requests) {
    long byteCount = 0;
    for (PostRequest request : requests) {
      int payloadBytes = request.post().payload().remaining();
      if (payloadBytes > Post.MAX_PAYLOAD_BYTES) {
        throw new IllegalArgumentException(
            "payload must have at most " + Post.MAX_PAYLOAD_BYTES + " bytes, got " + payloadBytes);
      }
      byteCount += payloadBytes + POST_OVERHEAD_BYTES;
    }
    if (requests.isEmpty() || byteCount > MAX_UNSTORED_BYTES) {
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

  /** A full outbox is an overload while it drains, and a full disk once saving has stalled. */
  private RuntimeException classifyFailure(StoreException failure) {
    boolean isSaving =
        membership.getState() == Membership.State.CONNECTED
            && scheduler.getTimeMillis() - lastProgressMillis < SAVE_STALL_MILLIS;
    return failure.isOutboxFull() && isSaving
        ? new BalticException(Reason.OVERLOADED, String.valueOf(failure.getMessage()))
        : failure;
  }

  /**
   * Returns the id under which to post {@code request}: that of an earlier post with its key, if
   * there is one.
   *
   * @throws BalticException if that post has another payload
   */
  private long resolvePostId(String channelName, ChannelId channel, PostRequest request) {
    long postId = request.post().id();
    List<Long> candidateIds =
        request.keyHash() == null
            ? List.of(postId)
            : store.findOwnPostIds(
                channel, postId & ~PostRequest.PAYLOAD_MASK, postId | PostRequest.PAYLOAD_MASK);
    // After a restore, a key may have two payloads. A retry of either is no conflict.
    if (request.keyHash() != null && candidateIds.contains(postId)) {
      return postId;
    }
    for (Long candidateId : candidateIds) {
      Post stored = findPost(channel, candidateId);
      if (stored == null && request.keyHash() != null) {
        // The index has the post, and damage has removed it from the log.
        throw createUnreadableFailure(candidateId);
      }
      Post earlier = stored == null ? null : openOwnPost(channelName, stored);
      if (earlier != null
          && request.hasSameKey(earlier)
          && !earlier.payload().equals(request.post().payload())) {
        throw new BalticException(
            Reason.KEY_CONFLICT,
            "message "
                + new MessageId(self, candidateId)
                + " has the same idempotency key and a different payload");
      }
      if (candidateId.equals(request.keyHash())) {
        return candidateId;
      }
    }
    Long keyHash = request.keyHash();
    if (keyHash == null) {
      return postId;
    }
    ChannelReader reader = store.getReader(channel);
    if (reader.hasPrunedPost(self, new Post(keyHash, request.post().payload()))) {
      return keyHash;
    } else if (reader.hasPrunedKeyConflict(keyHash, postId)) {
      throw new BalticException(
          Reason.KEY_CONFLICT,
          "a pruned or evicted message had the same idempotency key and a different payload");
    }
    return postId;
  }

  private Post openOwnPost(String channelName, Post stored) {
    ByteBuffer payload = privateChannels.openPost(channelName, self, stored, 0).payload();
    if (payload == null) {
      throw new BalticException(
          Reason.KEY_UNAVAILABLE,
          "the key of the earlier message "
              + new MessageId(self, stored.id())
              + " has not arrived yet; retry later");
    }
    return new Post(stored.id(), payload);
  }

  /** Returns an own post, or null if the store does not have it. */
  private @Nullable Post findPost(ChannelId channel, long postId) {
    ChannelLog log = store.openLog(channel);
    FeedPosition position = log.findOwnPost(postId);
    if (position == null) {
      return store.findPendingPost(channel, postId);
    }
    Post post = log.readPost(position);
    if (post == null) {
      throw createUnreadableFailure(postId);
    }
    return post;
  }

  private StoreException createUnreadableFailure(long postId) {
    return new StoreException(
        "cannot read the earlier message " + new MessageId(self, postId) + "; retry later",
        false,
        null);
  }

  /** Syncs first, because the post may be in the outbox and not yet be durable. */
  public CompletableFuture<PostStatus> getPostStatus(String name, MessageId id) {
    return calls.submitCall(
        task ->
            messaging.prepareHolders(
                StoredPostReader.resolveChannel(services, name), id.postId(), task),
        promise -> {
          ChannelId channel = StoredPostReader.resolveChannel(services, name);
          try {
            reportStatus(channel, id, promise);
          } catch (StoreException e) {
            if (!ChannelReader.isIndexDamage(e)) {
              throw e;
            }
            store.awaitRecovery(channel, () -> reportStatusAfterRebuild(channel, id, promise));
          }
        });
  }

  private void reportStatusAfterRebuild(
      ChannelId channel, MessageId id, ProtocolCalls.Promise<PostStatus> promise) {
    try {
      reportStatus(channel, id, promise);
    } catch (RuntimeException e) {
      promise.setFailure(e);
    }
  }

  private void reportStatus(
      ChannelId channel, MessageId id, ProtocolCalls.Promise<PostStatus> promise) {
    PostStatus status = new PostStatus(id, getHolders(channel, id));
    if (status.isSaved()) {
      promise.setResult(status);
    } else {
      store.syncWrites(channel, createCompletion(promise, status));
    }
  }

  /** Returns all unsaved posts, or fails if they exceed the largest page. */
  public CompletableFuture<List<StoredPost>> getStoredPosts() {
    return new StoredPostReader(services, privateChannels, StoredPostReader.MAX_PAGE_BYTES)
        .readPage("", null)
        .thenApply(
            page -> {
              if (page.hasMore()) {
                throw new BalticException(
                    Reason.OVERLOADED,
                    "the unsaved posts exceed "
                        + StoredPostReader.MAX_PAGE_BYTES
                        + " bytes; read them in pages");
              }
              return page.posts();
            });
  }

  private static <T> SyncCallback createCompletion(ProtocolCalls.Promise<T> promise, T result) {
    return failure -> {
      if (failure == null) {
        promise.setResult(result);
      } else {
        promise.setFailure(failure);
      }
    };
  }

  public CompletableFuture<List<MemberId>> awaitSaved(String name, MessageId id) {
    return calls.submitCall(
        task ->
            messaging.prepareHolders(
                StoredPostReader.resolveChannel(services, name), id.postId(), task),
        promise -> {
          ChannelId channel = StoredPostReader.resolveChannel(services, name);
          List<MemberId> holders = getHolders(channel, id);
          if (holders.isEmpty()) {
            List<ProtocolCalls.Promise<List<MemberId>>> promises =
                waiters
                    .computeIfAbsent(channel, key -> new HashMap<>())
                    .computeIfAbsent(id.postId(), key -> new ArrayList<>(1));
            promises.add(promise);
            promise.onAbandoned(() -> promises.remove(promise));
            if (promises.size() == 1 && !store.getOutbox().isPending(channel, id.postId())) {
              pollHolders(channel, id, promises);
            }
          } else {
            promise.setResult(holders);
          }
        });
  }

  /** Waits for new holders of a post outside the outbox, which no event reports for each post. */
  private void pollHolders(
      ChannelId channel, MessageId id, List<ProtocolCalls.Promise<List<MemberId>>> promises) {
    List<MemberId> holders = null;
    try {
      holders = messaging.getHolders(channel, id.postId());
    } catch (StoreException e) {
      services.storeMonitor().recordFailure(e);
    }
    if (holders != null && !holders.isEmpty()) {
      completeWaiters(channel, id.postId(), holders);
    } else if (!promises.isEmpty()) {
      scheduler.schedule(HOLDER_POLL_MILLIS, () -> pollHolders(channel, id, promises));
    }
  }

  /** Runs on the protocol thread. */
  public long getSavedCount(ChannelId channel) {
    return savedCounts.getOrDefault(channel, 0L);
  }

  /** Runs on the protocol thread. */
  public void onSaved(ChannelId channel, long postId, List<MemberId> holders) {
    savedCounts.merge(channel, 1L, Long::sum);
    admission.onSaved();
    lastProgressMillis = scheduler.getTimeMillis();
    completeWaiters(channel, postId, holders);
  }

  private void completeWaiters(ChannelId channel, long postId, List<MemberId> holders) {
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
      store.requireWritable(); // Otherwise the post may be in the unreadable part of the outbox.
      throw new BalticException(
          Reason.UNKNOWN_MESSAGE, "this device has no record of posting message " + id);
    }
    return List.copyOf(holders);
  }

  /** Posts that were submitted together, as the list of their ids. */
  private final class Submission extends AbstractList<MessageId> {
    final String channelName;
    final ChannelId channel;
    final List<PostRequest> requests;

    /** Written on the protocol thread, before {@link #lookupEnd} completes. */
    final long[] postIds;

    final CompletableFuture<Void> lookupEnd = new CompletableFuture<>();
    final CompletableFuture<List<MemberId>> saved = new CompletableFuture<>();

    Submission(String channelName, List<PostRequest> requests) {
      this.channelName = channelName;
      this.channel = ChannelId.fromName(channelName);
      this.requests = requests;
      this.postIds = requests.stream().mapToLong(request -> request.post().id()).toArray();
    }

    @Override
    public int size() {
      return postIds.length;
    }

    @Override
    public MessageId get(int index) {
      Long keyHash = requests.get(index).keyHash();
      if (keyHash != null && !lookupEnd.isDone() && scheduler.isProtocolThread()) {
        // A listener cannot wait for its own thread.
        boolean hasLegacyId = store.getOutbox().containsPost(channel, keyHash);
        return new MessageId(self, hasLegacyId ? keyHash : postIds[index]);
      }
      if (keyHash != null) {
        lookupEnd.join();
      }
      return new MessageId(self, postIds[index]);
    }

    void storePosts(ProtocolCalls.Promise<Void> promise) {
      try {
        followedChannels.checkFollowed(channelName);
        store.requireWritable();
        // The followed set changes on another thread, possibly just before the protocol is told.
        channelAttacher.accept(channelName);
        services.authorNames().publishName();
        if (store.getOutbox().getPendingChannels().isEmpty()) {
          lastProgressMillis = scheduler.getTimeMillis();
        }
        admission.onPosted(size());
        boolean isAccepted = true;
        // After a refusal, a later post would overtake the refused one.
        for (int index = 0; index < size() && isAccepted; index++) {
          isAccepted = storePost(index, promise);
        }
      } finally {
        lookupEnd.complete(null);
      }
    }

    /**
     * Completes {@link #saved} once each of the first {@code postCount} posts is saved. A key may
     * name an earlier post, so the last of a batch need not be the last in the feed.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The callbacks complete saved.
    private void awaitPosts(int postCount) {
      try {
        int index = postCount - 1;
        while (index >= 0 && !getHolders(channel, getId(index)).isEmpty()) {
          index--;
        }
        if (index < 0) {
          List<MemberId> holders = getHolders(channel, findNewestId());
          if (holders.isEmpty()) {
            scheduler.execute(() -> awaitPosts(size())); // A holder has been revoked meanwhile.
          } else {
            saved.complete(holders);
          }
          return;
        }
        int unsavedIndex = index;
        CompletableFuture<List<MemberId>> waiter = awaitSaved(channelName, getId(index));
        saved.whenComplete((holders, failure) -> waiter.cancel(false));
        waiter.whenComplete(
            (holders, failure) -> {
              if (failure != null) {
                saved.completeExceptionally(failure);
              } else if (size() == 1 || requests.get(0).keyHash() == null) {
                saved.complete(holders); // Posts without keys are new, and are saved in order.
              } else {
                scheduler.execute(() -> awaitPosts(unsavedIndex));
              }
            });
      } catch (RuntimeException e) {
        saved.completeExceptionally(e);
      }
    }

    private MessageId getId(int index) {
      return new MessageId(self, postIds[index]);
    }

    /** Returns the post that is last in the feed, whose holders also hold the others. */
    private MessageId findNewestId() {
      int newestIndex = size() - 1;
      long newestSequence = 0;
      for (int index = 0; index < size(); index++) {
        long sequence = store.findOwnPostSequence(channel, postIds[index]);
        if (sequence > 0 && sequence >= newestSequence) {
          newestSequence = sequence;
          newestIndex = index;
        }
      }
      return getId(newestIndex);
    }

    /** Returns false if the outbox has refused the post. Its callback then follows. */
    private boolean storePost(int index, ProtocolCalls.Promise<Void> promise) {
      postIds[index] = resolvePostId(channelName, channel, requests.get(index));
      return messaging.postMessage(
          channel,
          privateChannels.sealDraft(channelName, requests.get(index).createPost(postIds[index])),
          failure -> {
            if (failure != null) {
              promise.setFailure(classifyFailure(failure));
            } else if (index == size() - 1) {
              // First, so that the repeat of a saved post is saved as soon as it is stored.
              awaitPosts(size());
              promise.setResult(null);
            }
          });
    }
  }
}
