package io.balticrelay.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LauncherIT {
  @Test
  void keepsItsArchivesWhenALinkNamesTheSameJvm(@TempDir Path directory) throws Exception {
    Path javaHome = Path.of(System.getProperty("java.home"));
    printVersion(javaHome);

    assertThat(printVersion(Files.createSymbolicLink(directory.resolve("jdk"), javaHome)))
        .startsWith("baltic ")
        .doesNotContain("preparing");
  }

  /** Returns the standard output and error. */
  private static String printVersion(Path javaHome) throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(System.getProperty("baltic.launcher"), "--version")
            .redirectErrorStream(true);
    builder.environment().put("JAVA_HOME", javaHome.toString());
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).isZero();
    return output;
  }
}
