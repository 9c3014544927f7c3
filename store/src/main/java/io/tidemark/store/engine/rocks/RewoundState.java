package io.tidemark.store.engine.rocks;

import com.google.common.collect.Comparators;
import io.tidemark.api.TxId;
import io.tidemark.store.engine.DamagedState;
import io.tidemark.store.engine.DamagedState.Reach;
import io.tidemark.store.engine.rocks.files.LostTables;
import io.tidemark.store.engine.rocks.files.ReachFile;
import io.tidemark.store.engine.rocks.files.StateFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A state without its damaged tables of recent writes. It is whole only through the version before
 * those, so it helps where the log still has the rest.
 */
public final class RewoundState implements DamagedState, AutoCloseable {
  private final UnusableState files;
  private final Reach reach;

  private RewoundState(UnusableState files, Reach reach) {
    this.files = files;
    this.reach = reach;
  }

  /**
   * Empty if no damaged table is that recent. The caller deletes the scratch folder.
   *
   * @param logBase the log has all that follows this sequence number
   */
  public static Optional<RewoundState> of(Path database, Path scratch, long logBase)
      throws IOException {
    Path linked = new StateFolder(scratch).database();
    return LostTables.leaveOut(database, linked, logBase)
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
    Page page = files.read(wanted);
    return new Page(page.rows(), page.next(), reach, page.requestFloorMillis());
  }

  @Override
  public void close() {
    files.close();
  }
}
