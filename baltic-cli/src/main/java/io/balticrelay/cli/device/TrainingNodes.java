package io.balticrelay.cli.device;

import io.balticrelay.cli.http.ApiServer;
import io.balticrelay.node.Addresses;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.HistoryQuery;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.testbed.firewall.NatBehavior;
import io.balticrelay.testbed.fleet.child.ChildExercise;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** A short run of the main job on loopback, for {@link io.balticrelay.cli.TrainingRun}. */
public final class TrainingNodes {
  private static final String ANY_PORT = "127.0.0.1:0";
  private static final String CHANNEL = "training";
  private static final String OTHER_CHANNEL = "other";
  private static final int MESSAGE_COUNT = 200;

  private static final Duration SYNC_TIMEOUT = Duration.ofSeconds(5);

  private final Path directory;
  private final Authority authority;
  private final List<BalticNode> nodes = new ArrayList<>();
  private final List<String> contacts = new ArrayList<>();

  private TrainingNodes(Path directory) throws IOException {
    this.directory = directory;
    this.authority = Authority.createKey(directory.resolve("authority"));
  }

  /** Saves messages on four nodes, and lets a fifth catch up, restart and serve its API. */
  public static void runNodes(Path directory) throws IOException {
    TrainingNodes training = new TrainingNodes(directory);
    try {
      training.saveMessages();
      ChildExercise child =
          new ChildExercise(
              training.enrollDevice("child"), Addresses.parse(training.contacts.get(0)), CHANNEL);
      BalticNode phone = training.startNode("phone", NatBehavior.CONE);
      phone.awaitMessageCount(CHANNEL, MESSAGE_COUNT + 1).join();
      child.sampleDevice();
      phone.close();
      BalticNode returnedPhone = training.startNode("phone", NatBehavior.CONE);
      returnedPhone.postMessage(CHANNEL, new byte[1]);
      returnedPhone.syncChannels(SYNC_TIMEOUT).join();
      returnedPhone.readHistory(CHANNEL, HistoryQuery.NEWEST.withPreview()).join();
      callApi(returnedPhone);
      child.stopDevice();
    } finally {
      training.nodes.forEach(BalticNode::close);
    }
  }

  private void saveMessages() throws IOException {
    BalticNode contact = startNode("contact", NatBehavior.PUBLIC);
    contacts.add(Addresses.format(contact.getStatus().join().addresses().get(0)));
    startNode("laptop1", NatBehavior.CONE);
    startNode("laptop2", NatBehavior.CONE);
    BalticNode author = startNode("author", NatBehavior.CONE);
    // The later messages depend on this one.
    author.postMessage(OTHER_CHANNEL, new byte[1]).saved().join();
    for (int index = 1; index < MESSAGE_COUNT; index++) {
      author.postMessage(CHANNEL, new byte[1024]);
    }
    author.postMessage(CHANNEL, new byte[BalticNode.MAX_PAYLOAD_BYTES]).saved().join();
  }

  private Path enrollDevice(String name) throws IOException {
    Path dataDirectory = directory.resolve(name);
    if (Files.notExists(dataDirectory)) {
      authority
          .enrollDevice(name.equals("phone") ? DeviceClass.PHONE : DeviceClass.LAPTOP, name)
          .saveIdentity(dataDirectory);
    }
    return dataDirectory;
  }

  private BalticNode startNode(String name, NatBehavior firewall) throws IOException {
    NodeRunCommand command = new NodeRunCommand();
    command.data.directory = enrollDevice(name);
    command.listenAddress = ANY_PORT;
    command.contacts = contacts;
    command.channels = List.of(CHANNEL, OTHER_CHANNEL);
    command.firewall = firewall;
    BalticNode node = command.startNode();
    nodes.add(node);
    return node;
  }

  private static void callApi(BalticNode node) throws IOException {
    String token = UUID.randomUUID().toString();
    try (ApiServer server = ApiServer.start(node, Addresses.parse(ANY_PORT), token)) {
      ApiClient client = new ApiClient("http://" + Addresses.format(server.getAddress()), token);
      String path = ApiClient.getChannelPath(CHANNEL) + "/messages";
      client.postPayload(path, new byte[1], "key", ApiClient.RESPONSE_TIMEOUT_MILLIS, error -> {});
      ApiClient.MAPPER.writeValueAsString(client.getStatus().toString());
      try (InputStream messages = client.openStream(path, false).body()) {
        messages.readAllBytes();
      }
    }
  }
}
