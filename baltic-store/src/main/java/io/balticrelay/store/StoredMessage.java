package io.balticrelay.store;

import io.balticrelay.protocol.identity.MemberId;
import java.nio.ByteBuffer;

/**
 * A durable message, as the application sees it.
 *
 * @param offset its index in this device's delivery order of the channel, from 1
 * @param payload a view of a buffer that it may share with other messages of the same read
 */
public record StoredMessage(
    long offset, MemberId author, long sequence, long postId, ByteBuffer payload) {}
