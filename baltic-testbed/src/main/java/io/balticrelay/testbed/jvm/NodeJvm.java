package io.balticrelay.testbed.jvm;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Builds the command line of a JVM that runs nodes, with the options that the launcher uses. */
public final class NodeJvm {
  private NodeJvm() {}

  /**
   * Returns a command that runs {@code mainClassName} with this JVM's class path and native
   * libraries, and with the class-data sharing archive of the launcher that started this JVM.
   *
   * @param extraJvmOptions follow the default options, and so override them
   */
  public static List<String> createCommand(
      String mainClassName, List<String> extraJvmOptions, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(readOptions());
    command.add("-Djava.library.path=" + System.getProperty("java.library.path"));
    command.addAll(getArchiveOptions("node"));
    command.addAll(extraJvmOptions);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClassName));
    command.addAll(arguments);
    return command;
  }

  /** Returns the extra options that select the launcher's archive for client commands. */
  public static List<String> getClientOptions() {
    return getArchiveOptions("client");
  }

  /** The launcher writes each archive together with a file of further options. */
  private static List<String> getArchiveOptions(String archiveName) {
    String classArchive = System.getProperty("baltic.classArchive");
    if (classArchive == null) {
      return List.of();
    }
    Path prefix = Path.of(classArchive).resolveSibling(archiveName);
    return List.of("-XX:SharedArchiveFile=" + prefix + ".jsa", "@" + prefix + ".options");
  }

  private static List<String> readOptions() {
    try (InputStream input =
        Objects.requireNonNull(NodeJvm.class.getResourceAsStream("node-jvm.options"))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
