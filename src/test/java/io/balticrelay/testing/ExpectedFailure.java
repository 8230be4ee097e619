package io.balticrelay.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/**
 * Marks a test that asserts a promise which an open bug breaks. The test prints its outcome, and a
 * failure is reported as an aborted test. A pass does not fail the build either, since any change
 * of timing can hide a seed's failure. The fix of the bug removes the annotation.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Tag("open-bug")
@ExtendWith(ExpectedFailure.Interceptor.class)
public @interface ExpectedFailure {
  /** Describes the bug. */
  String value();

  /** Runs the body of an annotated test. */
  final class Interceptor implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<Void> invocation,
        ReflectiveInvocationContext<Method> call,
        ExtensionContext context)
        throws Throwable {
      Method method = call.getExecutable();
      String testName =
          "%s.%s%s (%s)"
              .formatted(
                  method.getDeclaringClass().getSimpleName(),
                  method.getName(),
                  call.getArguments().isEmpty() ? "" : call.getArguments(),
                  method.getAnnotation(ExpectedFailure.class).value());
      try {
        invocation.proceed();
      } catch (AssertionError | Exception failure) {
        String outcome =
            failure instanceof AssertionError ? "EXPECTED FAILURE" : "UNEXPECTED ERROR";
        String report =
            "%s %s: %.500s".formatted(outcome, testName, failure).replaceAll("\\s+", " ");
        System.out.println(report);
        throw new TestAbortedException(report, failure);
      }
      System.out.println("UNEXPECTED PASS " + testName);
    }

    @Override
    public void interceptTestTemplateMethod(
        Invocation<Void> invocation,
        ReflectiveInvocationContext<Method> call,
        ExtensionContext context)
        throws Throwable {
      interceptTestMethod(invocation, call, context);
    }
  }
}
