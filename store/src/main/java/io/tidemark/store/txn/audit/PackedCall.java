package io.tidemark.store.txn.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Envelope;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.txn.flat.KeyAccess;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a call's {@link Act}. It does not repeat text that its transaction appended to
 * the record, but points to it. No client sees this form: each is given {@link #toJson}.
 *
 * <pre>
 * value   = 1, role, sized name, digits in the serial, the serial, sized procedure, sized hash, piece*
 * piece   = 2 × length, text | 2 × length + 1, sized table, sized owner, row's number, offset
 * </pre>
 */
public final class PackedCall {
  /** Stands for text whose row has retired, and has since left the archive too. */
  public static final String GIVEN_UP = "[given up by the archive]";

  /** JSON never starts with this byte. */
  private static final int FORMAT = 1;

  /** The rows that a call appended to record tables. */
  @FunctionalInterface
  public interface AppendedRows {
    /** Null if the row is gone for good. */
    @Nullable Bytes valueOf(String table, Bytes key);
  }

  private PackedCall() {}

  /** The row as its readers know it. One that is not packed is returned as it is. */
  public static Row toJson(Row row, AppendedRows appended) {
    if (row.value().isEmpty() || row.value().byteAt(0) != FORMAT) {
      return row;
    }
    var in = new ByteReader(row.value().array());
    in.skip(1);
    String role = Envelope.roleOf(in.getByte()).name().toLowerCase(Locale.ROOT);
    String by = textIn(in);
    int digits = in.getInt(Short.MAX_VALUE);
    String serial = HexFormat.of().formatHex(in.getBytes((digits + 1) / 2)).substring(digits % 2);
    String procedure = textIn(in);
    String hash = HexFormat.of().formatHex(in.getBytes(in.getLength()));
    String key = row.key().asUtf8();
    var act =
        new Act(
            Instant.parse(key.substring(0, key.indexOf('/'))),
            by,
            role,
            serial,
            null,
            procedure,
            detailsIn(in, row.version().seqno(), appended),
            hash.isEmpty() ? null : hash,
            null);
    return new Row(row.key(), Json.write(act), row.version());
  }

  /**
   * Packs a call.
   *
   * @param accesses those of its run, among which are the rows that it appends
   */
  public static byte[] pack(
      Principal by, String serial, String procedure, Bytes arguments, List<KeyAccess> accesses) {
    byte[] details = Act.cut(arguments).array();
    byte[] hash = details.length < arguments.length() ? Act.hash(arguments).asBytes() : new byte[0];
    byte[] number = HexFormat.of().parseHex(serial.length() % 2 == 0 ? serial : "0" + serial);
    var out = new ByteWriter(256).putByte(FORMAT).putByte(Envelope.codeOf(by.role()));
    out.putName(by.name()).putNumber(serial.length()).put(number, 0, number.length);
    out.putName(procedure).putSized(hash, 0, hash.length);
    int done = 0;
    for (SharedText shared : SharedText.in(details, accesses)) {
      putText(details, done, shared.start(), out);
      byte[] key = shared.row().key.bytes();
      int owner = shared.ownerOffset();
      out.putNumber(2L * shared.length() + 1).putSized(key, 1, owner - 2);
      out.putSized(key, owner, key.length - Stamp.BYTES - owner);
      out.putNumber(Stamp.number(key, key.length)).putNumber(shared.offset());
      done = shared.start() + shared.length();
    }
    putText(details, done, details.length, out);
    return out.toArray();
  }

  private static void putText(byte[] details, int from, int to, ByteWriter out) {
    if (from < to) {
      out.putNumber(2L * (to - from)).put(details, from, to - from);
    }
  }

  private static String detailsIn(ByteReader in, long seqno, AppendedRows appended) {
    var details = new ByteWriter(256);
    while (in.remaining() > 0) {
      int piece = in.getInt(2 * Act.DETAILS_BYTES + 1);
      int length = piece / 2;
      if (piece % 2 == 0) {
        details.put(in.array(), in.skip(length), length);
        continue;
      }
      String table = textIn(in);
      Bytes owner = Bytes.wrap(in.getBytes(in.getLength()));
      Bytes value =
          appended.valueOf(table, RecordKey.of(owner, seqno, in.getInt(Character.MAX_VALUE)));
      int offset = in.getInt(Integer.MAX_VALUE);
      Bytes text = value == null ? Bytes.utf8(GIVEN_UP) : value.slice(offset, offset + length);
      details.put(text.array(), 0, text.length());
    }
    return new String(details.array(), 0, details.size(), UTF_8);
  }

  private static String textIn(ByteReader in) {
    return new String(in.getBytes(in.getLength()), UTF_8);
  }
}
