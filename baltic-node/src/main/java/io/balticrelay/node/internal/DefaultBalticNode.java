package io.balticrelay.node.internal;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.BalticException.Reason;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.BatchReceipt;
import io.balticrelay.node.ChannelMembers;
import io.balticrelay.node.ChannelOptions;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.History;
import io.balticrelay.node.HistoryFloor;
import io.balticrelay.node.HistoryQuery;
import io.balticrelay.node.MemberRemoval;
import io.balticrelay.node.MessageId;
import io.balticrelay.node.NodeStatus;
import io.balticrelay.node.PostReceipt;
import io.balticrelay.node.PostStatus;
import io.balticrelay.node.StoredPost;
import io.balticrelay.node.StoredPostPage;
import io.balticrelay.node.Subscription;
import io.balticrelay.node.attachment.Attachments;
import io.balticrelay.node.internal.attachment.DefaultAttachments;
import io.balticrelay.node.internal.codec.AppointmentText;
import io.balticrelay.node.internal.codec.StatementText;
import io.balticrelay.node.internal.execution.ApplicationFutures;
import io.balticrelay.node.internal.execution.ProtocolCalls;
import io.balticrelay.node.internal.posting.PostRequest;
import io.balticrelay.node.internal.posting.StoredPostReader;
import io.balticrelay.node.internal.privacy.OwnChannelNames;
import io.balticrelay.node.internal.privacy.PrivateChannel;
import io.balticrelay.node.internal.roster.AuthorityStatements;
import io.balticrelay.node.internal.state.FollowedChannels;
import io.balticrelay.protocol.attachment.AttachmentService;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.membership.Membership;
import io.balticrelay.protocol.messaging.Messaging;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.MessageStore.SyncCallback;
import io.balticrelay.protocol.replication.CopyProbe;
import io.balticrelay.protocol.signaling.TooManyInvitesException;
import io.balticrelay.protocol.sync.Digest;
import io.balticrelay.store.DiskUsage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Implements {@link BalticNode} by calls of the components of a {@link NodeEngine}. */
public final class DefaultBalticNode extends BalticNode {
  private final NodeEngine engine;
  private final ApplicationFutures futures;
  private final Membership membership;
  private final Messaging messaging;

  /** Confined to the protocol thread. */
  private final Map<ChannelId, Digest> attachedDigests = new HashMap<>();

  /** The end of the chain that keeps the changes of the followed set in call order. */
  private CompletableFuture<?> lastChannelChange = CompletableFuture.completedFuture(null);

  /**
   * The token of the running evictions of each channel. A follow removes it, which ends them.
   * Confined to the protocol thread.
   */
  private final Map<ChannelId, Object> evictionTokens = new HashMap<>();

  public DefaultBalticNode(NodeEngine engine) {
    this.engine = engine;
    this.futures = engine.futures;
    this.membership = engine.protocol.getMembership();
    this.messaging = engine.protocol.getMessaging();
  }

  @Override
  public MemberId getId() {
    return engine.identity.getMemberId();
  }

  @Override
  public Credential getCredential() {
    return engine.identity.getCredential();
  }

  @Override
  public PostReceipt postMessage(String channel, byte[] payload) {
    return postMessage(channel, payload, engine.random.nextLong());
  }

  @Override
  public PostReceipt postMessage(String channel, byte[] payload, String idempotencyKey) {
    return engine
        .posts
        .submitPosts(channel, List.of(PostRequest.fromKey(payload, idempotencyKey)))
        .last();
  }

  @Override
  public PostReceipt postMessage(String channel, byte[] payload, long postId) {
    return engine.posts.submitPosts(channel, List.of(PostRequest.fromId(payload, postId))).last();
  }

  @Override
  public BatchReceipt postAll(String channel, List<byte[]> payloads) {
    List<PostRequest> requests = new ArrayList<>();
    payloads.forEach(
        payload -> requests.add(PostRequest.fromId(payload, engine.random.nextLong())));
    return engine.posts.submitPosts(channel, requests);
  }

  @Override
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

  @Override
  public CompletableFuture<PostStatus> getPostStatus(String channel, MessageId id) {
    return futures.publishCall(engine.posts.getPostStatus(resolveName(channel), id));
  }

  @Override
  public CompletableFuture<List<StoredPost>> getStoredPosts() {
    return futures.publishCall(engine.posts.getStoredPosts());
  }

  @Override
  public CompletableFuture<StoredPostPage> getStoredPosts(
      String afterChannel, @Nullable MessageId afterId, int maxBytes) {
    return futures.publishCall(
        new StoredPostReader(engine.services, engine.privateChannels, maxBytes)
            .readPage(afterChannel, afterId));
  }

