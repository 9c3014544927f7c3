package io.tidemark.api.receipt;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A row of a record table, as a receipt states it.
 *
 * @param txid the transaction that wrote it
 * @param restatedAt null unless the row is older than the cluster's tree. Its receipt then proves
 *     only that the cluster held the row at this time
 */
public record ProvedRow(
    TxId txid, String table, Bytes key, Bytes value, @Nullable Instant restatedAt) {
  private static final int RESTATEMENT_HEADER_BYTES = LedgerTime.DATE_BYTES + Long.BYTES;

  /** What a row's hash covers: its table, a zero, its term, its key's length, its key and value. */
  public Bytes encode() {
    byte[] name = table.getBytes(UTF_8);
    return Bytes.wrap(
        ByteBuffer.allocate(
                name.length + 1 + Long.BYTES + Integer.BYTES + key.length() + value.length())
            .put(name)
            .put((byte) 0)
            .putLong(txid.term())
            .putInt(key.length())
            .put(key.array())
            .put(value.array())
            .array());
  }

  /**
   * The value of a row of {@link Table#RESTATED} that states this one again. It starts with room
   * for its date.
   */
  public Bytes restatement() {
    return Bytes.wrap(new byte[LedgerTime.DATE_BYTES])
        .concat(Bytes.ofLong(txid.seqno()))
        .concat(encode());
  }

  /** Reads a leaf's row for the receipt of a transaction. A later one may only restate its row. */
  static ProvedRow ofLeaf(Bytes encoded, TxId proved) {
    ProvedRow row = decode(encoded, RecordKey::seqno, null);
    if (row.txid.equals(proved) || !row.table.equals(Table.RESTATED.name())) {
      return row;
    }
    long seqno = row.value.slice(LedgerTime.DATE_BYTES, RESTATEMENT_HEADER_BYTES).asLong();
    return decode(
        row.value.slice(RESTATEMENT_HEADER_BYTES, row.value.length()),
        key -> seqno,
        Instant.ofEpochMilli(LedgerTime.readDate(row.value, 0)));
  }

  private static ProvedRow decode(
      Bytes encoded, ToLongFunction<Bytes> seqnoOfKey, @Nullable Instant restatedAt) {
    var in = ByteBuffer.wrap(encoded.array());
    while (in.get() != 0) {
      // The table's name ends at the zero.
    }
    String table = encoded.slice(0, in.position() - 1).asUtf8();
    long term = in.getLong();
    int keyLength = in.getInt();
    Objects.checkFromIndexSize(in.position(), keyLength, encoded.length());
    Bytes key = encoded.slice(in.position(), in.position() + keyLength);
    Bytes value = encoded.slice(in.position() + keyLength, encoded.length());
    return new ProvedRow(
        new TxId(term, seqnoOfKey.applyAsLong(key)), table, key, value, restatedAt);
  }
}
