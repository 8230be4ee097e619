package io.balticrelay.cli.http;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.HistoryQuery;
import io.balticrelay.node.MessageId;
import io.balticrelay.node.StoredPost;
import io.balticrelay.node.StoredPostPage;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads one page of the unsaved posts in parts. It keeps no post between two parts. */
final class StoredPostsReader {
  /** What each post counts for beyond its payload, as in the library's pages. */
  private static final int POST_OVERHEAD_BYTES = 512;

  private final BalticNode node;
  private final @Nullable String channel;
  private final int lastCount;
  private String afterChannel = "";
  private @Nullable MessageId afterId;
  private int byteCount;

  /** Selects the last {@code lastCount} posts of {@code channel}, or all posts if that is null. */
  StoredPostsReader(
      BalticNode node, @Nullable String channel, int lastCount, @Nullable String after) {
    this.node = node;
    this.channel = channel;
    this.lastCount = lastCount;
    if (after != null) {
      String[] parts = after.split("\\.", -1);
      if (parts.length != 2) {
        throw new IllegalArgumentException("after must be the next of a page, got '" + after + "'");
      }
      afterId = MessageId.parse(parts[0]);
      afterChannel = new String(Base64.getUrlDecoder().decode(parts[1]), StandardCharsets.UTF_8);
    }
  }

  CompletableFuture<PageResponse.Part> readPart(int maxBytes) {
    int partBytes = Math.min(maxBytes, HistoryQuery.MAX_PAYLOAD_BYTES - byteCount);
    CompletableFuture<StoredPostPage> page =
        channel == null
            ? node.getStoredPosts(afterChannel, afterId, partBytes)
            : node.getNewestStoredPosts(channel, lastCount)
                .thenApply(posts -> selectPart(posts, partBytes));
    return page.thenApply(this::encodePart);
  }

  /** If the post {@code afterId} has been saved meanwhile, so have the earlier ones. */
  private StoredPostPage selectPart(List<StoredPost> posts, int maxBytes) {
    int startIndex = posts.stream().map(StoredPost::id).toList().indexOf(afterId) + 1;
    int endIndex = startIndex;
    for (int partBytes = 0; endIndex < posts.size() && partBytes <= maxBytes; endIndex++) {
      partBytes += posts.get(endIndex).payload().remaining() + POST_OVERHEAD_BYTES;
    }
    return new StoredPostPage(posts.subList(startIndex, endIndex), endIndex < posts.size());
  }

  private PageResponse.Part encodePart(StoredPostPage page) {
    StringBuilder text = new StringBuilder(byteCount == 0 ? "{\"posts\":[" : "");
    for (StoredPost post : page.posts()) {
      text.append(byteCount == 0 ? "" : ",").append(encodePost(post));
      byteCount += post.payload().remaining() + POST_OVERHEAD_BYTES;
      afterChannel = post.channel();
      afterId = post.id();
    }
    boolean isLast = !page.hasMore() || byteCount > HistoryQuery.MAX_PAYLOAD_BYTES;
    if (isLast) {
      String fields =
          Json.encodeValue(Json.createObject("next", page.hasMore() ? formatPosition() : null));
      text.append("],").append(fields, 1, fields.length()).append('\n');
    }
    return new PageResponse.Part(Unpooled.copiedBuffer(text, StandardCharsets.UTF_8), isLast);
  }

  private static String encodePost(StoredPost post) {
    return Json.encodeValue(
        Json.createObject(
            "channel", post.channel(),
            "id", post.id(),
            "state", "stored",
            "holderCount", post.holderCount(),
            "inHistory", post.isInHistory(),
            "timestamp", post.timestampMillis(),
            "payload", post.copyPayload()));
  }

  private String formatPosition() {
    byte[] name = afterChannel.getBytes(StandardCharsets.UTF_8);
    return afterId + "." + Base64.getUrlEncoder().withoutPadding().encodeToString(name);
  }
}
