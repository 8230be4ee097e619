package io.balticrelay.node.internal.stream;

import io.balticrelay.node.History;
import io.balticrelay.node.HistoryQuery;
import io.balticrelay.node.Message;
import io.balticrelay.node.MessageId;
import io.balticrelay.node.internal.state.NodeServices;
import io.balticrelay.protocol.budget.PageQuery;
import io.balticrelay.protocol.budget.PeerPage;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.ConversationPosition;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.messaging.Messaging;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.ChannelReader;
import io.balticrelay.store.log.HistoryPage;
import io.balticrelay.store.record.Arrival;
import io.balticrelay.store.record.StoredMessage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Merges a page of the store's history with the protocol's preview, or with a page of a peer. */
public final class HistoryReader {
  private final NodeServices services;
  private final MessageFactory messageFactory;
  private final PagedPosts pagedPosts = new PagedPosts();

  public HistoryReader(NodeServices services, MessageFactory messageFactory) {
    this.services = services;
    this.messageFactory = messageFactory;
  }

  /** Reads the protocol before the disk, so that a page has all that its state claims. */
  public CompletableFuture<History> readHistory(String name, HistoryQuery query) {
    ChannelId channel = ChannelId.fromName(name);
    Messaging messaging = services.getProtocol().getMessaging();
    return services
        .calls()
        .supplyResult(
            services.createLogGate(name),
            () -> {
              services.followedChannels().checkFollowed(name);
              boolean isCaughtUp = messaging.getChannelStatus(channel).isCaughtUp();
              List<VerifiedRange> preview =
                  query.includesPreview() ? List.copyOf(messaging.getPreview(channel)) : List.of();
              return new ProtocolSnapshot(preview, isCaughtUp, null);
            })
        .thenCompose(
            snapshot ->
                readPageAfterRebuild(name, query, snapshot)
                    .thenCompose(page -> completeFromPeer(name, query, page)));
  }

  /** Replaces a {@code page} that reaches into history which the device will not fetch. */
  private CompletableFuture<History> completeFromPeer(
      String name, HistoryQuery query, History page) {
    ChannelId channel = ChannelId.fromName(name);
    ConversationPosition before = query.getBefore();
    boolean isOnDemand =
        services.followedChannels().getConfiguredPriority(name) == FetchPriority.ON_DEMAND;
    if (!isOnDemand && !services.store().isCache(channel)) {
      return CompletableFuture.completedFuture(page);
    }
    return services
        .diskReads()
        .submitRead(() -> isOnDemand || mayLackEvictedMessages(channel, page))
        .thenCompose(
            isPartial -> {
              History local =
                  new History(page.messages(), page.next(), page.isComplete() && !isPartial);
              if (!query.includesPreview()) {
                return CompletableFuture.completedFuture(local);
              }
              CompletableFuture<Optional<PeerPage>> fetch =
                  isPartial && (before == null || before.clock() > 0)
                      ? fetchPage(name, query)
                      : CompletableFuture.completedFuture(Optional.empty());
              return fetch.thenCompose(
                  fetched ->
                      fetched.isPresent()
                          ? mergePeerPage(name, query, fetched.get())
                          : CompletableFuture.completedFuture(
                              pagedPosts.omitRepeats(channel, before, local, Set.of())));
            });
  }

  private CompletableFuture<History> mergePeerPage(
      String name, HistoryQuery query, PeerPage peerPage) {
    Set<MessageId> markedIds = new HashSet<>();
    for (VerifiedRange verified : peerPage.ranges()) {
      for (Post post : verified.range().posts()) {
        if (HeaderExtension.isPossibleRepeat(post.header())) {
          markedIds.add(new MessageId(verified.range().author(), post.id()));
        }
      }
    }
    return readPageAfterRebuild(
            name, query, new ProtocolSnapshot(peerPage.ranges(), peerPage.isComplete(), peerPage))
        .thenApply(
            page ->
                pagedPosts.omitRepeats(
                    ChannelId.fromName(name), query.getBefore(), page, markedIds));
  }

