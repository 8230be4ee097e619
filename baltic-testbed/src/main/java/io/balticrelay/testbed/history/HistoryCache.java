package io.balticrelay.testbed.history;

import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.store.SharedLog;
import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.testbed.workload.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A workload's signed history, written once for each machine. Devices share it through hard links,
 * whatever their {@code synced_until_s}. Every machine writes the same bytes for the same seed.
 */
public final class HistoryCache {
  /** A fixed time in the past, which stands for {@code t} = 0. */
  private static final long EPOCH_MILLIS = 1_750_000_000_000L;

  private final Workload workload;
  private final HistoryHeaders headers;
  private final Authority authority;
  private final Path directory;
  private final Map<Integer, DeviceIdentity> identities = new ConcurrentHashMap<>();

  /** By channel: the log's end position after each number of messages. */
  private final Map<Integer, long[]> endPositions = new ConcurrentHashMap<>();

  private HistoryCache(Workload workload, Authority authority, Path directory) {
    this.workload = workload;
    headers = new HistoryHeaders(workload, EPOCH_MILLIS);
    this.authority = authority;
    this.directory = directory;
  }

  /**
   * Writes the messages that {@code devices} start with, on all cores. Authors are {@link
   * Authority#deriveDevice} of their indexes.
   *
   * @param directory missing or empty, on the file system of the stores; it may be deleted once the
   *     stores are populated
   */
  public static HistoryCache buildHistory(
      Workload workload, Authority authority, Path directory, Collection<Integer> devices)
      throws IOException {
    Map<Integer, Integer> messageCounts = new TreeMap<>();
    for (int device : devices) {
      for (int channel : workload.getDevices().get(device).channels()) {
        messageCounts.merge(channel, workload.getInitialMessageCount(device, channel), Math::max);
      }
    }
    HistoryCache cache = new HistoryCache(workload, authority, Files.createDirectories(directory));
    try {
      new ArrayList<>(messageCounts.entrySet())
          .parallelStream().forEach(entry -> cache.writeChannel(entry.getKey(), entry.getValue()));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    return cache;
  }

  /**
   * Gives a new store the initial messages of {@code device}, one of those of {@link
   * #buildHistory}.
   */
  public void populateStore(Path storeDirectory, int device) throws IOException {
    for (int channel : workload.getDevices().get(device).channels()) {
      int messageCount = workload.getInitialMessageCount(device, channel);
      if (messageCount > 0) {
        long endPosition = Objects.requireNonNull(endPositions.get(channel))[messageCount];
        SharedLog.linkPrefix(
            getLogDirectory(channel), endPosition, storeDirectory, getChannelId(channel));
      }
    }
  }

  /** Writes one record for each message, interleaved, as a follower that was online would have. */
  private void writeChannel(int channel, int messageCount) {
    ChannelMessages messages = workload.getMessages(channel);
    ChannelId channelId = getChannelId(channel);
    Map<Integer, Hash> lastHashes = new HashMap<>();
    long[] positions = new long[messageCount + 1];
    try (SharedLog log = new SharedLog(getLogDirectory(channel), channelId)) {
      for (int index = 0; index < messageCount; index++) {
        int author = messages.getAuthor(index);
        long postId = messages.getPostId(index);
        Post post =
            new Post(
                postId,
                headers.createHeader(channel, index),
                ByteBuffer.wrap(
                    workload.getPayloadKind().createPayload(postId, messages.getSize(index))));
        VerifiedRange range =
            identities
                .computeIfAbsent(author, this::deriveIdentity)
                .signRange(
                    channelId,
                    messages.getSequence(index),
                    lastHashes.getOrDefault(author, Hash.ZERO),
                    List.of(post));
        lastHashes.put(author, range.getLastHash());
        positions[index + 1] = log.appendRange(range);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    endPositions.put(channel, positions);
  }

  private DeviceIdentity deriveIdentity(int device) {
    return authority.deriveDevice(device, workload.getDevices().get(device).deviceClass());
  }

  private ChannelId getChannelId(int channel) {
    return ChannelId.fromName(workload.getChannelNames().get(channel));
  }

  private Path getLogDirectory(int channel) {
    return directory.resolve(getChannelId(channel).toString());
  }
}
