package io.balticrelay.cli.device;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.identity.DeviceIdentity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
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
  void leavesUnchangedAddressUnwritten() throws IOException {
    Path path =
        Files.createDirectory(DeviceIdentity.getDirectory(dataDirectory)).resolve("api-address");
    ApiAddressFile.publishAddress(dataDirectory, ADDRESS).close();
    Files.setLastModifiedTime(path, FileTime.fromMillis(0));

    ApiAddressFile.publishAddress(dataDirectory, ADDRESS).close();

    assertThat(Files.getLastModifiedTime(path).toMillis()).isZero();
  }
}
