package io.balticrelay.cli.packaging;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;

/**
 * A build step that rewrites a jar's bytecode, so that a new process links, interprets and compiles
 * less of it. See journal/decisions/process-start.md and fixed-cpu-time.md.
 */
public final class JarOptimizer {
  private JarOptimizer() {}

  /** Takes the jar, which is changed in place, and the package directories to process. */
  public static void main(String[] arguments) throws IOException {
    try (FileSystem jar = FileSystems.newFileSystem(Path.of(arguments[0]))) {
      optimizeClasses(jar.getPath(""), List.of(arguments).subList(1, arguments.length));
    }
  }

  static void optimizeClasses(Path root, List<String> packageDirectories) throws IOException {
    Map<String, ClassNode> classes = new TreeMap<>();
    for (String directory : packageDirectories) {
      readClasses(root.resolve(directory), classes);
    }
    classes.values().forEach(RecordDesugarer::desugarMethods);
    LambdaDesugarer.desugarClasses(classes);
    GetterInliner.inlineGetters(classes);
    for (ClassNode type : classes.values()) {
      Files.write(root.resolve(type.name + ".class"), encodeClass(type));
    }
  }

  /** Raises a version without stack map frames, whose classes the JVM verifies at each start. */
  private static byte[] encodeClass(ClassNode type) {
    boolean hasFrames = type.version > Opcodes.V1_5;
    type.version = hasFrames ? type.version : Opcodes.V1_7;
    ClassWriter writer =
        new ClassWriter(hasFrames ? ClassWriter.COMPUTE_MAXS : ClassWriter.COMPUTE_FRAMES);
    type.accept(writer);
    return writer.toByteArray();
  }

  private static void readClasses(Path directory, Map<String, ClassNode> classes)
      throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".class")).toList()) {
        ClassNode type = new ClassNode();
        new ClassReader(Files.readAllBytes(file)).accept(type, 0);
        // Only a debugger reads these tables, and a class archive keeps them in memory.
        type.methods.forEach(method -> method.localVariables = null);
        classes.put(type.name, type);
      }
    }
  }
}
