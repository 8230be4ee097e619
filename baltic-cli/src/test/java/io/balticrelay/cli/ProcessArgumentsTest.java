package io.balticrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ProcessArgumentsTest {
  @Test
  void readsTheLaunchersArgumentsFromTheEnvironment() {
    String line = "post  \"\" \"Rīga? a,b\" C:\\data \"C:\\a b\\\\\" \"say \\\"x\\\"\" \"y\"\"z\"";

    assertThat(
            ProcessArguments.readArguments(
                new String[0], Map.of("BALTIC_COMMAND_LINE", line), true))
        .containsExactly("post", "", "Rīga? a,b", "C:\\data", "C:\\a b\\", "say \"x\"", "y\"z");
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
