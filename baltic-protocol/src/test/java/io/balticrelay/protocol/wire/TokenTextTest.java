package io.balticrelay.protocol.wire;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenTextTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "\r\n", "\uFEFF"})
  void namesAnEmptyText(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TokenText.parseToken("request", "prefix.", text, WireReader::readByte))
        .withMessage("the request is empty");
  }
}
