package io.balticrelay.testbed.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostsFileTest {
  @TempDir Path directory;

  private List<InetAddress> readHosts(String content) throws IOException {
    return HostsFile.readHosts(Files.writeString(directory.resolve("hosts"), content));
  }

  @Test
  void ignoresByteOrderMarkCarriageReturnsBlankLinesAndComments() throws IOException {
    assertThat(readHosts("\uFEFF127.0.0.1\r\n\r\n# spare\r\n 127.0.0.2 \r\n"))
        .isEqualTo(readHosts("127.0.0.1\n127.0.0.2"))
        .hasSize(2);
  }

  @Test
  void namesTheLineOfAnInvalidHost() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readHosts("127.0.0.1\n\n[not-an-address]\n"))
        .withMessageContaining("line 3");
  }

  @Test
  void refusesAFileWithoutHosts() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> readHosts("\n"))
        .withMessageContaining("no host");
  }
}
