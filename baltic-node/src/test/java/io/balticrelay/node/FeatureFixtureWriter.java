package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.CHANNEL;
import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.decodePayloads;
import static io.balticrelay.node.TestDeployment.encodeText;
import static io.balticrelay.node.TestDeployment.readMessages;
import static io.balticrelay.node.TestDeployment.waitUntil;

import io.balticrelay.node.identity.Authority;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** Writes the fixture of {@link ReleasedFeaturesTest}. See docs/compatibility.md. */
final class FeatureFixtureWriter {
  static final String PRUNED_CHANNEL = "expiring";
  static final String PAUSED_CHANNEL = "paused";
  static final long SINCE_MILLIS = 1_700_000_000_000L;
  static final int ADMINISTRATOR_INDEX = 1;

  /** Exceeds the delay after which a node records since when it has held its messages. */
  private static final int HOLDING_RECORD_MILLIS = 25_000;

  private final Authority authority = Authority.fromSeed(1);
  private final Map<String, Object> expectedValues = new TreeMap<>();
  private final AtomicLong clockOffsetNanos = new AtomicLong();
  private final BalticNode administrator;
  private final BalticNode formerMember;
  private final BalticNode device;
  private final String privateChannel;
  private int deviceCount;

  private FeatureFixtureWriter(TestDeployment deployment, Path directory) throws IOException {
    BalticNode contact =
        deployment.startNode(
            createDevice(deployment.getDataDirectory("contact"))
                .setReachability(Reachability.PUBLIC));
    InetSocketAddress address = awaitResult(contact.getStatus()).addresses().get(0);
    administrator =
        deployment.startNode(
            createDevice(deployment.getDataDirectory("admin")).addContact(address));
    formerMember =
        deployment.startNode(
            createDevice(deployment.getDataDirectory("former")).addContact(address));
    device =
        deployment.startNode(
            createDevice(directory)
                .addContact(address)
                .setMonotonicClock(() -> System.nanoTime() + clockOffsetNanos.get()));
    privateChannel = awaitResult(administrator.createPrivateChannel("hr"));
  }

  /** Takes the fixture's directory, and a temporary directory for the other devices. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Path.of(arguments[0]);
    try (TestDeployment deployment = new TestDeployment(Path.of(arguments[1]))) {
      FeatureFixtureWriter writer = new FeatureFixtureWriter(deployment, directory);
      writer.writePrunedChannel();
      writer.writePrivateChannel();
      writer.writeOpenChannel();
      writer.writeExpectedValues(directory);
    }
  }

  private void writePrunedChannel() throws InterruptedException {
    awaitResult(
        device.applyRetention(
            PRUNED_CHANNEL, RetentionPolicies.signPolicy(authority, PRUNED_CHANNEL, 3_000, 1)));
    savePosts(administrator, PRUNED_CHANNEL, "pruned 1", "pruned 2", "pruned 3");
    expectedValues.put(
        "prunedCursor",
        readMessages(device.subscribe(PRUNED_CHANNEL, Cursor.START), 3).get(0).cursor());
    Thread.sleep(HOLDING_RECORD_MILLIS);
    clockOffsetNanos.set(TimeUnit.DAYS.toNanos(3_001));
    waitUntil(() -> awaitResult(device.getHistoryFloor(PRUNED_CHANNEL)).floorOffset() == 3);
    savePosts(administrator, PRUNED_CHANNEL, "kept 4", "kept 5");
  }

  private void writePrivateChannel() {
    for (BalticNode member : List.of(device, formerMember)) {
      awaitResult(administrator.addChannelMember(privateChannel, member.getId()));
      awaitResult(member.followChannel(privateChannel));
    }
    savePosts(administrator, privateChannel, "first key");
    readMessages(formerMember.subscribe(privateChannel, Cursor.START), 1);
    awaitResult(administrator.removeChannelMember(privateChannel, formerMember.getId()));
    savePosts(administrator, privateChannel, "second key");
    readMessages(device.subscribe(privateChannel, Cursor.START), 2);
    savePosts(device, privateChannel, "own private");
  }

  private void writeOpenChannel() {
    savePosts(administrator, CHANNEL, "question", "");
    awaitResult(device.awaitMessageCount(CHANNEL, 2));
    expectedValues.put("holders", savePosts(device, CHANNEL, "answer"));
    awaitResult(
        device.followChannel(
            PAUSED_CHANNEL,
            ChannelOptions.DEFAULT.withPriority(FetchPriority.PAUSED).withSince(SINCE_MILLIS)));
  }

  private void writeExpectedValues(Path directory) throws IOException {
    expectedValues.put(
        "deviceStream", describeMessages(readMessages(device.subscribeAll(Cursor.START), 8)));
    awaitResult(device.disconnect());
    awaitResult(device.postMessage(CHANNEL, encodeText("unsaved"), "unsaved").stored());
    awaitResult(
        device.postMessage(privateChannel, encodeText("unsaved private"), "unsaved").stored());
    expectedValues.put("privateChannel", privateChannel);
    expectedValues.put("members", awaitResult(device.getChannelMembers(privateChannel)).members());
    expectedValues.put("formerMember", formerMember.getId());
    expectedValues.put("streams", describeStreams(device, privateChannel));
    expectedValues.put("pages", describePages(device, privateChannel));
    device.close();
    List<String> lines = new ArrayList<>();
    expectedValues.forEach((name, value) -> lines.add(name + "=" + value));
    Files.write(directory.resolve("expected.properties"), lines);
  }

  static String describeStreams(BalticNode node, String privateChannel) {
    List<Message> messages = new ArrayList<>();
    for (String channel : List.of(CHANNEL, PRUNED_CHANNEL, privateChannel)) {
      messages.addAll(awaitResult(node.subscribe(channel, Cursor.START).readAvailable()));
    }
    return describeMessages(messages);
  }

  static List<String> describePages(BalticNode node, String privateChannel) {
    List<Message> messages = new ArrayList<>();
    for (String channel : List.of(CHANNEL, PRUNED_CHANNEL, privateChannel)) {
      messages.addAll(awaitResult(node.readHistory(channel, HistoryQuery.NEWEST)).messages());
    }
    return decodePayloads(messages);
  }

  static String describeMessages(List<Message> messages) {
    return messages.stream()
        .map(
            message ->
                "%s %s %d %d %s"
                    .formatted(
                        message.cursor(),
                        message.id(),
                        message.sequence(),
                        message.timestampMillis(),
                        decodePayloads(List.of(message))))
        .collect(Collectors.joining(", "));
  }

  /** Uses each text as its own idempotency key, and returns the holders of the last. */
  private static Object savePosts(BalticNode author, String channel, String... texts) {
    Object holders = List.of();
    for (String text : texts) {
      holders = awaitResult(author.postMessage(channel, encodeText(text), "key " + text).saved());
    }
    return holders;
  }

  private NodeBuilder createDevice(Path dataDirectory) throws IOException {
    authority.deriveDevice(deviceCount++, DeviceClass.LAPTOP).saveIdentity(dataDirectory);
    return BalticNode.builder(dataDirectory)
        .setReachability(Reachability.FIREWALLED)
        .setListenAddress(new InetSocketAddress(ReleaseFixtureWriter.HOST, 0))
        .addChannel(CHANNEL)
        .addChannel(PRUNED_CHANNEL);
  }
}
