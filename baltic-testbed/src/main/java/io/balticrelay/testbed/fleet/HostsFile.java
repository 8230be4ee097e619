package io.balticrelay.testbed.fleet;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads the machines of a sharded run: one host name or address per line. */
public final class HostsFile {
  private static final int MAX_FILE_BYTES = 1 << 20;
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private HostsFile() {}

  /**
   * Returns the resolved hosts in file order, without blank lines and comments.
   *
   * @throws IllegalArgumentException if the file is too large or empty, or a host does not resolve
   */
  public static List<InetAddress> readHosts(Path file) throws IOException {
    if (Files.size(file) > MAX_FILE_BYTES) {
      throw new IllegalArgumentException(
          "hosts file " + file + " is larger than " + MAX_FILE_BYTES + " bytes");
    }
    List<String> lines = Files.readString(file).replace(BYTE_ORDER_MARK, "").lines().toList();
    List<InetAddress> hosts = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      String name = lines.get(index).strip();
      if (name.isEmpty() || name.startsWith("#")) {
        continue;
      }
      try {
        hosts.add(InetAddress.getByName(name));
      } catch (UnknownHostException e) {
        throw new IllegalArgumentException(
            file + ", line " + (index + 1) + ": cannot resolve host '" + name + "'", e);
      }
    }
    if (hosts.isEmpty()) {
      throw new IllegalArgumentException("hosts file " + file + " lists no host");
    }
    return hosts;
  }
}
