package io.balticrelay.protocol.delivery;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import java.util.List;

/**
 * A message of a channel's stream, without its payload; or a gap in that stream.
 *
 * @param tag the value by which a {@link Dependency} names the message
 * @param timestampMillis the author's wall clock, or 0 in message format 1
 * @param payloadBytes {@link #GAP} for a gap
 * @param prefixHash the hash of the channel's stream up to {@code offset}
 * @param hasWholeFrontier whether {@code dependencies} include those of its predecessors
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
    int prefixHash,
    boolean hasWholeFrontier) {
  public static final int GAP = -1;

  public StreamEntry(
      ChannelId channel,
      long offset,
      MemberId author,
      long sequence,
      int tag,
      long timestampMillis,
      List<Dependency> dependencies,
      int payloadBytes,
      int prefixHash) {
    this(
        channel,
        offset,
        author,
        sequence,
        tag,
        timestampMillis,
        dependencies,
        payloadBytes,
        prefixHash,
        false);
  }

  /** Returns an entry that stands for removed messages, up to {@code offset}. */
  public static StreamEntry createGap(ChannelId channel, long offset, int prefixHash) {
    return new StreamEntry(channel, offset, new MemberId(0), 0, 0, 0, List.of(), GAP, prefixHash);
  }

  public boolean isGap() {
    return payloadBytes == GAP;
  }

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
        header == null ? List.of() : HeaderExtension.getDependencies(header),
        post.payload().remaining(),
        prefixHash);
  }

  public StreamEntry withDependencies(List<Dependency> newDependencies, boolean isWholeFrontier) {
    return new StreamEntry(
        channel,
        offset,
        author,
        sequence,
        tag,
        timestampMillis,
        newDependencies,
        payloadBytes,
        prefixHash,
        isWholeFrontier);
  }
}
