package io.tidemark.store.data;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Points at bytes where they lie, so that they need no array of their own. It is reused: {@link
 * #set} points it elsewhere. An <em>absent</em> slice stands for a null value.
 */
public class ByteSlice {
  private static final byte[] NOTHING = new byte[0];

  private byte[] array = NOTHING;
  private int offset;
  private int length;
  private boolean isAbsent = true;

  /** A new slice of the whole array, absent if that is null. */
  public static ByteSlice of(byte @Nullable [] bytes) {
    var slice = new ByteSlice();
    return bytes == null ? slice : slice.set(bytes, 0, bytes.length);
  }

  @CanIgnoreReturnValue
  public final ByteSlice set(byte[] newArray, int newOffset, int newLength) {
    array = newArray;
    offset = newOffset;
    length = newLength;
    isAbsent = false;
    return this;
  }

  @CanIgnoreReturnValue
  public final ByteSlice set(ByteSlice other) {
    set(other.array, other.offset, other.length).isAbsent = other.isAbsent;
    return this;
  }

  /** Points at what has been written so far, until the writer is next used. */
  @CanIgnoreReturnValue
  public final ByteSlice set(ByteWriter written) {
    return set(written.array(), 0, written.size());
  }

  /** Also lets go of the array. */
  public final void setAbsent() {
    set(NOTHING, 0, 0).isAbsent = true;
  }

  public final boolean isAbsent() {
    return isAbsent;
  }

  public final byte[] array() {
    return array;
  }

  public final int offset() {
    return offset;
  }

  /** Zero if it is absent. */
  public final int length() {
    return length;
  }

  public final int end() {
    return offset + length;
  }

  public final byte firstByte() {
    return array[offset];
  }

  /** The first eight bytes as a number, the most significant first. */
  public final long asLong() {
    return (long) ByteWriter.LONG.get(array, offset);
  }

  /** Whether both are absent, or both have the same bytes. */
  @SuppressWarnings("ReferenceEquality") // The same bytes need not be fetched to be compared.
  public final boolean matches(ByteSlice other) {
    return length == other.length
        && isAbsent == other.isAbsent
        && ((array == other.array && offset == other.offset)
            || Arrays.equals(array, offset, end(), other.array, other.offset, other.end()));
  }

  /** A copy, which is empty if the slice is absent. */
  public final byte[] toArray() {
    return Arrays.copyOfRange(array, offset, end());
  }

  public final String asUtf8() {
    return new String(array, offset, length(), StandardCharsets.UTF_8);
  }
}
