package io.balticrelay.cli.http;

import java.util.Objects;

/** The version of this build. */
public final class Version {
  private Version() {}

  /** Returns the version in the jar's manifest, or "unknown" if the classes are not in the jar. */
  public static String getVersion() {
    return Objects.requireNonNullElse(
        Version.class.getPackage().getImplementationVersion(), "unknown");
  }
}
