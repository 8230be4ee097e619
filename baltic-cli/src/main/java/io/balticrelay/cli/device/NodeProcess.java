package io.balticrelay.cli.device;

import io.balticrelay.cli.ExitCodes;
import io.balticrelay.cli.http.ApiServer;
import io.balticrelay.node.Addresses;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.NodeBuilder;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import io.balticrelay.testbed.firewall.Firewall;
import io.balticrelay.testbed.firewall.NatBehavior;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/** A node and its HTTP API, for the lifetime of the process. */
record NodeProcess(
    Path dataDirectory,
    String listenAddress,
    String httpAddress,
    List<String> contacts,
    List<String> channels,
    @Nullable NatBehavior firewall,
    boolean isOffline) {

  /** Runs until the JVM shuts down, and returns the exit code. */
  @SuppressWarnings("try") // addressFile is held for its lock.
  int run() throws IOException, InterruptedException {
    InetSocketAddress apiAddress = Addresses.parse(httpAddress);
    CountDownLatch shutdownLatch = new CountDownLatch(1);
    Thread mainThread = Thread.currentThread();
    try (BalticNode node = createBuilder().start();
        ApiServer server =
            ApiServer.start(node, apiAddress, DeviceIdentity.readApiToken(dataDirectory));
        FileChannel addressFile =
            ApiAddressFile.publishAddress(dataDirectory, server.getAddress())) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> awaitClose(shutdownLatch, mainThread)));
      System.err.println(
          "member "
              + node.getId()
              + " listens on UDP "
              + Addresses.format(node.getStatus().join().addresses().get(0))
              + " and http://"
              + Addresses.format(server.getAddress()));
      shutdownLatch.await();
    }
    // A requested stop is a success, whereas the JVM would exit with 128 plus the signal number.
    Runtime.getRuntime().halt(ExitCodes.SUCCESS);
    return ExitCodes.SUCCESS;
  }

  private static void awaitClose(CountDownLatch shutdownLatch, Thread mainThread) {
    shutdownLatch.countDown();
    try {
      mainThread.join(Duration.ofSeconds(10).toMillis());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private NodeBuilder createBuilder() {
    NodeBuilder builder =
        BalticNode.builder(dataDirectory)
            .setListenAddress(Addresses.parse(listenAddress))
            .setOffline(isOffline);
    contacts.forEach(contact -> builder.addContact(Addresses.parse(contact)));
    channels.forEach(builder::addChannel);
    if (firewall == NatBehavior.PUBLIC) {
      builder.setReachability(Reachability.PUBLIC);
    } else if (firewall != null) {
      builder
          .setReachability(Reachability.FIREWALLED)
          .setPacketHandler(new Firewall(firewall).createHandler());
    }
    return builder;
  }
}
