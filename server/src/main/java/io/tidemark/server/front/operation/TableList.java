package io.tidemark.server.front.operation;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Names;
import io.tidemark.api.Principal;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.ReadRule;
import io.tidemark.api.procedure.Table;
import io.tidemark.replica.answer.ReadRights;
import io.tidemark.replica.answer.ReadVersions;
import io.tidemark.server.app.Guard;
import io.tidemark.server.front.request.Caller;
import io.tidemark.server.front.request.ReplyChannel;
import io.tidemark.store.Declaration;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Space;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.engine.View;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.DeclaredTable;
import io.tidemark.wire.v1.TablesReply;
import io.tidemark.wire.v1.TablesRequest;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One page of the tables that a caller may read. Nothing records the plain tables, so they are
 * found in the engine, by a seek for each. A table that no active application declares is listed
 * only if it has a row that the caller may read, so a member never learns the names that others
 * chose.
 */
final class TableList {
  private static final int PAGE_TABLES = 1000;

  /**
   * A member's page passes over the tables of all others, and may not end at one of their names. So
   * it is made in steps of this many names, between which identities take turns.
   */
  private static final int STEP_TABLES = 2000;

  private final Sources sources;
  private final Principal caller;
  private final ReadRights access;
  private final View view;
  private final Snapshot snapshot;
  private final Set<String> active;

  private TableList(
      Sources sources, Principal caller, ReadRights access, View view, Snapshot snapshot) {
    this.sources = sources;
    this.caller = caller;
    this.access = access;
    this.view = view;
    this.snapshot = snapshot;
    this.active =
        sources.catalog().at(snapshot).tables().stream()
            .map(Table::name)
            .collect(Collectors.toSet());
  }

  static CompletableFuture<TablesReply> read(
      Sources sources, ReadVersions versions, ReplyChannel origin, TablesRequest request) {
    String after = request.getNext().isEmpty() ? "" : Names.require("table", request.getNext());
    CompletableFuture<TxId> at =
        request.hasAt() ? versions.drained(request.getAt()) : versions.drainedSinceNow();
    var page = new CompletableFuture<TablesReply>();
    step(sources, origin, at, TablesReply.newBuilder().setNext(after), page);
    return page;
  }

  /** Loops through callbacks, as a chain of futures would grow with the number of tables. */
  private static void step(
      Sources sources,
      ReplyChannel origin,
      CompletableFuture<TxId> at,
      TablesReply.Builder reply,
      CompletableFuture<TablesReply> page) {
    Caller caller = origin.caller();
    var _ =
        Tasks.run(
                at,
                caller.account().auditors(),
                () -> {
                  if (origin.isGone()) {
                    throw TidemarkException.unavailable("the caller has hung up");
                  }
                  View view = sources.engine().viewAt(at.join());
                  try (Snapshot snapshot = Snapshot.of(view);
                      var access = ReadRights.toCommitted(caller, sources)) {
                    return new TableList(sources, caller.principal(), access, view, snapshot)
                        .addTo(reply);
                  }
                })
            .whenComplete(
                (isComplete, thrown) -> {
                  if (thrown != null) {
                    page.completeExceptionally(thrown);
                  } else if (isComplete) {
                    page.complete(reply.build());
                  } else {
                    step(sources, origin, at, reply, page);
                  }
                });
  }

  /** Goes on from the reply's {@code next}, and returns whether the page is complete. */
  private boolean addTo(TablesReply.Builder reply) {
    NavigableSet<String> declared = new TreeSet<>(active);
    snapshot
        .scan(Declaration.TABLE, KeyRange.ALL, Integer.MAX_VALUE)
        .forEach(row -> declared.add(row.key().asUtf8()));
    NavigableSet<String> known = new TreeSet<>(declared);
    known.addAll(hidden());
    String name = reply.setAsOf(Wire.version(snapshot.version())).getNext();
    for (int seen = 0; seen < STEP_TABLES && reply.getTablesCount() < PAGE_TABLES; seen++) {
      String nextKnown = known.higher(name);
      String nextPlain = storedAfter(name);
      name =
          nextPlain == null || (nextKnown != null && nextKnown.compareTo(nextPlain) < 0)
              ? nextKnown
              : nextPlain;
      if (name == null) {
        reply.clearNext();
        return true;
      }
      Table table = access.table(name, snapshot);
      if (isShown(table)) {
        reply.addTables(name);
        if (declared.contains(name)) {
          reply.addDeclared(describe(table));
        }
      }
    }
    return reply.setNext(name).getTablesCount() == PAGE_TABLES;
  }

  /** The names of any plain tables that lie behind built-in ones. */
  private List<String> hidden() {
    return sources.catalog().at(snapshot).tables().stream()
        .filter(table -> table.layout() != Table.Layout.LARGE)
        .filter(table -> Declaration.of(table.name(), snapshot) == null)
        .map(table -> Space.PLAIN_PREFIX + table.name())
        .filter(Names::isValid)
        .toList();
  }

  /** The next name that has rows in the layout of plain tables. */
  private @Nullable String storedAfter(String name) {
    byte[] end = {Family.LARGE.code(), (byte) 0xFF};
    try (Cursor rows = view.scan(new Space(Family.LARGE, name).end(), end)) {
      return rows.next() ? Space.ofKey(rows.key()).name() : null;
    }
  }

  private boolean isShown(Table table) {
    Bytes own = caller.readsEverything() ? Bytes.EMPTY : Bytes.utf8(caller.name() + "/");
    boolean mayRead = allows(table.readRule(), own);
    if (active.contains(table.name())) {
      return mayRead || table.indexes().stream().anyMatch(index -> allows(index.readRule(), own));
    }
    // A record table cannot be dropped, and its rows may all be in the archive.
    return mayRead
        && (table.layout() == Table.Layout.RECORD
            || !snapshot.scan(table, KeyRange.prefix(own), 1).isEmpty());
  }

  /** A faulty rule lets nobody read, so it hides its table, and the others are still listed. */
  private boolean allows(ReadRule rule, Bytes key) {
    try {
      return access.allows(rule, key);
    } catch (RuntimeException e) {
      if (Guard.isPassing(e)) {
        throw e;
      }
      return false;
    }
  }

  private DeclaredTable describe(Table table) {
    var described =
        DeclaredTable.newBuilder().setName(table.name()).setLayout(table.layout().name());
    snapshot
        .withIndexes(table)
        .indexes()
        .forEach(each -> described.addIndexes(each.index().name()));
    return described.build();
  }
}
