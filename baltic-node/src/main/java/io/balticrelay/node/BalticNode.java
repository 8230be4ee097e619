package io.balticrelay.node;

import io.balticrelay.node.BalticException.Reason;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.membership.Membership;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.messaging.Messaging;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.MessageStore.SyncCallback;
import io.balticrelay.protocol.signaling.TooManyInvitesException;
import io.balticrelay.protocol.sync.Digest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One device's member of a deployment: it follows channels, posts to them, and keeps their history
 * on its disk.
 *
 * <pre>{@code
 * try (BalticNode node = BalticNode.builder(dataDirectory).addChannel("crew").start();
 *     Subscription subscription = node.subscribe("crew", Cursor.START)) {
 *   node.postMessage("crew", payload).saved().join();
 *   List<Message> messages = subscription.readNext().join();
 * }
 * }</pre>
 *
 * <p>All methods are thread-safe. Only {@link #close} and {@link #abort} block, and briefly a first
 * {@code subscribe} and {@link PostReceipt#id} of a keyed post that is not yet stored. An invalid
 * argument throws {@link IllegalArgumentException} at once; a refusal fails the future with {@link
 * BalticException}. Each future completes in a task of its own, so its callbacks may block and may
 * wait for other futures. A {@link NodeListener} or {@link Digest} that waits for a future gets an
 * {@link IllegalStateException}.
 */
public final class BalticNode implements AutoCloseable {
  /** The limit on the size of a payload. */
  public static final int MAX_PAYLOAD_BYTES = Post.MAX_PAYLOAD_BYTES;

  /** The limit on the number of followed channels. */
  public static final int MAX_CHANNEL_COUNT = 512;

  /** The limit on the length of an idempotency key. */
  public static final int MAX_KEY_LENGTH = 255;

  private final NodeEngine engine;
  private final ApplicationFutures futures;
  private final Membership membership;
  private final Messaging messaging;

  /** Confined to the protocol thread. */
  private final Map<ChannelId, Digest> attachedDigests = new HashMap<>();

  /** The end of the chain that keeps the changes of the followed set in call order. */
  private CompletableFuture<?> lastChannelChange = CompletableFuture.completedFuture(null);

  BalticNode(NodeEngine engine) {
    this.engine = engine;
    this.futures = engine.futures;
    this.membership = engine.protocol.getMembership();
    this.messaging = engine.protocol.getMessaging();
  }

  /** Returns a builder of the node of the device that was enrolled in {@code dataDirectory}. */
  public static NodeBuilder builder(Path dataDirectory) {
    return new NodeBuilder(dataDirectory);
  }

  /** Returns this device's member id. */
  public MemberId getId() {
    return engine.identity.getMemberId();
  }

  /** Returns this device's credential, for {@link #addChannelMember(String, Credential)}. */
  public Credential getCredential() {
    return engine.identity.getCredential();
  }

  /**
   * Posts a copy of {@code payload} to a followed channel, also while offline. Every device
   * delivers one thread's posts to a channel in the order of the calls.
   */
  public PostReceipt postMessage(String channel, byte[] payload) {
    return postMessage(channel, payload, engine.random.nextLong());
  }

  /**
   * Posts at most once for each {@code idempotencyKey} and channel, across restarts. A repeated
   * call returns the progress of the first, or fails with {@link Reason#KEY_CONFLICT} if the store
   * holds a different payload under the key. After the loss of its store, a device detects such a
   * conflict only once it has caught up, and until then publishes both payloads.
   */
  public PostReceipt postMessage(String channel, byte[] payload, String idempotencyKey) {
    return engine
        .posts
        .submitPosts(channel, List.of(PostRequest.fromKey(payload, idempotencyKey)))
        .last();
  }

  /**
   * Like {@link #postMessage(String, byte[], String)}, with a number that becomes the message's
   * post id. The caller must never use a number for two payloads, even after the loss of the store.
   */
  public PostReceipt postMessage(String channel, byte[] payload, long postId) {
    return engine.posts.submitPosts(channel, List.of(PostRequest.fromId(payload, postId))).last();
  }

  /**
   * Posts {@code payloads} in order, with one sync. If one is refused, no later one is posted, so a
   * retry keeps the order; separate calls of {@link #postMessage} fail independently.
   */
  public BatchReceipt postAll(String channel, List<byte[]> payloads) {
    List<PostRequest> requests = new ArrayList<>();
    payloads.forEach(
        payload -> requests.add(PostRequest.fromId(payload, engine.random.nextLong())));
    return engine.posts.submitPosts(channel, requests);
  }

  /** Like {@link #postAll(String, List)}, with an idempotency key for each payload. */
  public BatchReceipt postAll(String channel, List<byte[]> payloads, List<String> idempotencyKeys) {
    if (idempotencyKeys.size() != payloads.size()) {
      throw new IllegalArgumentException(
          "expected " + payloads.size() + " idempotency keys, got " + idempotencyKeys.size());
    }
    List<PostRequest> requests = new ArrayList<>();
    Iterator<String> keys = idempotencyKeys.iterator();
    payloads.forEach(payload -> requests.add(PostRequest.fromKey(payload, keys.next())));
    return engine.posts.submitPosts(channel, requests);
  }

  /**
   * Returns the state of an own post, or fails with {@link Reason#UNKNOWN_MESSAGE}.
   *
   * @param channel a name, or the id that {@link #getStoredPosts} lists for an unfollowed channel
   */
  public CompletableFuture<PostStatus> getPostStatus(String channel, MessageId id) {
    return futures.publishCall(engine.posts.getPostStatus(resolveName(channel), id));
  }

  /**
   * Returns the own posts that are not yet saved, by channel, and within each oldest first. After a
   * revocation or a restore that can be a whole feed; above 160 MiB it fails with {@link
   * Reason#OVERLOADED}.
   */
  public CompletableFuture<List<StoredPost>> getStoredPosts() {
    return futures.publishCall(engine.posts.getStoredPosts());
  }

  /**
   * Returns a page of {@link #getStoredPosts()}, which ends with the post that exceeds {@code
   * maxBytes}. Each post counts its payload and 512 bytes.
   *
   * @param afterChannel the channel of the previous page's last post, or the empty string
   * @param afterId the id of that post, or null for the first page
   */
  public CompletableFuture<StoredPostPage> getStoredPosts(
      String afterChannel, @Nullable MessageId afterId, int maxBytes) {
    return futures.publishCall(
        new StoredPostReader(engine, maxBytes).readPage(afterChannel, afterId));
  }

  /**
   * Returns the newest {@code postCount} posts of {@code channel} that have never been saved,
   * oldest first. {@code postCount} is at most 100.
   */
  public CompletableFuture<List<StoredPost>> getNewestStoredPosts(String channel, int postCount) {
    return futures.publishCall(
        new StoredPostReader(engine, StoredPostReader.MAX_PAGE_BYTES)
            .readNewest(resolveId(channel), postCount));
  }

  /** Returns {@link PostReceipt#saved} of an own post, which may precede a restart. */
  public CompletableFuture<List<MemberId>> awaitSaved(String channel, MessageId id) {
    return futures.publishWait(
        engine.posts.awaitSaved(resolveName(channel), id), /* wrapsFailure= */ false);
  }

  /**
   * Reads a followed channel after {@code cursor}: {@link Cursor#START}, or that of the message
   * that the application processed last. If the store has been restored since, and its messages up
   * to there differ, every read fails with {@link Reason#OFFSET_MISMATCH} instead of skipping or
   * repeating messages.
   *
   * @throws BalticException if the channel is not followed
   */
  public Subscription subscribe(String channel, Cursor cursor) {
    return engine.subscriptions.resumeSubscription(
        channel, cursor, reader -> reader.hasPrefix(cursor.offset(), cursor.prefixHash()));
  }

  /**
   * Like {@link #subscribe(String, Cursor)}, but checks only that {@code afterOffset} is not beyond
   * the channel's end. 0 reads the whole channel.
   */
  public Subscription subscribe(String channel, long afterOffset) {
    return engine.subscriptions.resumeSubscription(channel, afterOffset, reader -> true);
  }

  /**
   * Like {@link #subscribe(String, Cursor)}, for a reader that has had the message {@code afterId}
   * at {@code afterOffset}. The device compares the earlier messages with its own record of what it
   * has served. That may refuse a reader of a refetched store needlessly, and may miss the restore
   * of the whole data directory.
   */
  public Subscription subscribe(String channel, long afterOffset, MessageId afterId) {
    Objects.requireNonNull(afterId, "afterId");
    return engine.subscriptions.resumeAfterMessage(channel, afterOffset, afterId);
  }

  /**
   * Reads the device stream after {@code cursor}: all followed channels, with each author's order
   * kept across them. Its cursors are not those of the channels' streams. A read fails with {@link
   * Reason#OFFSET_MISMATCH} if the cursor no longer stands for the same messages.
   */
  public Subscription subscribeAll(Cursor cursor) {
    return engine.subscriptions.subscribeAll(cursor);
  }

  /**
   * Delivers the messages that the device stream now holds back, without waiting for their authors'
   * missing messages. If those arrive later, they follow.
   */
  public CompletableFuture<Void> releaseHeldMessages() {
    return futures.publishResult(engine.subscriptions.releaseHeldMessages(null));
  }

  /**
   * Like {@link #releaseHeldMessages()}, for the messages of {@code author}. Where it is a former
   * member of a private channel, streams also skip those of its present messages whose keys are
   * missing.
   */
  public CompletableFuture<Void> releaseHeldMessages(MemberId author) {
    Objects.requireNonNull(author, "author");
    return futures.publishResult(
        syncAfter(
                engine.store::syncWrites,
                engine.calls.runCall(() -> engine.privateChannels.releaseAuthor(author)))
            .thenCompose(skipped -> engine.subscriptions.releaseHeldMessages(author)));
  }

  /** Reads a page of a followed channel in conversation order, which all devices share. */
  public CompletableFuture<History> readHistory(String channel, HistoryQuery query) {
    return futures.publishResult(
        new HistoryReader(engine)
            .readHistory(resolveName(channel), Objects.requireNonNull(query, "query")));
  }

  /**
   * Completes when a followed channel has at least {@code messageCount} durable messages.
   *
   * @throws BalticException if the channel is not followed
   */
  public CompletableFuture<Void> awaitMessageCount(String channel, long messageCount) {
    return futures.publishWait(
        engine.subscriptions.awaitMessageCount(channel, messageCount), /* wrapsFailure= */ true);
  }

  /** Follows {@code channel} and fetches its history. Completes when the change is durable. */
  public CompletableFuture<Void> followChannel(String channel) {
    return followChannel(channel, ChannelOptions.DEFAULT);
  }

  /** Like {@link #followChannel(String)}. It also changes the options of a followed channel. */
  public CompletableFuture<Void> followChannel(String channel, ChannelOptions options) {
    options.checkSince(engine.scheduler.getWallTimeMillis());
    String name = engine.followedChannels.resolveName(channel, options);
    engine.checkChannelName(name);
    ChannelId id = ChannelId.fromName(name);
    return futures.publishResult(
        changeChannels(
            () -> checkCapacity(id),
            () -> {
              engine.store.getReader(
                  id); // Opens the log, which may take long, off the protocol thread.
              engine.followedChannels.addChannel(name, options);
            },
            () -> {
              engine.applyChannel(name);
              engine.subscriptions.onChannelChanged(id);
            }));
  }

  private String resolveName(String channel) {
    return engine.followedChannels.resolveName(channel);
  }

  private ChannelId resolveId(String channel) {
    return ChannelId.fromName(resolveName(channel));
  }

  private void checkCapacity(ChannelId channel) {
    if (!messaging.canFollow(channel)) {
      throw new BalticException(
          Reason.TOO_MANY_CHANNELS,
          "a device carries at most "
              + PeerDescriptor.MAX_CHANNEL_COUNT
              + " channels, including those that it still serves after an unfollow");
    }
  }

  /**
   * Stops following {@code channel} and ends its subscriptions. The messages stay on the disk, and
   * the node keeps serving them while other members may depend on its copy.
   */
  public CompletableFuture<Void> unfollowChannel(String channel) {
    String name = resolveName(channel);
    ChannelId id = ChannelId.fromName(name);
    return futures.publishResult(
        changeChannels(
            () -> {},
            () -> {
              if (engine.followedChannels.findName(id) != null) {
                // Unsaved posts and aliases still need the name.
                engine.privateChannels.writeRosterFile(name);
              }
              engine.followedChannels.removeChannel(name);
              engine.subscriptions.terminateChannel(
                  id, FollowedChannels.createNotFollowedException(name));
            },
            () -> {
              attachedDigests.remove(id);
              engine.privateChannels.runIfPrivate(name, PrivateChannel::detachDigest);
              messaging.unfollowChannel(id);
              engine.incompleteChannels.setCaughtUp(id, false);
              engine.subscriptions.onChannelChanged(id);
            }));
  }

  private synchronized CompletableFuture<Void> changeChannels(
      Runnable protocolCheck, Runnable fileChange, Runnable protocolChange) {
    CompletableFuture<Void> change =
        lastChannelChange
            .exceptionally(earlierFailure -> null)
            // Also fails if the node is closed, before the file changes.
            .thenCompose(earlierResult -> engine.calls.runCall(protocolCheck))
            .thenCompose(checked -> engine.diskReads.submitTask(fileChange))
            .thenCompose(written -> engine.calls.runCall(protocolChange));
    lastChannelChange = change;
    return change;
  }

  /**
   * Reconciles the application's own state, beside the messages, with the followers of {@code
   * channel} that attach the same kind of digest. The node calls {@code digest} on its protocol
   * thread, and does not persist it: attach it again after a restart. A channel has one digest
   * until it is unfollowed, and a second fails with {@link Reason#DIGEST_ATTACHED}.
   */
  public CompletableFuture<Void> attachDigest(String channel, Digest digest) {
    ChannelId id = resolveId(channel);
    Objects.requireNonNull(digest, "digest");
    return futures.publishCall(
        runIfFollowed(
            channel,
            () -> {
              if (!attachedDigests.computeIfAbsent(id, key -> digest).equals(digest)) {
                throw new BalticException(
                    Reason.DIGEST_ATTACHED,
                    "channel '"
                        + channel
                        + "' already has a digest; use one channel for each digest");
              }
              messaging.attachDigest(
                  id, engine.privateChannels.sealDigest(resolveName(channel), digest));
            }));
  }

  /** Tells the neighbors that the application has changed the state of its attached digest. */
  public CompletableFuture<Void> announceDigest(String channel) {
    ChannelId id = resolveId(channel);
    return futures.publishCall(runIfFollowed(channel, () -> messaging.announceDigest(id)));
  }

  private CompletableFuture<Void> runIfFollowed(String channel, Runnable call) {
    return engine.calls.runCall(
        engine.createLogGate(resolveName(channel)),
        () -> {
          engine.followedChannels.checkFollowed(resolveName(channel));
          call.run();
        });
  }

  /**
   * Goes online. Completes when the node has started to join, not when it has a link. Call it also
   * when the network has changed, so that the node dials at once instead of after its backoff.
   */
  public CompletableFuture<Void> connect() {
    return futures.publishCall(engine.calls.runCall(membership::connect));
  }

  /** Goes offline. Posting and reading continue on the local disk. */
  public CompletableFuture<Void> disconnect() {
    return futures.publishCall(engine.calls.runCall(membership::disconnect));
  }

  /**
   * On a metered network, the node serves backlogs only to its LAN or to peers that find no other
   * source, and delivers live messages up to a second later. Not persistent.
   */
  public CompletableFuture<Void> setMetered(boolean isMetered) {
    return futures.publishCall(engine.calls.runCall(() -> engine.setMetered(isMetered)));
  }

  /**
   * Has three other members acknowledge everything that this device holds. The device can be erased
   * once its {@link NodeStatus} has no unconfirmed or uncounted channel and no unsaved post, and
   * {@link #confirmRevocations} is true. Until it is closed, the node pauses all channels and
   * counts as nobody's holder.
   */
  public CompletableFuture<Void> startRetirement() {
    return futures.publishCall(
        engine.calls.runCall(
            () -> {
              engine.store.requireWritable();
              membership.startRetirement();
              messaging.startRetirement();
            }));
  }

  /**
   * Erases the evidence that a followed channel is behind, for when every holder of the missing
   * messages is lost. It deletes no message, and the node still fetches those that reappear.
   */
  public CompletableFuture<Void> forgetBacklog(String channel) {
    ChannelId id = resolveId(channel);
    return futures.publishCall(runIfFollowed(channel, () -> messaging.forgetBacklog(id)));
  }

  /** Returns the node's state, its links, and the progress of each followed channel. */
  public CompletableFuture<NodeStatus> getStatus() {
    return futures.publishResult(
        engine
            .diskReads
            .supplyResult(engine.store::getDiskUsage)
            .thenCompose(
                usage -> engine.calls.supplyResult(() -> StatusReader.readStatus(engine, usage))));
  }

  /** Returns an offer as text, to pass by hand to a member with which no broker is shared. */
  public CompletableFuture<String> createInvite() {
    return futures.publishCall(
        callIfOnline(promise -> promise.setResult(membership.createInvite())));
  }

  /** Takes another member's offer and returns the answer to pass back. An offer works once. */
  public CompletableFuture<String> acceptInvite(String offer) {
    return futures.publishCall(
        callIfOnline(promise -> promise.setResult(membership.acceptInvite(offer))));
  }

  /**
   * Takes the answer to this node's offer, and opens the link. The future completes when the link
   * is up, or fails within 12 s with {@link Reason#UNREACHABLE} and the cause.
   */
  public CompletableFuture<Void> completeInvite(String answer) {
    return futures.publishCall(
        callIfOnline(
            promise ->
                membership.completeInvite(
                    answer,
                    failure -> {
                      if (failure == null) {
                        promise.setResult(null);
                      } else {
                        promise.setFailure(new BalticException(Reason.UNREACHABLE, failure));
                      }
                    })));
  }

  private <T> CompletableFuture<T> callIfOnline(Consumer<ProtocolCalls.Promise<T>> call) {
    return engine.calls.submitCall(
        promise -> {
          if (membership.getState() == Membership.State.OFFLINE) {
            throw new BalticException(Reason.OFFLINE, "an invite needs the node to be online");
          }
          try {
            call.accept(promise);
          } catch (TooManyInvitesException e) {
            throw new BalticException(Reason.OVERLOADED, String.valueOf(e.getMessage()));
          }
        });
  }

  /**
   * Stores and spreads a followed channel's policy from {@link RetentionPolicies#signPolicy}. Fails
   * unless the deployment's authority signed it and it is the latest.
   */
  public CompletableFuture<Void> applyRetention(String channel, String policy) {
    ChannelId id = resolveId(channel);
    Statement statement = StatementText.parseStatement("retention policy", policy);
    return futures.publishResult(
        syncAfter(
            callback -> engine.store.syncWrites(id, callback),
            runIfFollowed(channel, () -> messaging.applyRetention(id, statement))));
  }

  /**
   * Returns whether another carrier of a followed channel confirms, within 10 s, that it has the
   * retention policy that this device has.
   */
  public CompletableFuture<Boolean> confirmRetention(String channel) {
    String name = resolveName(channel);
    ChannelId id = resolveId(channel);
    return futures.publishCall(
        engine.calls.submitCall(
            engine.createLogGate(name),
            promise -> {
              engine.followedChannels.checkFollowed(name);
              SpreadConfirmations.confirmStatements(
                  messaging, id, engine.scheduler, promise::setResult);
            }));
  }

  private CompletableFuture<Void> syncAfter(
      Consumer<SyncCallback> syncRequester, CompletableFuture<Void> change) {
    return change.thenCompose(
        applied ->
            engine.calls.submitCall(
                promise ->
                    syncRequester.accept(
                        failure -> {
                          if (failure == null) {
                            promise.setResult(null);
                          } else {
                            promise.setFailure(failure);
                          }
                        })));
  }

  /**
   * Follows a private channel that this device administers, and returns the name that all other
   * calls take. The same device and {@code label} always give the same channel.
   */
  public CompletableFuture<String> createPrivateChannel(String label) {
    String name = PrivateChannelNames.deriveName(engine.identity, label);
    return futures.publishResult(followChannel(name).thenApply(followed -> name));
  }

  /**
   * Adds {@code member} to a private channel that this device administers. Unless this device knows
   * its credential, it asks the reachable members for up to 10 s, and then fails with {@code
   * KEY_UNAVAILABLE}; while offline it fails at once. The member can read the whole history.
   */
  public CompletableFuture<Void> addChannelMember(String channel, MemberId member) {
    Objects.requireNonNull(member, "member");
    return futures.publishResult(
        computeRosterChange(channel, target -> target.tryAddMember(member))
            .thenCompose(
                isAdded ->
                    isAdded
                        ? CompletableFuture.completedFuture(null)
                        : addAfterLookup(channel, member)));
  }

  /**
   * Adds the device with the credential {@code member}, also while offline, and if that device has
   * never connected. See {@link #getCredential} and {@link Credentials}.
   */
  public CompletableFuture<Void> addChannelMember(String channel, Credential member) {
    Objects.requireNonNull(member, "member");
    return futures.publishResult(changeRoster(channel, target -> target.addMember(member)));
  }

  private CompletableFuture<Void> addAfterLookup(String channel, MemberId member) {
    return engine
        .privateChannels
        .getCredentialLookups()
        .requestCredential(member)
        .thenCompose(credential -> changeRoster(channel, target -> target.addMember(credential)));
  }

  /** Removes {@code member}. It can read nothing that an author posts after learning of this. */
  public CompletableFuture<MemberRemoval> removeChannelMember(String channel, MemberId member) {
    Objects.requireNonNull(member, "member");
    return futures.publishResult(
        computeRosterChange(channel, target -> target.removeMember(member)));
  }

  /** Stores and spreads the result of {@link Appointments#signAppointment}. */
  public CompletableFuture<Void> applyAppointment(String channel, String appointment) {
    Statement statement = StatementText.parseStatement("appointment", appointment);
    return futures.publishResult(
        changeRoster(channel, target -> target.applyAppointment(statement)));
  }

  private CompletableFuture<Void> changeRoster(String channel, Consumer<PrivateChannel> change) {
    return computeRosterChange(
            channel,
            target -> {
              change.accept(target);
              return true;
            })
        .thenAccept(isChanged -> {});
  }

  /** Returns the result of {@code change} once its statements are durable. */
  private <T> CompletableFuture<T> computeRosterChange(
      String channel, Function<PrivateChannel, T> change) {
    String name = resolveName(channel);
    ChannelId id = resolveId(channel);
    CompletableFuture<T> result =
        engine.calls.supplyResult(
            engine.createLogGate(name),
            () -> change.apply(engine.privateChannels.getChannel(name)));
    return syncAfter(
            callback -> engine.store.syncWrites(id, callback), result.thenAccept(value -> {}))
        .thenCompose(
            synced ->
                engine.diskReads.submitTask(() -> engine.privateChannels.writeRosterFile(name)))
        .thenCompose(written -> result);
  }

  /** Returns the roster of a followed private channel. */
  public CompletableFuture<ChannelMembers> getChannelMembers(String channel) {
    String name = resolveName(channel);
    return futures.publishCall(
        engine.calls.supplyResult(
            engine.createLogGate(name),
            () -> engine.privateChannels.getChannel(name).getMembers()));
  }

  /** Returns where the history of a followed channel starts on this device. */
  public CompletableFuture<HistoryFloor> getHistoryFloor(String channel) {
    return futures.publishCall(
        engine.calls.supplyResult(
            engine.createLogGate(resolveName(channel)),
            () -> RetentionPolicies.readFloor(engine, messaging, channel)));
  }

  /** Applies and spreads a revocation. Fails unless the deployment's authority signed it. */
  public CompletableFuture<Void> applyRevocation(Revocation revocation) {
    return futures.publishResult(
        engine
            .calls
            .runCall(() -> membership.applyRevocation(revocation))
            .thenCompose(applied -> engine.revocations.syncFile()));
  }

  /**
   * Returns a request for {@link AuthorityAttestations#signAttestation} for each carried private
   * channel to which {@code administrator} has added members. Call it before revoking that device.
   */
  public CompletableFuture<List<String>> createAttestationRequests(MemberId administrator) {
    Objects.requireNonNull(administrator, "administrator");
    return futures.publishCall(
        engine.calls.supplyResult(
            () -> engine.privateChannels.createAttestationRequests(administrator)));
  }

  /** Stores and spreads the result of {@link AuthorityAttestations#signAttestation}. */
  public CompletableFuture<Void> applyAttestation(String attestation) {
    AuthorityAttestations.SignedAttestation parsed =
        AuthorityAttestations.parseAttestation(attestation);
    return futures.publishResult(
        syncAfter(
            callback -> engine.store.syncWrites(parsed.channel(), callback),
            engine.calls.runCall(() -> parsed.addTo(messaging.getStatements(parsed.channel())))));
  }

  /** Returns whether a neighbor confirms, within 10 s, that it has this device's revocations. */
  public CompletableFuture<Boolean> confirmRevocations() {
    return futures.publishCall(
        engine.calls.submitCall(
            promise ->
                SpreadConfirmations.confirmRevocations(
                    membership, engine.scheduler, promise::setResult)));
  }

  /**
   * Tells the neighbors, syncs the store and releases the data directory. Incomplete futures fail
   * with {@link Reason#CLOSED}; stored posts are saved after the next start.
   */
  @Override
  public void close() {
    engine.stopNode(true);
  }

  /** Like {@link #close}, without the protocol's disconnect and the final sync, as in a crash. */
  public void abort() {
    engine.stopNode(false);
  }
}
