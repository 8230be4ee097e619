package io.balticrelay.node.identity;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.slf4j.LoggerFactory;

/**
 * The authority's directory {@code versions/}. The file named by a channel's id holds the highest
 * version that the authority has signed for it, so that a later statement wins whatever the clock.
 * The file {@code ID.policies} lists the channel's known retention policies as {@code
 * VERSION:DAYS}.
 */
final class SignedVersions {
  private static final String POLICIES_SUFFIX = ".policies";

  private final Path directory;

  SignedVersions(Path authorityDirectory) {
    directory = authorityDirectory.toAbsolutePath().resolve("versions");
  }

  /** Returns and records a version of at least {@code minVersion}, above all earlier results. */
  long reserveVersion(ChannelId channel, long minVersion) {
    long version = Math.max(minVersion, readVersion(channel) + 1);
    writeLine(channel.toString(), Long.toString(version));
    return version;
  }

  void writePolicies(ChannelId channel, Map<Long, Integer> policies) {
    StringJoiner line = new StringJoiner(" ");
    policies.forEach((version, dayCount) -> line.add(version + ":" + dayCount));
    writeLine(channel + POLICIES_SUFFIX, line.toString());
  }

  Map<Long, Integer> readPolicies(ChannelId channel) {
    Path file = directory.resolve(channel + POLICIES_SUFFIX);
    Map<Long, Integer> policies = new TreeMap<>();
    try {
      for (String entry :
          new SecretDirectory(directory).readLine(channel + POLICIES_SUFFIX).split(" ", -1)) {
        int colonIndex = entry.indexOf(':');
        policies.put(
            Long.valueOf(entry.substring(0, Math.max(0, colonIndex))),
            Integer.valueOf(entry.substring(colonIndex + 1)));
      }
      return policies;
    } catch (NoSuchFileException e) {
      return policies;
    } catch (NumberFormatException e) {
      throw new UncheckedIOException(
          new IOException(file + " must hold entries of the form VERSION:DAYS; delete it", e));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file, e);
    }
  }

  private void writeLine(String fileName, String line) {
    try {
      new SecretDirectory(directory).replaceFile(fileName, line + "\n");
    } catch (IOException | StoreException e) {
      // An authority on a read-only medium must still be able to turn retention off.
      LoggerFactory.getLogger(Authority.class)
          .warn("cannot record version {} in {}: {}", line, directory, e.getMessage());
    }
  }

  private long readVersion(ChannelId channel) {
    Path file = directory.resolve(channel.toString());
    try {
      return Long.parseLong(new SecretDirectory(directory).readLine(channel.toString()));
    } catch (NoSuchFileException e) {
      return 0;
    } catch (NumberFormatException e) {
      throw new UncheckedIOException(
          new IOException(file + " must hold a decimal version; delete it", e));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file, e);
    }
  }
}
