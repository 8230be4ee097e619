import static java.nio.charset.StandardCharsets.UTF_8;

import io.balticrelay.node.Addresses;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.ChannelProgress;
import io.balticrelay.node.NodeBuilder;
import io.balticrelay.node.NodeRuntime;
import io.balticrelay.node.NodeStatus;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Runs many library nodes for overload_cases.py. Each starts offline with one stored post. The input
 * line "connect" connects all, and every input line is answered with their statuses as JSON.
 *
 * <p>Arguments: AUTHORITY_DIR DATA_DIR DEVICE_COUNT CHANNEL_COUNT CONTACT...
 */
public final class JoinBurst {
  private static final int EVENT_LOOP_COUNT = 4;
  private static final int CRYPTO_THREAD_COUNT = 2;

  public static void main(String[] arguments) throws IOException {
    Authority authority = Authority.loadKey(Path.of(arguments[0]));
    int deviceCount = Integer.parseInt(arguments[2]);
    int channelCount = Integer.parseInt(arguments[3]);
    NodeRuntime runtime = new NodeRuntime(EVENT_LOOP_COUNT, CRYPTO_THREAD_COUNT);
    List<BalticNode> nodes = new ArrayList<>();
    for (int index = 0; index < deviceCount; index++) {
      Path dataDirectory = Path.of(arguments[1], "library-" + index);
      boolean isLaptop = index / channelCount % 5 == 0;
      authority
          .enrollDevice(isLaptop ? DeviceClass.LAPTOP : DeviceClass.PHONE)
          .saveIdentity(dataDirectory);
      String channel = "channel-" + index % channelCount;
      NodeBuilder builder =
          BalticNode.builder(dataDirectory)
              .setRuntime(runtime)
              .setListenAddress(Addresses.parse("127.0.0.1:0"))
              .setReachability(Reachability.FIREWALLED)
              .setOffline(true)
              .addChannel(channel);
      for (int contactIndex = 4; contactIndex < arguments.length; contactIndex++) {
        builder.addContact(Addresses.parse(arguments[contactIndex]));
      }
      BalticNode node = builder.start();
      node.postMessage(channel, ("post " + index).getBytes(UTF_8)).stored().join();
      nodes.add(node);
    }
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      if (line.equals("connect")) {
        nodes.forEach(BalticNode::connect);
      }
      List<CompletableFuture<NodeStatus>> statuses =
          nodes.stream().map(BalticNode::getStatus).toList();
      System.out.println(statuses.stream().map(status -> formatStatus(status.join())).toList());
    }
  }

  private static String formatStatus(NodeStatus status) {
    ChannelProgress progress = status.channels().values().iterator().next();
    return String.format(
        "{\"id\": \"%s\", \"peers\": %s, \"pendingHandshakeCount\": %d, \"messageCount\": %d,"
            + " \"unsavedCount\": %d, \"refusalCount\": %d}",
        status.id(),
        status.links().stream().map(link -> "\"" + link.peer() + "\"").toList(),
        status.pendingHandshakeCount(),
        progress.messageCount(),
        progress.unsavedCount(),
        status.counters().get("handshakes_refused"));
  }
}
