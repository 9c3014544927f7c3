package io.tidemark.store.period;

import com.google.common.base.Strings;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Snapshot;
import java.util.Objects;

/**
 * A sealed period: the transactions after those of the period before, up to and with {@code last}.
 * It is a row of JSON in {@link #TABLE}, and stays there once the period is retired.
 */
public record Period(long number, TxId last, long sealedMs) {
  public static final Table TABLE = Table.PERIODS;

  static Period read(Snapshot state, long number) {
    return Json.read(Objects.requireNonNull(state.get(TABLE, key(number))), Period.class);
  }

  static Bytes key(long number) {
    return Bytes.utf8(Strings.padStart(Long.toString(number), 10, '0'));
  }
}
