package io.balticrelay.protocol.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdentifiersTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 0xABCDEFL, Long.MAX_VALUE, Long.MIN_VALUE, -1})
  void formatsAndParsesAsHexFormatDoes(long value) {
    String expected = HexFormat.of().toHexDigits(value);

    assertThat(Identifiers.formatHex(value)).isEqualTo(expected);
    assertThat(Identifiers.parseHex(expected)).isEqualTo(value);
    assertThat(Identifiers.parseHex(HexFormat.of().withUpperCase().toHexDigits(value)))
        .isEqualTo(value);
  }

  @Test
  void channelNamesWithEqualHashCodesKeepTheirOwnIds() {
    assertThat("Aa").hasSameHashCodeAs("BB");

    for (String name : List.of("Aa", "Aa", "BB", "Aa")) {
      assertThat(ChannelId.fromName(name).value())
          .isEqualTo(Identifiers.hashToLong(name.getBytes(StandardCharsets.UTF_8)));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1",
        "+000000000000001",
        "-000000000000001",
        "000000000000000g",
        "000000000000000１"
      })
  void rejectsAnythingButSixteenAsciiDigits(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> Identifiers.parseHex(text));
  }
}
