package io.tidemark.store.data;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Table;
import java.util.HexFormat;

/**
 * Where the keys lie that procedures have asked the store to remember for a while.
 *
 * <p>Each is an empty row under the <em>generation</em> in which it was written. A generation lasts
 * for the request retention. Look-ups try the current one and the one before, and older ones leave
 * in whole files.
 */
public final class RememberedKeys {
  /**
   * Has a copy of the {@link Horizon}'s generation under {@link #KEY}. It is a setting, so reading
   * it costs a transaction next to nothing.
   */
  public static final Table GENERATION = Table.settings("sys.generation");

  public static final Bytes KEY = Bytes.utf8("generation");

  /** The generation's hexadecimal digits follow the family's byte and a slash. */
  private static final int GENERATION_OFFSET = 2;

  private static final int GENERATION_END = GENERATION_OFFSET + 8;

  private RememberedKeys() {}

  public static byte[] of(int generation, Table table, Bytes key) {
    return space(generation, table.name()).key(key);
  }

  /**
   * The generation of a stored key, or of the prefix that names its table. A key of another form
   * counts as generation zero.
   */
  public static int generationOf(byte[] key) {
    if (key.length < GENERATION_END || key[GENERATION_OFFSET - 1] != '/') {
      return 0;
    }
    int generation = 0;
    for (int at = GENERATION_OFFSET; at < GENERATION_END; at++) {
      if (!HexFormat.isHexDigit(key[at])) {
        return 0;
      }
      generation = generation << 4 | HexFormat.fromHexDigit(key[at]);
    }
    return Math.max(0, generation);
  }

  /** A bound above the keys that this generation has forgotten, and below the others. */
  public static byte[] keptFrom(int generation) {
    return space(Math.max(0, generation - 1), "").start();
  }

  /** No table can have a name with a slash, so feeds pass these rows over. */
  private static Space space(int generation, String table) {
    return new Space(Family.REMEMBERED, '/' + HexFormat.of().toHexDigits(generation) + table);
  }
}
