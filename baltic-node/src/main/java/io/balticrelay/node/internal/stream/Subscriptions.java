package io.balticrelay.node.internal.stream;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.Message;
import io.balticrelay.node.MessageId;
import io.balticrelay.node.internal.execution.ApplicationFutures;
import io.balticrelay.node.internal.execution.DiskReads;
import io.balticrelay.node.internal.execution.EventLoopScheduler;
import io.balticrelay.node.internal.execution.ProtocolCalls;
import io.balticrelay.node.internal.state.FollowedChannels;
import io.balticrelay.node.internal.state.IncompleteChannels;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.ChannelReader;
import io.balticrelay.store.DiskStore;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A node's open subscriptions. Thread-safe. */
public final class Subscriptions {
  private final DiskStore store;
  private final DiskReads diskReads;
  private final ApplicationFutures futures;
  private final FollowedChannels followedChannels;
  private final DeviceStream deviceStream;
  private final MessageFactory messageFactory;
  private final ServedOffsets servedOffsets;
  private final Map<ChannelId, Set<DefaultSubscription>> byChannel = new ConcurrentHashMap<>();
  private final Set<DefaultSubscription> deviceSubscriptions = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isMergeScheduled = new AtomicBoolean();
  private final IncompleteChannels incompleteChannels;
  private final LongSupplier wallClock;
  private final ReadThrottle.Environment throttleEnvironment;
  private final UnreadableMessages unreadableMessages;
  private volatile boolean isClosed;

  public Subscriptions(
      DiskStore store,
      DiskReads diskReads,
      ApplicationFutures futures,
      FollowedChannels followedChannels,
      DeviceStream deviceStream,
      MessageFactory messageFactory,
      ServedOffsets servedOffsets,
      IncompleteChannels incompleteChannels,
      UnreadableMessages unreadableMessages,
      EventLoopScheduler scheduler,
      BooleanSupplier isCpuLimited) {
    this.unreadableMessages = unreadableMessages;
    this.incompleteChannels = incompleteChannels;
    wallClock = scheduler::getWallTimeMillis;
    throttleEnvironment =
        new ReadThrottle.Environment(
            diskReads.getExecutor(), scheduler, scheduler, this::isCatchingUp, isCpuLimited);
    this.servedOffsets = servedOffsets;
    this.store = store;
    this.diskReads = diskReads;
    this.futures = futures;
    this.followedChannels = followedChannels;
    this.deviceStream = deviceStream;
    this.messageFactory = messageFactory;
  }

  public DefaultSubscription subscribeAll(Cursor cursor) {
    checkOffset(cursor.offset());
    StreamStart start = createStreamStart(() -> followedChannels.getNames().keySet());
    return openSubscription(null, deviceStream.createSource(start), start, cursor);
  }

