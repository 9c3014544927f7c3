package io.tidemark.store.engine.rocks.files;

import com.google.common.collect.Comparators;
import io.tidemark.api.TxId;
import io.tidemark.store.data.Family;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.values.Frames;
import io.tidemark.store.engine.rocks.values.ValueFile;
import io.tidemark.store.engine.rocks.values.ValueList;
import io.tidemark.store.engine.rocks.values.ValuePlace;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds how far back a state must go to do without its damaged files of values. */
public final class LostValues {
  private final Path folder;
  private final Set<Long> damagedFiles;
  private long oldestLost = Long.MAX_VALUE;

  private LostValues(Path folder, Set<Long> damagedFiles) {
    this.folder = folder;
    this.damagedFiles = damagedFiles;
  }

  /**
   * A version, no earlier than the log's base, through which every row's value can be read. Empty
   * if there is none, if that cannot be told, or if no file of values is damaged.
   */
  public static Optional<TxId> wholeThrough(Path folder, TxId logBase) {
    try (var database = Database.openDamaged(folder)) {
      Set<Long> damaged =
          ValueList.read(database.live()).files().values().stream()
              .filter(
                  file ->
                      !DataFiles.isSound(
                          folder.resolve(file.name()), OptionalInt.of(file.checksum())))
              .map(ValueFile::number)
              .collect(Collectors.toSet());
      if (damaged.isEmpty()) {
        return Optional.empty();
      }
      var lost = new LostValues(folder, damaged);
      byte code = Family.LARGE.code();
      database
          .live()
          .scan(Column.LARGE, new byte[] {code}, new byte[] {code, (byte) 0xFF}, false, lost::note);
      TxId whole = Comparators.max(new TableSpans(database).markBefore(lost.oldestLost), logBase);
      return Optional.of(whole).filter(id -> 0 < id.seqno() && id.seqno() < lost.oldestLost);
    } catch (EngineException e) {
      if (e.kind() != EngineException.Kind.DAMAGED) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private boolean note(byte[] key, byte[] stored) {
    ValuePlace place = ValuePlace.ofStored(stored);
    if (place != null && place.seqno() < oldestLost && damagedFiles.contains(place.file())) {
      try {
        var _ = Frames.salvage(folder, key, place);
      } catch (EngineException _) {
        oldestLost = place.seqno();
      }
    }
    return true;
  }
}
