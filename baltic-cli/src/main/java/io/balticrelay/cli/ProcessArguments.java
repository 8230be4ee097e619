package io.balticrelay.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Recovers the text of the arguments. A JVM on Windows reads them in the ANSI code page, which
 * replaces other characters, so {@code baltic.cmd} passes them in the environment instead.
 */
final class ProcessArguments {
  private static final String COMMAND_LINE_VARIABLE = "BALTIC_COMMAND_LINE";

  private ProcessArguments() {}

  /**
   * Returns the arguments as they were typed.
   *
   * @param hasAnsiArguments whether the JVM has replaced unknown characters with question marks
   * @throws IllegalArgumentException if characters of an argument are or may be lost
   */
  static String[] readArguments(
      String[] arguments, Map<String, String> environment, boolean hasAnsiArguments) {
    String commandLine = environment.get(COMMAND_LINE_VARIABLE);
    if (commandLine != null) {
      return splitCommandLine(commandLine);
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

  /** Splits as the C runtime of Windows does, where backslashes escape only before a quote. */
  private static String[] splitCommandLine(String line) {
    List<StringBuilder> arguments = new ArrayList<>();
    StringBuilder argument = null;
    boolean isQuoted = false;
    Matcher token = Pattern.compile("(?s)(\\\\*+)(\"\"?)|([ \\t])|\\\\++|.").matcher(line);
    while (token.find()) {
      if (token.group(3) != null && !isQuoted) {
        argument = null;
        continue;
      } else if (argument == null) {
        argument = new StringBuilder();
        arguments.add(argument);
      }
      if (token.group(2) == null) {
        argument.append(token.group());
        continue;
      }
      int backslashCount = token.group(1).length();
      boolean isEscaped = backslashCount % 2 == 1;
      boolean isDoubled = token.group(2).length() == 2;
      argument
          .append("\\".repeat(backslashCount / 2))
          .append(isEscaped || (isDoubled && isQuoted) ? "\"" : "");
      isQuoted ^= isEscaped == isDoubled;
    }
    return arguments.stream().map(StringBuilder::toString).toArray(String[]::new);
  }
}
