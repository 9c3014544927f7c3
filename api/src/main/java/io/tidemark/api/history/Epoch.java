package io.tidemark.api.history;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A stretch of a history in which no commit was given up. The founding begins the first epoch, and
 * each {@code tidemark recover} begins another.
 *
 * @param firstTerm the term in which that recovery was committed, or 0 for the first epoch
 */
public record Epoch(HistoryId history, long firstTerm) {
  private static final Pattern TEXT = Pattern.compile("([^/]+)/(0|[1-9][0-9]{0,17})");

  /** Reads the form {@code HISTORY/FIRST-TERM}. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Epoch parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw TidemarkException.badRequest(
          "an epoch is a history ID, a slash and a term, not " + Bytes.utf8(text));
    }
    return new Epoch(new HistoryId(parts.group(1)), Long.parseLong(parts.group(2)));
  }

  @JsonValue
  @Override
  public String toString() {
    return history + "/" + firstTerm;
  }
}
