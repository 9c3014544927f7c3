package io.tidemark.api.history;

import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import java.util.Base64;
import java.util.function.Function;

/**
 * A head as clients get it, keep it and show it. A signed one that the cluster lacks stops the
 * cluster. An unsigned one, which anybody could make up, fails only its holder's requests.
 *
 * @param note the signed note, which nobody has verified yet; empty if the head is unsigned
 */
public record CarriedHead(Head head, Bytes note) {
  /** The most that a client may show at once. */
  public static final int MAX_SHOWN = 16;

  private static final int UNSIGNED_PARTS = 5;

  public static CarriedHead unsigned(Head head) {
    return new CarriedHead(head, Bytes.EMPTY);
  }

  public static CarriedHead signed(Bytes note) {
    return new CarriedHead(HeadNote.parse(note).head(), note);
  }

  /** Reads a {@link #token}, or refuses it with {@code BAD_REQUEST}. */
  public static CarriedHead parse(String token) {
    return parse(token, Epoch::parse);
  }

  /** The same for one who reads many, and remembers what {@link Epoch#parse} made of a text. */
  public static CarriedHead parse(String token, Function<String, Epoch> epochs) {
    String[] parts = token.split(":", UNSIGNED_PARTS + 1);
    try {
      if (parts.length != UNSIGNED_PARTS) {
        return signed(Bytes.wrap(Base64.getDecoder().decode(token)));
      }
      long termStart = Long.parseLong(parts[3]);
      TxId id = TxId.parse(parts[1]);
      if (termStart < 0 || termStart > id.seqno()) {
        throw notAHead(token);
      }
      long logHash = Long.parseUnsignedLong(parts[2], 16);
      long termHash = Long.parseUnsignedLong(parts[4], 16);
      return unsigned(new Head(epochs.apply(parts[0]), id, logHash, termStart, termHash));
    } catch (IllegalArgumentException e) {
      throw notAHead(token).withCause(e);
    }
  }

  public boolean isSigned() {
    return !note.isEmpty();
  }

  /**
   * One word of ASCII, fit for a header: the note in Base64, or else {@code
   * EPOCH:ID:LOG-HASH:TERM-START:TERM-HASH}.
   */
  public String token() {
    return isSigned()
        ? Base64.getEncoder().encodeToString(note.array())
        : String.join(
            ":",
            head.epoch().toString(),
            head.id().toString(),
            Long.toHexString(head.logHash()),
            Long.toString(head.termStart()),
            Long.toHexString(head.termHash()));
  }

  private static TidemarkException notAHead(String token) {
    return TidemarkException.badRequest(
        "show a head exactly as a node gave it, not " + Bytes.utf8(token));
  }
}
