package io.balticrelay.testbed.workload;

import java.util.Locale;

/** Validation of workload values. */
final class Checks {
  private Checks() {}

  /** Throws {@link IllegalArgumentException} with the formatted message unless {@code isValid}. */
  @SuppressWarnings("AnnotateFormatMethod") // Error Prone's annotations are not a dependency.
  static void requireValid(boolean isValid, String format, Object... arguments) {
    if (!isValid) {
      throw new IllegalArgumentException(String.format(Locale.ROOT, format, arguments));
    }
  }
}
