import io.balticrelay.node.BalticNode;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.Message;
import io.balticrelay.node.NodeBuilder;
import io.balticrelay.node.RetentionPolicies;
import io.balticrelay.node.Subscription;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * Runs six real nodes in this process, and advances their monotonic clocks by a week at a time. Each
 * week one device is replaced, all leave a job's channel for a new one, and all post. Prints the
 * heap, the disk and the idle traffic. It counts all loopback traffic, so run it in a network
 * namespace of its own. docs/retention.md has the command.
 */
public final class AccelerateYear {
  private static final int PERMANENT_NODE_COUNT = 3;
  private static final int NODE_COUNT = 6;
  private static final int RETENTION_DAYS = 14;
  private static final int WEEKLY_POST_COUNT = 500;
  private static final int SETTLE_SECONDS = 20;
  private static final int IDLE_SECONDS = 15;
  private static final int WEEKS_PER_ROW = 4;

  private final Authority authority = Authority.fromSeed(1);
  private final Random random = new Random(1);
  private final AtomicLong skippedNanos = new AtomicLong();
  private final List<BalticNode> nodes = new ArrayList<>();
  private final Path directory;
  private int deviceCount;

  private AccelerateYear(Path directory) {
    this.directory = directory;
  }

  public static void main(String[] arguments) throws Exception {
    if (arguments.length != 2) {
      System.err.println("usage: AccelerateYear EMPTY_DIRECTORY WEEK_COUNT");
      System.exit(2);
    }
    AccelerateYear year = new AccelerateYear(Path.of(arguments[0]));
    try {
      year.runWeeks(Integer.parseInt(arguments[1]));
    } finally {
      year.nodes.forEach(BalticNode::close);
    }
  }

  private void runWeeks(int weekCount) throws Exception {
    while (nodes.size() < NODE_COUNT) {
      startNode();
    }
    setRetention("crew");
    System.out.println(
        "week\theap_kb\topen_logs\toldest_store_kb\tnewest_store_kb\treadable\tidle_bytes_s");
    for (int week = 1; week <= weekCount; week++) {
      nodes.remove(PERMANENT_NODE_COUNT).close();
      startNode();
      for (BalticNode node : nodes) {
        awaitResult(node.unfollowChannel("job" + (week - 1)));
        awaitResult(node.followChannel("job" + week));
      }
      setRetention("job" + week);
      for (BalticNode node : nodes) {
        saveMessages(node, "crew");
        saveMessages(node, "job" + week);
      }
      skippedNanos.addAndGet(TimeUnit.DAYS.toNanos(7));
      TimeUnit.SECONDS.sleep(SETTLE_SECONDS);
      long readableCount = countMessages(nodes.get(0));
      if (week % WEEKS_PER_ROW == 0) {
        printRow(week, readableCount);
      }
    }
  }

  private void startNode() throws IOException {
    Path dataDirectory = directory.resolve("device" + deviceCount);
    authority.deriveDevice(deviceCount++, DeviceClass.LAPTOP).saveIdentity(dataDirectory);
    NodeBuilder builder =
        BalticNode.builder(dataDirectory)
            .setListenAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .setMonotonicClock(() -> System.nanoTime() + skippedNanos.get())
            .setReachability(nodes.isEmpty() ? Reachability.PUBLIC : Reachability.FIREWALLED)
            .addChannel("crew");
    if (!nodes.isEmpty()) {
      builder.addContact(awaitResult(nodes.get(0).getStatus()).addresses().get(0));
    }
    nodes.add(builder.start());
  }

  private void setRetention(String channel) {
    String policy = RetentionPolicies.signPolicy(authority, channel, RETENTION_DAYS, 1);
    awaitResult(nodes.get(0).applyRetention(channel, policy));
  }

  private void saveMessages(BalticNode node, String channel) {
    List<byte[]> payloads = Stream.generate(() -> new byte[1024]).limit(WEEKLY_POST_COUNT).toList();
    payloads.forEach(random::nextBytes);
    awaitResult(node.postAll(channel, payloads).last().saved());
  }

  private static long countMessages(BalticNode node) {
    long messageCount = 0;
    try (Subscription stream = node.subscribeAll(Cursor.START)) {
      List<Message> batch = awaitResult(stream.readAvailable(Cursor.START));
      while (!batch.isEmpty()) {
        messageCount += batch.size();
        batch = awaitResult(stream.readAvailable(batch.get(batch.size() - 1).cursor()));
      }
    }
    return messageCount;
  }

  private void printRow(int week, long readableCount) throws Exception {
    long startBytes = readLoopbackBytes();
    TimeUnit.SECONDS.sleep(IDLE_SECONDS);
    long idleBytes = readLoopbackBytes() - startBytes;
    String histogram = readClassHistogram();
    Files.writeString(directory.resolve("histogram-" + week + ".txt"), histogram);
    System.out.printf(
        "%d\t%d\t%d\t%d\t%d\t%d\t%d%n",
        week,
        findNumber(histogram, "Total +\\d+ +(\\d+)") / 1000,
        findNumber(histogram, "(\\d+) +\\d+ +io.balticrelay.store.log.DiskChannelLog\\s"),
        measureStoreBytes(0) / 1000,
        measureStoreBytes(deviceCount - 1) / 1000,
        readableCount,
        idleBytes / IDLE_SECONDS);
  }

  /** Collects the garbage, and returns the instances and bytes of each class. */
  private static String readClassHistogram() throws JMException {
    return (String)
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "gcClassHistogram",
                new Object[] {new String[0]},
                new String[] {String[].class.getName()});
  }

  private static long findNumber(String text, String pattern) {
    return Long.parseLong(
        Pattern.compile(pattern).matcher(text).results().findFirst().orElseThrow().group(1));
  }

  private long measureStoreBytes(int deviceIndex) throws IOException {
    try (Stream<Path> files = Files.walk(directory.resolve("device" + deviceIndex + "/store"))) {
      return files.filter(Files::isRegularFile).mapToLong(file -> file.toFile().length()).sum();
    }
  }

  private static long readLoopbackBytes() throws IOException {
    String counters = Files.readString(Path.of("/proc/net/dev")).split("lo:\\s*")[1];
    return Long.parseLong(counters.split("\\s")[0]);
  }

  private static <T> T awaitResult(CompletableFuture<T> future) {
    return future.orTimeout(60, TimeUnit.SECONDS).join();
  }
}
