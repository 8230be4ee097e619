package io.balticrelay.cli.device;

import static org.assertj.core.api.Assertions.assertThat;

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
  void replacesInvalidBytes() {
    assertThat(MessagePrinter.escapePayload(new byte[] {(byte) 0x9B, (byte) 0xC2}))
        .isEqualTo("\uFFFD\uFFFD".getBytes(StandardCharsets.UTF_8));
  }
}
