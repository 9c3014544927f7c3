package io.tidemark.store.txn.flat;

import com.google.common.math.LongMath;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Shortfall;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.Space;
import io.tidemark.store.txn.Result;
import java.util.ArrayList;
import java.util.List;

/**
 * Says why a run's adds could not be resolved, and which counters fell short. Only the sequencer
 * can know: the procedure never read them, and reading them would make it lose races.
 */
public final class FailedAdds {
  private FailedAdds() {}

  /**
   * The result of a run for which {@link FlatRun#resolveAdds} returned false.
   *
   * @throws TidemarkException if it adds to a value that is no counter
   */
  public static Result.Declined explain(FlatRun run) {
    List<FlatKey> failed = run.keys().filter(key -> key.hasAdd() && !key.resolve()).toList();
    Decline first = firstDecline(failed, run);
    String reason = first.reason();
    List<Shortfall> found = new ArrayList<>();
    for (int i = 0; i < failed.size() && found.size() < Shortfall.MOST; i++) {
      FlatKey key = failed.get(i);
      long amount = shortfall(key, run, reason);
      if (amount > 0) {
        found.add(new Shortfall(Space.userKey(key.key().toArray()).asUtf8(), amount));
      }
    }
    return new Result.Declined(
        reason, found.isEmpty() ? Bytes.EMPTY : Json.write(found), first.call());
  }

  /**
   * An overflow is the reason only if there is no other. Otherwise a caller could add a huge amount
   * that nothing covers to a counter that it may not read, and learn its value from the reason.
   */
  private static Decline firstDecline(List<FlatKey> failed, FlatRun run) {
    for (FlatKey key : failed) {
      byte[] base = key.base().isAbsent() ? null : key.base().toArray();
      try {
        Counters.requireWithin(key.bounds(run.bytes()), key.key().toArray(), base, key.delta());
      } catch (Decline decline) {
        if (!decline.equals(Bound.OVERFLOW)) {
          return decline;
        }
      }
    }
    return Bound.OVERFLOW;
  }

  /**
   * How far the adds leave the counter below a bound that has this reason and asks to be named.
   * Zero if they do not.
   */
  private static long shortfall(FlatKey key, FlatRun run, String reason) {
    ByteSlice base = key.base();
    if (!base.isAbsent() && base.length() != Long.BYTES) {
      return 0;
    }
    long total = LongMath.saturatedAdd(base.isAbsent() ? 0 : base.asLong(), key.delta());
    long worst = 0;
    for (Bound bound : key.bounds(run.bytes())) {
      if (bound.named()
          && bound.outside().reason().equals(reason)
          && (!base.isAbsent() || bound.absent() == null)) {
        worst = Math.max(worst, LongMath.saturatedSubtract(bound.min(), total));
      }
    }
    return worst;
  }
}
