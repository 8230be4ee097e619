package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.CHANNEL;
import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.decodePayloads;
import static io.balticrelay.node.TestDeployment.encodeText;
import static io.balticrelay.node.TestDeployment.readMessages;
import static io.balticrelay.node.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.attachment.Attachments;
import io.balticrelay.node.attachment.ProgressListener;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Writes the fixture of {@link ReleasedCrashTest}: a store after a power loss, whose last appends
 * are only in the write-ahead log. It runs like {@link ReleaseFixtureWriter}.
 */
final class CrashFixtureWriter {
  static final String GAP_CHANNEL = "gapped";
  static final String CACHE_CHANNEL = "cached";
  static final List<String> CHANNELS = List.of(CHANNEL, GAP_CHANNEL, CACHE_CHANNEL);
  static final List<String> ATTACHMENT_KINDS = List.of("saved", "pinned", "cached", "unsaved");
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Authority authority = Authority.fromSeed(1);
  private final Map<String, Object> expectedValues = new TreeMap<>();
  private final TestDeployment deployment;
  private final Path directory;
  private int messageCount;

  private CrashFixtureWriter(TestDeployment deployment, Path directory) {
    this.deployment = deployment;
    this.directory = directory;
  }

  /** Takes the fixture's directory, and a temporary directory for the other devices. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    try (TestDeployment deployment = new TestDeployment(Path.of(arguments[1]))) {
      new CrashFixtureWriter(deployment, Path.of(arguments[0])).writeFixture();
    }
  }

  /** Returns the author of {@link #CACHE_CHANNEL}, with the ranges that it has signed. */
  static LogFixture createCacheAuthor(Path dataDirectory, int rangeCount) {
    LogFixture author =
        new LogFixture(dataDirectory, Authority.fromSeed(1).deriveDevice(0, DeviceClass.PHONE));
    List<long[]> ranges =
        List.of(
            LongStream.rangeClosed(1, 40).toArray(),
            LongStream.rangeClosed(41, 44).toArray(),
            new long[] {45},
            new long[] {46, 47});
    ranges.subList(0, rangeCount).forEach(range -> author.signMessages(CACHE_CHANNEL, range));
    return author;
  }

  /** Returns each message, and each gap with its resume cursor, from {@code cursor} to the end. */
  static List<String> describeStream(Function<Cursor, Subscription> subscriber, Cursor cursor) {
    List<String> entries = new ArrayList<>();
    while (true) {
      try (Subscription subscription = subscriber.apply(cursor)) {
        List<Message> messages = awaitResult(subscription.readAvailable());
        if (messages.isEmpty()) {
          return entries;
        }
        for (Message message : messages) {
          entries.add(
              FeatureFixtureWriter.describeMessages(List.of(message)) + " " + message.authorName());
          cursor = message.cursor();
        }
      } catch (CompletionException e) {
        BalticException refusal = (BalticException) e.getCause();
        assertThat(refusal.getReason()).isEqualTo(BalticException.Reason.PRUNED);
        cursor = refusal.getResumeCursor();
        entries.add(cursor + " gap");
      }
    }
  }

  private void writeFixture() throws IOException, InterruptedException {
    authority.enrollDevice(DeviceClass.LAPTOP, "Anna").saveIdentity(directory);
    writeGap();
    writeCache();
    BalticNode contact = startPeer("Berit", null);
    InetSocketAddress address = awaitResult(contact.getStatus()).addresses().get(0);
    startPeer("Carl", address);
    BalticNode thirdPeer = startPeer("Dace", address);
    BalticNode fourthPeer = startPeer("Eero", address);
    String cachedReference = putAttachment(contact, "cached");
    awaitResult(contact.getAttachments().awaitSaved(cachedReference));
    fourthPeer.close();
    BalticNode device =
        deployment.startNode(
            createBuilder(directory)
                .addContact(address)
                .addChannel(GAP_CHANNEL)
                .addChannel(
                    CACHE_CHANNEL,
                    ChannelOptions.DEFAULT.withMaxBytes(ChannelOptions.MIN_MAX_BYTES)));
    Attachments attachments = device.getAttachments();
    awaitResult(
        attachments.getStream(
            cachedReference, OutputStream.nullOutputStream(), TIMEOUT, ProgressListener.NONE));
    expectedValues.put(
        "attachmentHolders", awaitResult(attachments.awaitSaved(putAttachment(device, "saved"))));
    awaitResult(thirdPeer.getAttachments().awaitSaved(putAttachment(thirdPeer, "pinned")));
    savePost(contact, "first");
    waitUntil(
        () -> readMessages(device.subscribe(CHANNEL, Cursor.START), 1).get(0).authorName() != null);
    writeWal(device, contact);
    List<String> lines = new ArrayList<>();
    expectedValues.forEach((name, value) -> lines.add(name + "=" + value));
    Files.write(directory.resolve("expected.properties"), lines);
  }

