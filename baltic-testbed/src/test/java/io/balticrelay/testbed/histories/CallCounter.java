package io.balticrelay.testbed.histories;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/** Counts the calls of each method of the protocol, the store and the node. */
public final class CallCounter {
  /** By "class#method descriptor". Each {@link Loader} has a copy of this class. */
  static final Map<String, Integer> CALL_COUNTS = new ConcurrentHashMap<>();

  static volatile boolean isEnabled;

  private CallCounter() {}

  /** The first instruction of each instrumented method calls this. */
  public static void recordCall(String method) {
    if (isEnabled) {
      CALL_COUNTS.merge(method, 1, Integer::sum);
    }
  }

  /** Loads its own copy of each class of the project, and instruments the product's. */
  static final class Loader extends ClassLoader {
    Loader() {
      super(CallCounter.class.getClassLoader());
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve)
        throws ClassNotFoundException {
      if (!name.startsWith("io.balticrelay.")) {
        return super.loadClass(name, resolve);
      }
      Class<?> loadedClass = findLoadedClass(name);
      return loadedClass == null ? findClass(name) : loadedClass;
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
      try (InputStream input = getResourceAsStream(name.replace('.', '/') + ".class")) {
        if (input == null) {
          throw new ClassNotFoundException(name);
        }
        byte[] bytes = input.readAllBytes();
        if (name.matches("io\\.balticrelay\\.(protocol|store|node)\\..*")) {
          bytes = instrumentClass(name, bytes);
        }
        return defineClass(name, bytes, 0, bytes.length);
      } catch (IOException e) {
        throw new ClassNotFoundException(name, e);
      }
    }

    private static byte[] instrumentClass(String className, byte[] bytes) {
      ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
      ClassVisitor visitor =
          new ClassVisitor(Opcodes.ASM9, writer) {
            @Override
            public MethodVisitor visitMethod(
                int access, String name, String descriptor, String signature, String[] exceptions) {
              return new MethodVisitor(
                  api, super.visitMethod(access, name, descriptor, signature, exceptions)) {
                @Override
                public void visitCode() {
                  super.visitCode();
                  visitLdcInsn(className + "#" + name + descriptor);
                  visitMethodInsn(
                      Opcodes.INVOKESTATIC,
                      Type.getInternalName(CallCounter.class),
                      "recordCall",
                      "(Ljava/lang/String;)V",
                      false);
                }
              };
            }
          };
      new ClassReader(bytes).accept(visitor, 0);
      return writer.toByteArray();
    }
  }
}
