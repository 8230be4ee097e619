package io.balticrelay.cli.device;

import io.balticrelay.testbed.firewall.NatBehavior;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code baltic node}. */
@Command(name = "node", description = "Run a device's node.", subcommands = NodeCommand.Run.class)
public final class NodeCommand {
  @Command(
      name = "run",
      description = "Run the node and its HTTP API until SIGINT or SIGTERM.",
      footer = {
        "",
        "Examples:",
        "  baltic node run --data laptop1 --listen 0.0.0.0:7400 --firewall public",
        "  baltic node run --data phone1 --contact 127.0.0.1:7400 --follow crew"
      })
  static final class Run implements Callable<Integer> {
    @Mixin DataOption data = new DataOption();

    @Option(
        names = "--listen",
        paramLabel = "HOST:PORT",
        description = "The UDP address. Default: a free port on all interfaces.")
    String listenAddress = "0.0.0.0:0";

    @Option(
        names = "--http",
        paramLabel = "HOST:PORT",
        description = "The address of the HTTP API. Default: a free port on loopback.")
    String httpAddress = "127.0.0.1:0";

    @Option(
        names = "--contact",
        paramLabel = "HOST:PORT",
        description = "A public member through which to join. Repeatable.")
    List<String> contacts = new ArrayList<>();

    @Option(
        names = "--follow",
        paramLabel = "CHANNEL",
        description = "A channel to follow, from now on. Repeatable.")
    List<String> channels = new ArrayList<>();

    @Option(
        names = "--firewall",
        paramLabel = "public|cone|symmetric",
        description =
            "Simulate this NAT in front of the socket; public filters nothing and makes the node a contact."
                + " Default: simulate nothing, and discover the reachability.")
    @Nullable NatBehavior firewall;

    @Option(names = "--offline", description = "Stay offline until 'baltic connect'.")
    boolean isOffline;

    @Override
    public Integer call() throws IOException, InterruptedException {
      return new NodeProcess(
              data.directory, listenAddress, httpAddress, contacts, channels, firewall, isOffline)
          .run();
    }
  }
}
