package io.balticrelay.testbed.bench;

import io.balticrelay.node.BalticNode;
import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import java.io.IOException;
import java.nio.file.Path;

/** The process that serves the history, until its standard input ends. */
public final class CatchUpSource {
  private CatchUpSource() {}

  /** Takes the data directory. */
  public static void main(String[] arguments) throws IOException {
    try (BalticNode node =
        BenchNodes.configureNode(Path.of(arguments[0]), Reachability.PUBLIC).start()) {
      new Measurements().addCount("port", BenchNodes.getPort(node)).printLine();
      System.in.readAllBytes();
    }
  }
}
