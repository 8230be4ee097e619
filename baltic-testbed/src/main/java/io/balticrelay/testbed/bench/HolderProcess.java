package io.balticrelay.testbed.bench;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.NodeBuilder;
import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import java.io.IOException;
import java.nio.file.Path;

/** A public node that serves the history and holds posts, until its standard input ends. */
public final class HolderProcess {
  private HolderProcess() {}

  /** Takes the data directory, and the ports of its contacts. */
  public static void main(String[] arguments) throws IOException {
    NodeBuilder builder = BenchNodes.configureNode(Path.of(arguments[0]), Reachability.PUBLIC);
    for (int index = 1; index < arguments.length; index++) {
      builder.addContact(BenchNodes.getLoopbackAddress(Integer.parseInt(arguments[index])));
    }
    try (BalticNode node = builder.start()) {
      new Measurements().addCount("port", BenchNodes.getPort(node)).printLine();
      System.in.readAllBytes();
    }
  }
}