  private boolean mayLackEvictedMessages(ChannelId channel, History page) {
    long evictedClock = services.store().getMaxEvictedClock(channel);
    return evictedClock > 0
        && (page.next() == null || ConversationPosition.parse(page.next()).clock() <= evictedClock);
  }

  private CompletableFuture<Optional<PeerPage>> fetchPage(String name, HistoryQuery query) {
    return services
        .calls()
        .submitCall(
            promise -> {
              services.followedChannels().checkFollowed(name);
              services
                  .getProtocol()
                  .getMessaging()
                  .fetchPage(
                      ChannelId.fromName(name),
                      new PageQuery(
                          query.getBefore(), query.getLimit(), query.getMaxPayloadBytes()),
                      page -> promise.setResult(Optional.ofNullable(page)));
            });
  }

  /** Reads once more after the rebuild, if the first read finds the index damaged. */
  private CompletableFuture<History> readPageAfterRebuild(
      String name, HistoryQuery query, ProtocolSnapshot snapshot) {
    return services
        .diskReads()
        .submitRead(() -> tryReadPage(name, query, snapshot))
        .thenCompose(
            page ->
                page.isPresent()
                    ? CompletableFuture.completedFuture(page.get())
                    : services
                        .calls()
                        .supplyResult(
                            task -> services.store().awaitRecovery(ChannelId.fromName(name), task),
                            () -> snapshot)
                        .thenCompose(
                            unused ->
                                services
                                    .diskReads()
                                    .submitRead(() -> readPage(name, query, snapshot))));
  }

