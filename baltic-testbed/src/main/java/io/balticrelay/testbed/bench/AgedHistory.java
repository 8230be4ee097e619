package io.balticrelay.testbed.bench;

import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.SetSummary;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.store.ChannelReader;
import io.balticrelay.store.DiskStore;
import io.balticrelay.store.record.StoredMessage;
import io.balticrelay.testbed.workload.Payloads;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;

/** Writes a channel's history, with one record for each message and Zipf-distributed authors. */
final class AgedHistory {
  private static final ChannelId CHANNEL = ChannelId.fromName(BenchFixture.CHANNEL);
  private static final int OLD_PAYLOAD_BYTES = 16;
  private static final int NEW_PAYLOAD_BYTES = 1024;
  private static final int MESSAGES_PER_SYNC = 500;
  private static final long START_MILLIS = 1_700_000_000_000L;
  private static final int INTERVAL_MILLIS = 83;

  private final List<DeviceIdentity> authors;
  private final Random random = new Random(1);
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  AgedHistory(List<DeviceIdentity> authors) {
    this.authors = authors;
  }

  /**
   * Extends a store to {@code messageCount} messages.
   *
   * @param isOld whether they are small and have random hashes and signatures, which suffices for
   *     messages that are never sent
   */
  void extendStore(Path dataDirectory, long messageCount, boolean isOld) throws IOException {
    try (DiskStore store = openStore(dataDirectory)) {
      ChannelLog log = store.openLog(CHANNEL);
      for (long count = log.getMessageCount() + 1; count <= messageCount; count++) {
        log.appendRange(createMessage(log, START_MILLIS + count * INTERVAL_MILLIS, isOld));
        if (count % MESSAGES_PER_SYNC == 0 || count == messageCount) {
          StoreBenchmark.syncStore(store, tasks);
        }
      }
    }
  }

  /**
   * Checks that the store has the heads of {@code source}, and each payload and its order after
   * {@code offset}.
   */
  int verifyStore(Path dataDirectory, SetSummary source, long offset) throws IOException {
    try (DiskStore store = openStore(dataDirectory)) {
      if (!store.openLog(CHANNEL).summarizeHeads(0, -1).equals(source)) {
        throw new IOException("the receiver's heads differ from the source's");
      }
      ChannelReader reader = store.getReader(CHANNEL);
      Map<MemberId, Long> lastSequences = new HashMap<>();
      List<StoredMessage> messages = reader.read(offset, Integer.MAX_VALUE, Integer.MAX_VALUE);
      for (StoredMessage message : messages) {
        Long previous = lastSequences.put(message.author(), message.sequence());
        if ((previous != null && previous + 1 != message.sequence())
            || !Payloads.matchesPayload(message.postId(), message.payload())) {
          throw new IOException(
              "the message at offset " + message.offset() + " is altered or out of order");
        }
      }
      return messages.size();
    }
  }

  SetSummary summarizeHeads(Path dataDirectory) throws IOException {
    try (DiskStore store = openStore(dataDirectory)) {
      return store.openLog(CHANNEL).summarizeHeads(0, -1);
    }
  }

  /**
   * Copies the last segment and its index file, and links the other files, which are never
   * modified.
   */
  static Path cloneStore(Path sourceData, Path targetData) throws IOException {
    Path log = Path.of("store", "channel-" + CHANNEL);
    Path source = sourceData.resolve(log);
    if (Files.exists(source)) {
      Path target = Files.createDirectories(targetData.resolve(log));
      List<String> names = List.of(Objects.requireNonNull(source.toFile().list()));
      String lastSegment =
          names.stream()
              .filter(name -> name.endsWith(".segment"))
              .max(String::compareTo)
              .orElseThrow();
      for (String name : names) {
        if (name.startsWith(lastSegment.replace("segment", ""))) {
          try (FileChannel copy =
              FileChannel.open(Files.copy(source.resolve(name), target.resolve(name)))) {
            copy.force(true);
          }
        } else {
          Files.createLink(target.resolve(name), source.resolve(name));
        }
      }
    }
    return targetData;
  }

  private VerifiedRange createMessage(ChannelLog log, long timeMillis, boolean isOld) {
    DeviceIdentity author =
        authors.get((int) Math.pow(authors.size() + 1, random.nextDouble()) - 1);
    List<FeedPosition> heads = log.getHeads(author.getMemberId());
    long sequence = heads.isEmpty() ? 1 : heads.get(0).sequence() + 1;
    Hash previousHash = heads.isEmpty() ? Hash.ZERO : log.getHeadHash(heads.get(0));
    long postId = random.nextLong();
    ByteBuffer payload =
        ByteBuffer.wrap(
            Payloads.createPayload(postId, isOld ? OLD_PAYLOAD_BYTES : NEW_PAYLOAD_BYTES));
    List<Post> posts =
        List.of(new Post(postId, new MessageHeader(timeMillis, timeMillis, List.of()), payload));
    if (!isOld) {
      return author.signRange(CHANNEL, sequence, previousHash, posts);
    }
    // Zeros would make the history compressible.
    byte[] signature = new byte[Credential.SIGNATURE_BYTES];
    random.nextBytes(signature);
    return new VerifiedRange(
        new MessageRange(
            author.getMemberId(),
            sequence,
            previousHash,
            sequence == 1 ? author.getCredential() : null,
            posts,
            signature),
        List.of(
            new Hash(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong())));
  }

  private DiskStore openStore(Path dataDirectory) throws IOException {
    return DiskStore.open(dataDirectory.resolve("store"), new MemberId(0), tasks::add, tasks::add);
  }
}
