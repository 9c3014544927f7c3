package io.tidemark.known;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Turns either outcome of a {@link KnownIssue} into a skip that says which it was. */
final class ExpectedFailure implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> test,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    if (context.getConfigurationParameter("knownIssues").filter("fail"::equals).isPresent()) {
      test.proceed();
    } else {
      throw outcome(method.getExecutable().getAnnotation(KnownIssue.class).value(), test);
    }
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> test,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    interceptTestMethod(test, method, context);
  }

  static TestAbortedException outcome(String issue, Invocation<@Nullable Void> test) {
    try {
      test.proceed();
      return new TestAbortedException("A known issue did not show: " + issue);
    } catch (Throwable expected) {
      return new TestAbortedException("A known issue showed: " + issue, expected);
    }
  }
}
