package io.balticrelay.cli.packaging;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;

class GetterInlinerTest {
  record Point(long x, long y) {
    @Override
    public long y() {
      return -y;
    }
  }

  static class Counter {
    private final int count;

    Counter(int count) {
      this.count = count;
    }

    final int getCount() {
      return count;
    }

    int getOverridableCount() {
      return count;
    }

    final synchronized int getLockedCount() {
      return count;
    }

    static int getSecondCount(Counter unused, Counter second) {
      return second.count;
    }
  }

  static final class Caller {
    static long sumValues(Point point, Counter counter) {
      return point.x()
          + point.y()
          + counter.getCount()
          + counter.getOverridableCount()
          + counter.getLockedCount()
          + Counter.getSecondCount(counter, counter);
    }
  }

  @Test
  void replacesOnlyCallsThatAlwaysReadAField() throws IOException {
    Map<String, ClassNode> classes = new HashMap<>();
    for (Class<?> type : List.of(Point.class, Counter.class, Caller.class)) {
      ClassNode node = new ClassNode();
      new ClassReader(type.getName()).accept(node, 0);
      classes.put(node.name, node);
    }

    GetterInliner.inlineGetters(classes);

    assertThat(Objects.requireNonNull(classes.get(Type.getInternalName(Caller.class))).methods)
        .filteredOn(method -> method.name.equals("sumValues"))
        .flatMap(method -> Arrays.asList(method.instructions.toArray()))
        .filteredOn(MethodInsnNode.class::isInstance)
        .map(call -> ((MethodInsnNode) call).name)
        .containsExactly("y", "getOverridableCount", "getLockedCount", "getSecondCount");
  }
}
