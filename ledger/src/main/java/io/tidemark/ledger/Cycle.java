package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A closed cycle, as it is stored.
 *
 * @param previous the cycle that closed before it, if any
 * @param gains how much each position changed since the close before, by {@code BANK/CURRENCY}. It
 *     is empty if they are in {@link CyclePage}s
 */
public record Cycle(long closedAtMs, @Nullable String previous, Map<String, Long> gains) {

  /** Reads a value of {@link Tables#CYCLES}. */
  public static Cycle decode(Bytes value) {
    Decoder in = new Decoder(value);
    long closedAtMs = in.number();
    Map<String, Long> gains = new TreeMap<>();
    for (long left = in.number(); left > 0; left--) {
      gains.put(in.name(), in.number());
    }
    return new Cycle(closedAtMs, in.rest(), gains);
  }

  Bytes encode() {
    Encoder out = new Encoder().number(closedAtMs).number(gains.size());
    for (Map.Entry<String, Long> gain : gains.entrySet()) {
      out = out.name(gain.getKey()).number(gain.getValue());
    }
    return out.finish(previous);
  }
}
