package io.balticrelay.node;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page of a channel in conversation order, newest first.
 *
 * @param next the position before which the following page starts, or null if this device has no
 *     older message. It is the same on every device.
 * @param isComplete whether the page lacks nothing that was in reach: the channel was caught up, or
 *     a caught-up holder has supplied the page, and no message was damaged or evicted. A post whose
 *     author was offline, or that was in flight, can still sort between these messages later. The
 *     channel's stream delivers it.
 */
public record History(List<Message> messages, @Nullable String next, boolean isComplete) {}