  private void writeGap() throws IOException, InterruptedException {
    LogFixture author = new LogFixture(directory);
    author.signMessages(GAP_CHANNEL, 1);
    author.storeMessages(GAP_CHANNEL);
    author.signMessages(GAP_CHANNEL, 2, 3);
    author.storePrunedFloor(GAP_CHANNEL, 1);
    author.signMessages(GAP_CHANNEL, 4);
    author.storeLastRange(GAP_CHANNEL);
  }

  /** A limit below that of a node moves the first range's tombstones to a small filter. */
  private void writeCache() throws IOException, InterruptedException {
    createCacheAuthor(directory, 0).markCache(CACHE_CHANNEL);
    for (int rangeCount = 1; rangeCount <= 3; rangeCount++) {
      LogFixture author = createCacheAuthor(directory, rangeCount);
      author.storeLastRange(CACHE_CHANNEL);
      author.evictMessages(CACHE_CHANNEL, 4_096);
    }
    createCacheAuthor(directory, 4).storeLastRange(CACHE_CHANNEL);
  }

  private void writeWal(BalticNode device, BalticNode peer) throws IOException {
    Path store = directory.resolve("store");
    while (Files.notExists(store.resolve("wal"))) {
      savePost(device, "own " + messageCount);
    }
    Map<Path, Long> syncedSizes = new HashMap<>();
    try (Stream<Path> paths = Files.walk(store)) {
      for (Path path : paths.toList()) {
        if (path.getFileName().toString().matches("outbox|state|.*\\.(segment|index)")) {
          syncedSizes.put(path, Files.size(path));
        }
      }
    }
    savePost(peer, "received in wal");
    awaitResult(device.awaitMessageCount(CHANNEL, messageCount));
    expectedValues.put("holders", savePost(device, "saved in wal"));
    awaitResult(device.disconnect());
    awaitResult(device.postMessage(CHANNEL, encodeText("draft in wal"), "draft").stored());
    putAttachment(device, "unsaved");
    for (String channel : CHANNELS) {
      expectedValues.put(
          "stream." + channel,
          describeStream(cursor -> device.subscribe(channel, cursor), Cursor.START));
    }
    expectedValues.put("deviceStream", describeStream(device::subscribeAll, Cursor.START));
    expectedValues.put(
        "page",
        decodePayloads(awaitResult(device.readHistory(CHANNEL, HistoryQuery.NEWEST)).messages()));
    expectedValues.put("attachmentSummary", awaitResult(device.getAttachments().getSummary()));
    device.abort();
    assertThat(store.resolve("wal")).exists();
    for (Map.Entry<Path, Long> entry : syncedSizes.entrySet()) {
      try (FileChannel file = FileChannel.open(entry.getKey(), StandardOpenOption.WRITE)) {
        file.truncate(entry.getValue());
      }
    }
  }

  /** Uses {@code text} as the idempotency key, and returns the holders. */
  private Object savePost(BalticNode author, String text) {
    messageCount++;
    return awaitResult(author.postMessage(CHANNEL, encodeText(text), text).saved());
  }

  /** Uses {@code kind} as the content, and returns the reference. */
  private String putAttachment(BalticNode author, String kind) {
    String reference =
        awaitResult(
            author
                .getAttachments()
                .putStream(
                    CHANNEL, new ByteArrayInputStream(encodeText(kind)), ProgressListener.NONE));
    expectedValues.put("attachment." + kind, reference);
    return reference;
  }

  /** Starts a contact if {@code contactAddress} is null. */
  private BalticNode startPeer(String name, InetSocketAddress contactAddress) throws IOException {
    Path dataDirectory = deployment.getDataDirectory(name);
    authority.enrollDevice(DeviceClass.LAPTOP, name).saveIdentity(dataDirectory);
    NodeBuilder builder = createBuilder(dataDirectory);
    return deployment.startNode(
        contactAddress == null
            ? builder.setReachability(Reachability.PUBLIC)
            : builder.addContact(contactAddress));
  }

  private static NodeBuilder createBuilder(Path dataDirectory) {
    return BalticNode.builder(dataDirectory)
        .setReachability(Reachability.FIREWALLED)
        .setListenAddress(new InetSocketAddress(ReleaseFixtureWriter.HOST, 0))
        .addChannel(CHANNEL);
  }
}
