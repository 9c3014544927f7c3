package io.tidemark.cli.slowness;

import com.fasterxml.jackson.annotation.JsonValue;
import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import java.util.List;
import java.util.Locale;

/**
 * One thing that is slow, or makes writes so.
 *
 * @param subjects nodes or regions, but a bank for a flood, and a table and a key for a hot key
 * @param text the finding with its figures. It may quote a bank's key
 */
public record Cause(Kind kind, List<String> subjects, String text) {
  /** The runbook has a row for each. */
  public enum Kind {
    PROCESSOR,
    DISK,
    LINK,
    HOT_KEY,
    FLOOD,
    /** Writes wait at a gate, and none of the other kinds accounts for it. */
    GATE;

    @JsonValue
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @FormatMethod
  static Cause of(Kind kind, String subject, @FormatString String format, Object... figures) {
    return new Cause(kind, List.of(subject), String.format(Locale.ROOT, format, figures));
  }

  /** With a decimal only where it matters. */
  public static String millis(double millis) {
    return String.format(Locale.ROOT, millis < 10 ? "%.1f ms" : "%,.0f ms", millis);
  }
}
