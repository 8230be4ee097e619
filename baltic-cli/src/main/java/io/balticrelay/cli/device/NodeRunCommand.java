package io.balticrelay.cli.device;

import io.balticrelay.cli.console.ExitCodes;
import io.balticrelay.cli.http.ApiServer;
import io.balticrelay.node.Addresses;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.ChannelOptions;
import io.balticrelay.node.NodeBuilder;
import io.balticrelay.node.NodeStatus;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.membership.Membership;
import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import io.balticrelay.store.ReadOnlyStores;
import io.balticrelay.testbed.firewall.NatBehavior;
import io.balticrelay.testbed.firewall.NatHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code baltic node run}: a node and its HTTP API, for the lifetime of the process. */
@Command(
    name = "run",
    description = "Run the node and its HTTP API until SIGINT or SIGTERM.",
    footer = {
      "",
      "Examples:",
      "  baltic node run --data laptop1 --listen 0.0.0.0:7400 --firewall public",
      "  baltic node run --data phone1 --contact 127.0.0.1:7400 --follow crew"
    })
public final class NodeRunCommand implements Callable<Integer> {
  private static final int CLOSE_TIMEOUT_MILLIS = 10_000;
  private static final long STORE_POLL_SECONDS = 5;
  private static final int MAX_DOUBLING_COUNT = 7;
  private static final String DEFAULT_HTTP_HOST = "127.0.0.1";

