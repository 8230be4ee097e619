package io.balticrelay.protocol.port;

import io.balticrelay.protocol.message.FeedPosition;

/** Selects the messages from {@code firstSequence} to {@code lastSequence} that lead to a head. */
public record RangeQuery(FeedPosition head, long firstSequence, long lastSequence) {}
