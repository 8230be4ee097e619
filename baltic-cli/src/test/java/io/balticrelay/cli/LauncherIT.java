package io.balticrelay.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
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

  @Test
  void ignoresTheLockOfAnEarlierBootAndRebuildsATruncatedArchive(@TempDir Path directory)
      throws Exception {
    Path javaHome = Path.of(System.getProperty("java.home"));
    Path home = Path.of(System.getProperty("baltic.launcher")).getParent().getParent();
    for (String name : List.of("bin", "lib")) {
      ProcessBuilder copy =
          new ProcessBuilder("cp", "-Rp", home.resolve(name).toString(), directory.toString());
      assertThat(copy.start().waitFor()).isZero();
    }
    String launcher = directory.resolve("bin/baltic").toString();
    Path cache = Files.createDirectory(directory.resolve("cache"));
    // The id of the lock's dead owner now belongs to a running process.
    Files.createSymbolicLink(cache.resolve("lock"), Path.of(ProcessHandle.current().pid() + ""));
    assertThat(printVersion(launcher, javaHome)).contains("preparing");

    Path archive = cache.resolve("client.jsa");
    byte[] bytes = Files.readAllBytes(archive);
    Files.delete(archive);
    Files.write(archive, Arrays.copyOf(bytes, bytes.length / 2));

    assertThat(printVersion(launcher, javaHome)).contains("preparing");
  }

  private static String printVersion(Path javaHome) throws Exception {
    return printVersion(System.getProperty("baltic.launcher"), javaHome);
  }

  /** Returns the standard output and error. */
  private static String printVersion(String launcher, Path javaHome) throws Exception {
    ProcessBuilder builder = new ProcessBuilder(launcher, "--version").redirectErrorStream(true);
    builder.environment().put("JAVA_HOME", javaHome.toString());
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).isZero();
    return output;
  }
}
