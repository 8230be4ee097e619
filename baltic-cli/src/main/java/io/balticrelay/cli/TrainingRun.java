package io.balticrelay.cli;

import io.balticrelay.cli.console.ExitCodes;
import io.balticrelay.cli.device.TrainingNodes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.regex.Pattern;

/**
 * Loads the classes that node processes and clients use. The launcher runs it once, records the
 * classes and makes its class-data sharing archive from them. See
 * journal/decisions/process-start.md.
 */
public final class TrainingRun {
  private static final int TIMEOUT_SECONDS = 60;

  /** Only node processes and clients map the archive, and all its pages become resident. */
  private static final Pattern ARCHIVED_CLASS =
      Pattern.compile(
          "io/balticrelay/(?!cli/testbed/|testbed/(?!firewall/|nat/|fleet/child/)).*\\.class");

  private TrainingRun() {}

  /** Takes an empty directory for the devices, which the caller deletes. */
  public static void main(String[] arguments) throws Exception {
    CompletableFuture.delayedExecutor(TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .execute(() -> System.exit(ExitCodes.FAILURE));
    BalticCommand.createCommandLine().parseArgs("node", "run", "--data", ".", "--firewall", "cone");
    TrainingNodes.runNodes(Path.of(arguments[0]));
    Path jar = Path.of(System.getProperty("java.class.path"));
    loadProjectClasses(jar);
    loadProjectClasses(jar.resolveSibling("baltic-testbed.jar"));
  }

  /** Covers the paths that a short run does not take, and the testbed's node processes. */
  private static void loadProjectClasses(Path path) throws IOException, ClassNotFoundException {
    try (JarFile jar = new JarFile(path.toFile())) {
      for (JarEntry entry : Collections.list(jar.entries())) {
        String name = entry.getName();
        if (ARCHIVED_CLASS.matcher(name).matches()) {
          String className = name.substring(0, name.lastIndexOf('.')).replace('/', '.');
          Class.forName(className, false, TrainingRun.class.getClassLoader());
        }
      }
    }
  }
}
