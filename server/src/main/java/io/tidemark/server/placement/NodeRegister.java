package io.tidemark.server.placement;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.StoredTable;
import io.tidemark.store.app.Activation;
import io.tidemark.store.txn.StoredTransaction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The procedures by which an admin tells the cluster about its nodes. */
public final class NodeRegister implements Application {
  /** Takes an {@link AddressBook.Listing}. */
  public static final String LIST_NODE = "sys.list_node";

  private static final Table TABLE = Table.of("sys.nodes", Table.Layout.LARGE);
  private static final Bytes ADDRESSES = Bytes.utf8("addresses");

  /** Nodes send each other the addresses in one frame of at most 64 KiB. */
  private static final int ROW_BYTES = 48 << 10;

  private final long incarnation;

  public NodeRegister(long incarnation) {
    this.incarnation = incarnation;
  }

  /** The address book in a state. */
  public static AddressBook addresses(Reader state) {
    Bytes row = state.get(TABLE, ADDRESSES);
    return row == null ? AddressBook.EMPTY : Json.readStored(row, AddressBook.class);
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
    return List.of(new Procedure<>(LIST_NODE, AddressBook.Listing.class, this::list));
  }

  private @Nullable Object list(Transaction tx, AddressBook.Listing change) {
    Activation.requireAdminAfterUpgrade(tx, "change a node's address");
    put(tx, ADDRESSES, addresses(tx).with(change, incarnation));
    return null;
  }

  private static void put(Transaction tx, Bytes key, Object value) {
    Bytes row = Json.write(value);
    Limits.require("the size of the nodes' " + key.asUtf8(), row.length(), ROW_BYTES);
    ((StoredTransaction) tx).set(new StoredTable(TABLE).key(key), row.array());
  }
}
