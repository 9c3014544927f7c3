package io.tidemark.store.engine;

import com.google.common.hash.HashCode;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names a file of the record. Files with equal names have equal bytes, on any replica.
 *
 * @param after it has the rows that were appended after this sequence number
 * @param through and up to and with this one
 * @param rowBytes how many of its first bytes those rows take
 * @param hash the SHA-256 hash of those bytes
 */
public record RecordFileId(long after, long through, int rowBytes, HashCode hash) {
  /** What the name of every file that belongs to the record starts with. */
  public static final String PREFIX = "record-";

  private static final Pattern NAME =
      Pattern.compile(PREFIX + "(\\d{1,15})-(\\d{1,15})-(\\d{1,9})-([0-9a-f]{64})");

  /** Empty unless this is the name of a finished file of the record. */
  public static Optional<RecordFileId> parse(String fileName) {
    Matcher name = NAME.matcher(fileName);
    return name.matches()
        ? Optional.of(
            new RecordFileId(
                Long.parseLong(name.group(1)),
                Long.parseLong(name.group(2)),
                Integer.parseInt(name.group(3)),
                HashCode.fromString(name.group(4))))
        : Optional.empty();
  }

  public String fileName() {
    return PREFIX + after + "-" + through + "-" + rowBytes + "-" + hash;
  }
}
