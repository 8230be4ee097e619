package io.balticrelay.testbed.simulator;

import io.balticrelay.protocol.delivery.ChannelStreams;
import io.balticrelay.protocol.delivery.StreamEntry;
import io.balticrelay.protocol.delivery.StreamMerger;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.messaging.Messaging;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.testbed.simulator.disk.StoredMessage;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the production {@link StreamMerger} on one disk's channel streams. Each process restores it
 * from a checkpoint.
 */
final class SimulatedDeviceStream implements ChannelStreams {
  private final DeviceContext context;
  private final Function<ChannelId, DeliveryStream> streams;
  private final Set<ChannelId> channels = new TreeSet<>();
  private StreamMerger merger = new StreamMerger(this);
  private @Nullable Messaging messaging;
  private long releaseCount;
  private long lastOffset;

  SimulatedDeviceStream(DeviceContext context, Function<ChannelId, DeliveryStream> streams) {
    this.context = context;
    this.streams = streams;
  }

  /** Starts a process that follows {@code followedChannels}. */
  void open(Collection<Integer> followedChannels, Messaging newMessaging) {
    messaging = newMessaging;
    merger =
        WireReader.decodeValue(
            ByteBuffer.wrap(WireWriter.encodeValue(merger::writeTo)),
            reader -> StreamMerger.readFrom(reader, this));

    followedChannels.forEach(channel -> setFollowed(channel, true));
    context.observer().onDeviceStreamOpened(context.getTimeMicros(), lastOffset);
  }

  void close() {
    channels.clear();
  }

  void setFollowed(int channel, boolean isFollowed) {
    ChannelId channelId = context.directory().getChannelId(channel);
    if (isFollowed) {
      channels.add(channelId);
    } else {
      channels.remove(channelId);
    }
    merger.setChannels(channels);
  }

  void onReleased() {
    releaseCount++;
    readMessages();
  }

  /** Reports every message that has become deliverable. */
  void readMessages() {
    StreamMerger.Step step;
    do {
      step = merger.mergeMessages(Integer.MAX_VALUE);
      for (StreamEntry entry : step.entries()) {
        long postId = streams.apply(entry.channel()).getMessage(entry.offset()).getPost().id();
        context
            .observer()
            .onDeviceStreamDelivered(context.getTimeMicros(), ++lastOffset, 0, postId);
      }
    } while (!step.isIdle());
  }

  @Override
  public long getFloorOffset(ChannelId channel) {
    return 0;
  }

  @Override
  public StreamEntry getFloorEntry(ChannelId channel) {
    return StreamEntry.createGap(channel, 0, 0);
  }

  @Override
  public boolean followsFloor(StreamEntry entry) {
    return false; // Workloads use neither retention nor `since`.
  }

  @Override
  public Set<ChannelId> getIncompleteChannels() {
    return Set.of();
  }

  @Override
  public long getLastOffset(ChannelId channel) {
    return streams.apply(channel).getMessageCount();
  }

  @Override
  public long getVersion(ChannelId channel) {
    return getLastOffset(channel) + releaseCount;
  }

  @Override
  public List<StreamEntry> readEntries(ChannelId channel, long afterOffset, int maxCount) {
    return LongStream.rangeClosed(afterOffset + 1, getLastOffset(channel))
        .limit(maxCount)
        .mapToObj(
            offset -> {
              StoredMessage message = streams.apply(channel).getMessage(offset);
              FeedPosition position = message.getPosition();
              return StreamEntry.fromPost(
                  channel, offset, position.author(), position.sequence(), message.getPost(), 0);
            })
        .toList();
  }

  @Override
  public long findNextOffset(ChannelId channel, MemberId author, long afterOffset) {
    return findOffset(
        channel, afterOffset, message -> message.getPosition().author().equals(author));
  }

  @Override
  public List<Long> findDependency(MemberId author, Dependency dependency) {
    return List.of(findDependencyOffset(author, dependency));
  }

  private long findDependencyOffset(MemberId author, Dependency dependency) {
    Predicate<StoredMessage> isOfAuthor = message -> message.getPosition().author().equals(author);
    long offset =
        findOffset(
            dependency.channel(),
            0,
            isOfAuthor.and(
                message ->
                    message.getPosition().sequence() >= dependency.sequence()
                        && (dependency.isLength()
                            || message.getPost().getTag() == dependency.tag())));
    long releaseSequence =
        offset == ABSENT ? Objects.requireNonNull(messaging).findRelease(author, dependency) : -1;
    if (releaseSequence < 0) {
      return offset;
    }
    return releaseSequence == 0
        ? NOT_AWAITED
        : findOffset(
            dependency.channel(),
            0,
            isOfAuthor.and(message -> message.getPosition().sequence() == releaseSequence));
  }

  private long findOffset(ChannelId channel, long afterOffset, Predicate<StoredMessage> matches) {
    DeliveryStream stream = streams.apply(channel);
    return LongStream.rangeClosed(afterOffset + 1, stream.getMessageCount())
        .filter(offset -> matches.test(stream.getMessage(offset)))
        .findFirst()
        .orElse(ABSENT);
  }
}