  @Override
  public CompletableFuture<List<StoredPost>> getNewestStoredPosts(String channel, int postCount) {
    return futures.publishCall(
        new StoredPostReader(
                engine.services, engine.privateChannels, StoredPostReader.MAX_PAGE_BYTES)
            .readNewest(resolveId(channel), postCount));
  }

  @Override
  public CompletableFuture<List<MemberId>> awaitSaved(String channel, MessageId id) {
    return futures.publishWait(
        engine.posts.awaitSaved(resolveName(channel), id), /* wrapsFailure= */ false);
  }

  @Override
  public Subscription subscribe(String channel, Cursor cursor) {
    return engine.subscriptions.resumeSubscription(
        channel, cursor, reader -> reader.hasPrefix(cursor.offset(), cursor.prefixHash()));
  }

  @Override
  public Subscription subscribe(String channel, long afterOffset) {
    return engine.subscriptions.resumeSubscription(channel, afterOffset, reader -> true);
  }

  @Override
  public Subscription subscribe(String channel, long afterOffset, MessageId afterId) {
    Objects.requireNonNull(afterId, "afterId");
    return engine.subscriptions.resumeAfterMessage(channel, afterOffset, afterId);
  }

  @Override
  public Subscription subscribeAll(Cursor cursor) {
    return engine.subscriptions.subscribeAll(cursor);
  }

  @Override
  public CompletableFuture<Void> releaseHeldMessages() {
    return releaseMessages(null);
  }

  @Override
  public CompletableFuture<Void> releaseHeldMessages(MemberId author) {
    return releaseMessages(Objects.requireNonNull(author, "author"));
  }

  private CompletableFuture<Void> releaseMessages(@Nullable MemberId author) {
    return futures.publishResult(
        syncAfter(
                engine.store::syncWrites,
                engine.calls.runCall(() -> engine.privateChannels.releaseAuthor(author)))
            .thenCompose(skipped -> engine.subscriptions.releaseHeldMessages(author)));
  }

  @Override
  public CompletableFuture<History> readHistory(String channel, HistoryQuery query) {
    return futures.publishResult(
        engine.historyReader.readHistory(
            resolveName(channel), Objects.requireNonNull(query, "query")));
  }

  @Override
  public CompletableFuture<Void> awaitMessageCount(String channel, long messageCount) {
    return futures.publishWait(
        engine.subscriptions.awaitMessageCount(channel, messageCount), /* wrapsFailure= */ true);
  }

  @Override
  public CompletableFuture<Void> followChannel(String channel) {
    return followChannel(channel, ChannelOptions.DEFAULT);
  }

  @Override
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
              evictionTokens.remove(id);
              engine.applyChannel(name);
              engine.attachments.onOptionsChanged(id);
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

  @Override
  public CompletableFuture<Void> unfollowChannel(String channel) {
    return futures.publishResult(removeChannel(channel, () -> {}));
  }

