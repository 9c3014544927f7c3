package io.tidemark.known;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * A test that asserts the right behaviour, and is expected to fail because the bug is open. It
 * runs, and is reported as skipped with what happened. A pass is reported that way too, since a bug
 * that depends on timing may stay away by chance. With {@code -DknownIssues=fail} it is a plain
 * test.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownIssue {
  /** The bug, in a line. */
  String value();
}
