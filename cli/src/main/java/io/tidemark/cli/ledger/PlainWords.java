package io.tidemark.cli.ledger;

import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Knows the words of a title that say nothing about how to read the amounts below it. Any other may
 * state a scale, a sign or a unit, so one that the list lacks costs only an {@code --ignore}.
 *
 * @param currencies those that the rows name
 */
record PlainWords(Set<String> currencies, boolean minorUnits) {
  /** Perhaps with a time. No amount has this form. */
  static final Pattern DATE =
      Pattern.compile(
          "(?<![\\d.,])(\\d{4}([-./])\\d\\d?\\2\\d\\d?|\\d\\d?([-./])\\d\\d?\\3(\\d\\d){1,2})(?!\\d)"
              + "([T ]\\d\\d?:\\d\\d(:\\d\\d(\\.\\d+)?)?Z?)?");

  private static final Pattern WORD = Pattern.compile("[^\\h\\v,;|\"():=.]+");

  private static final Pattern PLAIN =
      Pattern.compile(
          "(?i)(account|amount|balance|bank|note|comment|remark)s?|opening|ledger|list|report"
              + "|export(ed)?|created|date|all|the|as|of|at|on|in|sep");

  private static final Pattern CENTS = Pattern.compile("(?i)\\bcents\\b");

  /** The first word that is not known to agree with how the amounts are read, or null. */
  @Nullable String firstOther(String text) {
    boolean namesTheUnit = CENTS.matcher(text).find() == minorUnits;
    return WORD.matcher(DATE.matcher(text).replaceAll(" "))
        .results()
        .map(MatchResult::group)
        .filter(word -> !PLAIN.matcher(word).matches() && !(namesTheUnit && isUnit(word)))
        .findFirst()
        .orElse(null);
  }

  private boolean isUnit(String word) {
    return CENTS.matcher(word).matches() || currencies.equals(Set.of(word));
  }
}
