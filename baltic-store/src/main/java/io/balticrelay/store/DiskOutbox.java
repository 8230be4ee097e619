package io.balticrelay.store;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.Outbox;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The outbox, held in memory and logged to one file. */
final class DiskOutbox implements Outbox, CompactingLog.State, Closeable {
  static final String FILE_NAME = "outbox";

  /** The limit on pending posts, each of which counts its payload and {@link #ENTRY_BYTES}. */
  static final int MAX_PENDING_BYTES = 32 << 20;

  /** Approximates the heap that an entry takes, and exceeds its size in the file. */
  private static final int ENTRY_BYTES = 128;

  private static final int MAX_HOLDER_COUNT = 65_536;
  private static final int ADDED = 1;
  private static final int SAVED = 2;

  private final Map<ChannelId, Map<Long, Post>> pendingPosts = new TreeMap<>();
  private final Map<ChannelId, Map<Long, long[]>> holdersOfSavedPosts = new TreeMap<>();
  private long pendingBytes;
  private long savedBytes;
  private final CompactingLog log;

  DiskOutbox(StoreContext context) throws IOException {
    log = new CompactingLog(context, FILE_NAME, this);
  }

  @Override
  public void addPost(ChannelId channel, Post post) {
    if (pendingBytes + countBytes(post) > MAX_PENDING_BYTES) {
      throw new StoreException(
          "the outbox is full: posts that are not yet saved may take "
              + MAX_PENDING_BYTES
              + " bytes",
          true,
          null);
    }
    log.appendUpdate(encodeAdded(channel, post));
    applyAdded(channel, post);
  }

  @Override
  public List<ChannelId> getPendingChannels() {
    return new ArrayList<>(pendingPosts.keySet());
  }

  @Override
  public List<Post> getPendingPosts(ChannelId channel) {
    return new ArrayList<>(pendingPosts.getOrDefault(channel, Map.of()).values());
  }

  @Override
  public boolean isPending(ChannelId channel, long postId) {
    return findPendingPost(channel, postId) != null;
  }

  @Nullable Post findPendingPost(ChannelId channel, long postId) {
    return pendingPosts.getOrDefault(channel, Map.of()).get(postId);
  }

  int countPendingPosts(ChannelId channel) {
    return pendingPosts.getOrDefault(channel, Map.of()).size();
  }

  @Override
  public void markSaved(ChannelId channel, long postId, List<MemberId> holders) {
    log.appendUpdate(encodeSaved(channel, postId, holders));
    applySaved(channel, postId, holders);
  }

  @Override
  public List<MemberId> getHolders(ChannelId channel, long postId) {
    long[] holders = holdersOfSavedPosts.getOrDefault(channel, Map.of()).get(postId);
    return holders == null ? List.of() : toMemberIds(holders);
  }

  @Override
  public Runnable readUpdate(WireReader reader) {
    int type = reader.readByte();
    ChannelId channel = ChannelId.readFrom(reader);
    long postId = reader.readLong();
    if (type == ADDED) {
      byte[] payload = reader.readBytes(reader.readCount(Post.MAX_PAYLOAD_BYTES));
      return () -> applyAdded(channel, new Post(postId, ByteBuffer.wrap(payload)));
    }
    if (type == SAVED) {
      List<MemberId> holders = reader.readList(MAX_HOLDER_COUNT, MemberId::readFrom);
      return () -> applySaved(channel, postId, holders);
    }
    throw new MalformedDataException("unknown outbox update type " + type);
  }

  @Override
  public void emitSnapshot(OutputStream output) throws IOException {
    for (Map.Entry<ChannelId, Map<Long, long[]>> channel : holdersOfSavedPosts.entrySet()) {
      for (Map.Entry<Long, long[]> post : channel.getValue().entrySet()) {
        output.write(
            Blocks.encodeBlock(
                encodeSaved(channel.getKey(), post.getKey(), toMemberIds(post.getValue()))));
      }
    }
    for (Map.Entry<ChannelId, Map<Long, Post>> channel : pendingPosts.entrySet()) {
      for (Post post : channel.getValue().values()) {
        output.write(Blocks.encodeBlock(encodeAdded(channel.getKey(), post)));
      }
    }
  }

  @Override
  public long getLiveBytes() {
    return pendingBytes + savedBytes;
  }

  @Override
  public void close() throws IOException {
    log.close();
  }

  private void applyAdded(ChannelId channel, Post post) {
    Map<Long, Post> posts = pendingPosts.computeIfAbsent(channel, key -> new LinkedHashMap<>());
    if (posts.putIfAbsent(post.id(), post) == null) {
      pendingBytes += countBytes(post);
    }
  }

  private void applySaved(ChannelId channel, long postId, List<MemberId> holders) {
    Map<Long, Post> posts = pendingPosts.get(channel);
    Post post = posts == null ? null : posts.remove(postId);
    if (posts != null && post != null) {
      pendingBytes -= countBytes(post);
      if (posts.isEmpty()) {
        pendingPosts.remove(channel);
      }
    }
    long[] values = new long[holders.size()];
    Arrays.setAll(values, index -> holders.get(index).value());
    holdersOfSavedPosts.computeIfAbsent(channel, key -> new HashMap<>()).put(postId, values);
    savedBytes += 4 * Long.BYTES + (long) Long.BYTES * values.length;
  }

  private static int countBytes(Post post) {
    return ENTRY_BYTES + post.payload().remaining();
  }

  private static List<MemberId> toMemberIds(long[] values) {
    List<MemberId> members = new ArrayList<>(values.length);
    for (long value : values) {
      members.add(new MemberId(value));
    }
    return members;
  }

  private static Consumer<WireWriter> encodeAdded(ChannelId channel, Post post) {
    return writer -> {
      writer.writeByte(ADDED);
      channel.writeTo(writer);
      post.writeTo(writer);
    };
  }

  private static Consumer<WireWriter> encodeSaved(
      ChannelId channel, long postId, List<MemberId> holders) {
    return writer -> {
      writer.writeByte(SAVED);
      channel.writeTo(writer);
      writer.writeLong(postId);
      writer.writeList(holders, MemberId::writeTo);
    };
  }
}
