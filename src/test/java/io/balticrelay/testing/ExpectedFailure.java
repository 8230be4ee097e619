package io.balticrelay.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/**
 * Marks a test that asserts a promise which an open bug breaks. The test prints its outcome, and
 * the stated failure is reported as an aborted test. Any other failure fails the build. A pass does
 * not, since any change of timing can hide a seed's failure. The fix of the bug removes the
 * annotation.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@Tag("open-bug")
@ExtendWith(ExpectedFailure.Interceptor.class)
public @interface ExpectedFailure {
  /** Describes the bug. */
  String bug();

  /** A regular expression that the assertion's message contains, with single spaces. */
  String failurePattern();

  /** Runs the body of an annotated test. */
  final class Interceptor implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<Void> invocation,
        ReflectiveInvocationContext<Method> call,
        ExtensionContext context)
        throws Throwable {
      Method method = call.getExecutable();
      ExpectedFailure expected = method.getAnnotation(ExpectedFailure.class);
      String testName =
          "%s.%s%s (%s)"
              .formatted(
                  method.getDeclaringClass().getSimpleName(),
                  method.getName(),
                  call.getArguments().isEmpty() ? "" : call.getArguments(),
                  expected.bug());
      try {
        invocation.proceed();
      } catch (AssertionError failure) {
        String message = String.valueOf(failure.getMessage()).replaceAll("\\s+", " ");
        if (!Pattern.compile(expected.failurePattern()).matcher(message).find()) {
          throw failure;
        }
        String report = "EXPECTED FAILURE %s: %.500s".formatted(testName, message);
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
