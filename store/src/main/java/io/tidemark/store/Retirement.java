package io.tidemark.store;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Retired;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.window.StoredKey;

/** Keeps a read of a record table from taking retired rows for absent ones. */
public final class Retirement {
  private Retirement() {}

  public static Retired of(StoredReader reader) {
    return Horizon.read(key -> reader.read(new StoredKey(key))).retired();
  }

  /** Throws if the key may be that of a retired row. */
  public static void requireKept(StoredReader reader, Table table, Bytes key) {
    if (table.layout() == Table.Layout.RECORD && RecordKey.isStamped(key)) {
      requireKept(of(reader), table, new KeyRange(key, key.successor()));
    }
  }

  /** Throws unless nothing is retired, or the range lies within one owner's later rows. */
  static void requireKept(Retired retired, Table table, KeyRange range) {
    if (retired.equals(Retired.NOTHING)) {
      return;
    }
    int mark = RecordKey.markIn(range.from().array(), 0);
    if (mark < 0
        || !range.equals(
            range.intersect(
                RecordKey.after(range.from().slice(0, mark), retired.through().seqno())))) {
      throw TidemarkException.about(
          ErrorCode.TOO_OLD,
          retired.through(),
          "the rows of %s up to %s (%s) are only in the archive. Ask for later ones, or scan with skip_archived; the feed, or a scan of one owner from an ID, has the earlier ones"
              .formatted(table.name(), retired.through(), retired.sealedAt()));
    }
  }
}
