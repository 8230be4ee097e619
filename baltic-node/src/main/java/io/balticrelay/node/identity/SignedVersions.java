package io.balticrelay.node.identity;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/**
 * The authority's directory {@code versions/}. The file named by a channel's id holds the highest
 * version that the authority has signed for it, so that a later statement wins whatever the clock.
 */
final class SignedVersions {
  private final Path directory;

  SignedVersions(Path authorityDirectory) {
    directory = authorityDirectory.toAbsolutePath().resolve("versions");
  }

  /** Returns and records a version of at least {@code minVersion}, above all earlier results. */
  long reserveVersion(ChannelId channel, long minVersion) {
    long version = Math.max(minVersion, readVersion(channel) + 1);
    try {
      new SecretDirectory(directory).replaceFile(channel.toString(), version + "\n");
    } catch (IOException | StoreException e) {
      // An authority on a read-only medium must still be able to turn retention off.
      LoggerFactory.getLogger(Authority.class)
          .warn("cannot record version {} in {}: {}", version, directory, e.getMessage());
    }
    return version;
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
