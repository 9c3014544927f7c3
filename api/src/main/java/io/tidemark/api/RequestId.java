package io.tidemark.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.HexFormat;
import java.util.UUID;

/**
 * The forms of a request ID, which is any 1 to 128 bytes.
 *
 * <p>An ID is <em>dated</em> if it carries a time itself: it is a UUID of version 7, or it starts
 * with {@code YYYY-MM-DD/}, a day in UTC. The store can forget a dated ID, because a late resend
 * shows its age and is refused. It remembers every other ID for good.
 */
public final class RequestId {
  /** What {@link #dateMillis} gives for an ID that carries no time. */
  public static final long UNDATED = -1;

  /** A packed ID starts with this if sixteen bytes of a UUID follow. */
  public static final byte PACKED_UUID = 0;

  /** A packed ID starts with this if the ID's own bytes follow. */
  public static final byte PACKED_BYTES = 1;

  /** The reason for which a request is declined if it was cancelled before it could run. */
  public static final String CANCELLED = "request_cancelled";

  private static final int UUID_CHARS = 36;
  private static final int UUID_BYTES = 16;
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  /** Where each byte's two digits start in the text of a UUID. */
  private static final int[] UUID_DIGITS = {
    0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34
  };

  private RequestId() {}

  /** A UUID of version 7 with this time, whose other 74 bits come from the two numbers. */
  public static Bytes uuid7(long millis, long high, long low) {
    long first = millis << 16 | 0x7000 | (high & 0xFFF);
    return Bytes.utf8(new UUID(first, Long.MIN_VALUE | (low & (-1L >>> 2))).toString());
  }

  /** The time that the ID carries, or {@link #UNDATED}. A day counts as its last millisecond. */
  public static long dateMillis(Bytes id) {
    byte[] packed = pack(id).array();
    return packedDateMillis(packed, 0, packed.length);
  }

  /** The same as {@link #dateMillis}, for an ID that is packed. */
  public static long packedDateMillis(byte[] array, int offset, int length) {
    if (array[offset] == PACKED_UUID) {
      return uuidMillis(array, offset + 1);
    }
    byte[] uuid = parseUuid(array, offset + 1, length - 1, true);
    return uuid.length > 0 ? uuidMillis(uuid, 1) : dayEndMillis(array, offset + 1, length - 1);
  }

  /** A short form for storing: 17 bytes for a UUID in lower case, or one more than the ID has. */
  public static Bytes pack(Bytes id) {
    byte[] uuid = parseUuid(id.array(), 0, id.length(), false);
    return uuid.length > 0 ? Bytes.wrap(uuid) : Bytes.wrap(new byte[] {PACKED_BYTES}).concat(id);
  }

  /** The ID that {@link #pack} was given. */
  public static Bytes unpack(Bytes packed) {
    if (packed.byteAt(0) != PACKED_UUID) {
      return packed.slice(1, packed.length());
    }
    ByteBuffer bits = ByteBuffer.wrap(packed.array(), 1, UUID_BYTES);
    return Bytes.wrap(new UUID(bits.getLong(), bits.getLong()).toString().getBytes(US_ASCII));
  }

  /** Whether this is the length of a packed ID that starts with this byte. */
  public static boolean isPackedLength(int firstByte, int length) {
    return firstByte == PACKED_UUID
        ? length == 1 + UUID_BYTES
        : firstByte == PACKED_BYTES && length > 1 && length <= 1 + Limits.REQUEST_ID_BYTES;
  }

  /** The packed UUID, or no bytes if the text is something else. */
  private static byte[] parseUuid(byte[] text, int at, int length, boolean anyCase) {
    if (length != UUID_CHARS
        || text[at + 8] != '-'
        || text[at + 13] != '-'
        || text[at + 18] != '-'
        || text[at + 23] != '-') {
      return Bytes.EMPTY.array();
    }
    byte[] packed = new byte[1 + UUID_BYTES];
    for (int i = 0; i < UUID_BYTES; i++) {
      int high = text[at + UUID_DIGITS[i]];
      int low = text[at + UUID_DIGITS[i] + 1];
      if (!isDigit(high, anyCase) || !isDigit(low, anyCase)) {
        return Bytes.EMPTY.array();
      }
      packed[1 + i] = (byte) (HexFormat.fromHexDigit(high) << 4 | HexFormat.fromHexDigit(low));
    }
    return packed;
  }

  private static boolean isDigit(int character, boolean anyCase) {
    return HexFormat.isHexDigit(character) && (anyCase || character < 'A' || character > 'F');
  }

  private static long uuidMillis(byte[] array, int at) {
    boolean isVersion7 = (array[at + 6] & 0xF0) == 0x70 && (array[at + 8] & 0xC0) == 0x80;
    return isVersion7 ? ByteBuffer.wrap(array).getLong(at) >>> 16 : UNDATED;
  }

  private static long dayEndMillis(byte[] text, int at, int length) {
    if (length <= 10 || text[at + 4] != '-' || text[at + 7] != '-' || text[at + 10] != '/') {
      return UNDATED;
    }
    try {
      long day = LocalDate.parse(new String(text, at, 10, US_ASCII)).toEpochDay();
      return day < 0 ? UNDATED : (day + 1) * DAY_MILLIS - 1;
    } catch (DateTimeException notADay) {
      return UNDATED;
    }
  }
}
