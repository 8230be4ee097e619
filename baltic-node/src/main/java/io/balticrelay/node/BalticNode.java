package io.balticrelay.node;

import io.balticrelay.node.BalticException.Reason;
import io.balticrelay.node.attachment.Attachments;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.sync.Digest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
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
public abstract class BalticNode implements AutoCloseable {
  /** The limit on the size of a payload. */
  public static final int MAX_PAYLOAD_BYTES = Post.MAX_PAYLOAD_BYTES;

  /** The limit on the number of followed channels. */
  public static final int MAX_CHANNEL_COUNT = 512;

  /** The limit on the length of an idempotency key. */
  public static final int MAX_KEY_LENGTH = 255;

  /** For the library only. Applications must not extend this class. */
  protected BalticNode() {}

  /** Returns a builder of the node of the device that was enrolled in {@code dataDirectory}. */
  public static NodeBuilder builder(Path dataDirectory) {
    return ServiceLoader.load(NodeBuilder.Factory.class, NodeBuilder.Factory.class.getClassLoader())
        .iterator()
        .next()
        .createBuilder(dataDirectory);
  }

  /** Returns this device's member id. */
  public abstract MemberId getId();

  /** Returns this device's credential, for {@link #addChannelMember(String, Credential)}. */
  public abstract Credential getCredential();

  /** Returns the calls that put and get content which is too large for a message. */
  public abstract Attachments getAttachments();

  /**
   * Posts a copy of {@code payload} to a followed channel, also while offline. Every device
   * delivers one thread's posts to a channel in the order of the calls.
   */
  public abstract PostReceipt postMessage(String channel, byte[] payload);

  /**
   * Posts at most once for each {@code idempotencyKey} and channel, across restarts. A repeated
   * call returns the progress of the first, or fails with {@link Reason#KEY_CONFLICT} if the store
   * holds a different payload under the key. After the loss of its store, a device detects such a
   * conflict only once it has caught up, and until then publishes both payloads.
   */
  public abstract PostReceipt postMessage(String channel, byte[] payload, String idempotencyKey);

  /**
   * Like {@link #postMessage(String, byte[], String)}, with a number that becomes the message's
   * post id. The caller must never use a number for two payloads, even after the loss of the store.
   */
  public abstract PostReceipt postMessage(String channel, byte[] payload, long postId);

  /**
   * Posts {@code payloads} in order, with one sync. If one is refused, no later one is posted, so a
   * retry keeps the order; separate calls of {@link #postMessage} fail independently.
   */
  public abstract BatchReceipt postAll(String channel, List<byte[]> payloads);

  /** Like {@link #postAll(String, List)}, with an idempotency key for each payload. */
  public abstract BatchReceipt postAll(
      String channel, List<byte[]> payloads, List<String> idempotencyKeys);

  /**
   * Returns the state of an own post, or fails with {@link Reason#UNKNOWN_MESSAGE}.
   *
   * @param channel a name, or the id that {@link #getStoredPosts} lists for an unfollowed channel
   */
  public abstract CompletableFuture<PostStatus> getPostStatus(String channel, MessageId id);

  /**
   * Returns the own posts that are not yet saved, by channel, and within each oldest first. After a
   * revocation or a restore that can be a whole feed; above 160 MiB it fails with {@link
   * Reason#OVERLOADED}.
   */
  public abstract CompletableFuture<List<StoredPost>> getStoredPosts();

  /**
   * Returns a page of {@link #getStoredPosts()}, which ends with the post that exceeds {@code
   * maxBytes}. Each post counts its payload and 512 bytes.
   *
   * @param afterChannel the channel of the previous page's last post, or the empty string
   * @param afterId the id of that post, or null for the first page
   */
  public abstract CompletableFuture<StoredPostPage> getStoredPosts(
      String afterChannel, @Nullable MessageId afterId, int maxBytes);

  /**
   * Returns the newest {@code postCount} posts of {@code channel} that have never been saved,
   * oldest first. {@code postCount} is at most 100.
   */
  public abstract CompletableFuture<List<StoredPost>> getNewestStoredPosts(
      String channel, int postCount);

  /** Returns {@link PostReceipt#saved} of an own post, which may precede a restart. */
  public abstract CompletableFuture<List<MemberId>> awaitSaved(String channel, MessageId id);

  /**
   * Reads a followed channel after {@code cursor}: {@link Cursor#START}, or that of the message
   * that the application processed last. If the store has been restored since, and its messages up
   * to there differ, every read fails with {@link Reason#OFFSET_MISMATCH} instead of skipping or
   * repeating messages.
   *
   * @throws BalticException if the channel is not followed
   */
  public abstract Subscription subscribe(String channel, Cursor cursor);

  /**
   * Like {@link #subscribe(String, Cursor)}, but checks only that {@code afterOffset} is not beyond
   * the channel's end. 0 reads the whole channel.
   */
  public abstract Subscription subscribe(String channel, long afterOffset);