  /** Runs {@code onRemoved} on the protocol thread, before any later change of the followed set. */
  private CompletableFuture<Void> removeChannel(String channel, Runnable onRemoved) {
    String name = resolveName(channel);
    ChannelId id = ChannelId.fromName(name);
    return changeChannels(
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
          onRemoved.run();
        });
  }

  @Override
  public CompletableFuture<Boolean> evictChannel(String channel, Duration timeout) {
    ConditionPoller.checkTimeout(timeout);
    ChannelId id = resolveId(channel);
    CompletableFuture<Object> token = new CompletableFuture<>();
    return futures.publishResult(
        removeChannel(
                channel,
                () -> token.complete(evictionTokens.computeIfAbsent(id, key -> new Object())))
            .thenCompose(
                unfollowed ->
                    engine.calls.runCall(
                        task -> engine.store.prepareLog(id, task), engine.store::requireWritable))
            .thenCompose(opened -> deleteMessages(id, token.join(), timeout))
            .thenCompose(
                isDeleted ->
                    engine
                        .diskReads
                        .submitTask(() -> engine.servedOffsets.deleteEvictedFiles(id))
                        .thenApply(deleted -> isDeleted)));
  }

  private CompletableFuture<Boolean> deleteMessages(ChannelId id, Object token, Duration timeout) {
    BooleanSupplier isCancelled = () -> !token.equals(evictionTokens.get(id));
    return ConditionPoller.pollState(
        engine.calls,
        engine.scheduler,
        timeout,
        () -> !isCancelled.getAsBoolean() && messaging.deleteMessages(id),
        isDeleted -> isDeleted || isCancelled.getAsBoolean());
  }

  @Override
  public CompletableFuture<SyncResult> syncChannels(Duration timeout) {
    ConditionPoller.checkTimeout(timeout);
    ShortSync sync = new ShortSync(engine, getLastChannelChange());
    return futures.publishResult(
        engine
            .calls
            .runCall(
                () -> {
                  // A sync may end before the first tick.
                  messaging.closeUnfollowedChannels();
                  membership.continueConnecting();
                })
            .thenCompose(
                connected ->
                    ConditionPoller.pollState(
                        engine.calls, engine.scheduler, timeout, sync::pollResult, sync::isFinal)));
  }

  @Override
  public CompletableFuture<Boolean> awaitChangesSaved(String channel, Duration timeout) {
    ConditionPoller.checkTimeout(timeout);
    ChannelId id = resolveId(channel);
    return futures.publishResult(
        runIfFollowed(channel, () -> {})
            .thenCompose(
                checked ->
                    ConditionPoller.pollState(
                        engine.calls,
                        engine.scheduler,
                        timeout,
                        () -> !messaging.getChannelsWithUnsavedStatements().contains(id),
                        isSaved -> isSaved || membership.getState() == Membership.State.OFFLINE)));
  }

  private synchronized CompletableFuture<?> getLastChannelChange() {
    return lastChannelChange;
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

  @Override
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

  @Override
  public CompletableFuture<Void> announceDigest(String channel) {
    ChannelId id = resolveId(channel);
    return futures.publishCall(runIfFollowed(channel, () -> messaging.announceDigest(id)));
  }

  private CompletableFuture<Void> runIfFollowed(String channel, Runnable call) {
    return engine.calls.runCall(
        engine.services.createLogGate(resolveName(channel)),
        () -> {
          engine.followedChannels.checkFollowed(resolveName(channel));
          call.run();
        });
  }

  @Override
  public CompletableFuture<Void> connect() {
    return futures.publishCall(engine.calls.runCall(membership::connect));
  }

  @Override
  public CompletableFuture<Void> disconnect() {
    return futures.publishCall(engine.calls.runCall(membership::disconnect));
  }

  @Override
  public Attachments getAttachments() {
    return new DefaultAttachments(engine.attachments);
  }

  @Override
  public CompletableFuture<Void> setMetered(boolean isMetered) {
    return futures.publishCall(engine.calls.runCall(() -> engine.setMetered(isMetered)));
  }

  @Override
  public CompletableFuture<Void> startRetirement() {
    return futures.publishCall(
        engine.calls.runCall(
            () -> {
              engine.store.requireWritable();
              AttachmentService attachments = engine.attachments.getService();
              membership.startRetirement();
              messaging.startRetirement();
              attachments.checkHolders();
            }));
  }

  @Override
  public CompletableFuture<Void> forgetBacklog(String channel) {
    ChannelId id = resolveId(channel);
    return futures.publishCall(runIfFollowed(channel, () -> messaging.forgetBacklog(id)));
  }

  @Override
  public CompletableFuture<NodeStatus> getStatus() {
    return futures.publishResult(readStatus(null));
  }

  @Override
  public CompletableFuture<NodeStatus> probeStatus() {
    return futures.publishResult(StatusReader.probeCopies(engine).thenCompose(this::readStatus));
  }

  private CompletableFuture<NodeStatus> readStatus(@Nullable CopyProbe probe) {
    DiskUsage recentUsage = engine.store.findRecentDiskUsage();
    CompletableFuture<DiskUsage> measurement =
        recentUsage != null
            ? CompletableFuture.completedFuture(recentUsage)
            : engine.diskReads.supplyResult(engine.store::getDiskUsage);
    return measurement.thenCompose(
        usage -> engine.calls.supplyResult(() -> StatusReader.readStatus(engine, usage, probe)));
  }

  @Override
  public CompletableFuture<String> createInvite() {
    return futures.publishCall(
        callIfOnline(promise -> promise.setResult(membership.createInvite())));
  }

  @Override
  public CompletableFuture<String> acceptInvite(String offer) {
    return futures.publishCall(
        callIfOnline(promise -> promise.setResult(membership.acceptInvite(offer))));
  }

  @Override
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

  @Override
  public CompletableFuture<Void> applyRetention(String channel, String policy) {
    ChannelId id = resolveId(channel);
    Statement statement = StatementText.parseStatement("retention policy", policy);
    return futures.publishResult(
        syncAfter(
            callback -> engine.store.syncWrites(id, callback),
            engine
                .services
                .pendingWrites()
                .trackWrite(
                    runIfFollowed(channel, () -> messaging.applyRetention(id, statement)))));
  }

  @Override
  public CompletableFuture<Boolean> confirmRetention(String channel) {
    String name = resolveName(channel);
    ChannelId id = resolveId(channel);
    return futures.publishCall(
        engine.calls.submitCall(
            engine.services.createLogGate(name),
            promise -> {
              engine.followedChannels.checkFollowed(name);
              SpreadConfirmations.confirmStatements(
                  membership, messaging, id, engine.scheduler, promise::setResult);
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

  @Override
  public CompletableFuture<String> createPrivateChannel(String label) {
    String name = OwnChannelNames.deriveName(engine.identity, label);
    return futures.publishResult(followChannel(name).thenApply(followed -> name));
  }

  @Override
  public CompletableFuture<Void> addChannelMember(String channel, MemberId member) {
    Objects.requireNonNull(member, "member");
    return futures.publishResult(
        engine
            .services
            .pendingWrites()
            .trackWrite(
                computeRosterChange(channel, target -> target.tryAddMember(member))
                    .thenCompose(
                        isAdded ->
                            isAdded
                                ? CompletableFuture.completedFuture(null)
                                : addAfterLookup(channel, member))));
  }

  @Override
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

  @Override
  public CompletableFuture<MemberRemoval> removeChannelMember(String channel, MemberId member) {
    Objects.requireNonNull(member, "member");
    return futures.publishResult(
        computeRosterChange(channel, target -> target.removeMember(member)));
  }

  @Override
  public CompletableFuture<Void> applyAppointment(String channel, String appointment) {
    AppointmentText parsed = AppointmentText.parseText(appointment);
    return futures.publishResult(
        engine
            .services
            .pendingWrites()
            .trackWrite(
                engine
                    .privateChannels
                    .findAppointeeCredential(resolveName(channel), parsed)
                    .thenCompose(
                        credential ->
                            changeRoster(
                                channel,
                                target -> {
                                  target.applyAppointment(parsed, credential);
                                  messaging.saveAppliedStatement(resolveId(channel));
                                }))));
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
            engine.services.createLogGate(name),
            () -> change.apply(engine.privateChannels.getChannel(name)));
    return syncAfter(
            callback -> engine.store.syncWrites(id, callback),
            engine.services.pendingWrites().trackWrite(result.thenAccept(value -> {})))
        .thenCompose(
            synced ->
                engine.diskReads.submitTask(() -> engine.privateChannels.writeRosterFile(name)))
        .thenCompose(written -> result);
  }

  @Override
  public CompletableFuture<ChannelMembers> getChannelMembers(String channel) {
    String name = resolveName(channel);
    return futures.publishCall(
        engine.calls.supplyResult(
            engine.services.createLogGate(name),
            () -> engine.privateChannels.getChannel(name).getMembers()));
  }

  @Override
  public CompletableFuture<HistoryFloor> getHistoryFloor(String channel) {
    return futures.publishCall(
        engine.calls.supplyResult(
            engine.services.createLogGate(resolveName(channel)),
            () -> StatusReader.readFloor(engine, messaging, channel)));
  }

  @Override
  public CompletableFuture<Void> applyRevocation(Revocation revocation) {
    return futures.publishResult(
        engine
            .calls
            .runCall(() -> membership.applyRevocation(revocation))
            .thenCompose(applied -> engine.revocations.syncRevocation(revocation.member())));
  }

  @Override
  public CompletableFuture<List<String>> createAttestationRequests(MemberId administrator) {
    Objects.requireNonNull(administrator, "administrator");
    return futures.publishCall(
        engine.calls.supplyResult(
            () -> engine.privateChannels.createAttestationRequests(administrator)));
  }

  @Override
  public CompletableFuture<Void> applyAttestation(String attestation) {
    AuthorityStatements.SignedAttestation parsed =
        AuthorityStatements.parseAttestation(attestation);
    return futures.publishResult(
        syncAfter(
            callback -> engine.store.syncWrites(parsed.channel(), callback),
            engine.calls.runCall(
                () -> {
                  parsed.addTo(messaging.getStatements(parsed.channel()));
                  messaging.saveAppliedStatement(parsed.channel());
                })));
  }

  @Override
  public CompletableFuture<Boolean> confirmRevocations() {
    return futures.publishCall(
        engine.calls.submitCall(
            promise ->
                SpreadConfirmations.confirmRevocations(
                    membership, engine.scheduler, promise::setResult)));
  }

  @Override
  public void close() {
    engine.stopNode(true);
  }

  @Override
  public void abort() {
    engine.stopNode(false);
  }
}
