package io.balticrelay.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.balticrelay.node.Addresses;
import io.balticrelay.node.BalticNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Scanner;

/** Shares {@link PeakLevels} without posting a message. Reads lines of {@code GAUGE LEVEL}. */
public final class Gauges {
  private static final String CHANNEL = "gauges";

  private Gauges() {}

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 2) {
      System.err.println("usage: Gauges DATA_DIR CONTACT_HOST:PORT");
      System.exit(2);
    }
    PeakLevels peakLevels = new PeakLevels();
    try (BalticNode node =
        BalticNode.builder(Path.of(arguments[0]))
            .addChannel(CHANNEL)
            .addContact(Addresses.parse(arguments[1]))
            .start()) {
      node.attachDigest(CHANNEL, peakLevels).join();
      for (Scanner input = new Scanner(System.in, UTF_8); input.hasNextLine(); ) {
        try {
          if (peakLevels.merge(input.nextLine().getBytes(UTF_8))) {
            node.announceDigest(CHANNEL).join();
          }
        } catch (IllegalArgumentException e) {
          System.err.println(e.getMessage());
        }
      }
    }
  }
}
