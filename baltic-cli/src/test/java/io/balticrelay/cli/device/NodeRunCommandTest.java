package io.balticrelay.cli.device;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class NodeRunCommandTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "--data d",
        "--offline --firewall Symmetric --data d",
        "--data d --listen h:1 --http h:2 --contact h:3 --follow a --contact h:4 --follow b --firewall public"
      })
  void plainParserAgreesWithPicocli(String options) {
    NodeRunCommand expectedCommand = new NodeRunCommand();
    new CommandLine(expectedCommand)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .parseArgs(options.split(" "));

    assertThat(NodeRunCommand.parsePlainArguments(("node run " + options).split(" ")))
        .usingRecursiveComparison()
        .isEqualTo(expectedCommand);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "node",
        "node run",
        "node run --data",
        "node run --data=d",
        "node run --data d --help",
        "node run --data d --data e",
        "node run --data d --follow --offline",
        "node run --data d --firewall none",
        "status run --data d"
      })
  void plainParserLeavesEverythingElseToPicocli(String commandLine) {
    assertThat(NodeRunCommand.parsePlainArguments(commandLine.split(" "))).isNull();
  }
}
