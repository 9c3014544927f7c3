package io.tidemark.server.provenance;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import java.nio.ByteBuffer;
import java.util.HexFormat;

/**
 * A running hash of an export's scope, tables and rows. It does not depend on pages, so any node
 * can go on from any row, and a check can make it again from the files.
 */
public record RowChain(Bytes hash) {
  private static final byte TABLE = 0;
  private static final byte ROW = 1;

  public static RowChain of(TxId at, TxId recordAfter, TxId recordThrough) {
    String scope = at + " " + recordAfter + " " + recordThrough;
    return new RowChain(Bytes.wrap(Hashing.sha256().hashString(scope, UTF_8).asBytes()));
  }

  public RowChain withTable(String name) {
    return with(new byte[] {TABLE}, Bytes.utf8(name));
  }

  public RowChain withRow(Row row) {
    var start = ByteBuffer.allocate(1 + 2 * Long.BYTES + Integer.BYTES + row.key().length());
    start.put(ROW).putLong(row.version().term()).putLong(row.version().seqno());
    return with(start.putInt(row.key().length()).put(row.key().array()).array(), row.value());
  }

  public String hex() {
    return HexFormat.of().formatHex(hash.array());
  }

  private RowChain with(byte[] start, Bytes rest) {
    var next = Hashing.sha256().newHasher().putBytes(hash.array()).putBytes(start);
    return new RowChain(Bytes.wrap(next.putBytes(rest.array()).hash().asBytes()));
  }
}
