package io.balticrelay.protocol.port;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.VerifiedRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One channel's messages. The log holds a message only with all its predecessors. An author's
 * messages form a chain, or a tree if the author has reused a sequence number. The application sees
 * them in append order, without those whose post id is already on another branch of their feed.
 */
public interface ChannelLog {
  /** Returns a snapshot of the version vector, in a deterministic order. */
  List<FeedPosition> getHeads();

  /**
   * Returns the heads of one author's feed, in the order in which this log began their branches.
   */
  List<FeedPosition> getHeads(MemberId author);

  /** Returns the sum of {@link FeedPosition#getFingerprint} over the vector, in constant time. */
  long getVectorHash();

  /** Returns the hash of {@code head}, which is in the current vector. */
  Hash getHeadHash(FeedPosition head);

  boolean contains(FeedPosition position);

  /** Returns the credential of {@code author}, or null if the log has no message of it. */
  @Nullable Credential getCredential(MemberId author);

  /** Appends, atomically, those messages of {@code range} that the log lacks. */
  AppendResult appendRange(VerifiedRange range);

  /**
   * Reads from the chain that leads to {@code head}, starting at {@code firstSequence}. The range
   * ends at a message whose signature is stored (the end of an appended range): the last such one
   * within {@code lastSequence}, {@code maxPayloadBytes} and the limits of {@link MessageRange}, or
   * else the first one beyond them.
   *
   * @return null if the log lacks {@code head}, or if the messages are damaged
   */
  @Nullable MessageRange readRange(
      FeedPosition head, long firstSequence, long lastSequence, int maxPayloadBytes);

  /** Returns the position of this device's own post {@code postId}, or null. */
  @Nullable FeedPosition findOwnPost(long postId);

  long getMessageCount();

  /** Returns the sum of all payload sizes. */
  long getPayloadBytes();

  /** The outcome of an append. */
  enum AppendResult {
    /** At least one message was new. */
    APPENDED,
    /** The log already held every message. */
    DUPLICATE,
    /** The log lacks the message that {@link MessageRange#previousHash} names. */
    MISSING_PREDECESSOR
  }
}
