package io.balticrelay.cli.packaging;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LambdaDesugarerTest {
  @Test
  void desugaredLambdasReturnTheSameResults(@TempDir Path directory) throws Exception {
    for (Class<?> type : List.of(LambdaDesugarerTest.class, Samples.class, Named.class)) {
      String name = type.getName().replace('.', '/') + ".class";
      Files.createDirectories(directory.resolve(name).getParent());
      try (InputStream input = type.getResourceAsStream("/" + name)) {
        Files.copy(input, directory.resolve(name));
      }
    }

    JarOptimizer.optimizeClasses(directory, List.of("io"));

    try (URLClassLoader loader = new URLClassLoader(new URL[] {directory.toUri().toURL()}, null);
        Stream<Path> files = Files.walk(directory)) {
      Object samples = loader.loadClass(Samples.class.getName()).getConstructor().newInstance();
      assertThat(((Supplier<?>) samples).get()).isEqualTo(new Samples().get());
      assertThat(files.filter(file -> file.toString().contains("Samples$$Desugared"))).hasSize(15);
    }
  }

  public interface Named {
    default Supplier<String> createNameSupplier() {
      return () -> getClass().getName();
    }
  }

  @SuppressWarnings("UnnecessaryLambda")
  public static final class Samples implements Supplier<List<Object>>, Named {
    @Override
    public List<Object> get() {
      List<Object> results = new ArrayList<>();
      long wideValue = results.size() + 7L;
      double otherWideValue = wideValue / 2.0;
      Function<Integer, String> capturing = value -> format(wideValue + otherWideValue + value);
      Function<Double, String> privateReference = this::formatObject;
      Function<String, StringBuilder> constructor = StringBuilder::new;
      IntFunction<int[]> arrayConstructor = int[]::new;
      BiFunction<List<String>, Object, Boolean> boxedResult = List::contains;
      IntFunction<String> boxedArgument = this::formatObject;
      Consumer<String> discardedResult = results::add;
      Consumer<String> discardedWideResult = Long::parseLong;
      Function<String[], List<String>> arrayArgument = List::of;
      ToIntFunction<Character> unboxedArgument = Integer::signum;
      LongSupplier widenedResult = results::size;
      ToLongFunction<Integer> widenedUnboxedArgument = Long::reverse;
      ToLongFunction<List<Integer>> unboxedResult = Samples::getFirst;
      Supplier<String> superReference = super::toString;

      discardedResult.accept("first");
      discardedWideResult.accept("1");
      results.add(capturing.apply(1));
      results.add(privateReference.apply(2.0));
      results.add(constructor.apply("text").toString());
      results.add(arrayConstructor.apply(3).length);
      results.add(boxedResult.apply(List.of("a"), "a"));
      results.add(boxedArgument.apply(4));
      results.add(arrayArgument.apply(new String[] {"a", "b"}));
      results.add(unboxedArgument.applyAsInt('a'));
      results.add(widenedResult.getAsLong());
      results.add(widenedUnboxedArgument.applyAsLong(-2));
      results.add(unboxedResult.applyAsLong(List.of(-5)));
      results.add(superReference.get().contains("@"));
      results.add(createNameSupplier().get());
      results.add(getStatelessLambda().equals(getStatelessLambda()));
      return results;
    }

    @Override
    public String toString() {
      return "overridden";
    }

    private static <T> T getFirst(List<T> values) {
      return values.get(0);
    }

    private String format(double value) {
      return formatObject(value);
    }

    private String formatObject(Object value) {
      return getClass().getName() + value;
    }

    private static Runnable getStatelessLambda() {
      return () -> {};
    }
  }
}
