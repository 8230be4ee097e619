package io.balticrelay.node;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.ConversationPosition;
import io.balticrelay.protocol.message.MessageHeader;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Selects a page of {@link BalticNode#readHistory}. Immutable. */
public final class HistoryQuery {
  public static final int DEFAULT_LIMIT = 50;
  public static final int MAX_LIMIT = 1_000;

  /** The default limit on a page's payload bytes. */
  public static final int MAX_PAYLOAD_BYTES = 4 << 20;

  /** The newest {@value #DEFAULT_LIMIT} messages, without a preview. */
  public static final HistoryQuery NEWEST =
      new HistoryQuery(null, DEFAULT_LIMIT, MAX_PAYLOAD_BYTES, false);

  private final @Nullable ConversationPosition before;
  private final int limit;
  private final int maxPayloadBytes;
  private final boolean includesPreview;

  private HistoryQuery(
      @Nullable ConversationPosition before,
      int limit,
      int maxPayloadBytes,
      boolean includesPreview) {
    if (limit < 1 || limit > MAX_LIMIT) {
      throw new IllegalArgumentException("limit must be from 1 to " + MAX_LIMIT + ", got " + limit);
    }
    if (maxPayloadBytes < 0 || maxPayloadBytes > MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "maxPayloadBytes must be from 0 to " + MAX_PAYLOAD_BYTES + ", got " + maxPayloadBytes);
    }
    this.before = before;
    this.limit = limit;
    this.maxPayloadBytes = maxPayloadBytes;
    this.includesPreview = includesPreview;
  }

  /** Selects the messages before {@code position}, which is a {@link History#next}. */
  public HistoryQuery withBefore(String position) {
    return new HistoryQuery(
        ConversationPosition.parse(position), limit, maxPayloadBytes, includesPreview);
  }

  /**
   * Selects the messages before {@code time}. A message counts as later than all that its author
   * had seen, whatever its timestamp.
   */
  public HistoryQuery withBeforeTime(Instant time) {
    long millis = Math.max(0, Math.min(time.toEpochMilli(), MessageHeader.MAX_CLOCK));
    return new HistoryQuery(
        new ConversationPosition(millis, 0, new MemberId(0), 0, 0),
        limit,
        maxPayloadBytes,
        includesPreview);
  }

  /** Limits the number of messages. */
  public HistoryQuery withLimit(int limit) {
    return new HistoryQuery(before, limit, maxPayloadBytes, includesPreview);
  }

  /** Limits the payload bytes. The first message may exceed the limit. */
  public HistoryQuery withMaxPayloadBytes(int maxPayloadBytes) {
    return new HistoryQuery(before, limit, maxPayloadBytes, includesPreview);
  }

  /**
   * Includes the verified messages whose predecessors have not arrived. In a channel that is on
   * demand or has evicted messages, it fetches what the page lacks from a peer.
   */
  public HistoryQuery withPreview() {
    return new HistoryQuery(before, limit, maxPayloadBytes, true);
  }

  /** Returns the position before which the page ends, or null for the newest page. */
  public @Nullable ConversationPosition getBefore() {
    return before;
  }

  /** Returns the limit on the page's message count. */
  public int getLimit() {
    return limit;
  }

  /** Returns the limit on the page's payload bytes. */
  public int getMaxPayloadBytes() {
    return maxPayloadBytes;
  }

  /** Returns whether the page includes the preview. */
  public boolean includesPreview() {
    return includesPreview;
  }
}
