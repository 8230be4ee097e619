package io.balticrelay.cli.packaging;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * A build step that replaces the lambdas in a jar with ordinary classes, as Android's compiler
 * does. A node would otherwise link about 400 call sites through method handles at each start, even
 * with a class archive. See journal/decisions/process-start.md. It also applies {@link
 * RecordDesugarer}.
 */
public final class LambdaDesugarer {
  private LambdaDesugarer() {}

  /** Takes the jar, which is changed in place, and the package directories to process. */
  public static void main(String[] arguments) throws IOException {
    try (FileSystem jar = FileSystems.newFileSystem(Path.of(arguments[0]))) {
      for (String directory : List.of(arguments).subList(1, arguments.length)) {
        desugarDirectory(jar.getPath(directory));
      }
    }
  }

  static void desugarDirectory(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".class")).toList()) {
        desugarClass(file);
      }
    }
  }

  private static void desugarClass(Path file) throws IOException {
    ClassNode host = new ClassNode();
    new ClassReader(Files.readAllBytes(file)).accept(host, 0);
    int lambdaCount = 0;
    for (MethodNode method : List.copyOf(host.methods)) {
      for (AbstractInsnNode instruction : method.instructions.toArray()) {
        if (instruction instanceof InvokeDynamicInsnNode callSite
            && callSite.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory")
            && callSite.bsm.getName().equals("metafactory")) {
          LambdaClass lambda = new LambdaClass(host, callSite, lambdaCount);
          if (lambda.isSupported()) {
            lambdaCount++;
            lambda.addBridgeToHost();
            writeClass(lambda.createClass(), file);
            method.instructions.set(callSite, lambda.createInstantiation());
          }
        }
      }
    }
    if (RecordDesugarer.desugarMethods(host) || lambdaCount > 0) {
      writeClass(host, file);
    }
  }

  private static void writeClass(ClassNode type, Path siblingFile) throws IOException {
    ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
    type.accept(writer);
    String simpleName = type.name.substring(type.name.lastIndexOf('/') + 1);
    Files.write(siblingFile.resolveSibling(simpleName + ".class"), writer.toByteArray());
  }
}