  private Optional<History> tryReadPage(
      String name, HistoryQuery query, ProtocolSnapshot snapshot) {
    try {
      return Optional.of(readPage(name, query, snapshot));
    } catch (StoreException e) {
      if (!ChannelReader.isIndexDamage(e)) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Messages that cannot be decrypted do not count, so a page is full or the last one. */
  private History readPage(String name, HistoryQuery query, ProtocolSnapshot snapshot) {
    List<Message> messages = new ArrayList<>();
    boolean isComplete = snapshot.isCaughtUp();
    long payloadBytes = 0;
    StoredMessage last = null;
    ConversationPosition oldest = snapshot.peerPage() == null ? null : snapshot.peerPage().oldest();
    List<StoredMessage> preview = snapshot.listPreview();
    HistoryQuery scan = query;
    while (true) {
      HistoryPage page = readStoredPage(name, scan, preview);
      isComplete &= !page.hasDamage();
      boolean hasOmission = false;
      for (StoredMessage message : page.messages()) {
        if (oldest != null && message.getConversationPosition().compareTo(oldest) < 0) {
          return new History(messages, oldest.toString(), isComplete);
        }
        int messageCount = messages.size();
        int messageBytes = message.payload().remaining();
        if (messageCount == query.getLimit()
            || (messageCount > 0 && payloadBytes + messageBytes > query.getMaxPayloadBytes())) {
          return new History(messages, formatPosition(last), isComplete);
        }
        isComplete &= messageFactory.addMessage(messages, name, message);
        hasOmission |= messages.size() == messageCount;
        payloadBytes += messages.size() == messageCount ? 0 : messageBytes;
        last = message;
      }
      String next = getNextPosition(page) == null ? null : formatPosition(last);
      if (next == null || !hasOmission) {
        return new History(
            messages, next == null && oldest != null ? oldest.toString() : next, isComplete);
      }
      scan =
          query
              .withBefore(next)
              .withLimit(HistoryQuery.MAX_LIMIT)
              .withMaxPayloadBytes(HistoryQuery.MAX_PAYLOAD_BYTES);
    }
  }

  private static @Nullable String formatPosition(@Nullable StoredMessage message) {
    return message == null ? null : message.getConversationPosition().toString();
  }

  private HistoryPage readStoredPage(String name, HistoryQuery query, List<StoredMessage> preview) {
    ChannelReader.ComparedPage compared =
        services
            .diskReads()
            .runRead(
                () ->
                    services
                        .store()
                        .getReader(ChannelId.fromName(name))
                        .compareHistory(
                            query.getBefore(),
                            query.getLimit(),
                            query.getMaxPayloadBytes(),
                            preview));
    return preview.isEmpty()
        ? compared.page()
        : mergePreview(compared.page(), preview, collectIds(compared.deliveredCandidates()), query);
  }

  private static Set<MessageId> collectIds(List<StoredMessage> messages) {
    Set<MessageId> ids = new HashSet<>();
    messages.forEach(message -> ids.add(new MessageId(message.author(), message.postId())));
    return ids;
  }

  /** Returns the messages of {@code ranges}, with offset 0. */
  public static List<StoredMessage> listMessages(List<VerifiedRange> ranges) {
    List<StoredMessage> messages = new ArrayList<>();
    for (VerifiedRange verified : ranges) {
      MessageRange range = verified.range();
      for (int index = 0; index < range.posts().size(); index++) {
        Post post = range.posts().get(index);
        messages.add(
            new StoredMessage(
                0,
                range.author(),
                range.firstSequence() + index,
                post.id(),
                post.header(),
                ByteBuffer.wrap(post.copyPayload()),
                verified.hashes().get(index).getShortHash(),
                0,
                Arrival.IN_ORDER));
      }
    }
    return messages;
  }

  /**
   * Returns the page with the previewed messages that belong to it, which have offset 0. A post
   * that was signed on several branches is previewed at its earliest copy, unless {@code storedIds}
   * or the page has it.
   */
  public static HistoryPage mergePreview(
      HistoryPage page, List<StoredMessage> preview, Set<MessageId> storedIds, HistoryQuery query) {
    NavigableMap<ConversationPosition, StoredMessage> candidates = new TreeMap<>();
    preview.forEach(message -> candidates.put(message.getConversationPosition(), message));
    Set<MessageId> knownIds = new HashSet<>(storedIds);
    page.messages()
        .forEach(message -> knownIds.add(new MessageId(message.author(), message.postId())));
    candidates
        .values()
        .removeIf(message -> !knownIds.add(new MessageId(message.author(), message.postId())));
    if (query.getBefore() != null) {
      candidates.tailMap(query.getBefore(), true).clear();
    }
    ConversationPosition next = getNextPosition(page);
    if (next != null) {
      candidates.headMap(next, false).clear();
    }
    page.messages().forEach(message -> candidates.put(message.getConversationPosition(), message));
    List<StoredMessage> messages = new ArrayList<>();
    long payloadBytes = 0;
    for (StoredMessage message : candidates.descendingMap().values()) {
      payloadBytes += message.payload().remaining();
      if (messages.size() == query.getLimit()
          || (payloadBytes > query.getMaxPayloadBytes() && !messages.isEmpty())) {
        return new HistoryPage(messages, true, page.hasDamage());
      }
      messages.add(message);
    }
    return new HistoryPage(messages, page.hasMore(), page.hasDamage());
  }

  private static @Nullable ConversationPosition getNextPosition(HistoryPage page) {
    List<StoredMessage> messages = page.messages();
    return page.hasMore() && !messages.isEmpty()
        ? messages.get(messages.size() - 1).getConversationPosition()
        : null;
  }

  /** The {@code ranges} are those of {@code peerPage}, or else the protocol's preview. */
  private record ProtocolSnapshot(
      List<VerifiedRange> ranges, boolean isCaughtUp, @Nullable PeerPage peerPage) {
    List<StoredMessage> listPreview() {
      return listMessages(ranges).stream()
          .filter(
              message ->
                  peerPage == null
                      || peerPage.positions().contains(message.getConversationPosition()))
          .collect(Collectors.toList());
    }
  }
}