  private boolean isCatchingUp() {
    for (Map.Entry<ChannelId, String> channel : followedChannels.getNames().entrySet()) {
      if (!incompleteChannels.isCaughtUp(channel.getKey())
          && followedChannels.getPriority(channel.getValue()) != FetchPriority.PAUSED) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether more messages follow {@code batch}, which ends with one of this process. */
  private boolean hasNewBacklog(MessageSource.Batch batch) {
    if (batch.remainder() != MessageSource.Remainder.AVAILABLE || batch.messages().isEmpty()) {
      return false;
    }
    Message last = batch.messages().get(batch.messages().size() - 1);
    ChannelReader reader = store.getReader(ChannelId.fromName(last.channel()));
    return last.offset() > reader.getInitialMessageCount();
  }

  private StreamStart createStreamStart(Supplier<Set<ChannelId>> channels) {
    return new StreamStart(
        () ->
            channels.get().stream()
                .filter(incompleteChannels::isCaughtUp)
                .collect(Collectors.toSet()),
        store::isCache,
        wallClock);
  }

  /** Opens a subscription for a reader that was served {@code afterId} at {@code afterOffset}. */
  public DefaultSubscription resumeAfterMessage(
      String channelName, long afterOffset, MessageId afterId) {
    checkOffset(afterOffset);
    String name = followedChannels.resolveFollowedName(channelName);
    return resumeSubscription(
        channelName,
        afterOffset,
        reader ->
            reader.hasMessage(afterOffset, afterId.author(), afterId.postId())
                && servedOffsets.isPrefixUnchanged(name, reader, afterOffset, afterId));
  }

  /**
   * Opens a subscription whose reads fail unless the store holds {@code afterOffset} now and {@code
   * isExpectedPrefix} accepts it. That test may read the disk, and runs before the first read.
   */
  public DefaultSubscription resumeSubscription(
      String channelName, long afterOffset, Predicate<ChannelReader> isExpectedPrefix) {
    // A plain offset cannot resume after a gap that has none, so that gap must not stop its reader.
    return resumeSubscription(channelName, new Cursor(afterOffset, 0).markGap(), isExpectedPrefix);
  }

  public DefaultSubscription resumeSubscription(
      String channelName, Cursor start, Predicate<ChannelReader> isExpectedPrefix) {
    long afterOffset = start.offset();
    checkOffset(afterOffset);
    String name = followedChannels.resolveFollowedName(channelName);
    ChannelId channel = ChannelId.fromName(name);
    // Compared now, because catch-up may pass afterOffset before the first read.
    long knownOffset = isClosed || afterOffset == 0 ? afterOffset : findLastOffset(channel);
    Consumer<ChannelReader> startCheck =
        reader -> {
          long lastOffset = knownOffset < 0 ? reader.getInitialMessageCount() : knownOffset;
          if (afterOffset > lastOffset) {
            throw MessageSource.createMismatchException(
                "offset " + afterOffset + " is beyond the last offset " + lastOffset);
          }
          if (!isExpectedPrefix.test(reader)) {
            throw MessageSource.createMismatchException(
                "the stream up to offset " + afterOffset + " is not the one that was read");
          }
        };
    StreamStart streamStart = createStreamStart(() -> Set.of(channel));
    return openSubscription(
        channel,
        new ChannelSource(
            name,
            () -> store.getReader(channel),
            () -> store.isCache(channel),
            messageFactory,
            servedOffsets,
            startCheck,
            streamStart,
            unreadableMessages),
        streamStart,
        start);
  }

  /** Returns -1 while the log is not open because its index is being rebuilt. */
  private long findLastOffset(ChannelId channel) {
    ChannelReader reader = store.getReader(channel);
    return store.isRebuilding(channel) ? -1 : reader.getMessageCount();
  }

  public CompletableFuture<Void> awaitMessageCount(String name, long messageCount) {
    checkOffset(messageCount);
    ChannelId channel = ChannelId.fromName(followedChannels.resolveFollowedName(name));
    CompletableFuture<Void> reached = new CompletableFuture<>();
    MessageSource counter =
        (cursor, maxCount, maxPayloadBytes, includesBackfill) -> {
          if (store.getReader(channel).getMessageCount() >= messageCount) {
            reached.complete(null);
          }
          return new MessageSource.Batch(List.of(), cursor, MessageSource.Remainder.NONE);
        };
    DefaultSubscription subscription =
        openSubscription(channel, counter, createStreamStart(Set::of), Cursor.START);
    CompletableFuture<Void> result =
        subscription.readNext(Cursor.START).runAfterEither(reached, () -> {});
    // The caller's timeout or cancellation closes the subscription too.
    CompletableFuture<?> unused = result.whenComplete((value, failure) -> subscription.close());
    return result;
  }

  private static void checkOffset(long offset) {
    if (offset < 0) {
      throw new IllegalArgumentException("an offset must not be negative, got " + offset);
    }
  }

  /** {@code channel} is null for the device stream. */
  private DefaultSubscription openSubscription(
      @Nullable ChannelId channel, MessageSource source, StreamStart streamStart, Cursor start) {
    Set<DefaultSubscription> subscriptions =
        channel == null
            ? deviceSubscriptions
            : byChannel.computeIfAbsent(channel, key -> ConcurrentHashMap.newKeySet());
    ReadThrottle throttle = channel == null ? new ReadThrottle(throttleEnvironment) : null;
    DefaultSubscription subscription =
        new DefaultSubscription(
            new MessageSource() {
              @Override
              public Batch readBatch(
                  Cursor cursor, int maxCount, int maxPayloadBytes, boolean includesBackfill) {
                Batch batch =
                    Subscriptions.this.readBatch(
                        channel, source, cursor, maxCount, maxPayloadBytes, includesBackfill);
                streamStart.endRead(batch);
                if (throttle != null) {
                  throttle.onRead(hasNewBacklog(batch));
                }
                return batch;
              }

              @Override
              public boolean mayEndAtGap(Cursor cursor) {
                try {
                  return diskReads.runRead(() -> source.mayEndAtGap(cursor));
                } catch (RuntimeException e) {
                  return true; // The reads report the failure.
                }
              }
            },
            start,
            diskReads.getExecutor(),
            throttle == null ? diskReads.getExecutor()::submitTask : throttle::submitRead,
            futures,
            subscriptions::remove);
    subscriptions.add(subscription);
    if (isClosed) {
      subscription.closeWithReason(ProtocolCalls.createClosedException());
    }
    return subscription;
  }

  private MessageSource.Batch readBatch(
      @Nullable ChannelId channel,
      MessageSource source,
      Cursor cursor,
      int maxCount,
      int maxPayloadBytes,
      boolean includesBackfill) {
    try {
      return diskReads.runRead(
          () -> source.readBatch(cursor, maxCount, maxPayloadBytes, includesBackfill));
    } catch (StoreException e) {
      Set<ChannelId> channels =
          channel == null ? followedChannels.getNames().keySet() : Set.of(channel);
      boolean hasOpeningFailed = channels.stream().anyMatch(store::hasOpeningFailed);
      if (e.isDiskFull() || !(hasOpeningFailed || ChannelReader.isIndexDamage(e))) {
        throw e;
      }
      return new MessageSource.Batch(
          List.of(),
          cursor,
          hasOpeningFailed ? MessageSource.Remainder.DAMAGED : MessageSource.Remainder.OPENING);
    }
  }

  /** Reports a change of the channel's messages, floors, releases or options. Never blocks. */
  public void onChannelChanged(ChannelId channel) {
    byChannel.getOrDefault(channel, Set.of()).forEach(DefaultSubscription::onDelivery);
    deviceStream.invalidateChannel(channel);
    deviceSubscriptions.forEach(DefaultSubscription::onDelivery);
  }

  public CompletableFuture<Void> releaseHeldMessages(@Nullable MemberId author) {
    return diskReads.submitTask(
        () -> {
          deviceStream.releaseMessages(author);
          deviceSubscriptions.forEach(DefaultSubscription::onDelivery);
        });
  }

  /** Updates the counts of held messages in the background, if they may be stale. */
  public void refreshHeldCounts() {
    if (deviceStream.mayHoldMessages()
        && !hasActiveDeviceReader()
        && isMergeScheduled.compareAndSet(false, true)) {
      CompletableFuture<?> unused =
          diskReads
              .submitTask(() -> deviceStream.refreshHeldCounts(this::hasActiveDeviceReader))
              .whenComplete((result, failure) -> isMergeScheduled.set(false));
    }
  }

  /** Such a reader extends the order itself, at its own rate. */
  private boolean hasActiveDeviceReader() {
    return deviceSubscriptions.stream().anyMatch(DefaultSubscription::isReading);
  }

  public void terminateChannel(ChannelId channel, BalticException reason) {
    Set<DefaultSubscription> subscriptions = byChannel.remove(channel);
    if (subscriptions != null) {
      subscriptions.forEach(subscription -> subscription.closeWithReason(reason));
    }
  }

  public void close() {
    isClosed = true;
    servedOffsets.close();
    BalticException reason = ProtocolCalls.createClosedException();
    byChannel.keySet().forEach(channel -> terminateChannel(channel, reason));
    deviceSubscriptions.forEach(subscription -> subscription.closeWithReason(reason));
    deviceStream.close();
  }
}
