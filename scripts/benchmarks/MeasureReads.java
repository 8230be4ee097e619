import io.balticrelay.node.Addresses;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.HistoryQuery;
import io.balticrelay.node.Message;
import io.balticrelay.node.NodeConfiguration;
import io.balticrelay.node.Subscription;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.ConversationPosition;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.DiskStore;
import java.io.File;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Times the channel streams, the device stream and history through the library, HTTP and the CLI.
 * It creates DATA_DIR unless it exists. Each author posts to random channels. RANGE_SIZE is 1 for
 * messages that arrived live, and up to 100 for those that a catch-up fetched.
 *
 * <pre>
 * java -cp baltic-cli/target/baltic/lib/baltic.jar \
 *     -Djava.library.path=baltic-cli/target/baltic/lib/native \
 *     scripts/benchmarks/MeasureReads.java LAUNCHER DATA_DIR MESSAGE_COUNT RANGE_SIZE
 * </pre>
 */
public final class MeasureReads {
  private static final List<String> CHANNELS = List.of("jobs", "chat", "alerts");
  private static final int AUTHOR_COUNT = 300;
  private static final int PAYLOAD_BYTES = 1024;
  private static final int REPETITION_COUNT = 3;

  private final String launcher;
  private final Path data;
  private final int messageCount;
  private final String middlePosition;
  private Cursor lastCursor = Cursor.START;

