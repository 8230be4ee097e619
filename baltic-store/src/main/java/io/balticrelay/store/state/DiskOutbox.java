package io.balticrelay.store.state;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.Outbox;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.store.context.StoreContext;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The outbox, held in memory and logged to one file. Older holders are in a {@link HolderTable}.
 */
public final class DiskOutbox implements Outbox, CompactingLog.State, Closeable {
  public static final String FILE_NAME = "outbox";

  /** The limit on values and pending posts. A post counts its size and {@link #ENTRY_BYTES}. */
  static final int MAX_PENDING_BYTES = 32 << 20;

  /** Approximates the heap that an entry takes, and exceeds its size in the file. */
  private static final int ENTRY_BYTES = 128;

  private static final int MAX_HOLDER_COUNT = 65_536;
  private static final int ERASURE_RETRY_TICK_COUNT = 10;
  private static final int ADDED = 1;
  private static final int SAVED = 2;
  private static final int ADDED_WITH_HEADER = 3;

  private final Map<ChannelId, Map<Long, Post>> pendingPosts = new TreeMap<>();
  private final Map<ChannelId, NavigableSet<Long>> pendingPostIds = new HashMap<>();

  /** The holders that the file has for pending posts. */
  private final Map<PostKey, List<MemberId>> writtenHolders = new HashMap<>();

  private final StoreContext context;
  private final HolderTable holderTable;
  private final OutboxValues values = new OutboxValues(this::appendUpdate);
  private long pendingBytes;

  // Counts of the posts that have been saved: in all, at the last snapshot, and at the last
  // snapshot that has replaced the file.
  private long savedCount;
  private long snapshotSavedCount;
  private long erasedCount;

  /** The {@link #savedCount} after the replay, and at the start of the last pruning. */
  private final long replayedSavedCount;

  private long prunedSavedCount;

  private final CompactingLog log;

  private record PostKey(ChannelId channel, long postId) {}

  public DiskOutbox(StoreContext context, HolderTable.LogPositions positions) throws IOException {
    this.context = context;
    holderTable = new HolderTable(context, positions);
    log =
        new CompactingLog(
            context,
            null,
            context.getDirectory().resolve(FILE_NAME),
            this,
            1,
            CompactingLog.MIN_OBSOLETE_BYTES);
    replayedSavedCount = savedCount;
  }

  @Override
  public void addPost(ChannelId channel, Post post) {
    if (pendingBytes + values.getLiveBytes() + countBytes(post) > MAX_PENDING_BYTES) {
      throw StoreException.createOutboxFull(
          "the outbox is full: posts that are not yet saved may take "
              + MAX_PENDING_BYTES
              + " bytes");
    }
    try {
      context.reserve().requireReserve();
    } catch (IOException e) {
      throw context.reportFailure("write " + FILE_NAME, context.getDirectory(), e);
    }
    replacePost(channel, post);
  }

  @Override
  public void replacePost(ChannelId channel, Post post) {
    log.appendUpdate(encodeAdded(channel, post));
    writtenHolders.remove(new PostKey(channel, post.id()));
    applyAdded(channel, post);
  }

  @Override
  public StateStore getStateCopies() {
    return values;
  }

