package io.tidemark.sim;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.api.procedure.ReadRule;
import io.tidemark.replica.answer.Deadlines;
import io.tidemark.replica.answer.PendingWrites;
import io.tidemark.replica.answer.ReadRights;
import io.tidemark.replica.answer.ReadSources;
import io.tidemark.replica.answer.ReadVersions;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.sim.Violation.Rule;
import io.tidemark.store.Catalog;
import io.tidemark.store.Catalogs;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.wire.OwnWrites;
import io.tidemark.wire.v1.ReadOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * One process's real code for reads, with the judges of rights and of own writes. All writes that
 * the process answers as Pending count as those of one caller, who also makes its reads.
 */
final class NodeReads implements ReadSources, Deadlines, PendingWrites.Keeper {
  private static final SimulatedCaller MEMBER =
      new SimulatedCaller(new Principal("reader", Role.MEMBER));

  /** A right that comes and goes with the traffic, so that Pending writes often change it. */
  private static final ReadRule RULE = (_, _, state) -> isGranted(Bank.read(state));

  private final Cluster cluster;
  private final Node node;
  private final Catalogs catalogs;
  private final ReadVersions versions;
  private final PendingWrites pendingWrites;
  private @Nullable Revocations revocations;

  /** What the caller was told is Pending, since its last notice of a lost write. */
  private final List<TxId> owed = new ArrayList<>();

  NodeReads(Cluster cluster, Node node, Catalogs catalogs) {
    this.cluster = cluster;
    this.node = node;
    this.catalogs = catalogs;
    versions = new ReadVersions(replica(), store(), this);
    List<OwnWrites> scopes = List.of(new OwnWrites());
    pendingWrites = new PendingWrites(node::replicaStatus, () -> scopes, TxId.ZERO, this);
  }

  ReadVersions versions() {
    return versions;
  }

  void answeredPending(TxId id) {
    pendingWrites.add(id);
    owed.add(id);
  }

  /** A current read that has just opened this version must have the caller's writes, or say so. */
  void judgeOwnWrites(TxId version) {
    History history = cluster.history();
    try {
      pendingWrites.requireIn(version, ReadOptions.getDefaultInstance(), true);
    } catch (TidemarkException notice) {
      if (notice.code() == ErrorCode.ROLLED_BACK) {
        TxStatus truth = history.status(notice.version().orElseThrow());
        Violation.unless(truth == TxStatus.INVALID, Rule.STATUS_MOVES_FORWARD, node, notice);
        cluster.world().tally().count("notice of a lost write");
      }
      if (notice.code() != ErrorCode.UNAVAILABLE) {
        owed.clear();
      }
      return;
    }
    for (TxId id : owed) {
      boolean included = history.version(version).includes(id);
      Violation.unless(included, Rule.OWN_WRITES, node, "shows", version, "without", id);
    }
    owed.removeIf(id -> node.replicaStatus().finalStatus(id) == TxStatus.COMMITTED);
  }

  /** A member is shown the data only if it has the right at the watermark and in newer data. */
  void judgeRights(Snapshot data) {
    TxId watermark = node.replicaStatus().committed();
    boolean shown;
    try (var rights = ReadRights.to(data, MEMBER, this)) {
      shown = rights.shows(RULE, Bytes.EMPTY);
    } catch (TidemarkException _) {
      return; // A refusal shows nothing.
    }
    boolean allowed =
        isGrantedAt(watermark)
            && (data.version().seqno() <= watermark.seqno() || isGrantedAt(data.version()));
    Violation.unless(shown == allowed, Rule.RIGHTS, node, data.version(), "under", watermark);
    cluster.world().tally().count(shown ? "right granted" : "right denied");
  }

  private boolean isGrantedAt(TxId version) {
    return isGranted(cluster.history().version(version).state());
  }

  private static boolean isGranted(Bank.State state) {
    return state.moves() % 2 == 0;
  }

  @Override
  public ReplicaService replica() {
    return node.service();
  }

  @Override
  public Store store() {
    return node.storage().store();
  }

  @Override
  public Catalogs catalog() {
    return catalogs;
  }

  /** Made at the first read, since a process may start without a state. */
  @Override
  public Revocations revocations() {
    if (revocations == null) {
      revocations = new Revocations(store(), Catalog.of(List.of()));
    }
    return revocations;
  }

  @Override
  public <T> CompletableFuture<T> within(Duration deadline, CompletableFuture<T> future) {
    node.later(deadline.toNanos(), () -> future.completeExceptionally(new TimeoutException()));
    return future;
  }

  /** The caller is a session, which ends with the process, so nothing is kept on disk. */
  @Override
  public PendingWrites.Hold hold(TxId id) {
    throw new UnsupportedOperationException("a session's replies are never held");
  }

  @Override
  public void changed() {}

  @Override
  public void requireRemembered(boolean heard) {}
}
