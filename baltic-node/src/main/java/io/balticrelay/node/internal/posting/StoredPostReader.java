package io.balticrelay.node.internal.posting;

import io.balticrelay.node.MessageId;
import io.balticrelay.node.StoredPost;
import io.balticrelay.node.StoredPostPage;
import io.balticrelay.node.internal.execution.ProtocolCalls;
import io.balticrelay.node.internal.privacy.PrivateChannels;
import io.balticrelay.node.internal.state.NodeServices;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.messaging.Messaging;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.replication.UnsavedPost;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads one page of the unsaved own posts, by channel id, and within each oldest first. */
public final class StoredPostReader {
  /** Exceeds what a full outbox counts for in a page. */
  public static final int MAX_PAGE_BYTES = 160 << 20;

  /** What each post counts for beyond its payload. */
  private static final int POST_OVERHEAD_BYTES = 512;

  private static final int MAX_NEWEST_COUNT = 100;

  private static final Pattern CHANNEL_ID_PATTERN = Pattern.compile("[0-9a-f]{16}");

  private final NodeServices services;
  private final PrivateChannels privateChannels;
  private final Messaging messaging;
  private final MemberId self;
  private final int maxBytes;
  private final List<StoredPost> posts = new ArrayList<>();
  private final Set<ChannelId> listedChannels = new LinkedHashSet<>();
  private long byteCount;

  /** The page ends with the post that exceeds {@code maxBytes}. */
  public StoredPostReader(NodeServices services, PrivateChannels privateChannels, int maxBytes) {
    this.services = services;
    this.privateChannels = privateChannels;
    this.messaging = services.getProtocol().getMessaging();
    this.self = services.identity().getMemberId();
    this.maxBytes = Math.min(maxBytes, MAX_PAGE_BYTES);
  }

  /** Starts after {@code afterId} in {@code afterChannel}, or at the first post if that is null. */
  public CompletableFuture<StoredPostPage> readPage(
      String afterChannel, @Nullable MessageId afterId) {
    return services
        .calls()
        .submitCall(
            this::checkArchives,
            promise -> {
              services.store().requireWritable();
              boolean hasMore = !readPosts(afterChannel, afterId);
              syncChannels(listedChannels.iterator(), promise, new StoredPostPage(posts, hasMore));
            });
  }

  public CompletableFuture<List<StoredPost>> readNewest(ChannelId channel, int postCount) {
    if (postCount < 0 || postCount > MAX_NEWEST_COUNT) {
      throw new IllegalArgumentException(
          "postCount must be from 0 to " + MAX_NEWEST_COUNT + ", got " + postCount);
    }
    return services
        .calls()
        .<StoredPostPage>submitCall(
            promise -> {
              messaging.getNewestPendingPosts(channel, postCount).forEach(this::addPost);
              syncChannels(listedChannels.iterator(), promise, new StoredPostPage(posts, false));
            })
        .thenApply(StoredPostPage::posts);
  }

  /** The log of a followed channel is closed only during a rebuild or a failure, which can last. */
  private void checkArchives(Runnable task) {
    List<ChannelId> channels = new ArrayList<>(messaging.checkClosedLogs());
    channels.removeIf(channel -> services.followedChannels().findName(channel) != null);
    checkArchives(channels.iterator(), task);
  }

  private void checkArchives(Iterator<ChannelId> channels, Runnable task) {
    if (channels.hasNext()) {
      messaging.checkClosedLog(
          channels.next(), () -> services.scheduler().execute(() -> checkArchives(channels, task)));
    } else {
      task.run();
    }
  }

  /** Returns false if the page is full before the list ends. */
  private boolean readPosts(String afterChannel, @Nullable MessageId afterId) {
    NavigableSet<ChannelId> channels = new TreeSet<>(messaging.getUnsavedCounts().keySet());
    ChannelId first = afterChannel.isEmpty() ? null : resolveChannel(services, afterChannel);
    for (ChannelId channel : first == null ? channels : channels.tailSet(first, true)) {
      Long afterPostId = afterId != null && channel.equals(first) ? afterId.postId() : null;
      if (!messaging.readUnsavedPosts(channel, afterPostId, this::addPost)) {
        return false;
      }
    }
    return true;
  }

  /** Also accepts the id under which a page lists an unfollowed channel. */
  static ChannelId resolveChannel(NodeServices services, String name) {
    if (services.followedChannels().findId(name) == null
        && CHANNEL_ID_PATTERN.matcher(name).matches()) {
      ChannelId listed = new ChannelId(Identifiers.parseHex(name));
      if (services.store().getOutbox().getPendingChannels().contains(listed)
          || services.store().getLogBytes(listed) > 0) {
        return listed;
      }
    }
    return ChannelId.fromName(name);
  }

  private String formatChannel(ChannelId channel) {
    String name = services.followedChannels().findName(channel);
    return name == null ? channel.toString() : name;
  }

  private boolean addPost(UnsavedPost unsaved) {
    if (!posts.isEmpty() && byteCount > maxBytes) {
      return false;
    }
    byteCount += unsaved.post().payload().remaining() + POST_OVERHEAD_BYTES;
    posts.add(describePost(unsaved));
    listedChannels.add(unsaved.channel());
    return true;
  }

  private StoredPost describePost(UnsavedPost unsaved) {
    String name = services.followedChannels().findName(unsaved.channel());
    MessageHeader header = unsaved.post().header();
    ByteBuffer payload = unsaved.post().payload();
    if (privateChannels.isPrivate(unsaved.channel()) || unsaved.post().isEncrypted()) {
      payload =
          name == null ? null : privateChannels.openPost(name, self, unsaved.post(), 0).payload();
    }
    return new StoredPost(
        formatChannel(unsaved.channel()),
        new MessageId(self, unsaved.post().id()),
        header == null ? null : header.timestampMillis(),
        unsaved.holderCount(),
        name != null && isInHistory(unsaved),
        (payload == null ? ByteBuffer.allocate(0) : payload).asReadOnlyBuffer());
  }

  /** Returns false if the channel's history cannot be read now. */
  private boolean isInHistory(UnsavedPost unsaved) {
    try {
      return !services.store().isRebuilding(unsaved.channel())
          && services.store().openLog(unsaved.channel()).findOwnPost(unsaved.post().id()) != null;
    } catch (StoreException e) {
      return false;
    }
  }

  /** A listed post may not be durable yet. The files of other channels do not matter. */
  private void syncChannels(
      Iterator<ChannelId> channels,
      ProtocolCalls.Promise<StoredPostPage> promise,
      StoredPostPage page) {
    if (!channels.hasNext()) {
      promise.setResult(page);
      return;
    }
    services
        .store()
        .syncWritesUnlessHung(
            channels.next(),
            failure -> {
              if (failure == null) {
                syncChannels(channels, promise, page);
              } else {
                promise.setFailure(failure);
              }
            });
  }
}
