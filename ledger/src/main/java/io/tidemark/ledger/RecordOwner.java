package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A prefix in one of {@link Entry#TABLES} under which a bank's entries lie. A statement has its
 * rows in the order of their {@linkplain #suffixOf suffixes}, and then of their owners.
 */
public record RecordOwner(Table table, Bytes key) implements Comparable<RecordOwner> {
  private static final Comparator<RecordOwner> ORDER =
      Comparator.comparing((RecordOwner owner) -> owner.table.name())
          .thenComparing(RecordOwner::key);

  /** All that hold a bank's entries, given the names of all banks. */
  public static List<RecordOwner> allOf(String bank, List<String> banks) {
    List<RecordOwner> owners = new ArrayList<>();
    owners.add(new RecordOwner(Tables.NETTINGS, Keys.bank(bank)));
    owners.add(new RecordOwner(Tables.FUNDINGS, Keys.bank(bank)));
    for (String other : banks) {
      owners.add(new RecordOwner(Tables.PAYMENTS, Keys.payments(bank, other)));
      if (!other.equals(bank)) {
        owners.add(new RecordOwner(Tables.PAYMENTS, Keys.payments(other, bank)));
      }
    }
    return owners;
  }

  /** The rows that release 0.1.0 wrote, which never leave for the archive. */
  public KeyRange firstFormatRows() {
    return new KeyRange(key, RecordKey.of(key, 0, 0));
  }

  /** The prefix of a row that was appended. */
  static Bytes keyOf(Row appended) {
    return appended.key().slice(0, appended.key().length() - RecordKey.STAMP_BYTES);
  }

  /** A row's key without this prefix. */
  public Bytes suffixOf(Row row) {
    return row.key().slice(key.length(), row.key().length());
  }

  @Override
  public int compareTo(RecordOwner other) {
    return ORDER.compare(this, other);
  }
}
