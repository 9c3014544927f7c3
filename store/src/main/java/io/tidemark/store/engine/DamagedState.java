package io.tidemark.store.engine;

import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What can still be read of a state that may be damaged. It is at no one version, since a crash may
 * have cut its last flush short. Its methods throw {@code DAMAGED} where they have nothing to give.
 */
public interface DamagedState {
  /** Each key is as it was at some committed version between these two, both included. */
  record Reach(TxId least, TxId most) {}

  /**
   * The rows of one family, from a stored key on, that were written after one sequence number and
   * up to and with another.
   */
  record Wanted(Bytes from, long after, long through) {}

  /**
   * All wanted rows before {@code next}, or to the family's end if that is null.
   *
   * @param requestFloorMillis that of the state, if these are the request IDs of release 0.1.0
   */
  record Page(List<Row> rows, @Nullable Bytes next, Reach reach, long requestFloorMillis) {}

  Reach reach();

  /** About a megabyte, or less if damage follows. */
  Page read(Wanted wanted);

  /**
   * The same, with {@code filler} for each large value that cannot be read. Empty unless this state
   * may show outdated rows, which the log will replace. The caller must check that it has.
   */
  default Optional<Page> readWithFiller(Wanted wanted, Bytes filler) {
    return Optional.empty();
  }
}
