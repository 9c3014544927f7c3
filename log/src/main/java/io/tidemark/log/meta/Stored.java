package io.tidemark.log.meta;

import java.util.Optional;
import java.util.function.Function;

/** What reading a {@link MetaFile} found. The reader must say what damage means for its record. */
public sealed interface Stored<T> {
  /** There is no such file. */
  record Absent<T>() implements Stored<T> {}

  /** The file exists, but is empty, cut short, unreadable or fails its checksum. */
  record Damaged<T>() implements Stored<T> {}

  /** The file is sound. */
  record Present<T>(T value) implements Stored<T> {}

  default boolean isDamaged() {
    return this instanceof Damaged;
  }

  default boolean isAbsent() {
    return this instanceof Absent;
  }

  /**
   * The value of a sound file. Check {@link #isDamaged()} too, unless going without the record is
   * always safe.
   */
  default Optional<T> ifSound() {
    return this instanceof Present<T>(T value) ? Optional.of(value) : Optional.empty();
  }

  default <U> Stored<U> map(Function<T, U> mapper) {
    return switch (this) {
      case Absent<T> _ -> new Absent<>();
      case Damaged<T> _ -> new Damaged<>();
      case Present<T>(T value) -> new Present<>(mapper.apply(value));
    };
  }
}
