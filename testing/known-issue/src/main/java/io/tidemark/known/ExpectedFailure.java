package io.tidemark.known;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/**
 * Turns the stated failure of a {@link KnownIssue}, or its pass, into a skip that says which it
 * was.
 */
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
      KnownIssue issue = method.getExecutable().getAnnotation(KnownIssue.class);
      throw outcome(issue.value(), issue.failsWith(), test);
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

  static TestAbortedException outcome(
      String issue, String failsWith, Invocation<@Nullable Void> test) throws Throwable {
    try {
      test.proceed();
      return new TestAbortedException("A known issue did not show: " + issue);
    } catch (Throwable failure) {
      if (failsWith.isBlank() || !String.valueOf(failure.getMessage()).contains(failsWith)) {
        throw failure;
      }
      return new TestAbortedException("A known issue showed: " + issue, failure);
    }
  }
}
