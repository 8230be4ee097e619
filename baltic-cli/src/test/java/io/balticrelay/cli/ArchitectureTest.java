package io.balticrelay.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TimerTask;
import java.util.UUID;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchitectureTest {
  private static final JavaClasses PRODUCT_CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.balticrelay");

  private static final Set<String> NONDETERMINISTIC_MEMBERS =
      Set.of(
          "java.lang.System.currentTimeMillis",
          "java.lang.System.nanoTime",
          "java.lang.System.identityHashCode",
          "java.lang.System.getenv",
          "java.lang.System.out",
          "java.lang.System.err",
          "java.lang.Math.random",
          "java.net.InetAddress.getByName",
          "java.net.InetAddress.getAllByName",
          "java.net.InetAddress.getLocalHost",
          "java.net.InetAddress.getHostName",
          "java.net.InetSocketAddress.getHostName");

  private static final Set<String> NONDETERMINISTIC_SIGNATURES =
      Set.of(
          "java.util.Random.<init>()",
          "java.util.SplittableRandom.<init>()",
          "java.util.Collections.shuffle(java.util.List)",
          "java.net.InetSocketAddress.<init>(java.lang.String, int)");

  @Test
  void modulesDependInOneDirection() {
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .layer("protocol")
        .definedBy("io.balticrelay.protocol..")
        .layer("store")
        .definedBy("io.balticrelay.store..")
        .layer("transport")
        .definedBy("io.balticrelay.transport..")
        .layer("node")
        .definedBy("io.balticrelay.node..")
        .layer("testbed")
        .definedBy("io.balticrelay.testbed..")
        .layer("cli")
        .definedBy("io.balticrelay.cli..")
        .whereLayer("protocol")
        .mayNotAccessAnyLayer()
        .whereLayer("store")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("transport")
        .mayOnlyAccessLayers("protocol")
        .whereLayer("node")
        .mayOnlyAccessLayers("protocol", "store", "transport")
        .whereLayer("cli")
        .mayNotBeAccessedByAnyLayer()
        .check(PRODUCT_CLASSES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"protocol", "store", "transport", "node", "cli"})
  void packagesHaveNoCycle(String module) {
    JavaClasses classes =
        PRODUCT_CLASSES.that(resideInAnyPackage("io.balticrelay." + module + ".."));

    slices().matching("io.balticrelay.(**)").should().beFreeOfCycles().check(classes);
  }

  @Test
  void protocolAndStoreUseNoNativeLibrary() {
    noClasses()
        .that()
        .resideInAnyPackage("io.balticrelay.protocol..", "io.balticrelay.store..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.netty..", "org.conscrypt..", "sun..", "jdk..")
        .check(PRODUCT_CLASSES);
  }

  @Test
  void protocolUsesNoThreadSocketFileWallClockOrUnseededRandomness() {
    createPurityRule("io.balticrelay.protocol..").check(PRODUCT_CLASSES);
  }

  @ParameterizedTest
  @ValueSource(
      classes = {UsesThreads.class, UsesFiles.class, UsesClock.class, UsesUnseededRandom.class})
  void purityRuleRejectsAnImpureClass(Class<?> impureClass) {
    JavaClasses classes = new ClassFileImporter().importClasses(impureClass);

    assertThat(createPurityRule("io.balticrelay..").evaluate(classes).hasViolation()).isTrue();
  }

  private static ArchRule createPurityRule(String packagePattern) {
    return noClasses()
        .that()
        .resideInAPackage(packagePattern)
        .and()
        // Generated messages declare stream parsers, which the protocol cannot call without
        // java.io.
        .resideOutsideOfPackage("..wire.schema")
        // The default clock of a class that only applications instantiate.
        .and()
        .doNotHaveFullyQualifiedName("io.balticrelay.protocol.sync.LastWriterWinsMap$SystemClock")
        .should()
        .dependOnClassesThat(
            describe("perform I/O or use threads", ArchitectureTest::isImpureClass))
        .orShould()
        .accessTargetWhere(describe("is nondeterministic", ArchitectureTest::isNondeterministic));
  }

  private static boolean isImpureClass(JavaClass type) {
    boolean isAllowed =
        belongToAnyOf(
                InetSocketAddress.class,
                InetAddress.class,
                UnknownHostException.class,
                Duration.class,
                java.net.Inet4Address.class,
                java.net.Inet6Address.class)
            .test(type);
    boolean isInImpurePackage =
        resideInAnyPackage(
                "java.io..",
                "java.net..",
                "java.nio.channels..",
                "java.nio.file..",
                "java.time..",
                "java.util.concurrent..",
                "javax..")
            .test(type);
    return (isInImpurePackage && !isAllowed)
        || belongToAnyOf(
                Thread.class, Runtime.class, TimerTask.class, SecureRandom.class, UUID.class)
            .test(type);
  }

  private static boolean isNondeterministic(JavaAccess<?> access) {
    return NONDETERMINISTIC_MEMBERS.contains(
            access.getTargetOwner().getName() + "." + access.getName())
        || NONDETERMINISTIC_SIGNATURES.contains(access.getTarget().getFullName());
  }

  static final class UsesThreads {
    final Object executor = Executors.newCachedThreadPool();
  }

  static final class UsesFiles {
    final boolean exists = Files.exists(Path.of("file"));
  }

  static final class UsesClock {
    final long timeMillis = System.currentTimeMillis();
  }

  static final class UsesUnseededRandom {
    final Object random = new SplittableRandom();
  }
}
