package io.tidemark.store.txn.flat;

import com.google.common.math.LongMath;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Shortfall;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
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
    List<Failed> failed = new ArrayList<>(1);
    for (int i = 0; i < run.keyCount(); i++) {
      FlatKey key = run.key(i);
      if (key.hasAdd() && !key.resolve()) {
        failed.add(new Failed(key, run));
      }
    }
    Decline first = firstDecline(failed);
    String reason = first.reason();
    List<Shortfall> found = new ArrayList<>();
    for (int i = 0; i < failed.size() && found.size() < Shortfall.MOST; i++) {
      long amount = failed.get(i).shortfall(reason);
      if (amount > 0) {
        found.add(new Shortfall(Space.userKey(failed.get(i).key).asUtf8(), amount));
      }
    }
    return new Result.Declined(
        reason, found.isEmpty() ? Bytes.EMPTY : Json.write(found), first.call());
  }

  /**
   * An overflow is the reason only if there is no other. Otherwise a caller could add a huge amount
   * that nothing covers to a counter that it may not read, and learn its value from the reason.
   */
  private static Decline firstDecline(List<Failed> failed) {
    for (Failed each : failed) {
      Decline decline = Counters.breach(each.bounds, each.isAbsent, each.before, each.delta);
      if (decline != null && !decline.equals(Bound.OVERFLOW)) {
        return decline;
      }
    }
    return Bound.OVERFLOW;
  }

  /** The adds to one key. */
  private static final class Failed {
    final byte[] key;
    final List<Bound> bounds;
    final boolean isAbsent;
    final long before;
    final long delta;

    Failed(FlatKey adds, FlatRun run) {
      key = adds.toArray();
      bounds = adds.bounds(run.bytes());
      isAbsent = adds.base().isAbsent();
      before = Counters.numberIn(isAbsent ? null : adds.base().toArray(), key);
      delta = adds.delta();
    }

    /**
     * How far they leave the counter below a bound that has this reason and asks to be named. Zero
     * if they do not.
     */
    long shortfall(String reason) {
      long total = LongMath.saturatedAdd(before, delta);
      long worst = 0;
      for (Bound bound : bounds) {
        if (bound.named()
            && bound.outside().reason().equals(reason)
            && (!isAbsent || bound.absent() == null)) {
          worst = Math.max(worst, LongMath.saturatedSubtract(bound.min(), total));
        }
      }
      return worst;
    }
  }
}
