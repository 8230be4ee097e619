import io.balticrelay.node.Addresses;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.ChannelOptions;
import io.balticrelay.node.History;
import io.balticrelay.node.HistoryQuery;
import io.balticrelay.node.NodeBuilder;
import io.balticrelay.node.NodeRuntime;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.identity.Enrollment;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.identity.DeviceClass;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Enrolls and runs many devices in one process. Takes CLUSTER_DIRECTORY CONTACT COUNT CLASS and any
 * number of CHANNEL=PRIORITY. For each input line CHANNEL, every device reads the newest page.
 */
public final class DeviceCrowd {
  private DeviceCrowd() {}

  public static void main(String[] arguments) throws IOException {
    Path clusterDirectory = Path.of(arguments[0]);
    Authority authority = Authority.loadKey(clusterDirectory.resolve("authority"));
    NodeRuntime runtime = new NodeRuntime(2, 2);
    List<BalticNode> nodes = new ArrayList<>();
    for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
      Path directory = Files.createTempDirectory(clusterDirectory, "crowd");
      String request = Enrollment.createRequest(directory, DeviceClass.valueOf(arguments[3]));
      Enrollment.installApproval(directory, Enrollment.approveRequest(authority, request, null));
      NodeBuilder builder =
          BalticNode.builder(directory)
              .setRuntime(runtime)
              .setListenAddress(Addresses.parse("127.0.0.1:0"))
              .addContact(Addresses.parse(arguments[1]));
      for (String option : List.of(arguments).subList(4, arguments.length)) {
        String[] parts = option.split("=");
        builder.addChannel(parts[0], ChannelOptions.DEFAULT.withPriority(FetchPriority.valueOf(parts[1])));
      }
      nodes.add(builder.start());
    }
    ClientSupport.printValue("started", nodes.size());
    for (String channel; (channel = ClientSupport.readCommand()) != null; ) {
      List<CompletableFuture<String>> results = new ArrayList<>();
      for (BalticNode node : nodes) {
        long startNanos = System.nanoTime();
        results.add(
            node.readHistory(channel, HistoryQuery.NEWEST.withPreview())
                .thenApply(page -> describePage(page, startNanos)));
      }
      ClientSupport.printValue(
          "pages", results.stream().map(CompletableFuture::join).collect(Collectors.joining(" ")));
    }
  }

  private static String describePage(History page, long startNanos) {
    return page.messages().size() + "," + page.isComplete() + "," + (System.nanoTime() - startNanos) / 1_000_000;
  }
}
