package io.tidemark.store.engine.rocks;

import com.google.common.collect.Comparators;
import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.store.engine.DamagedState;
import io.tidemark.store.engine.DamagedState.Reach;
import io.tidemark.store.engine.rocks.files.LostTables;
import io.tidemark.store.engine.rocks.files.LostValues;
import io.tidemark.store.engine.rocks.files.ReachFile;
import io.tidemark.store.engine.rocks.files.StateFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A state without its damaged tables and values of recent writes. It is whole only through the
 * version before those, so it helps where the log still has the rest.
 */
public final class RewoundState implements DamagedState, AutoCloseable {
  private final UnusableState files;
  private final Reach reach;

  private RewoundState(UnusableState files, Reach reach) {
    this.files = files;
    this.reach = reach;
  }

  /**
   * Empty if no damage is that recent, or in the history. The caller deletes the scratch folder.
   *
   * @param logBase the log has all that follows this version
   */
  public static Optional<RewoundState> of(Path database, Path scratch, TxId logBase)
      throws IOException {
    Path linked = new StateFolder(scratch).database();
    Optional<TxId> byTables = LostTables.leaveOut(database, linked, logBase);
    return Stream.concat(byTables.stream(), LostValues.wholeThrough(linked, logBase).stream())
        .min(Comparator.naturalOrder())
        .map(
            whole -> {
              TxId least = Comparators.min(whole, ReachFile.read(linked).reach().least());
              return new RewoundState(
                  new UnusableState(scratch),
                  new Reach(least, ReachFile.read(database).reach().most()));
            });
  }

  @Override
  public Reach reach() {
    return reach;
  }

  @Override
  public Page read(Wanted wanted) {
    return rewound(files.read(wanted));
  }

  /** A row that a lost table had replaced shows again, though its value may have been reclaimed. */
  @Override
  public Optional<Page> readWithFiller(Wanted wanted, Bytes filler) {
    return Optional.of(rewound(files.read(wanted, filler)));
  }

  private Page rewound(Page page) {
    return new Page(page.rows(), page.next(), reach, page.requestFloorMillis());
  }

  @Override
  public void close() {
    files.close();
  }
}
