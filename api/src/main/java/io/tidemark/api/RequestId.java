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

  private static final int VERSION_DIGIT = 14;
  private static final int CAPITAL = 0x10;
  private static final int NO_DIGIT = 0x20;

  /** Each character's value and flags. A branch on random digits would often be mispredicted. */
  private static final byte[] HEX_DIGITS = hexDigits();

  private RequestId() {}

  /** A UUID of version 7 with this time, whose other 74 bits come from the two numbers. */
  public static Bytes uuid7(long millis, long high, long low) {
    long first = millis << 16 | 0x7000 | (high & 0xFFF);
    return Bytes.utf8(new UUID(first, Long.MIN_VALUE | (low & (-1L >>> 2))).toString());
  }

  /** The time that the ID carries, or {@link #UNDATED}. A day counts as its last millisecond. */
  public static long dateMillis(Bytes id) {
    return textMillis(id.array(), 0, id.length());
  }

  /** The same as {@link #dateMillis}, for an ID that is packed. */
  public static long packedDateMillis(byte[] array, int offset, int length) {
    return array[offset] == PACKED_UUID
        ? uuidMillis(array, offset + 1)
        : textMillis(array, offset + 1, length - 1);
  }

  /** A short form for storing: 17 bytes for a UUID in lower case, or one more than the ID has. */
  public static Bytes pack(Bytes id) {
    byte[] packed = parseUuid(id.array(), 0, id.length(), NO_DIGIT | CAPITAL);
    if (packed.length == 0) {
      packed = new byte[1 + id.length()];
      packed[0] = PACKED_BYTES;
      System.arraycopy(id.array(), 0, packed, 1, id.length());
    }
    return Bytes.wrap(packed);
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

  private static long textMillis(byte[] text, int at, int length) {
    if (length == UUID_CHARS && text[at + VERSION_DIGIT] == '7') {
      byte[] uuid = parseUuid(text, at, length, NO_DIGIT);
      if (uuid.length > 0) {
        return uuidMillis(uuid, 1);
      }
    }
    return dayEndMillis(text, at, length);
  }

  /** The packed UUID, or no bytes if the text is none or a character has a refused flag. */
  private static byte[] parseUuid(byte[] text, int at, int length, int refusedFlags) {
    if (length != UUID_CHARS
        || text[at + 8] != '-'
        || text[at + 13] != '-'
        || text[at + 18] != '-'
        || text[at + 23] != '-') {
      return Bytes.EMPTY.array();
    }
    byte[] packed = new byte[1 + UUID_BYTES];
    int flags = 0;
    for (int i = 0; i < UUID_BYTES; i++) {
      int high = HEX_DIGITS[text[at + UUID_DIGITS[i]] & 0xFF];
      int low = HEX_DIGITS[text[at + UUID_DIGITS[i] + 1] & 0xFF];
      flags |= high | low;
      packed[1 + i] = (byte) (high << 4 | (low & 0xF));
    }
    return (flags & refusedFlags) == 0 ? packed : Bytes.EMPTY.array();
  }

  private static byte[] hexDigits() {
    byte[] digits = new byte[256];
    for (int character = 0; character < digits.length; character++) {
      int capital = Character.isUpperCase(character) ? CAPITAL : 0;
      boolean isDigit = HexFormat.isHexDigit(character);
      digits[character] = (byte) (isDigit ? HexFormat.fromHexDigit(character) | capital : NO_DIGIT);
    }
    return digits;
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
