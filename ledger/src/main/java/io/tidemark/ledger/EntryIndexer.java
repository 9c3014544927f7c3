package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.RecordIndexer;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;

/**
 * Indexes each {@link Entry} for statements. It is listed under its account's name, and added to
 * the sum under its bank's {@link #bankKey}. A row that has a reference is also listed under its
 * {@link References} keys. No row of an earlier release has one, so their indexes stay right.
 */
final class EntryIndexer implements RecordIndexer {
  /** {@code BANK,CURRENCY}. No account's name has a comma. */
  static Bytes bankKey(String bank, String currency) {
    return Bytes.utf8(bank + ',' + currency);
  }

  @Override
  public int version() {
    return 1;
  }

  @Override
  public void index(Table table, Bytes key, Bytes value, Postings postings) {
    if (table.name().equals(Tables.PAYMENTS.name())) {
      indexPayment(key.array(), value, postings);
    } else if (table.name().equals(Tables.NETTINGS.name())) {
      indexNetting(key.array(), value, postings);
    } else if (Entry.TABLES.contains(table)) {
      for (Entry entry : Entry.in(table, new Row(key, value, TxId.ZERO))) {
        postings.date(entry.atMs());
        postings.list(Bytes.utf8(entry.account()), entry.amount());
        postings.add(bankKey(Keys.bankOf(entry.account()), entry.currency()), entry.amount());
      }
    } else {
      postings.date(Origin.decoder(value).number());
    }
  }

  /** Every node does this for every payment, so it reads {@link Payment}'s bytes in place. */
  private static void indexPayment(byte[] key, Bytes value, Postings postings) {
    Decoder in = Origin.decoder(value);
    postings.date(in.number());
    in.skipName(); // The sender.
    in.skipName(); // The request's ID.
    int reference = in.skipReference();
    int from = in.skipName();
    int to = in.skipName();
    long amount = in.number();
    int currency = in.skipName();

    int payee = 1;
    while (key[payee - 1] != '/') {
      payee++;
    }
    int end = key.length - RecordKey.STAMP_BYTES;
    byte[] names = value.array();
    postings.list(join(postings, key, 0, payee, '/', names, from), -amount);
    postings.list(join(postings, key, payee, end, '/', names, to), amount);
    postings.add(join(postings, key, 0, payee, ',', names, currency), -amount);
    postings.add(join(postings, key, payee, end, ',', names, currency), amount);
    if (reference >= 0) {
      long hash = hashAt(names, reference);
      postings.list(References.tableKey(Tables.PAYMENTS, hash), 0);
      postings.list(References.bankKey(key, 0, payee, hash), 0);
      postings.list(References.bankKey(key, payee, end, hash), 0);
    }
  }

  /** Likewise for a {@link NettingShare}. */
  private static void indexNetting(byte[] key, Bytes value, Postings postings) {
    Decoder in = Origin.decoder(value);
    long date = in.number();
    in.skipName(); // The sender.
    in.skipName(); // The request's ID.
    int end = key.length - RecordKey.STAMP_BYTES;
    byte[] names = value.array();
    int reference = in.skipReference();
    if (reference >= 0) {
      long hash = hashAt(names, reference);
      postings.date(date);
      postings.list(References.tableKey(Tables.NETTINGS, hash), 0);
      postings.list(References.bankKey(key, 0, end, hash), 0);
    }
    int currency = in.skipName();
    for (long legs = in.number(); legs > 0; legs--) {
      Bytes account = join(postings, key, 0, end, '/', names, in.skipName());
      long amount = in.number();
      postings.date(date);
      postings.list(account, amount);
      postings.add(join(postings, key, 0, end, ',', names, currency), amount);
    }
  }

  private static long hashAt(byte[] value, int reference) {
    return References.hash(value, reference + 1, Byte.toUnsignedInt(value[reference]));
  }

  /** A {@code BANK/} of the key with another separator, and the name at a place in the value. */
  private static Bytes join(
      Postings postings, byte[] key, int start, int end, char separator, byte[] value, int name) {
    int bankLength = end - start;
    int nameLength = Byte.toUnsignedInt(value[name]);
    byte[] joined = postings.arrayForKey(bankLength + nameLength);
    System.arraycopy(key, start, joined, 0, bankLength);
    joined[bankLength - 1] = (byte) separator;
    System.arraycopy(value, name + 1, joined, bankLength, nameLength);
    return Bytes.wrap(joined);
  }
}
