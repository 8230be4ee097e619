package io.balticrelay.cli.packaging;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordDesugarerTest {
  public record Sample(
      boolean booleanValue,
      byte byteValue,
      char charValue,
      short shortValue,
      int intValue,
      long longValue,
      float floatValue,
      double doubleValue,
      Object reference) {}

  @Test
  void desugaredMethodsReturnTheSameResults(@TempDir Path directory) throws Exception {
    String name = Sample.class.getName().replace('.', '/') + ".class";
    Path classFile = directory.resolve(name);
    Files.createDirectories(classFile.getParent());
    try (InputStream input = Sample.class.getResourceAsStream("/" + name)) {
      Files.copy(input, classFile);
    }

    JarOptimizer.optimizeClasses(directory, List.of("io"));

    assertThat(Files.readString(classFile, StandardCharsets.ISO_8859_1))
        .contains("java/util/Objects");
    try (URLClassLoader loader = new URLClassLoader(new URL[] {directory.toUri().toURL()}, null)) {
      assertThat(compareInstances(loader.loadClass(Sample.class.getName())))
          .isEqualTo(compareInstances(Sample.class));
    }
  }

  private static List<Object> compareInstances(Class<?> type) throws ReflectiveOperationException {
    List<Object> others = createInstances(type);
    others.add(null);
    others.add("another type");
    List<Object> results = new ArrayList<>();
    for (Object instance : createInstances(type)) {
      results.add(instance.hashCode());
      others.forEach(other -> results.add(instance.equals(other)));
    }
    return results;
  }

  /** Returns a base instance, and for each component an instance that differs only in it. */
  private static List<Object> createInstances(Class<?> type) throws ReflectiveOperationException {
    Object[] base = {true, (byte) -1, 'a', (short) -2, 3, 4L, Float.NaN, 0.0, List.of("text")};
    Object[] changed = {false, (byte) 1, 'b', (short) 2, -3, 4L + (1L << 32), 1f, -0.0, null};
    List<Object> instances = new ArrayList<>();
    instances.add(type.getConstructors()[0].newInstance(base));
    for (int index = 0; index < base.length; index++) {
      Object[] arguments = base.clone();
      arguments[index] = changed[index];
      instances.add(type.getConstructors()[0].newInstance(arguments));
    }
    return instances;
  }
}
