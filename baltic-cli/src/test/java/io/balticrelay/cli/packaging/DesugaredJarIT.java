package io.balticrelay.cli.packaging;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.junit.jupiter.api.Test;

class DesugaredJarIT {
  private static final Path JAR =
      Path.of(System.getProperty("baltic.launcher")).getParent().resolveSibling("lib/baltic.jar");

  @Test
  void everyRewrittenClassPassesVerification() throws Exception {
    try (JarFile jar = new JarFile(JAR.toFile());
        URLClassLoader loader =
            new URLClassLoader(
                new URL[] {JAR.toUri().toURL()}, ClassLoader.getPlatformClassLoader())) {
      List<String> names =
          jar.stream()
              .map(JarEntry::getName)
              .filter(name -> name.matches("(io|org/conscrypt|com/google|picocli)/.*\\.class"))
              .map(name -> name.replace(".class", "").replace('/', '.'))
              .toList();

      assertThat(names).filteredOn(name -> name.contains("$$Desugared")).hasSizeGreaterThan(500);
      for (String name : names) {
        verifyClass(name, loader);
      }
    }
  }

  private static void verifyClass(String name, ClassLoader loader) throws ClassNotFoundException {
    try {
      // Reflection links the class, which throws VerifyError for invalid code.
      assertThat(Class.forName(name, false, loader).getDeclaredMethods()).isNotNull();
    } catch (NoClassDefFoundError e) {
      assertThat(name).as("a class without its optional dependency").doesNotContain("balticrelay");
    }
  }
}
