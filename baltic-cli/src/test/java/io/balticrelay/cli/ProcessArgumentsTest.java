package io.balticrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ProcessArgumentsTest {
  @Test
  void readsTheLaunchersArgumentsFromTheEnvironment() {
    Map<String, String> environment =
        Map.of(
            "BALTIC_ARGUMENT_COUNT",
            "3",
            "BALTIC_ARGUMENT_1",
            "post",
            "BALTIC_ARGUMENT_3",
            "Rīga?");

    assertThat(ProcessArguments.readArguments(new String[0], environment, true))
        .containsExactly("post", "", "Rīga?");
  }

  @Test
  void refusesQuestionMarksOnlyWhereTheyReplaceCharacters() {
    String[] arguments = {"follow", "R?ga"};

    assertThat(ProcessArguments.readArguments(arguments, Map.of(), false)).isEqualTo(arguments);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ProcessArguments.readArguments(arguments, Map.of(), true))
        .withMessageContaining("R?ga");
  }

  @Test
  void refusesUndecodableText() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> ProcessArguments.readArguments(new String[] {"R\uFFFDga"}, Map.of(), false))
        .withMessageContaining("encoding");
  }
}