  private void appendUpdate(Consumer<WireWriter> encoder) {
    log.appendUpdate(encoder);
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
  public @Nullable Post findPendingPost(ChannelId channel, long postId) {
    return pendingPosts.getOrDefault(channel, Map.of()).get(postId);
  }

  public Set<Long> findPendingPostIds(ChannelId channel, long minPostId, long maxPostId) {
    NavigableSet<Long> postIds = pendingPostIds.get(channel);
    return postIds == null ? Set.of() : postIds.subSet(minPostId, true, maxPostId, true);
  }

  /** Removes the holders that are in runs from the file, so that no start replays them. */
  public void compactFile() {
    try {
      log.rewriteFileNow();
    } catch (IOException e) {
      // The next write retries.
      context.reportFailure("write " + FILE_NAME, context.getDirectory(), e);
    }
  }

  /** Rewrites the file in the background, if it has the payload of a saved post. */
  public void eraseSavedPayloads() {
    prunedSavedCount = savedCount;
    if (erasedCount < savedCount) {
      log.requestRewrite();
    }
  }

  /**
   * Called once a second. Repeats a rewrite of {@link #eraseSavedPayloads} that has failed, or that
   * an earlier process may have left undone if {@code hasPrunedLog}.
   */
  public void retryErasure(BooleanSupplier hasPrunedLog) {
    if (context.clock().getTickCount() % ERASURE_RETRY_TICK_COUNT == 0
        && context.lock().getReadOnlyReason() == null
        && (erasedCount < prunedSavedCount
            || (erasedCount < replayedSavedCount && hasPrunedLog.getAsBoolean()))) {
      log.requestRewrite();
    }
  }

  @Override
  public void writeHolders(ChannelId channel, long postId, List<MemberId> holders) {
    log.appendUpdate(encodeSaved(channel, postId, holders));
    writtenHolders.put(new PostKey(channel, postId), holders);
  }

  @Override
  public void markSaved(ChannelId channel, long postId, List<MemberId> holders) {
    if (!holders.equals(writtenHolders.remove(new PostKey(channel, postId)))) {
      log.appendUpdate(encodeSaved(channel, postId, holders));
    }
    applySaved(channel, postId, holders);
    holderTable.flushIfFull(
        () -> {
          // Many pending posts would make the rewrite slow, and saving them causes one anyway.
          if (pendingBytes < CompactingLog.MIN_OBSOLETE_BYTES) {
            log.requestRewrite();
          }
        });
  }

  @Override
  public List<MemberId> getHolders(ChannelId channel, long postId) {
    return holderTable.getHolders(channel, postId);
  }

  @Override
  public CompactingLog.Update readUpdate(WireReader reader) {
    int type = reader.readByte();
    if (OutboxValues.isUpdateType(type)) {
      return values.readUpdate(type, reader);
    }
    ChannelId channel = ChannelId.readFrom(reader);
    long postId = reader.readLong();
    if (type == ADDED || type == ADDED_WITH_HEADER) {
      byte[] payload = reader.readBytes(reader.readCount(Post.MAX_STORED_PAYLOAD_BYTES));
      MessageHeader header = type == ADDED ? null : MessageHeader.readFrom(reader);
      return () -> applyAdded(channel, new Post(postId, header, ByteBuffer.wrap(payload)));
    }
    if (type == SAVED) {
      List<MemberId> holders = reader.readList(MAX_HOLDER_COUNT, MemberId::readFrom);
      return () -> {
        applySaved(channel, postId, holders);
        holderTable.flushDuringReplay();
      };
    }
    throw new MalformedDataException("unknown outbox update type " + type);
  }

  @Override
  public void emitSnapshot(CompactingLog.UpdateSink sink) {
    snapshotSavedCount = savedCount;
    values.emitSnapshot(sink);
    holderTable.emitRecentRows(
        (channel, postId, holders) -> sink.addUpdate(encodeSaved(channel, postId, holders)));
    for (Map.Entry<ChannelId, Map<Long, Post>> channel : pendingPosts.entrySet()) {
      for (Post post : channel.getValue().values()) {
        List<MemberId> holders = writtenHolders.get(new PostKey(channel.getKey(), post.id()));
        sink.addUpdate(
            holders == null
                ? encodeAdded(channel.getKey(), post)
                : encodeSaved(channel.getKey(), post.id(), holders));
      }
    }
  }

  @Override
  public void onRewritten() {
    erasedCount = snapshotSavedCount;
  }

  @Override
  public long getLiveBytes() {
    return pendingBytes + values.getLiveBytes() + holderTable.getRecentBytes();
  }

  @Override
  public void close() {
    holderTable.cancelWrites();
    log.close();
  }

  private void applyAdded(ChannelId channel, Post post) {
    Map<Long, Post> posts = pendingPosts.computeIfAbsent(channel, key -> new LinkedHashMap<>());
    Post replaced = posts.put(post.id(), post);
    pendingBytes += countBytes(post) - (replaced == null ? 0 : countBytes(replaced));
    pendingPostIds
        .computeIfAbsent(channel, key -> new TreeSet<>(Long::compareUnsigned))
        .add(post.id());
  }

  private void applySaved(ChannelId channel, long postId, List<MemberId> holders) {
    Map<Long, Post> posts = pendingPosts.get(channel);
    Post post = posts == null ? null : posts.remove(postId);
    if (posts != null && post != null) {
      pendingBytes -= countBytes(post);
      savedCount++;
      Objects.requireNonNull(pendingPostIds.get(channel)).remove(postId);
      if (posts.isEmpty()) {
        pendingPosts.remove(channel);
        pendingPostIds.remove(channel);
      }
    }
    holderTable.addHolders(channel, postId, holders);
  }

  private static int countBytes(Post post) {
    return ENTRY_BYTES + post.getHeaderBytes() + post.payload().remaining();
  }

  private static Consumer<WireWriter> encodeAdded(ChannelId channel, Post post) {
    MessageHeader header = post.header();
    return writer -> {
      writer.writeByte(header == null ? ADDED : ADDED_WITH_HEADER);
      channel.writeTo(writer);
      post.writeTo(writer);
      if (header != null) {
        header.writeTo(writer);
      }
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
