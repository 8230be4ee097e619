package io.balticrelay.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.balticrelay.protocol.channel.FetchPriority;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeConfigurationTest {
  private Path identityDirectory;
  private NodeConfiguration configuration;

  @BeforeEach
  void createConfiguration(@TempDir Path dataDirectory) throws IOException {
    identityDirectory = Files.createDirectory(dataDirectory.resolve("identity"));
    configuration = new NodeConfiguration(dataDirectory);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a\n#b c\n", "a\r\n#b c\r\n", "\uFEFFa\n#b c", "\n a\n\n \t\n#b c \n\n"})
  void ignoresLineEndingsBlankLinesAndByteOrderMark(String text) throws IOException {
    Files.writeString(identityDirectory.resolve("channels"), text);

    assertThat(configuration.readChannels()).containsExactly("a", "#b c");
  }

  @Test
  void matchesAPriorityToTheNormalizedName() throws IOException {
    Files.writeString(identityDirectory.resolve("priorities"), "High\u00A0Ri\u0304ga 2\r\n");

    assertThat(configuration.readPriorities()).isEqualTo(Map.of("R\u012Bga 2", FetchPriority.HIGH));
  }

  @Test
  void namesTheLineOfAnInvalidContact() throws IOException {
    Files.writeString(identityDirectory.resolve("contacts"), "127.0.0.1:7400\r\n\r\n127.0.0.1\r\n");

    assertThatIllegalArgumentException()
        .isThrownBy(configuration::readContacts)
        .withMessageContaining("contacts, line 3: expected HOST:PORT");
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1:0", "http://host:7400", "a:1,b:2", "a b:1"})
  void refusesAMalformedContact(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Addresses.parseContact(text))
        .withMessageContaining(text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1:7400", "[::1]:7400", "relay-1.example:7400"})
  void acceptsAContactByAddressOrName(String text) {
    assertThat(Addresses.parseContact(text).getPort()).isEqualTo(7400);
  }

  @Test
  void namesAFileThatIsNotUtf8() throws IOException {
    Files.writeString(identityDirectory.resolve("channels"), "crew", StandardCharsets.UTF_16);

    assertThatIllegalArgumentException()
        .isThrownBy(configuration::readChannels)
        .withMessageEndingWith("channels is not UTF-8 text");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ".", "..", " a", "a\nb", "a\u001B[0m", "\uD800", "\uFEFFa"})
  void refusesAChannelNameThatAFileOrUrlCannotHold(String name) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> BalticNode.builder(identityDirectory).addChannel(name))
        .withMessageStartingWith("a channel name must");
  }
}
