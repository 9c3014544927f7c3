package io.tidemark.log.disk;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Sorts the errors of a disk, whichever call has failed. Java gives no number for an error, only
 * the C library's words in the process's language, so this asks that library for the same words.
 */
enum DiskError {
  /** ENOSPC and EDQUOT. */
  NO_SPACE(28, 122),

  /** EIO; ENODATA and EILSEQ from direct I/O; EBADMSG and EUCLEAN from a damaged file system. */
  BAD_SECTOR(5, 61, 84, 74, 117);

  @SuppressWarnings("ImmutableEnumChecker") // The list cannot be changed.
  private final List<String> words;

  DiskError(int... numbers) {
    words = IntStream.of(numbers).mapToObj(DiskError::strerror).toList();
  }

  boolean isCauseOf(IOException failure) {
    return words.stream().anyMatch(String.valueOf(failure.getMessage())::contains);
  }

  @SuppressWarnings("restricted")
  private static String strerror(int number) {
    Linker linker = Linker.nativeLinker();
    var function =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("strerror"),
            FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_INT));
    try {
      return ((MemorySegment) function.invokeExact(number))
          .reinterpret(Integer.MAX_VALUE)
          .getString(0);
    } catch (Throwable e) {
      throw new LinkageError("cannot call strerror", e);
    }
  }
}
