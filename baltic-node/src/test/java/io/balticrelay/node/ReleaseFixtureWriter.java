package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.CHANNEL;
import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.encodeText;
import static io.balticrelay.node.TestDeployment.readMessages;

import io.balticrelay.node.identity.Authority;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Writes the fixture of a release for {@link ReleasedFormatTest}, with keys from a public seed. Run
 * it on Linux. {@link FeatureFixtureWriter} and {@link CrashFixtureWriter} run alike, with AssertJ
 * on the class path. Delete {@code store/reserve} afterwards: it has no content, and takes 1 MiB.
 *
 * <pre>
 * ./baltic --version; mvn -q -Dquick -pl baltic-node -am test-compile
 * java -cp baltic-node/target/test-classes:baltic-cli/target/baltic/lib/baltic.jar \
 *     -Djava.library.path=baltic-cli/target/baltic/lib/native \
 *     io.balticrelay.node.ReleaseFixtureWriter \
 *     baltic-node/src/test/fixtures/release-VERSION "$(mktemp -d)"
 * </pre>
 */
final class ReleaseFixtureWriter {
  /** No test listens on this address, so a test can drop every packet to the stored peers. */
  static final String HOST = "127.0.0.2";

  static final String FORMER_CHANNEL = "former";

  /** Exceeds the intervals at which a node stores its contacts and its own feed's watermark. */
  private static final int STATE_WRITE_MILLIS = 4_000;

  private final Authority authority = Authority.fromSeed(1);
  private final Map<String, Object> expectedValues = new TreeMap<>();
  private final Path peerDirectory;
  private final TestDeployment deployment;
  private int deviceCount;

  private ReleaseFixtureWriter(Path peerDirectory, TestDeployment deployment) {
    this.peerDirectory = peerDirectory;
    this.deployment = deployment;
  }

  /** Takes the fixture's directory, and a temporary directory for the other devices. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path peerDirectory = Path.of(arguments[1]);
    try (TestDeployment deployment = new TestDeployment(peerDirectory)) {
      new ReleaseFixtureWriter(peerDirectory, deployment).writeFixture(Path.of(arguments[0]));
    }
  }

  private void writeFixture(Path directory) throws IOException, InterruptedException {
    BalticNode contact = deployment.startNode(createPeer().setReachability(Reachability.PUBLIC));
    InetSocketAddress address = awaitResult(contact.getStatus()).addresses().get(0);
    BalticNode peer = deployment.startNode(createPeer().addContact(address));
    deployment.startNode(createPeer().addContact(address));
    BalticNode device =
        deployment.startNode(
            createDevice(directory).addContact(address).addChannel(FORMER_CHANNEL));
    expectedValues.put("id", device.getId());
    expectedValues.put("contact", Addresses.format(address));

    writeMessages(device, peer);
    String offer = awaitResult(peer.createInvite());
    expectedValues.put("offer", offer);
    expectedValues.put("answer", awaitResult(contact.acceptInvite(offer)));
    BalticNode revokedPeer = deployment.startNode(createPeer());
    expectedValues.put("revokedOffer", awaitResult(revokedPeer.createInvite()));
    Revocation revocation = authority.revokeDevice(revokedPeer.getId());
    expectedValues.put("revocation", Revocations.format(revocation));
    awaitResult(device.applyRevocation(revocation));
    Thread.sleep(STATE_WRITE_MILLIS);

    awaitResult(device.unfollowChannel(FORMER_CHANNEL));
    awaitResult(device.disconnect());
    awaitResult(device.postMessage(CHANNEL, encodeText("unsaved"), "key-2").stored());
    device.close();
    List<String> lines = new ArrayList<>();
    expectedValues.forEach((name, value) -> lines.add(name + "=" + value));
    Files.write(directory.resolve("expected.properties"), lines);
  }

  private void writeMessages(BalticNode device, BalticNode peer) {
    List<byte[]> payloads = List.of(encodeText("first"), new byte[0], encodeText("third"));
    awaitResult(peer.postAll(CHANNEL, payloads).last().saved());
    awaitResult(device.awaitMessageCount(CHANNEL, payloads.size()));
    expectedValues.put(
        "holders", awaitResult(device.postMessage(CHANNEL, encodeText("saved"), "key-1").saved()));
    awaitResult(device.postMessage(FORMER_CHANNEL, encodeText("former")).saved());
    List<Message> messages =
        readMessages(device.subscribe(CHANNEL, Cursor.START), payloads.size() + 1);
    expectedValues.put("messages", describeMessages(messages));
    expectedValues.put("secondCursor", messages.get(1).cursor());
  }

  static String describeMessages(List<Message> messages) {
    return messages.stream()
        .map(message -> message.cursor() + " " + message.id() + " " + message.sequence())
        .collect(Collectors.joining(", "));
  }

  private NodeBuilder createPeer() throws IOException {
    return createDevice(peerDirectory.resolve("peer" + deviceCount));
  }

  private NodeBuilder createDevice(Path dataDirectory) throws IOException {
    authority.deriveDevice(deviceCount++, DeviceClass.LAPTOP).saveIdentity(dataDirectory);
    return BalticNode.builder(dataDirectory)
        .setReachability(Reachability.FIREWALLED)
        .setListenAddress(new InetSocketAddress(HOST, 0))
        .addChannel(CHANNEL);
  }
}
