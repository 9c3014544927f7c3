package io.tidemark.replica.time;

import io.tidemark.api.Principal;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxStatus;
import io.tidemark.replica.propose.Write;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.store.Catalogs;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.period.PeriodKeeper;
import io.tidemark.store.period.Summariser;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongBinaryOperator;

/**
 * Has a node, while it leads, seal the periods that its {@link PeriodKeeper} finds due. It also
 * stores what its {@link Summariser} makes of them.
 */
public final class Sealer {
  private final Principal self;
  private final PeriodKeeper keeper;
  private final MajorityClock clock;
  private final Store store;
  private final ReplicaService replica;
  private final Summariser summariser = new Summariser();
  private final AtomicBoolean sealing = new AtomicBoolean();
  private final AtomicBoolean storing = new AtomicBoolean();

  public Sealer(
      Principal self,
      PeriodKeeper keeper,
      MajorityClock clock,
      Store store,
      ReplicaService replica) {
    this.self = self;
    this.keeper = keeper;
    this.clock = clock;
    this.store = store;
    this.replica = replica;
  }

  /**
   * Call it every second or so, from one thread that may wait for the disk.
   *
   * @param archivedAfter how far the archive holds the record after one sequence number, when that
   *     is due to retire through another
   */
  public void check(LongBinaryOperator archivedAfter, boolean isDiskShort) {
    ReplicaStatus replicaStatus = replica.replicaStatus();
    if (sealing.get() || !replicaStatus.serving()) {
      return;
    }
    Operation seal;
    // Followers ask too, so that a new leader knows how long the first period has been open.
    try (Snapshot committed = store.committedSnapshot()) {
      // After the snapshot, so that nothing in the period was committed later than this.
      OptionalLong now = clock.supportedMillis();
      if (now.isEmpty()) {
        return;
      }
      long due =
          replicaStatus.leading() ? keeper.dueThrough(committed, now.getAsLong(), isDiskShort) : 0;
      long archivedSeqno = archivedAfter.applyAsLong(retiredSeqno(committed), due);
      var facts = new PeriodKeeper.Facts(now.getAsLong(), archivedSeqno, isDiskShort);
      seal = keeper.seal(committed, facts);
    }
    if (seal != null
        && replicaStatus.leading()
        && replicaStatus.committed().term() == replicaStatus.term()) {
      sealing.set(true);
      replica.submit(List.of(new OwnWrite(Request.of(self, seal), true, sealing)));
    }
  }

  /** Does a little of the next summary, on the same thread, and says whether more is due. */
  public boolean summarise(Catalogs catalogs) {
    if (storing.get() || !replica.replicaStatus().serving()) {
      return false;
    }
    Summariser.Step step;
    try (Snapshot committed = store.committedSnapshot()) {
      step = summariser.step(committed, catalogs.latest());
    }
    if (step instanceof Summariser.Step.Done(Operation write)) {
      storing.set(true);
      replica.submit(List.of(new OwnWrite(Request.of(self, write), false, storing)));
    }
    return step instanceof Summariser.Step.Busy;
  }

  private static long retiredSeqno(Snapshot state) {
    return Horizon.decode(state.get(Horizon.TABLE, Horizon.KEY)).retiredThrough().seqno();
  }

  /** The next check shows whether it took effect. */
  private record OwnWrite(Request request, boolean leaderOnly, AtomicBoolean inFlight)
      implements Write {
    @Override
    public void settled(Outcome.Applied outcome, TxStatus status) {
      inFlight.set(false);
    }

    @Override
    public void refused(TidemarkException reason) {
      inFlight.set(false);
    }
  }
}
