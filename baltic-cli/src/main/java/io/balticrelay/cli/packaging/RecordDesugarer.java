package io.balticrelay.cli.packaging;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Replaces a record's implicit {@code equals} and {@code hashCode} with ordinary bytecode that has
 * the same results. The JVM would otherwise generate method handle classes at their first call, on
 * the protocol thread. See journal/decisions/real-catch-up.md.
 */
final class RecordDesugarer {
  private static final Type OBJECTS = Type.getType(Objects.class);
  private static final int HASH_MULTIPLIER = 31;

  private final Type recordType;
  private final List<Handle> fields;
  private final GeneratorAdapter code;

  private RecordDesugarer(MethodNode method, InvokeDynamicInsnNode callSite) {
    // The bootstrap arguments are the record's type, its components' names and their getters.
    recordType = (Type) callSite.bsmArgs[0];
    fields = Arrays.stream(callSite.bsmArgs).skip(2).map(Handle.class::cast).toList();
    code = new GeneratorAdapter(method, method.access, method.name, method.desc);
  }

  static void desugarMethods(ClassNode type) {
    for (MethodNode method : type.methods) {
      for (AbstractInsnNode instruction : method.instructions.toArray()) {
        if (instruction instanceof InvokeDynamicInsnNode callSite
            && callSite.bsm.getOwner().equals("java/lang/runtime/ObjectMethods")
            && (callSite.name.equals("equals") || callSite.name.equals("hashCode"))) {
          method.instructions.clear();
          RecordDesugarer desugarer = new RecordDesugarer(method, callSite);
          if (callSite.name.equals("equals")) {
            desugarer.generateEquals();
          } else {
            desugarer.generateHashCode();
          }
        }
      }
    }
  }

  private void generateHashCode() {
    code.push(0);
    for (Handle field : fields) {
      Type fieldType = Type.getType(field.getDesc());
      code.push(HASH_MULTIPLIER);
      code.math(GeneratorAdapter.MUL, Type.INT_TYPE);
      code.loadThis();
      code.getField(recordType, field.getName(), fieldType);
      if (isPrimitive(fieldType)) {
        invokeWrapperMethod("hashCode", fieldType);
      } else {
        code.invokeStatic(OBJECTS, Method.getMethod("int hashCode(Object)"));
      }
      code.math(GeneratorAdapter.ADD, Type.INT_TYPE);
    }
    code.returnValue();
  }

  private void generateEquals() {
    Label unequal = code.newLabel();
    code.loadArg(0);
    code.instanceOf(recordType);
    code.ifZCmp(GeneratorAdapter.EQ, unequal);
    for (Handle field : fields) {
      Type fieldType = Type.getType(field.getDesc());
      code.loadThis();
      code.getField(recordType, field.getName(), fieldType);
      code.loadArg(0);
      code.checkCast(recordType);
      code.getField(recordType, field.getName(), fieldType);
      if (isPrimitive(fieldType)) {
        invokeWrapperMethod("compare", fieldType, fieldType);
        code.ifZCmp(GeneratorAdapter.NE, unequal);
      } else {
        code.invokeStatic(OBJECTS, Method.getMethod("boolean equals(Object, Object)"));
        code.ifZCmp(GeneratorAdapter.EQ, unequal);
      }
    }
    code.push(true);
    code.returnValue();
    code.mark(unequal);
    // The adapter itself accepts only expanded frames.
    code.getDelegate().visitFrame(Opcodes.F_SAME, 0, null, 0, null);
    code.push(false);
    code.returnValue();
  }

  private static boolean isPrimitive(Type type) {
    return type.getSort() != Type.OBJECT && type.getSort() != Type.ARRAY;
  }

  /** Calls a static method that returns an int, of the first argument's wrapper class. */
  private void invokeWrapperMethod(String name, Type... argumentTypes) {
    Class<?> wrapper =
        switch (argumentTypes[0].getSort()) {
          case Type.BOOLEAN -> Boolean.class;
          case Type.BYTE -> Byte.class;
          case Type.CHAR -> Character.class;
          case Type.SHORT -> Short.class;
          case Type.LONG -> Long.class;
          case Type.FLOAT -> Float.class;
          case Type.DOUBLE -> Double.class;
          default -> Integer.class;
        };
    code.invokeStatic(Type.getType(wrapper), new Method(name, Type.INT_TYPE, argumentTypes));
  }
}
