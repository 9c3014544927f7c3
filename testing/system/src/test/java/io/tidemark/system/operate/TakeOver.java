package io.tidemark.system.operate;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An operator who takes over, and accepts whatever the restore says will be lost. */
public final class TakeOver {
  private static final Pattern OPTIONS = Pattern.compile("all the same, give (--give.*)");

  private TakeOver() {}

  /** Runs a restore as the real one, and again with the options that its gate asks for. */
  @CanIgnoreReturnValue
  public static String acceptingLosses(Shell shell, String restore) throws IOException {
    String real = restore + " --take-over --old-nodes-stopped";
    Shell.Result result = shell.run(real);
    // An old cluster that still runs may archive another commit between two tries.
    for (int tries = 0; tries < 3; tries++) {
      Matcher asked = OPTIONS.matcher(result.output());
      if (asked.find()) {
        result = shell.run(real + " " + asked.group(1));
      }
    }
    return result.succeeded();
  }
}
