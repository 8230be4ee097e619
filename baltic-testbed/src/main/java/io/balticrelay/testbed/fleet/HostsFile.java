package io.balticrelay.testbed.fleet;

import io.balticrelay.node.internal.codec.LineFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Reads the machines of a sharded run: one host name or address per line. */
public final class HostsFile {
  private HostsFile() {}

  /**
   * Returns the resolved hosts in file order, without blank lines and comments.
   *
   * @throws IllegalArgumentException if the file is invalid or empty, or a host does not resolve
   */
  public static List<InetAddress> readHosts(Path file) throws IOException {
    List<InetAddress> hosts =
        LineFiles.readEntries(file, HostsFile::parseLine).stream()
            .flatMap(Optional::stream)
            .toList();
    if (hosts.isEmpty()) {
      throw new IllegalArgumentException("hosts file " + file + " lists no host");
    }
    return hosts;
  }

  private static Optional<InetAddress> parseLine(String line) {
    try {
      return line.startsWith("#") ? Optional.empty() : Optional.of(InetAddress.getByName(line));
    } catch (UnknownHostException e) {
      throw new IllegalArgumentException("cannot resolve host '" + line + "'", e);
    }
  }
}
