package io.balticrelay.cli.packaging;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PROTECTED;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNCHRONIZED;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ALOAD;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.IRETURN;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Replaces each call of a getter that cannot be overridden with a read of its field. The JVM would
 * otherwise link, interpret and compile each getter as a method of its own. The getters remain.
 */
final class GetterInliner {
  private GetterInliner() {}

  static void inlineGetters(Map<String, ClassNode> classes) {
    Map<String, FieldNode> fieldsByGetter = new HashMap<>();
    for (ClassNode type : classes.values()) {
      for (MethodNode method : type.methods) {
        findReturnedField(type, method)
            .ifPresent(
                field -> fieldsByGetter.put(getKey(type.name, method.name, method.desc), field));
      }
    }
    for (ClassNode type : classes.values()) {
      for (MethodNode method : type.methods) {
        for (AbstractInsnNode instruction : method.instructions.toArray()) {
          if (instruction instanceof MethodInsnNode call) {
            FieldNode field = fieldsByGetter.get(getKey(call.owner, call.name, call.desc));
            if (field != null) {
              // A synthetic field is hidden from compilers and from Jackson.
              field.access =
                  (field.access & ~(ACC_PRIVATE | ACC_PROTECTED)) | ACC_PUBLIC | ACC_SYNTHETIC;
              method.instructions.set(
                  call, new FieldInsnNode(GETFIELD, call.owner, field.name, field.desc));
            }
          }
        }
      }
    }
  }

  private static Optional<FieldNode> findReturnedField(ClassNode type, MethodNode method) {
    boolean isOverridable =
        (type.access & ACC_FINAL) == 0
            && (method.access & (ACC_FINAL | ACC_PRIVATE | ACC_STATIC)) == 0;
    // A static getter is the accessor that javac generates for a nested class before Java 11.
    String parameters = (method.access & ACC_STATIC) == 0 ? "()" : "(L" + type.name + ";)";
    List<AbstractInsnNode> code =
        Arrays.stream(method.instructions.toArray()).filter(node -> node.getOpcode() >= 0).toList();
    if (!isOverridable
        && (method.access & ACC_SYNCHRONIZED) == 0
        && code.size() == 3
        && code.get(0) instanceof VarInsnNode load
        && load.getOpcode() == ALOAD
        && code.get(1) instanceof FieldInsnNode read
        && read.getOpcode() == GETFIELD
        && read.owner.equals(type.name)
        && method.desc.equals(parameters + read.desc)
        && code.get(2).getOpcode() >= IRETURN
        && code.get(2).getOpcode() <= ARETURN) {
      // Reflection looks for annotated fields, and may skip synthetic ones.
      return type.fields.stream()
          .filter(field -> field.name.equals(read.name) && field.visibleAnnotations == null)
          .findFirst();
    }
    return Optional.empty();
  }

  private static String getKey(String owner, String methodName, String descriptor) {
    return owner + "." + methodName + descriptor;
  }
}
