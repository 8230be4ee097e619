package io.balticrelay.node;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page of a channel in conversation order, newest first.
 *
 * @param next the position before which the following page starts, or null if this device has no
 *     older message. It is the same on every device.
 * @param isComplete whether the channel was caught up, or a caught-up holder has supplied the page,
 *     and no message was damaged or evicted. Otherwise, later reads may have more messages between
 *     these.
 */
public record History(List<Message> messages, @Nullable String next, boolean isComplete) {}
