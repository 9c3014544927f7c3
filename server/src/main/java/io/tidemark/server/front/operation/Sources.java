package io.tidemark.server.front.operation;

import io.tidemark.log.LogReader;
import io.tidemark.replica.answer.ReadSources;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.replica.time.MajorityClock;
import io.tidemark.server.archive.ArchiveService;
import io.tidemark.server.metrics.ProcedureMeters;
import io.tidemark.server.placement.Placement;
import io.tidemark.store.Catalogs;
import io.tidemark.store.Store;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.history.History;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.wire.v1.ApplicationStatus;
import java.util.List;
import java.util.function.Supplier;

/**
 * The parts of a node that answers come from. Only {@code replica} is ever asked to change. The
 * {@code log} is that on its own disk, so it never waits for the archive.
 */
public record Sources(
    ReplicaService replica,
    Catalogs catalog,
    Supplier<List<ApplicationStatus>> applications,
    Supplier<Placement> placement,
    ProcedureMeters procedureMeters,
    Preparer preparer,
    Store store,
    Engine engine,
    History history,
    LogReader log,
    Revocations revocations,
    MajorityClock clock,
    ArchiveService archive)
    implements ReadSources {
  /** Whether a node is drained. One that leads is not, since then no other voter could. */
  boolean isDrained(String self) {
    return placement.get().drained().contains(self) && !replica.replicaStatus().leading();
  }

  Sources with(Preparer other) {
    return new Sources(
        replica,
        catalog,
        applications,
        placement,
        procedureMeters,
        other,
        store,
        engine,
        history,
        log,
        revocations,
        clock,
        archive);
  }
}
