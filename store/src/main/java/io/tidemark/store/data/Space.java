package io.tidemark.store.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.Bytes;
import io.tidemark.api.Check;
import io.tidemark.api.procedure.Table;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The stored keys of one table or index: a family byte, the name, a zero byte, then the user's key.
 * Make one per table and keep it.
 */
public final class Space {
  /**
   * Before a name, this names the rows that it has as a plain table. Release 0.1.0 may have left
   * some under a name that is built in by now, with another layout.
   */
  public static final String PLAIN_PREFIX = "sys.plain.";

  private final byte[] prefix;

  public Space(Family family, String name) {
    Check.that(name.indexOf(0) < 0, "a space's name has no zero byte");
    byte[] text = name.getBytes(UTF_8);
    prefix = new byte[text.length + 2];
    prefix[0] = family.code();
    System.arraycopy(text, 0, prefix, 1, text.length);
  }

  public static Space of(Table table) {
    String name = table.name();
    return name.startsWith(PLAIN_PREFIX)
        ? new Space(Family.LARGE, name.substring(PLAIN_PREFIX.length()))
        : new Space(Family.of(table.layout()), name);
  }

  /** The space that a stored key belongs to. */
  public static Space ofKey(byte[] key) {
    return new Space(Family.ofKey(key), new String(key, 1, prefixLength(key, 0) - 2, UTF_8));
  }

  /** How many bytes of the stored key at {@code offset} name its space. */
  public static int prefixLength(byte[] key, int offset) {
    int end = offset + 1;
    while (key[end] != 0) {
      end++;
    }
    return end + 1 - offset;
  }

  /** The user's part of a stored key. */
  public static Bytes userKey(byte[] key) {
    return Bytes.wrap(Arrays.copyOfRange(key, prefixLength(key, 0), key.length));
  }

  public Family family() {
    return Family.ofKey(prefix);
  }

  public String name() {
    return new String(prefix, 1, prefix.length - 2, UTF_8);
  }

  /** The stored form of a user's key. */
  public byte[] key(Bytes userKey) {
    byte[] key = Arrays.copyOf(prefix, prefix.length + userKey.length());
    System.arraycopy(userKey.array(), 0, key, prefix.length, userKey.length());
    return key;
  }

  /** The least stored key of this space. */
  public byte[] start() {
    return prefix.clone();
  }

  /** A bound above every stored key of this space, and below the next space. */
  public byte[] end() {
    byte[] end = prefix.clone();
    end[end.length - 1] = 1;
    return end;
  }

  public boolean contains(byte[] key) {
    return key.length >= prefix.length
        && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Space space && Arrays.equals(prefix, space.prefix);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(prefix);
  }

  @Override
  public String toString() {
    return family() + ":" + name();
  }
}
