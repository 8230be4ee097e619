package io.balticrelay.cli.packaging;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Replaces lambdas with ordinary classes, as Android's compiler does. A node would otherwise link
 * over a thousand call sites through method handles at each start, even with a class archive.
 */
final class LambdaDesugarer {
  private LambdaDesugarer() {}

  /** Rewrites the call sites in {@code classes}, which are keyed by name, and adds the new ones. */
  static void desugarClasses(Map<String, ClassNode> classes) {
    for (ClassNode host : List.copyOf(classes.values())) {
      int lambdaCount = 0;
      for (MethodNode method : host.methods) {
        for (AbstractInsnNode instruction : method.instructions.toArray()) {
          if (instruction instanceof InvokeDynamicInsnNode callSite
              && callSite.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory")
              && callSite.bsm.getName().equals("metafactory")) {
            LambdaClass lambda = new LambdaClass(host, callSite, lambdaCount++);
            ClassNode type = lambda.createClass();
            addToNest(type, host, classes);
            classes.put(type.name, type);
            method.instructions.insert(callSite, lambda.createInstantiation(method.maxLocals));
            method.instructions.remove(callSite);
          }
        }
      }
    }
  }

  /** Lets {@code member} call the private methods that {@code host} can call. */
  private static void addToNest(ClassNode member, ClassNode host, Map<String, ClassNode> classes) {
    ClassNode nestHost =
        host.nestHostClass == null ? host : Objects.requireNonNull(classes.get(host.nestHostClass));
    // The JVM ignores the nests of older class files.
    nestHost.version = Math.max(nestHost.version, Opcodes.V11);
    nestHost.visitNestMember(member.name);
    member.version = nestHost.version;
    member.visitNestHost(nestHost.name);
  }
}
