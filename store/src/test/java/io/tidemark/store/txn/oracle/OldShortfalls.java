package io.tidemark.store.txn.oracle;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Shortfall;
import io.tidemark.api.procedure.Decline;
import io.tidemark.store.data.Space;
import io.tidemark.store.txn.Result;
import java.util.ArrayList;
import java.util.List;

/**
 * Says which counters made a transaction decline. Only the sequencer can know: the procedure never
 * read them, and reading them would make it lose races.
 */
final class OldShortfalls {
  private OldShortfalls() {}

  /** The result of a transaction whose adds, at the sequencer, ended in this decline. */
  static Result.Declined explain(Decline decline, List<OldKeyAccess> accesses) {
    List<Shortfall> found = new ArrayList<>();
    for (int i = 0; i < accesses.size() && found.size() < Shortfall.MOST; i++) {
      OldKeyAccess access = accesses.get(i);
      long amount = access.shortfall(decline.reason());
      if (amount > 0) {
        found.add(new Shortfall(Space.userKey(access.key.bytes()).asUtf8(), amount));
      }
    }
    return new Result.Declined(decline.reason(), found.isEmpty() ? Bytes.EMPTY : Json.write(found));
  }
}
