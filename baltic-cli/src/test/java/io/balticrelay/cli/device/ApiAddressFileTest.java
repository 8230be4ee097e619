package io.balticrelay.cli.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.node.identity.DeviceIdentity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The address file is no condition for a start. */
class ApiAddressFileTest {
  private static final InetSocketAddress ADDRESS =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 8_080);

  @TempDir Path dataDirectory;

  @Test
  void publishesAddressOnceItsFileCanBeWritten() throws IOException {
    try (ApiAddressFile file = ApiAddressFile.publishAddress(dataDirectory, ADDRESS)) {
      assertThat(ApiAddressFile.findAddress(dataDirectory)).isNull();
      Files.createDirectory(DeviceIdentity.getDirectory(dataDirectory));

      assertThat(file.tryPublish()).isNull();

      assertThat(ApiAddressFile.readLastPort(dataDirectory)).isEqualTo(8_080);
    }
  }

  @Test
  void publishesAddressOutsideAnUnwritableDirectory() throws IOException {
    // A directory in the file's place refuses the write even for root.
    Files.createDirectories(DeviceIdentity.getDirectory(dataDirectory).resolve("api-address"));
    Path fallbackPath = ApiAddressFile.getFallbackPath(dataDirectory);

    try (ApiAddressFile unused = ApiAddressFile.publishAddress(dataDirectory, ADDRESS)) {
      // Only another process can test the lock; this one's attempt overlaps it.
      assertThatThrownBy(() -> ApiAddressFile.findAddress(dataDirectory))
          .isInstanceOf(OverlappingFileLockException.class);
      assertThat(Files.readString(fallbackPath).strip()).isEqualTo("127.0.0.1:8080");
    }

    assertThat(ApiAddressFile.findAddress(dataDirectory)).isNull();
    Files.delete(fallbackPath);
  }

  @Test
  void leavesUnchangedAddressUnwritten() throws IOException {
    Path path =
        Files.createDirectory(DeviceIdentity.getDirectory(dataDirectory)).resolve("api-address");
    ApiAddressFile.publishAddress(dataDirectory, ADDRESS).close();
    Files.setLastModifiedTime(path, FileTime.fromMillis(0));

    ApiAddressFile.publishAddress(dataDirectory, ADDRESS).close();

    assertThat(Files.getLastModifiedTime(path).toMillis()).isZero();
  }
}
