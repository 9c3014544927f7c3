package io.tidemark.known;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * A test that asserts the right behaviour, and is expected to fail because the bug is open. It
 * runs, and is reported as skipped if it fails for its stated reason. Any other failure counts. A
 * pass is reported as skipped too, since a bug that depends on timing may stay away by chance. With
 * {@code -DknownIssues=fail} it is a plain test.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownIssue {
  /** The bug, in a line. */
  String value();

  /**
   * Text that the failure's message has when the bug shows, and that no other failure of the test
   * has. Usually it is the description of the one assertion that fails.
   */
  String failsWith();
}
