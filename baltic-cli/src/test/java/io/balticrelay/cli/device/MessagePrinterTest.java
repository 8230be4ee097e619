package io.balticrelay.cli.device;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class MessagePrinterTest {
  @Test
  void escapesControlCharactersAndKeepsOtherText() {
    byte[] payload = "R\u012Bga\u00A3\\\n\u001B\u007F\u009B".getBytes(StandardCharsets.UTF_8);

    assertThat(MessagePrinter.escapePayload(payload))
        .asString(StandardCharsets.UTF_8)
        .isEqualTo("R\u012Bga\u00A3\\\\\\n\\x1b\\x7f\\x9b");
  }

  @Test
  void printsTheAuthorsNameOrElseItsId() throws IOException {
    ObjectNode message = ApiClient.MAPPER.createObjectNode().put("author", "5f0c");
    ByteArrayOutputStream output = new ByteArrayOutputStream();

    MessagePrinter.writeMessage(output, "1", message, new byte[] {'a'});
    MessagePrinter.writeMessage(output, "2", message.put("authorName", "Anna"), new byte[] {'b'});

    assertThat(output.toString(StandardCharsets.UTF_8)).isEqualTo("1 5f0c a\n2 Anna b\n");
  }

  @Test
  void replacesInvalidBytes() {
    assertThat(MessagePrinter.escapePayload(new byte[] {(byte) 0x9B, (byte) 0xC2}))
        .isEqualTo("\uFFFD\uFFFD".getBytes(StandardCharsets.UTF_8));
  }
}