  /**
   * Like {@link #subscribe(String, Cursor)}, for a reader that has had the message {@code afterId}
   * at {@code afterOffset}. The device compares the earlier messages with its own record of what it
   * has served. That may refuse a reader of a refetched store needlessly, and may miss the restore
   * of the whole data directory.
   */
  public abstract Subscription subscribe(String channel, long afterOffset, MessageId afterId);

  /**
   * Reads the device stream after {@code cursor}: all followed channels, with each author's order
   * kept across them. Its cursors are not those of the channels' streams. A read fails with {@link
   * Reason#OFFSET_MISMATCH} if the cursor no longer stands for the same messages.
   */
  public abstract Subscription subscribeAll(Cursor cursor);

  /**
   * Delivers the messages that the device stream now holds back, without waiting for their authors'
   * missing messages. If those arrive later, they follow. In the private channels of which this
   * device is a member, streams skip the present messages whose keys are missing.
   */
  public abstract CompletableFuture<Void> releaseHeldMessages();

  /** Like {@link #releaseHeldMessages()}, for the messages of {@code author}. */
  public abstract CompletableFuture<Void> releaseHeldMessages(MemberId author);

  /** Reads a page of a followed channel in conversation order, which all devices share. */
  public abstract CompletableFuture<History> readHistory(String channel, HistoryQuery query);

  /**
   * Completes when a followed channel has at least {@code messageCount} durable messages.
   *
   * @throws BalticException if the channel is not followed
   */
  public abstract CompletableFuture<Void> awaitMessageCount(String channel, long messageCount);

  /** Follows {@code channel} and fetches its history. Completes when the change is durable. */
  public abstract CompletableFuture<Void> followChannel(String channel);

  /** Like {@link #followChannel(String)}. It also changes the options of a followed channel. */
  public abstract CompletableFuture<Void> followChannel(String channel, ChannelOptions options);

  /**
   * Stops following {@code channel} and ends its subscriptions. The messages stay on the disk, and
   * the node keeps serving them while other members may depend on its copy.
   */
  public abstract CompletableFuture<Void> unfollowChannel(String channel);

  /**
   * Unfollows {@code channel}, and deletes its messages once three other members have acknowledged
   * them. The device then is no holder of it, as after {@link ChannelOptions#withMaxBytes}.
   *
   * @return false if messages are left at the timeout, after which the node continues until it
   *     stops. A follow ends the eviction, and this call.
   */
  public abstract CompletableFuture<Boolean> evictChannel(String channel, Duration timeout);

  /**
   * Goes online, and completes once the node may be closed, or else at the timeout. Each channel
   * that is neither paused nor on demand has then caught up by a comparison that began after this
   * call, and all earlier writes are saved. The node stays online.
   */
  public abstract CompletableFuture<SyncResult> syncChannels(Duration timeout);

  /**
   * The state at the end of {@link #syncChannels}.
   *
   * @param isCaughtUp false also without a link, while a key that has arrived is not yet decrypted,
   *     and while unreadable files may have uncounted writes
   * @param missingCount the messages that peers have announced and this device lacks
   * @param unsavedCount the own posts and attachments that are not yet saved, plus the channels
   *     that {@link #awaitChangesSaved} would wait for
   */
  public record SyncResult(boolean isCaughtUp, long missingCount, long unsavedCount) {
    public boolean isComplete() {
      return isCaughtUp && unsavedCount == 0;
    }
  }

  /**
   * Reconciles the application's own state, beside the messages, with the followers of {@code
   * channel} that attach the same kind of digest. The node calls {@code digest} on its protocol
   * thread, and does not persist it: attach it again after a restart. A channel has one digest
   * until it is unfollowed, and a second fails with {@link Reason#DIGEST_ATTACHED}.
   */
  public abstract CompletableFuture<Void> attachDigest(String channel, Digest digest);

  /** Tells the neighbors that the application has changed the state of its attached digest. */
  public abstract CompletableFuture<Void> announceDigest(String channel);

  /**
   * Goes online. Completes when the node has started to join, not when it has a link. Call it also
   * when the network has changed, so that the node dials at once instead of after its backoff.
   */
  public abstract CompletableFuture<Void> connect();

  /** Goes offline. Posting and reading continue on the local disk. */
  public abstract CompletableFuture<Void> disconnect();

  /**
   * On a metered network, the node serves backlogs only to its LAN or to peers that find no other
   * source, and delivers live messages up to a second later. Not persistent.
   */
  public abstract CompletableFuture<Void> setMetered(boolean isMetered);

  /**
   * Has three other members acknowledge everything that this device holds. The device can be erased
   * once its {@link NodeStatus} has no unconfirmed or uncounted channel and no unsaved post, and
   * {@link #confirmRevocations} is true. Until it is closed, the node pauses all channels and
   * counts as nobody's holder.
   */
  public abstract CompletableFuture<Void> startRetirement();

