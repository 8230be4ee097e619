package io.balticrelay.store.log;

import io.balticrelay.store.record.StoredMessage;
import java.util.List;

/**
 * Consecutive messages in conversation order, newest first.
 *
 * @param hasMore whether the log may have older messages
 * @param hasDamage whether a damaged message is left out
 */
public record HistoryPage(List<StoredMessage> messages, boolean hasMore, boolean hasDamage) {}
