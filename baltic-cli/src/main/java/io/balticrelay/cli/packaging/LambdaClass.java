package io.balticrelay.cli.packaging;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SUPER;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.H_INVOKESTATIC;
import static org.objectweb.asm.Opcodes.H_NEWINVOKESPECIAL;
import static org.objectweb.asm.Opcodes.ILOAD;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.V11;

import java.util.Arrays;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** The class for one lambda or method reference. It holds the captured values. */
final class LambdaClass {
  private static final Type OBJECT = Type.getType(Object.class);
  private static final String INSTANCE_FIELD = "INSTANCE";

  private final Type type;
  private final Type interfaceType;
  private final Method interfaceMethod;
  private final Type[] capturedTypes;
  private final Method constructor;
  private final Handle target;

  /** The captured values' types, and then the interface method's parameter types before erasure. */
  private final Type[] instantiatedTypes;

  /** The target's parameter types, after its receiver if it has one. */
  private final Type[] targetTypes;

  private final Type resultType;

  LambdaClass(ClassNode host, InvokeDynamicInsnNode callSite, int index) {
    type = Type.getObjectType(host.name + "$$Desugared" + index);
    interfaceType = Type.getReturnType(callSite.desc);
    interfaceMethod = new Method(callSite.name, ((Type) callSite.bsmArgs[0]).getDescriptor());
    capturedTypes = Type.getArgumentTypes(callSite.desc);
    constructor = new Method("<init>", Type.VOID_TYPE, capturedTypes);
    instantiatedTypes = concatTypes(capturedTypes, ((Type) callSite.bsmArgs[2]).getArgumentTypes());
    target = (Handle) callSite.bsmArgs[1];
    Type owner = Type.getObjectType(target.getOwner());
    boolean isConstructor = target.getTag() == H_NEWINVOKESPECIAL;
    boolean hasReceiver = !isConstructor && target.getTag() != H_INVOKESTATIC;
    targetTypes =
        concatTypes(
            hasReceiver ? new Type[] {owner} : new Type[0],
            Type.getArgumentTypes(target.getDesc()));
    resultType = isConstructor ? owner : Type.getReturnType(target.getDesc());
  }

  /**
   * Returns the instructions that replace the call site, with the same effect on the stack.
   *
   * @param firstFreeLocal the index from which the instructions may use local variables
   */
  InsnList createInstantiation(int firstFreeLocal) {
    MethodNode code = new MethodNode();
    String name = type.getInternalName();
    if (capturedTypes.length == 0) {
      code.visitFieldInsn(GETSTATIC, name, INSTANCE_FIELD, interfaceType.getDescriptor());
      return code.instructions;
    }
    InsnList loads = new InsnList();
    int local = firstFreeLocal;
    for (Type capturedType : capturedTypes) {
      code.instructions.insert(new VarInsnNode(capturedType.getOpcode(ISTORE), local));
      loads.add(new VarInsnNode(capturedType.getOpcode(ILOAD), local));
      local += capturedType.getSize();
    }
    code.visitTypeInsn(NEW, name);
    code.visitInsn(DUP);
    code.instructions.add(loads);
    code.visitMethodInsn(
        INVOKESPECIAL, name, constructor.getName(), constructor.getDescriptor(), false);
    return code.instructions;
  }

  /** Returns the class, which must join its host's nest, because the target may be private. */
  ClassNode createClass() {
    ClassNode result = new ClassNode();
    result.visit(
        V11,
        ACC_FINAL | ACC_SUPER | ACC_SYNTHETIC,
        type.getInternalName(),
        null,
        OBJECT.getInternalName(),
        new String[] {interfaceType.getInternalName()});
    addConstructor(result);
    if (capturedTypes.length == 0) {
      addInstance(result);
    }
    addInterfaceMethod(result);
    return result;
  }

  private void addConstructor(ClassNode result) {
    GeneratorAdapter code = new GeneratorAdapter(0, constructor, null, null, result);
    code.loadThis();
    code.invokeConstructor(OBJECT, Method.getMethod("void <init>()"));
    for (int index = 0; index < capturedTypes.length; index++) {
      String descriptor = capturedTypes[index].getDescriptor();
      result.visitField(ACC_PRIVATE | ACC_FINAL, getFieldName(index), descriptor, null, null);
      code.loadThis();
      code.loadArg(index);
      code.putField(type, getFieldName(index), capturedTypes[index]);
    }
    code.returnValue();
  }

  /** As in the JVM, a lambda that captures nothing has one instance. */
  private void addInstance(ClassNode result) {
    String descriptor = interfaceType.getDescriptor();
    result.visitField(ACC_STATIC | ACC_FINAL, INSTANCE_FIELD, descriptor, null, null);
    GeneratorAdapter code =
        new GeneratorAdapter(ACC_STATIC, Method.getMethod("void <clinit>()"), null, null, result);
    code.newInstance(type);
    code.dup();
    code.invokeConstructor(type, constructor);
    code.putStatic(type, INSTANCE_FIELD, interfaceType);
    code.returnValue();
  }

  private void addInterfaceMethod(ClassNode result) {
    GeneratorAdapter code = new GeneratorAdapter(ACC_PUBLIC, interfaceMethod, null, null, result);
    if (target.getTag() == H_NEWINVOKESPECIAL) {
      code.newInstance(resultType);
      code.dup();
    }
    Type[] erasedTypes = concatTypes(capturedTypes, interfaceMethod.getArgumentTypes());
    for (int index = 0; index < erasedTypes.length; index++) {
      if (index < capturedTypes.length) {
        code.loadThis();
        code.getField(type, getFieldName(index), capturedTypes[index]);
      } else {
        code.loadArg(index - capturedTypes.length);
      }
      convertValue(code, erasedTypes[index], instantiatedTypes[index]);
      if (isPrimitive(instantiatedTypes[index]) || isPrimitive(targetTypes[index])) {
        convertValue(code, instantiatedTypes[index], targetTypes[index]);
      }
    }
    // javac wraps a call of a superclass's method in a private method, which a nestmate calls
    // like a virtual one.
    int opcode =
        switch (target.getTag()) {
          case H_INVOKESTATIC -> INVOKESTATIC;
          case H_NEWINVOKESPECIAL -> INVOKESPECIAL;
          default -> target.isInterface() ? INVOKEINTERFACE : INVOKEVIRTUAL;
        };
    code.visitMethodInsn(
        opcode, target.getOwner(), target.getName(), target.getDesc(), target.isInterface());
    if (!interfaceMethod.getReturnType().equals(Type.VOID_TYPE)) {
      convertValue(code, resultType, interfaceMethod.getReturnType());
    }
    code.returnValue();
  }

  private static String getFieldName(int index) {
    return "captured" + index;
  }

  private static void convertValue(GeneratorAdapter code, Type from, Type to) {
    if (from.equals(to)) {
      return;
    }
    if (isPrimitive(from) && isPrimitive(to)) {
      code.cast(from, to);
    } else if (isPrimitive(from)) {
      code.valueOf(from);
    } else if (!isPrimitive(to)) {
      code.checkCast(to);
    } else if (from.equals(Type.getType(Character.class))) {
      code.unbox(Type.CHAR_TYPE);
      code.cast(Type.CHAR_TYPE, to);
    } else {
      code.unbox(to);
    }
  }

  private static boolean isPrimitive(Type type) {
    return type.getSort() < Type.ARRAY;
  }

  private static Type[] concatTypes(Type[] first, Type[] second) {
    return Stream.concat(Arrays.stream(first), Arrays.stream(second)).toArray(Type[]::new);
  }
}
