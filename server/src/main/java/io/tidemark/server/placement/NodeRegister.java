package io.tidemark.server.placement;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.store.StoredTable;
import io.tidemark.store.app.Activation;
import io.tidemark.store.txn.StoredTransaction;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The procedures by which an admin tells the cluster about its nodes. */
public final class NodeRegister implements Application {
  /** Takes an {@link AddressBook.Listing}. */
  public static final String LIST_NODE = "sys.list_node";

  /** Takes {@link OfRegion}. */
  public static final String LEAD_FROM = "sys.lead_from";

  /** Takes {@link Draining}. */
  public static final String DRAIN = "sys.drain";

  /** The region that should lead, or null for any. */
  public record OfRegion(@Nullable String region) {}

  /** Takes a node out of service, or puts it back. */
  public record Draining(String node, boolean drained) {}

  private static final Bytes PLACEMENT = Bytes.utf8("placement");
  private static final Table TABLE = Table.of("sys.nodes", Table.Layout.LARGE);
  private static final Bytes ADDRESSES = Bytes.utf8("addresses");

  /** Nodes send each other the addresses in one frame of at most 64 KiB. */
  private static final int ROW_BYTES = 48 << 10;

  private final long incarnation;
  private final Supplier<NodeConfig> config;

  public NodeRegister(Supplier<NodeConfig> config) {
    this.config = config;
    incarnation = config.get().incarnation();
  }

  /** The placement in a state, for a cluster of this incarnation. */
  public static Placement placement(Reader state, long incarnation) {
    Bytes row = state.get(TABLE, PLACEMENT);
    Placement stored = row == null ? Placement.NONE : Json.readKnown(row, Placement.class);
    return stored.incarnation() == incarnation
        ? stored
        : new Placement(incarnation, null, List.of());
  }

  /** The address book in a state. */
  public static AddressBook addresses(Reader state) {
    Bytes row = state.get(TABLE, ADDRESSES);
    return row == null ? AddressBook.EMPTY : Json.readKnown(row, AddressBook.class);
  }

  /** The transaction that wrote that book. This scans, and so costs more. */
  public static TxId writerOfAddresses(Reader state) {
    List<Row> rows = state.scan(TABLE, KeyRange.only(ADDRESSES), 1);
    return rows.isEmpty() ? TxId.ZERO : rows.getFirst().version();
  }

  @Override
  public String name() {
    return "sys.nodes";
  }

  @Override
  public List<Table> tables() {
    return List.of();
  }

  @Override
  public List<Procedure<?>> procedures() {
    return List.of(
        new Procedure<>(LIST_NODE, AddressBook.Listing.class, this::list),
        new Procedure<>(LEAD_FROM, OfRegion.class, this::leadFrom),
        new Procedure<>(DRAIN, Draining.class, this::drain));
  }

  private @Nullable Object leadFrom(Transaction tx, OfRegion of) {
    Activation.requireAdmin(tx, "choose the leader's region");
    String region = of.region();
    if (region != null
        && config.get().members().stream().noneMatch(each -> each.region().equals(region))) {
      throw TidemarkException.badRequest("there is no region " + Bytes.utf8(region));
    }
    put(tx, PLACEMENT, new Placement(incarnation, region, placement(tx, incarnation).drained()));
    return null;
  }

  private @Nullable Object drain(Transaction tx, Draining order) {
    Activation.requireAdmin(tx, "drain a node");
    String node = Objects.requireNonNullElse(order.node(), "");
    if (config.get().member(node).isEmpty()) {
      throw TidemarkException.badRequest("there is no node " + Bytes.utf8(node));
    }
    put(tx, PLACEMENT, placement(tx, incarnation).withDrained(node, order.drained()));
    return null;
  }

  private @Nullable Object list(Transaction tx, AddressBook.Listing change) {
    Activation.requireAdmin(tx, "change a node's address");
    AddressBook before = addresses(tx);
    AddressBook after = before.with(change, incarnation);
    put(tx, ADDRESSES, after);
    if (!after.equals(before)) { // A machine's successor does not inherit its drain.
      put(tx, PLACEMENT, placement(tx, incarnation).withDrained(change.name(), false));
    }
    return null;
  }

  private static void put(Transaction tx, Bytes key, Object value) {
    Bytes row = Json.write(value);
    Limits.require("the size of the nodes' " + key.asUtf8(), row.length(), ROW_BYTES);
    ((StoredTransaction) tx).set(new StoredTable(TABLE).key(key), row.array());
  }
}
