package io.balticrelay.node.internal.privacy;

import com.google.protobuf.ByteString;
import io.balticrelay.node.internal.roster.ChannelCrypto;
import io.balticrelay.node.internal.state.NodeServices;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.StoreException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The statements by which an author confirms that it lacks the epoch of an own logged post, after a
 * restore. Only the author can tell this from a reader's interrupted comparison. Any thread may
 * call {@link #checkEpoch}; the rest runs on the protocol thread.
 */
final class LostEpochs {
  /** The key is the author's id, and the body the id of the post at which the signer waits. */
  private static final String REQUEST_KIND = StatementSet.PRIVATE_KIND_PREFIX + "epoch request 1";

  /** The author's statement. The body is the epoch's id, and the key its start. */
  private static final String KIND = StatementSet.PRIVATE_KIND_PREFIX + "lost epoch 1";

  private static final int TIMEOUT_MILLIS = 30_000;

  private final NodeServices services;
  private final ChannelId channel;
  private final MemberId self;
  private final StatementCopy copy;
  private final Supplier<KeyRing> keyRingSupplier;
  private final Set<MemberId> awaitedAuthors = ConcurrentHashMap.newKeySet();
  private volatile Set<LostEpoch> lostEpochs = Set.of();

  private record LostEpoch(@Nullable MemberId author, ByteString id) {}

  LostEpochs(
      NodeServices services,
      ChannelId channel,
      StatementCopy copy,
      Supplier<KeyRing> keyRingSupplier) {
    this.services = services;
    this.channel = channel;
    this.self = services.identity().getMemberId();
    this.copy = copy;
    this.keyRingSupplier = keyRingSupplier;
    readStatements();
  }

  /** Reads the confirmations, and starts to answer the requests to this device. */
  void readStatements() {
    Set<LostEpoch> epochs = new HashSet<>();
    for (Statement statement : copy.getStatements().getStatements(KIND)) {
      epochs.add(new LostEpoch(statement.getSignerId(), statement.body()));
    }
    lostEpochs = epochs;
    for (Statement request : copy.getStatements().getStatements(REQUEST_KIND)) {
      if (request.key() == self.value()
          && request.body().size() == Long.BYTES
          && keyRingSupplier.get().getRoster().isMember(request.getSignerId())) {
        long postId = request.body().asReadOnlyByteBuffer().getLong();
        services.scheduler().execute(() -> checkOwnPost(postId));
      }
    }
  }

  private void checkOwnPost(long postId) {
    if (!copy.isOpen()) {
      return;
    }
    try {
      ChannelLog log = services.store().openLog(channel);
      FeedPosition position = log.findOwnPost(postId);
      Post post = position == null ? null : log.readPost(position);
      ByteString epochId =
          post == null
              ? null
              : ChannelCrypto.findEpochId(
                  keyRingSupplier.get().selectCiphertext(self, post).payload());
      if (epochId != null) {
        checkEpoch(self, postId, epochId);
      }
    } catch (StoreException e) {
      services.storeMonitor().recordFailure(e);
    }
  }

  /**
   * Returns whether this device lacks the epoch of a post, and {@code author} has confirmed that it
   * does too. Without that confirmation, it asks for one after the timeout.
   */
  boolean checkEpoch(MemberId author, long postId, ByteString epochId) {
    if (keyRingSupplier.get().hasEpoch(epochId)) {
      return false;
    } else if (lostEpochs.contains(new LostEpoch(author, epochId))) {
      return true;
    } else if (awaitedAuthors.add(author)) {
      services
          .scheduler()
          .execute(
              () ->
                  services
                      .scheduler()
                      .schedule(TIMEOUT_MILLIS, () -> endWait(author, postId, epochId)));
    }
    return false;
  }

  private void endWait(MemberId author, long postId, ByteString epochId) {
    awaitedAuthors.remove(author);
    if (!copy.isOpen() || keyRingSupplier.get().hasEpoch(epochId)) {
      return;
    } else if (!services.getProtocol().getMessaging().getChannelStatus(channel).isCaughtUp()) {
      checkEpoch(author, postId, epochId);
    } else if (author.equals(self)) {
      publishStatement(KIND, epochId.asReadOnlyByteBuffer().getLong(), epochId);
    } else {
      byte[] body = ByteBuffer.allocate(Long.BYTES).putLong(postId).array();
      publishStatement(REQUEST_KIND, author.value(), ByteString.copyFrom(body));
    }
  }

  private void publishStatement(String kind, long key, ByteString body) {
    long version = 0;
    for (Statement previous : copy.getStatements().getStatements(kind)) {
      if (previous.key() == key && self.equals(previous.getSignerId())) {
        if (previous.body().equals(body)) {
          return;
        }
        version = previous.version() + 1;
      }
    }
    copy.getStatements()
        .keepStatement(Statement.sign(services.authenticator(), channel, kind, key, version, body));
  }
}
