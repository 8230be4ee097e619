import static java.nio.charset.StandardCharsets.UTF_8;

import io.balticrelay.node.BalticNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Runs an offline node. Its commands are "post TEXT", "backup DIRECTORY" and "close". */
public final class InProcessBackup {
  public static void main(String[] arguments) throws Exception {
    try (BalticNode node = ClientSupport.createBuilder(arguments).setOffline(true).start()) {
      for (String command; !"close".equals(command = ClientSupport.readCommand()); ) {
        String argument = command.substring(command.indexOf(' ') + 1);
        if (command.startsWith("post ")) {
          node.postMessage(ClientSupport.CHANNEL, argument.getBytes(UTF_8)).stored().join();
        } else {
          copyDirectory(Path.of(arguments[0]), Path.of(argument));
        }
        ClientSupport.printValue("result", 0);
      }
    }
    ClientSupport.printValue("result", 0);
  }

  /** Copies the segments last, as docs/storage.md requires for a running node. */
  private static void copyDirectory(Path source, Path target) throws IOException {
    List<Path> files;
    try (Stream<Path> paths = Files.walk(source)) {
      files =
          paths
              .filter(Files::isRegularFile)
              .sorted(Comparator.comparing(path -> path.toString().contains(".segment")))
              .toList();
    }
    for (Path file : files) {
      Path copy = target.resolve(source.relativize(file));
      Files.createDirectories(copy.getParent());
      try {
        Files.copy(file, copy);
      } catch (NoSuchFileException expected) {
        // The node has renamed a temporary file.
      }
    }
  }
}