  @Mixin DataOption data = new DataOption();

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "The address for UDP and TCP. Default: a free port on all interfaces.")
  String listenAddress = "0.0.0.0:0";

  @Option(
      names = "--listen-tcp",
      paramLabel = "HOST:PORT",
      description = "A further TCP address of a contact, such as 0.0.0.0:443.")
  @Nullable String extraTcpAddress;

  @Option(
      names = "--http",
      paramLabel = "HOST:PORT",
      description =
          "The address of the HTTP API. Default: loopback, on the last run's port if that is free.")
  @Nullable String httpAddress;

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
      names = "--priority",
      paramLabel = "CHANNEL",
      description = "A channel to follow and to fetch first, from now on. Repeatable.")
  List<String> priorityChannels = new ArrayList<>();

  @Option(
      names = "--firewall",
      paramLabel = "public|cone|symmetric",
      description =
          "Simulate this NAT in front of the socket; public filters nothing and makes the node a contact."
              + " Default: simulate nothing, and discover the reachability.")
  @Nullable NatBehavior firewall;

  @Option(names = "--offline", description = "Stay offline until 'baltic connect'.")
  boolean isOffline;

  @Option(names = "--metered", description = "Serve backlogs only to the LAN or as a last resort.")
  boolean isMetered;

  @Option(
      names = "--attachment-quota-mib",
      paramLabel = "PINNED,CACHE",
      description =
          "The space for attachments that are held for others, and for fetched ones. Default: 32768,2048 on a laptop, 512,512 on a phone.")
  @Nullable String attachmentQuota;

  /** The API's port before a restart within this process, or 0. */
  private int lastHttpPort;

  /**
   * Parses a plainly valid {@code node run} without picocli, whose start-up would double the time
   * to the first packet (journal/decisions/process-start.md). Returns null for anything else,
   * including help and every mistake, which picocli then handles.
   */
  public static @Nullable NodeRunCommand parsePlainArguments(String[] arguments) {
    if (arguments.length < 2 || !arguments[0].equals("node") || !arguments[1].equals("run")) {
      return null;
    }
    NodeRunCommand command = new NodeRunCommand();
    Set<String> seenNames = new HashSet<>();
    for (int index = 2; index < arguments.length; index++) {
      String name = arguments[index];
      if (!seenNames.add(name) && !List.of("--contact", "--follow", "--priority").contains(name)) {
        return null;
      }
      if (name.equals("--offline")) {
        command.isOffline = true;
      } else if (name.equals("--metered")) {
        command.isMetered = true;
      } else if (++index == arguments.length || !command.setOption(name, arguments[index])) {
        return null;
      }
    }
    return seenNames.contains("--data") ? command : null;
  }

  private boolean setOption(String name, String value) {
    try {
      switch (name) {
        case "--data" -> data.directory = Path.of(value);
        case "--listen" -> listenAddress = value;
        case "--listen-tcp" -> extraTcpAddress = value;
        case "--http" -> httpAddress = value;
        case "--contact" -> contacts.add(value);
        case "--follow" -> channels.add(value);
        case "--priority" -> priorityChannels.add(value);
        case "--firewall" -> firewall = NatBehavior.valueOf(value.toUpperCase(Locale.ROOT));
        default -> {
          return false;
        }
      }
      return !value.isEmpty() && !value.startsWith("-");
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    CountDownLatch shutdownLatch = new CountDownLatch(1);
    int restartCount = 0;
    while (runNode(shutdownLatch, restartCount)) {
      restartCount++;
      System.err.println("restarting the node, because its store is usable again");
    }
    // A requested stop is a success, whereas the JVM would exit with 128 plus the signal number.
    Runtime.getRuntime().halt(ExitCodes.SUCCESS);
    return ExitCodes.SUCCESS;
  }

  /** Returns true if the node has stopped in order to open a read-only store again. */
  @SuppressWarnings("try") // addressFile is held for its lock.
  private boolean runNode(CountDownLatch shutdownLatch, int restartCount)
      throws IOException, InterruptedException {
    InetSocketAddress apiAddress = httpAddress == null ? null : Addresses.parse(httpAddress);
    Thread mainThread = Thread.currentThread();
    try (BalticNode node = startNode()) {
      // The status waits for the protocol's first dial, which the API's start-up must not delay.
      NodeStatus status = node.getStatus().join();
      try (ApiServer server = startServer(node, apiAddress);
          ApiAddressFile addressFile =
              ApiAddressFile.publishAddress(data.directory, server.getAddress())) {
        if (restartCount == 0) {
          Runtime.getRuntime()
              .addShutdownHook(new Thread(() -> awaitClose(shutdownLatch, mainThread)));
        }
        System.err.println(
            "member "
                + node.getId()
                + " listens on UDP "
                + String.join(",", status.addresses().stream().map(Addresses::format).toList())
                + " and http://"
                + Addresses.format(server.getAddress()));
        boolean isRestart =
            ReadOnlyStores.isReadOnlyReason(status.storage().recentFailure())
                && awaitUsableStore(shutdownLatch, restartCount);
        if (isRestart) {
          NodeStatus lastStatus = node.getStatus().join();
          isOffline = lastStatus.state() == Membership.State.OFFLINE;
          isMetered = lastStatus.isMetered();
          lastHttpPort = server.getAddress().getPort();
        } else {
          shutdownLatch.await();
        }
        // The node closes before the server, so that waiting requests get their error response.
        node.close();
        return isRestart && shutdownLatch.getCount() > 0;
      }
    }
  }

  /** Returns false at a shutdown. The interval doubles with each restart that has not helped. */
  private boolean awaitUsableStore(CountDownLatch shutdownLatch, int restartCount)
      throws InterruptedException {
    long intervalSeconds = STORE_POLL_SECONDS << Math.min(restartCount, MAX_DOUBLING_COUNT);
    while (!shutdownLatch.await(intervalSeconds, TimeUnit.SECONDS)) {
      if (ReadOnlyStores.hasFaultEnded(data.directory.resolve("store"))) {
        return true;
      }
    }
    return false;
  }

  /** Prefers the last run's port, because a dashboard's unsent text belongs to its origin. */
  private ApiServer startServer(BalticNode node, @Nullable InetSocketAddress address)
      throws IOException {
    String token = DeviceIdentity.readApiToken(data.directory);
    if (address != null) {
      return ApiServer.start(node, address, token);
    }
    try {
      int port = lastHttpPort != 0 ? lastHttpPort : ApiAddressFile.readLastPort(data.directory);
      return ApiServer.start(node, Addresses.parse(DEFAULT_HTTP_HOST + ":" + port), token);
    } catch (IOException e) {
      return ApiServer.start(node, Addresses.parse(DEFAULT_HTTP_HOST + ":0"), token);
    }
  }

  BalticNode startNode() throws IOException {
    NodeBuilder builder =
        BalticNode.builder(data.directory)
            .setListenAddress(Addresses.parse(listenAddress))
            .setOffline(isOffline)
            .setMetered(isMetered);
    if (attachmentQuota != null) {
      if (!attachmentQuota.matches("[0-9]{1,9},[0-9]{1,9}")) {
        throw new IllegalArgumentException(
            "--attachment-quota-mib must be PINNED,CACHE, such as 512,512, got '"
                + attachmentQuota
                + "'");
      }
      String[] sizes = attachmentQuota.split(",", 2);
      builder.setAttachmentQuota(Long.parseLong(sizes[0]) << 20, Long.parseLong(sizes[1]) << 20);
    }
    if (extraTcpAddress != null) {
      builder.setExtraTcpAddress(Addresses.parse(extraTcpAddress));
    }
    contacts.forEach(contact -> builder.addContact(Addresses.parseContact(contact)));
    channels.forEach(builder::addChannel);
    priorityChannels.forEach(
        name -> builder.addChannel(name, ChannelOptions.DEFAULT.withPriority(FetchPriority.HIGH)));
    if (firewall == NatBehavior.PUBLIC) {
      builder.setReachability(Reachability.PUBLIC);
    } else if (firewall != null) {
      builder.setReachability(Reachability.FIREWALLED).setPacketHandler(new NatHandler(firewall));
    }
    return builder.start();
  }

  private static void awaitClose(CountDownLatch shutdownLatch, Thread mainThread) {
    shutdownLatch.countDown();
    try {
      mainThread.join(CLOSE_TIMEOUT_MILLIS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
