package io.tidemark.server.node;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxStatus;
import io.tidemark.api.procedure.Table;
import io.tidemark.server.replica.ReplicaService;
import io.tidemark.server.replica.Standing;
import io.tidemark.server.replica.Write;
import io.tidemark.store.Catalog;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps nodes with different jars from harming each other's tables. To a node without its jar, a
 * table would look plain: empty if it has another layout, and open to raw reads and writes. So the
 * first leader to know a table records its layout and indexes, and a node that disagrees withholds
 * the table.
 */
final class Declarations implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Declarations.class);

  private static final long CHECK_NANOS = Duration.ofMillis(250).toNanos();

  private final Principal self;
  private final Catalog catalog;
  private final Set<String> fromJars;
  private final Store store;
  private final ReplicaService replica;
  private final DutyLoop loop;

  Declarations(
      String node,
      Applications applications,
      Store store,
      ReplicaService replica,
      Consumer<Throwable> onFailure) {
    this.self = new Principal(node, Role.NODE);
    this.catalog = applications.catalog();
    this.store = store;
    this.replica = replica;
    this.fromJars = applications.fromJars().stream().map(Table::name).collect(Collectors.toSet());
    loop = new DutyLoop("declarations", this::check, onFailure);
  }

  /** Returns once what the store already records is in force. */
  void start() {
    var _ = check();
    loop.start();
  }

  @Override
  public void close() {
    loop.close();
  }

  private long check() {
    // A leader in office has applied every earlier record. Ask that first, and then read.
    Standing standing = replica.standing();
    boolean inOffice = standing.leading() && standing.committed().term() == standing.term();
    // The head, so that a record which is still Pending is not written again.
    try (Snapshot head = store.snapshot()) {
      Set<String> before = catalog.withheld();
      Map<String, String> unrecorded = catalog.checkDeclarations(head);
      if (!catalog.withheld().equals(before)) {
        LOG.warn(
            "This node's jars lack these tables, or give them another layout or other indexes: {}",
            catalog.withheld());
      }
      unrecorded.keySet().retainAll(fromJars);
      if (inOffice && !unrecorded.isEmpty()) {
        var write = Operation.ServerWrite.of(Catalog.DECLARATIONS, unrecorded);
        replica.submit(List.of(new Unanswered(Request.of(self, write))));
      }
    } catch (TidemarkException | EngineException e) {
      LOG.debug("The tables will be checked again: {}", e.getMessage());
    }
    return CHECK_NANOS;
  }

  /** The next check shows whether it took effect. */
  private record Unanswered(Request request) implements Write {
    @Override
    public void pending(Outcome.Applied outcome) {}

    @Override
    public void settled(Outcome.Applied outcome, TxStatus status) {}

    @Override
    public void refused(TidemarkException reason) {}
  }
}
