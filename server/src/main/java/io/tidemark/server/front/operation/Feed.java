package io.tidemark.server.front.operation;

import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.log.Entry;
import io.tidemark.log.TrimmedException;
import io.tidemark.server.front.request.Caller;
import io.tidemark.server.front.request.Source;
import io.tidemark.server.front.request.Visit;
import io.tidemark.server.replica.Standing;
import io.tidemark.store.data.Batch;
import io.tidemark.store.data.BatchReader;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Space;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Change;
import io.tidemark.wire.v1.FeedPage;
import io.tidemark.wire.v1.FeedTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One caller's way through the committed log. It holds nothing between pages but a position. */
final class Feed implements Source<FeedPage> {
  private static final int PAGE_BYTES = 1 << 20;
  private static final Duration POLL = Duration.ofMillis(20);

  private final Sources sources;
  private final Caller caller;
  private final Set<String> tables;
  private final Consumer<Caller> check;
  private final BatchReader writes = new BatchReader();
  private CompletableFuture<TxId> position;

  /** The first page tells the caller where it stands, and one after a large one frees its share. */
  private boolean pageDue = true;

  private volatile boolean closed;

  Feed(
      Sources sources,
      Caller caller,
      Set<String> tables,
      CompletableFuture<TxId> after,
      Consumer<Caller> check) {
    this.sources = sources;
    this.caller = caller;
    this.tables = tables;
    this.position = after;
    this.check = check;
  }

  @Override
  public CompletableFuture<Optional<FeedPage>> next() {
    var page = new CompletableFuture<Optional<FeedPage>>();
    poll(position, page);
    return page;
  }

  @Override
  public void close() {
    closed = true;
  }

  /** Loops through callbacks, as a chain of futures would grow for as long as the log is quiet. */
  private void poll(CompletableFuture<?> ready, CompletableFuture<Optional<FeedPage>> result) {
    var _ =
        Tasks.run(ready, caller.account().auditors(), this::read)
            .whenComplete(
                (page, thrown) -> {
                  if (thrown != null) {
                    result.completeExceptionally(thrown);
                  } else if (page.isPresent() || closed) {
                    result.complete(page);
                  } else {
                    poll(Tasks.after(POLL), result);
                  }
                });
  }

  private Optional<FeedPage> read() {
    check.accept(caller);
    Standing standing = sources.replica().standing();
    standing.requireServing();

    TxId after = position.join();
    var page = new PageBuilder(after);
    try (var access = new Access(caller.principal(), sources.store())) {
      for (Entry entry : entriesAfter(after, standing)) {
        // The disk may still hold a deposed leader's entry where a committed one now belongs.
        if (entry.lastSeqno() > standing.committed().seqno()
            || standing.terms().termAt(entry.lastSeqno()) != entry.term()
            || !page.add(entry, access)) {
          break;
        }
      }
    }
    position = CompletableFuture.completedFuture(page.through);
    if (!pageDue && page.through.equals(after)) {
      return Optional.empty();
    }
    FeedPage built = page.build();
    pageDue = built.getSerializedSize() >= Visit.UNIT_BYTES / 2;
    return Optional.of(built);
  }

  private List<Entry> entriesAfter(TxId after, Standing standing) {
    try {
      // Pages that the caller has not taken count against its share, so its feeds wait for it.
      return after.seqno() < standing.committed().seqno()
              && caller.account().bufferBytes().isWithinShare()
          ? sources.log().read(after.seqno(), PAGE_BYTES)
          : List.of();
    } catch (TrimmedException _) {
      TxId oldest = sources.log().base();
      throw TidemarkException.about(
          ErrorCode.TOO_OLD,
          oldest,
          "this node's feed starts after %s; scan at a version and follow from it"
              .formatted(oldest));
    }
  }

  private final class PageBuilder {
    private final FeedPage.Builder page = FeedPage.newBuilder();

    /** By space of the open batch: its table, unless the feed leaves that out. */
    private final List<Optional<Table>> spaces = new ArrayList<>();

    private TxId through;
    private FeedTransaction.@Nullable Builder open;
    private long bytes;

    PageBuilder(TxId after) {
      this.through = after;
    }

    /** Adds the entry's transactions, and says whether all of them fitted. */
    boolean add(Entry entry, Access access) {
      if (entry.kind() == Entry.Kind.DATA) {
        writes.open(new Batch(entry.term(), entry.firstSeqno(), entry.count(), entry.payload()));
        spaces.clear();
        long skipThrough = through.seqno();
        long seqno = skipThrough;
        while (writes.next()) {
          if (writes.seqno() > seqno) {
            if (bytes >= PAGE_BYTES && seqno > skipThrough) {
              through = new TxId(entry.term(), seqno);
              return false;
            }
            seqno = writes.seqno();
            open = null;
          }
          if (writes.spaceIndex() == spaces.size()) {
            spaces.add(tableOf(Space.ofKey(writes.keyArray())));
          }
          Table table = spaces.get(writes.spaceIndex()).orElse(null);
          if (table != null && seqno > skipThrough) {
            addWrite(entry.term(), table, access);
          }
        }
      }
      through = entry.lastId();
      return bytes < PAGE_BYTES;
    }

    private Optional<Table> tableOf(Space space) {
      String name = space.name();
      boolean isTable = space.family() != Family.REQUESTS && !name.contains("/");
      return isTable && (tables.isEmpty() || tables.contains(name))
          ? Optional.of(sources.catalog().table(name))
          : Optional.empty();
    }

    private void addWrite(long term, Table table, Access access) {
      Bytes key = Space.userKey(writes.copyKey());
      if (!access.allows(table.readRule(), key)) {
        return;
      }
      if (open == null) {
        open = page.addTransactionsBuilder().setTxid(Wire.version(new TxId(term, writes.seqno())));
      }
      Change.Builder change = Change.newBuilder().setTable(table.name()).setKey(Wire.bytes(key));
      if (writes.isDelete()) {
        change.setDeleted(true);
      } else {
        change.setValue(
            UnsafeByteOperations.unsafeWrap(
                writes.valueArray(), writes.valueOffset(), writes.valueLength()));
      }
      Change built = change.build();
      open.addChanges(built);
      bytes += built.getSerializedSize();
    }

    FeedPage build() {
      return page.setThrough(Wire.version(through)).build();
    }
  }
}