  /**
   * Erases the evidence that a followed channel is behind, for when every holder of the missing
   * messages is lost. It deletes no message, and the node still fetches those that reappear.
   */
  public abstract CompletableFuture<Void> forgetBacklog(String channel);

  /** Returns the node's state, its links, and the progress of each followed channel. */
  public abstract CompletableFuture<NodeStatus> getStatus();

  /**
   * Like {@link #getStatus}, but {@link NodeStatus#unconfirmedChannels} counts a copy only at a
   * peer that answers a request of this call within 5 s. Use it before erasing a device.
   */
  public abstract CompletableFuture<NodeStatus> probeStatus();

  /** Returns an offer as text, to pass by hand to a member with which no broker is shared. */
  public abstract CompletableFuture<String> createInvite();

  /** Takes another member's offer and returns the answer to pass back. An offer works once. */
  public abstract CompletableFuture<String> acceptInvite(String offer);

  /**
   * Takes the answer to this node's offer, and opens the link. The future completes when the link
   * is up, or fails within 12 s with {@link Reason#UNREACHABLE} and the cause.
   */
  public abstract CompletableFuture<Void> completeInvite(String answer);

  /**
   * Stores and spreads a followed channel's policy from {@link RetentionPolicies#signPolicy}. Fails
   * unless the deployment's authority signed it and it is the latest.
   */
  public abstract CompletableFuture<Void> applyRetention(String channel, String policy);

  /**
   * Returns whether another carrier of a followed channel confirms, within 10 s, that it has the
   * retention policy that this device has. After an extension, use {@link #awaitChangesSaved}.
   */
  public abstract CompletableFuture<Boolean> confirmRetention(String channel);

  /**
   * Follows a private channel that this device administers, and returns the name that all other
   * calls take. The same device and {@code label} always give the same channel.
   */
  public abstract CompletableFuture<String> createPrivateChannel(String label);

  /**
   * Adds {@code member} to a private channel that this device administers. Unless this device knows
   * its credential, it asks the reachable members for up to 10 s, and then fails with {@code
   * KEY_UNAVAILABLE}; while offline it fails at once. The member can read the whole history.
   */
  public abstract CompletableFuture<Void> addChannelMember(String channel, MemberId member);

  /**
   * Adds the device with the credential {@code member}, also while offline, and if that device has
   * never connected. See {@link #getCredential} and {@link Credentials}.
   */
  public abstract CompletableFuture<Void> addChannelMember(String channel, Credential member);

  /**
   * Removes {@code member}, also while offline. It can read nothing that an author posts after
   * learning of this, so call {@link #awaitChangesSaved} or {@link #syncChannels} before closing.
   */
  public abstract CompletableFuture<MemberRemoval> removeChannelMember(
      String channel, MemberId member);

  /**
   * Waits until three other members have synced the roster changes, grants, appointments and
   * retention policies that this device has made or applied in {@code channel}. A policy counts
   * only at members that hold the channel's log.
   *
   * @return false at the timeout, or once the node is offline. The node keeps trying, also after a
   *     restart.
   */
  public abstract CompletableFuture<Boolean> awaitChangesSaved(String channel, Duration timeout);

  /** Stores and spreads the result of {@link Appointments#signAppointment}. */
  public abstract CompletableFuture<Void> applyAppointment(String channel, String appointment);

  /** Returns the roster of a followed private channel. */
  public abstract CompletableFuture<ChannelMembers> getChannelMembers(String channel);

  /** Returns where the history of a followed channel starts on this device. */
  public abstract CompletableFuture<HistoryFloor> getHistoryFloor(String channel);

  /** Applies and spreads a revocation. Fails unless the deployment's authority signed it. */
  public abstract CompletableFuture<Void> applyRevocation(Revocation revocation);

  /**
   * Returns a request for {@link AuthorityAttestations#signAttestation} for each carried private
   * channel to which {@code administrator} has added members. Call it before revoking that device.
   */
  public abstract CompletableFuture<List<String>> createAttestationRequests(MemberId administrator);

  /** Stores and spreads the result of {@link AuthorityAttestations#signAttestation}. */
  public abstract CompletableFuture<Void> applyAttestation(String attestation);

  /** Returns whether a neighbor confirms, within 10 s, that it has this device's revocations. */
  public abstract CompletableFuture<Boolean> confirmRevocations();

  /**
   * Tells the neighbors, syncs the store and releases the data directory. Incomplete futures fail
   * with {@link Reason#CLOSED}; stored posts are saved after the next start.
   */
  @Override
  public abstract void close();

  /** Like {@link #close}, without the protocol's disconnect and the final sync, as in a crash. */
  public abstract void abort();
}
