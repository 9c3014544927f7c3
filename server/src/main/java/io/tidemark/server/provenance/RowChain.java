package io.tidemark.server.provenance;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Set;

/**
 * A running hash of an export's scope, tables and rows. It does not depend on pages, so any node
 * can go on from any row, and a check can make it again from the files.
 */
public record RowChain(Bytes hash) {
  private static final byte TABLE = 0;
  private static final byte ROW = 1;

  private static final Set<String> ADDED_TABLES = Set.of("l.ho-passing");

  /**
   * Whether an export has this table even with no rows. A built-in table that release 0.3.0 lacks
   * is left out then, so that a version's export is the same from the nodes of any release.
   */
  public static boolean isExportedIfEmpty(String table) {
    return !ADDED_TABLES.contains(table);
  }

  public static RowChain of(TxId at, TxId recordAfter, TxId recordThrough) {
    String scope = at + " " + recordAfter + " " + recordThrough;
    return new RowChain(Bytes.wrap(Hashing.sha256().hashString(scope, UTF_8).asBytes()));
  }

  public RowChain withTable(String name) {
    return isExportedIfEmpty(name) ? withName(name) : this;
  }

  public RowChain withRow(String table, Row row) {
    RowChain named = isExportedIfEmpty(table) ? this : withName(table);
    var start = ByteBuffer.allocate(1 + 2 * Long.BYTES + Integer.BYTES + row.key().length());
    start.put(ROW).putLong(row.version().term()).putLong(row.version().seqno());
    return named.with(start.putInt(row.key().length()).put(row.key().array()).array(), row.value());
  }

  public String hex() {
    return HexFormat.of().formatHex(hash.array());
  }

  private RowChain withName(String table) {
    return with(new byte[] {TABLE}, Bytes.utf8(table));
  }

  private RowChain with(byte[] start, Bytes rest) {
    var next = Hashing.sha256().newHasher().putBytes(hash.array()).putBytes(start);
    return new RowChain(Bytes.wrap(next.putBytes(rest.array()).hash().asBytes()));
  }
}
