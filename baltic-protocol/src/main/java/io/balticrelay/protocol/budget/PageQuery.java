package io.balticrelay.protocol.budget;

import io.balticrelay.protocol.message.ConversationPosition;
import io.balticrelay.protocol.reconciliation.PreviewRequestFrame;
import org.jspecify.annotations.Nullable;

/**
 * Selects a page of history from a peer: up to {@code messageCount} messages that precede {@code
 * before}, or the newest ones.
 *
 * @param maxBytes see {@link PreviewRequestFrame#pageBytes}
 */
public record PageQuery(@Nullable ConversationPosition before, int messageCount, int maxBytes) {
  public PageQuery {
    messageCount = Math.min(messageCount, PreviewRequestFrame.MAX_PAGE_COUNT);
    maxBytes = Math.max(1, maxBytes);
  }
}
