package io.balticrelay.protocol.delivery;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import java.util.List;

/**
 * A message of a channel's stream, without its payload.
 *
 * @param tag the value by which a {@link Dependency} names the message
 * @param timestampMillis the author's wall clock, or 0 in message format 1
 * @param prefixHash the hash of the channel's stream up to {@code offset}
 */
public record StreamEntry(
    ChannelId channel,
    long offset,
    MemberId author,
    long sequence,
    int tag,
    long timestampMillis,
    List<Dependency> dependencies,
    int payloadBytes,
    int prefixHash) {
  public static StreamEntry fromPost(
      ChannelId channel, long offset, MemberId author, long sequence, Post post, int prefixHash) {
    MessageHeader header = post.header();
    return new StreamEntry(
        channel,
        offset,
        author,
        sequence,
        post.getTag(),
        header == null ? 0 : header.timestampMillis(),
        header == null ? List.of() : header.dependencies(),
        post.payload().remaining(),
        prefixHash);
  }

  public StreamEntry withDependencies(List<Dependency> newDependencies) {
    return new StreamEntry(
        channel,
        offset,
        author,
        sequence,
        tag,
        timestampMillis,
        newDependencies,
        payloadBytes,
        prefixHash);
  }
}
