package io.balticrelay.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.balticrelay.node.internal.lan.LanAnnouncer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LanSwitchTest {
  @ParameterizedTest
  @CsvSource({"off,false", "OFF,false", "false,false", "0,false", "On,true", ",true"})
  void acceptsTheUsualSpellings(String value, boolean expectedState) {
    assertThat(LanAnnouncer.parseSwitch(value)).isEqualTo(expectedState);
  }

  @Test
  void refusesAnUnknownValue() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> LanAnnouncer.parseSwitch("of"))
        .withMessageContaining("BALTIC_LAN_DISCOVERY");
  }
}