  private MeasureReads(String launcher, Path data, int messageCount) {
    this.launcher = launcher;
    this.data = data;
    this.messageCount = messageCount;
    middlePosition =
        new ConversationPosition(messageCount / 2, 0, new MemberId(0), 0, 0).toString();
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments.length != 4) {
      throw new IllegalArgumentException("expected LAUNCHER DATA_DIR MESSAGE_COUNT RANGE_SIZE");
    }
    MeasureReads benchmark =
        new MeasureReads(arguments[0], Path.of(arguments[1]), Integer.parseInt(arguments[2]));
    if (Files.notExists(benchmark.data)) {
      benchmark.createStore(Integer.parseInt(arguments[3]));
    }
    System.out.printf("%-44s %9s %9s %9s%n", "milliseconds", "min", "median", "max");
    benchmark.measureLibrary();
    benchmark.measureProcess();
  }

  private void createStore(int rangeSize) throws Exception {
    Authority authority = Authority.fromSeed(1);
    DeviceIdentity device = authority.enrollDevice(DeviceClass.PHONE);
    device.saveIdentity(data);
    new NodeConfiguration(data).writeChannels(CHANNELS);
    List<List<Feed>> authors = new ArrayList<>();
    while (authors.size() < AUTHOR_COUNT) {
      DeviceIdentity author = authority.enrollDevice(DeviceClass.PHONE);
      authors.add(CHANNELS.stream().map(name -> new Feed(author, name)).toList());
    }
    BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    Random random = new Random(1);
    try (DiskStore store =
        DiskStore.open(data.resolve("store"), device.getMemberId(), tasks::add, tasks::add)) {
      for (int time = 1; time <= messageCount; time++) {
        List<Feed> feeds = authors.get(random.nextInt(AUTHOR_COUNT));
        Feed feed = feeds.get(random.nextInt(feeds.size()));
        byte[] payload = new byte[PAYLOAD_BYTES];
        random.nextBytes(payload);
        feed.addPost(time, payload, feeds);
        if (feed.pendingPosts.size() == rangeSize) {
          feed.appendPosts(store);
        }
        if (time % 4096 == 0) {
          syncStore(store, tasks);
        }
      }
      authors.forEach(feeds -> feeds.forEach(feed -> feed.appendPosts(store)));
      syncStore(store, tasks);
    }
  }

  private static void syncStore(DiskStore store, BlockingQueue<Runnable> tasks) throws Exception {
    CompletableFuture<StoreException> failure = new CompletableFuture<>();
    store.syncWrites(failure::complete);
    while (!failure.isDone() || !tasks.isEmpty()) {
      tasks.take().run();
    }
    if (failure.join() != null) {
      throw failure.join();
    }
  }

  private void measureLibrary() throws Exception {
    measureTask("library: start and stop", () -> startNode().close());
    measureTask(
        "library: the same with a first device stream",
        () -> {
          File[] files = data.resolve("store/device-stream").toFile().listFiles();
          Arrays.stream(files == null ? new File[0] : files).forEach(File::delete);
          try (BalticNode node = startNode()) {
            requireCount(countMessages(node.subscribeAll(Cursor.START)));
          }
        });
    measureTask(
        "library: the same with a resume at the end",
        () -> {
          try (BalticNode node = startNode()) {
            countMessages(node.subscribeAll(lastCursor));
          }
        });
    try (BalticNode node = startNode()) {
      measureTask(
          "library: channel streams",
          () -> CHANNELS.forEach(name -> countMessages(node.subscribe(name, Cursor.START))));
      measureTask(
          "library: device stream",
          () -> requireCount(countMessages(node.subscribeAll(Cursor.START))));
      HistoryQuery query = HistoryQuery.NEWEST;
      measureTask("library: newest page", () -> node.readHistory("chat", query).join());
      measureTask(
          "library: middle page",
          () -> node.readHistory("chat", query.withBefore(middlePosition)).join());
    }
  }

  private void measureProcess() throws Exception {
    Path addressFile = Files.writeString(data.resolve("identity/api-address"), "");
    Process node = startCommand("node", "run", "--offline", "--listen", "127.0.0.1:0");
    try {
      while (Files.size(addressFile) == 0 && node.isAlive()) {
        Thread.sleep(100);
      }
      measureTask("HTTP: newest page", () -> readResponse("/channels/chat/history"));
      measureTask(
          "HTTP: middle page",
          () -> readResponse("/channels/chat/history?before=" + middlePosition));
      measureTask(
          "HTTP: channel streams",
          () -> {
            for (String name : CHANNELS) {
              readResponse("/channels/" + name + "/messages");
            }
          });
      measureTask("HTTP: device stream", () -> readResponse("/messages"));
      measureTask("HTTP: resume at the end", () -> readResponse("/messages?cursor=" + lastCursor));
      measureTask("CLI: history", () -> runCommand("history", "chat"));
      measureTask("CLI: tail --json", () -> runCommand("tail", "--json"));
      measureTask("CLI: tail", () -> runCommand("tail"));
    } finally {
      node.destroy();
      node.waitFor();
    }
  }

  private BalticNode startNode() throws Exception {
    return BalticNode.builder(data)
        .setListenAddress(Addresses.parse("127.0.0.1:0"))
        .setOffline(true)
        .start();
  }

  private int countMessages(Subscription subscription) {
    try (subscription) {
      for (int count = 0; ; ) {
        List<Message> batch = subscription.readAvailable().join();
        if (batch.isEmpty()) {
          return count;
        }
        count += batch.size();
        lastCursor = batch.get(batch.size() - 1).cursor();
      }
    }
  }

  private void requireCount(int count) {
    if (count != messageCount) {
      throw new IllegalStateException("expected " + messageCount + " messages, got " + count);
    }
  }

  private void readResponse(String target) throws Exception {
    String address = Files.readString(data.resolve("identity/api-address")).strip();
    URLConnection request =
        URI.create("http://" + address + "/v1" + target).toURL().openConnection(Proxy.NO_PROXY);
    request.setRequestProperty("Authorization", "Bearer " + DeviceIdentity.readApiToken(data));
    try (InputStream body = request.getInputStream()) {
      body.transferTo(OutputStream.nullOutputStream());
    }
  }

  private Process startCommand(String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(launcher));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--data", data.toString()));
    return new ProcessBuilder(command)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start();
  }

  private void runCommand(String... arguments) throws Exception {
    if (startCommand(arguments).waitFor() != 0) {
      throw new IllegalStateException(List.of(arguments) + " has failed");
    }
  }

  private static void measureTask(String name, Task task) throws Exception {
    double[] millis = new double[REPETITION_COUNT];
    for (int index = 0; index < millis.length; index++) {
      long startNanos = System.nanoTime();
      task.run();
      millis[index] = (System.nanoTime() - startNanos) / 1e6;
    }
    Arrays.sort(millis);
    System.out.printf(
        "%-44s %9.1f %9.1f %9.1f%n",
        name, millis[0], millis[millis.length / 2], millis[millis.length - 1]);
  }

  private interface Task {
    void run() throws Exception;
  }

  private static final class Feed {
    final DeviceIdentity author;
    final ChannelId channel;
    final List<Post> pendingPosts = new ArrayList<>();
    Hash lastHash = Hash.ZERO;
    long lastSequence;
    long lastTime;
    int lastTag;

    Feed(DeviceIdentity author, String channelName) {
      this.author = author;
      this.channel = ChannelId.fromName(channelName);
    }

    void addPost(long time, byte[] payload, List<Feed> authorFeeds) {
      List<Dependency> dependencies =
          authorFeeds.stream()
              .filter(feed -> feed.lastTime > lastTime)
              .map(feed -> new Dependency(feed.channel, feed.lastSequence, feed.lastTag))
              .toList();
      Post post =
          new Post(time, new MessageHeader(time, time, dependencies), ByteBuffer.wrap(payload));
      pendingPosts.add(post);
      lastSequence++;
      lastTime = time;
      lastTag = post.getTag();
    }

    void appendPosts(DiskStore store) {
      if (!pendingPosts.isEmpty()) {
        long firstSequence = lastSequence - pendingPosts.size() + 1;
        VerifiedRange range =
            author.signRange(channel, firstSequence, lastHash, List.copyOf(pendingPosts));
        store.openLog(channel).appendRange(range);
        lastHash = range.getLastHash();
        pendingPosts.clear();
      }
    }
  }
}
