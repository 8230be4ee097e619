package io.balticrelay.cli.packaging;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_INTERFACE;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SUPER;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.H_INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.H_INVOKESTATIC;
import static org.objectweb.asm.Opcodes.H_INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.H_NEWINVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * The class for one lambda or method reference. It holds the captured values, and reaches the
 * target, which may be private, through a static bridge method in the call site's class, the host.
 */
final class LambdaClass {
  private static final Type OBJECT = Type.getType(Object.class);
  private static final String INSTANCE_FIELD = "INSTANCE";

  private final ClassNode host;
  private final boolean isHostInterface;
  private final Type type;
  private final Type interfaceType;
  private final Method interfaceMethod;
  private final Type[] capturedTypes;
  private final Method factory;
  private final Method bridge;
  private final Handle target;

  /** The bridge's parameter types before erasure. */
  private final Type[] instantiatedTypes;

  /** The target's parameter types, after its receiver if it has one. */
  private final Type[] targetTypes;

  private final Type resultType;

  LambdaClass(ClassNode host, InvokeDynamicInsnNode callSite, int index) {
    this.host = host;
    isHostInterface = (host.access & ACC_INTERFACE) != 0;
    type = Type.getObjectType(host.name + "$$Desugared" + index);
    interfaceType = Type.getReturnType(callSite.desc);
    interfaceMethod = new Method(callSite.name, ((Type) callSite.bsmArgs[0]).getDescriptor());
    capturedTypes = Type.getArgumentTypes(callSite.desc);
    factory = new Method("lambda$create", callSite.desc);
    bridge =
        new Method(
            "lambda$bridge$" + index,
            interfaceMethod.getReturnType(),
            concatTypes(capturedTypes, interfaceMethod.getArgumentTypes()));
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

  /** Returns false if a value must be unboxed or widened. The JVM links such a call site itself. */
  boolean isSupported() {
    return IntStream.range(0, targetTypes.length)
            .allMatch(index -> isConvertible(instantiatedTypes[index], targetTypes[index]))
        && (isResultDiscarded() || isConvertible(resultType, bridge.getReturnType()));
  }

  /** Returns the instruction that replaces the call site, with the same effect on the stack. */
  AbstractInsnNode createInstantiation() {
    return capturedTypes.length == 0
        ? new FieldInsnNode(
            GETSTATIC, type.getInternalName(), INSTANCE_FIELD, interfaceType.getDescriptor())
        : new MethodInsnNode(
            INVOKESTATIC, type.getInternalName(), factory.getName(), factory.getDescriptor());
  }

  void addBridgeToHost() {
    int access = ACC_STATIC | ACC_SYNTHETIC | (isHostInterface ? ACC_PUBLIC : 0);
    GeneratorAdapter code = new GeneratorAdapter(access, bridge, null, null, host);
    if (target.getTag() == H_NEWINVOKESPECIAL) {
      code.newInstance(resultType);
      code.dup();
    }
    Type[] erasedTypes = bridge.getArgumentTypes();
    for (int index = 0; index < erasedTypes.length; index++) {
      code.loadArg(index);
      convertValue(code, erasedTypes[index], instantiatedTypes[index]);
      if (isPrimitive(instantiatedTypes[index])) {
        convertValue(code, instantiatedTypes[index], targetTypes[index]);
      }
    }
    int opcode =
        switch (target.getTag()) {
          case H_INVOKESTATIC -> INVOKESTATIC;
          case H_INVOKEVIRTUAL -> INVOKEVIRTUAL;
          case H_INVOKEINTERFACE -> INVOKEINTERFACE;
          default -> INVOKESPECIAL;
        };
    code.visitMethodInsn(
        opcode, target.getOwner(), target.getName(), target.getDesc(), target.isInterface());
    if (!isResultDiscarded()) {
      convertValue(code, resultType, bridge.getReturnType());
    }
    code.returnValue();
  }

  ClassNode createClass() {
    ClassNode result = new ClassNode();
    result.visit(
        host.version,
        ACC_FINAL | ACC_SUPER | ACC_SYNTHETIC,
        type.getInternalName(),
        null,
        OBJECT.getInternalName(),
        new String[] {interfaceType.getInternalName()});
    addFactory(result, addConstructor(result));
    GeneratorAdapter code = new GeneratorAdapter(ACC_PUBLIC, interfaceMethod, null, null, result);
    for (int index = 0; index < capturedTypes.length; index++) {
      code.loadThis();
      code.getField(type, getFieldName(index), capturedTypes[index]);
    }
    code.loadArgs();
    code.visitMethodInsn(
        INVOKESTATIC, host.name, bridge.getName(), bridge.getDescriptor(), isHostInterface);
    code.returnValue();
    return result;
  }

  private Method addConstructor(ClassNode result) {
    Method constructor = new Method("<init>", Type.VOID_TYPE, capturedTypes);
    GeneratorAdapter code = new GeneratorAdapter(ACC_PRIVATE, constructor, null, null, result);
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
    return constructor;
  }

  /** As in the JVM, a lambda that captures nothing has one instance. */
  private void addFactory(ClassNode result, Method constructor) {
    boolean isSingleton = capturedTypes.length == 0;
    Method method = isSingleton ? Method.getMethod("void <clinit>()") : factory;
    GeneratorAdapter code = new GeneratorAdapter(ACC_STATIC, method, null, null, result);
    code.newInstance(type);
    code.dup();
    code.loadArgs();
    code.invokeConstructor(type, constructor);
    if (isSingleton) {
      String descriptor = interfaceType.getDescriptor();
      result.visitField(ACC_STATIC | ACC_FINAL, INSTANCE_FIELD, descriptor, null, null);
      code.putStatic(type, INSTANCE_FIELD, interfaceType);
    }
    code.returnValue();
  }

  private boolean isResultDiscarded() {
    return bridge.getReturnType().equals(Type.VOID_TYPE);
  }

  private static String getFieldName(int index) {
    return "captured" + index;
  }

  private static boolean isConvertible(Type from, Type to) {
    return !isPrimitive(to) || from.equals(to);
  }

  private static void convertValue(GeneratorAdapter code, Type from, Type to) {
    if (from.equals(to)) {
      return;
    }
    if (isPrimitive(from)) {
      code.valueOf(from);
    } else {
      code.checkCast(to);
    }
  }

  private static boolean isPrimitive(Type type) {
    return type.getSort() < Type.ARRAY;
  }

  private static Type[] concatTypes(Type[] first, Type[] second) {
    return Stream.concat(Arrays.stream(first), Arrays.stream(second)).toArray(Type[]::new);
  }
}
