package io.tidemark.api.history;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * Names the history that began with one founding. A restore is a founding too, so a rehearsal never
 * shares its ID with the cluster that it was restored from.
 *
 * @param hex {@link #BYTES} bytes, as lower-case hexadecimal digits
 */
public record HistoryId(@JsonValue String hex) {
  public static final int BYTES = 16;

  private static final Pattern TEXT = Pattern.compile("[0-9a-f]{" + 2 * BYTES + "}");

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public HistoryId {
    if (!TEXT.matcher(hex).matches()) {
      throw TidemarkException.badRequest(
          "a history ID is %d hexadecimal digits, not %s".formatted(2 * BYTES, Bytes.utf8(hex)));
    }
  }

  /** The ID made of the first {@link #BYTES} bytes of a hash, or of what {@link #bytes} gave. */
  public static HistoryId of(byte[] bytes) {
    return new HistoryId(HexFormat.of().formatHex(bytes, 0, BYTES));
  }

  public byte[] bytes() {
    return HexFormat.of().parseHex(hex);
  }

  @Override
  public String toString() {
    return hex;
  }
}
