package io.balticrelay.cli.device;

import io.balticrelay.cli.http.Json;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import picocli.CommandLine.Option;

/** The {@code --json} option. */
final class JsonOption {
  @Option(names = "--json", description = "Print JSON, one object per line.")
  boolean isEnabled;

  /** Prints {@code fields} as JSON if the option is set, and otherwise {@code text}. */
  void printResult(String text, Map<String, Object> fields) {
    printLine(isEnabled ? Json.encodeValue(fields) : text);
  }

  /** Prints UTF-8 in every locale, so that no character of a name or payload becomes '?'. */
  static void printLine(String text) {
    System.out.writeBytes((text + "\n").getBytes(StandardCharsets.UTF_8));
  }
}
