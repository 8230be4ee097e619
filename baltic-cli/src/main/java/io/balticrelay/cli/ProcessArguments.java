package io.balticrelay.cli;

import java.util.Map;
import java.util.stream.IntStream;

/**
 * Recovers the text of the arguments. A JVM on Windows reads them in the ANSI code page, which
 * replaces other characters, so {@code baltic.cmd} passes them in the environment instead.
 */
final class ProcessArguments {
  private static final String VARIABLE_PREFIX = "BALTIC_ARGUMENT_";

  private ProcessArguments() {}

  /**
   * Returns the arguments as they were typed.
   *
   * @param hasAnsiArguments whether the JVM has replaced unknown characters with question marks
   * @throws IllegalArgumentException if characters of an argument are or may be lost
   */
  static String[] readArguments(
      String[] arguments, Map<String, String> environment, boolean hasAnsiArguments) {
    String count = environment.get(VARIABLE_PREFIX + "COUNT");
    if (count != null) {
      return IntStream.rangeClosed(1, Integer.parseInt(count))
          .mapToObj(index -> environment.getOrDefault(VARIABLE_PREFIX + index, ""))
          .toArray(String[]::new);
    }
    for (String argument : arguments) {
      if (argument.indexOf('\uFFFD') >= 0) {
        throw new IllegalArgumentException(
            "the argument '"
                + argument
                + "' is invalid in the locale's encoding; pass a message on standard input");
      } else if (hasAnsiArguments && argument.indexOf('?') >= 0) {
        throw new IllegalArgumentException(
            "Windows may have replaced characters in the argument '"
                + argument
                + "'; run baltic.cmd, or pass a message on standard input");
      }
    }
    return arguments;
  }
}
