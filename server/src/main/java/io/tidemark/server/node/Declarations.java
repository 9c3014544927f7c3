package io.tidemark.server.node;

import com.google.common.collect.Maps;
import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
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
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps nodes with different jars from harming each other's tables. To a node without its jar, a
 * table would look plain: empty if it has another layout, and open to raw reads and writes. So the
 * first leader to know a table records its layout and indexes, and a node that disagrees withholds
 * the table: an index that came later would lack rows.
 */
final class Declarations implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Declarations.class);
  private static final String TABLE = "sys.tables";
  private static final long CHECK_NANOS = Duration.ofMillis(250).toNanos();

  private final Principal self;
  private final Catalog catalog;
  private final Map<String, String> ownLayouts = new TreeMap<>();
  private final Store store;
  private final ReplicaService replica;
  private final DutyLoop loop;
  private Set<String> withheld = Set.of();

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
    for (Table table : applications.fromJars()) {
      ownLayouts.put(table.name(), describe(table));
    }
    loop = new DutyLoop("declarations", this::check, onFailure);
  }

  private static String describe(Table table) {
    return table.indexes().stream()
        .map(index -> " " + index.name())
        .sorted()
        .collect(Collectors.joining("", table.layout().name(), ""));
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
      Map<String, String> recorded =
          head.scan(catalog.table(TABLE), KeyRange.ALL, Integer.MAX_VALUE).stream()
              .collect(Collectors.toMap(row -> row.key().asUtf8(), row -> row.value().asUtf8()));
      withholdDiffering(recorded);
      if (inOffice) {
        recordAllBut(recorded.keySet());
      }
    } catch (TidemarkException | EngineException e) {
      LOG.debug("The tables will be checked again: {}", e.getMessage());
    }
    return CHECK_NANOS;
  }

  private void withholdDiffering(Map<String, String> recorded) {
    Set<String> differing =
        Set.copyOf(
            Maps.filterEntries(
                    recorded, row -> !row.getValue().equals(ownLayouts.get(row.getKey())))
                .keySet());
    if (!differing.equals(withheld)) {
      withheld = differing;
      catalog.withhold(differing);
      LOG.warn(
          "This node's jars lack these tables, or give them another layout or other indexes: {}",
          differing);
    }
  }

  private void recordAllBut(Set<String> recorded) {
    List<Mutation> rows =
        ownLayouts.entrySet().stream()
            .filter(own -> !recorded.contains(own.getKey()))
            .<Mutation>map(
                own ->
                    new Mutation.Put(TABLE, Bytes.utf8(own.getKey()), Bytes.utf8(own.getValue())))
            .toList();
    if (!rows.isEmpty()) {
      replica.submit(List.of(new Unanswered(Request.of(self, new Operation.ServerWrite(rows)))));
    }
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
