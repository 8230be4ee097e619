package io.balticrelay.cli.device;

/**
 * The result of one check of {@code baltic doctor}.
 *
 * @param advice what to do about it; empty if the level is {@link Level#OK}
 */
record Finding(String check, Finding.Level level, String message, String advice) {
  static Finding createOk(String check, String message) {
    return new Finding(check, Level.OK, message, "");
  }

  static Finding createWarning(String check, String message, String advice) {
    return new Finding(check, Level.WARNING, message, advice);
  }

  static Finding createError(String check, String message, String advice) {
    return new Finding(check, Level.ERROR, message, advice);
  }

  enum Level {
    OK,
    WARNING,
    ERROR
  }
}
