package io.tidemark.client;

import io.tidemark.api.Bytes;
import io.tidemark.api.Limits;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.wire.Pages;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Page;
import io.tidemark.wire.v1.Reply;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a scan or an index read, in order and at one version. Each page names that version
 * and where to go on, so any node can serve the next without a gap or a repeat.
 *
 * <p>Iterating blocks, and throws {@link TidemarkException} if a page cannot be had in time. Not
 * thread-safe.
 */
public final class Rows implements Iterable<Row> {
  /** Pages grow, so that a short look is cheap and a long scan needs few round trips. */
  private static final int FIRST_PAGE_ROWS = 256;

  private static final int GROWTH = 32;

  private record Guess(Bytes from, CompletableFuture<Reply> reply) {}

  interface Source {
    CompletableFuture<Reply> page(View view, @Nullable Bytes next, int limit);
  }

  private final Dispatcher dispatcher;
  private final Source source;
  private final Page first;
  private final int mostRows;

  Rows(Dispatcher dispatcher, View view, int mostRows, Source source) {
    this.mostRows = mostRows;
    this.dispatcher = dispatcher;
    this.source = source;
    this.first = dispatcher.await(source.page(view, null, FIRST_PAGE_ROWS)).getPage();
  }

  /** The version that all of the rows are read at. */
  public TxId asOf() {
    return Wire.txId(first.getPoint().getAsOf());
  }

  /** Whether that version was known to be committed when the scan began. */
  public boolean committed() {
    return first.getPoint().getCommitted();
  }

  /** The rows appended up to this transaction were left out. {@link TxId#ZERO} if none were. */
  public TxId archivedThrough() {
    return Wire.txId(first.getArchivedThrough());
  }

  public Stream<Row> stream() {
    return StreamSupport.stream(spliterator(), false);
  }

  @Override
  public Iterator<Row> iterator() {
    return new Cursor();
  }

  private final class Cursor implements Iterator<Row> {
    private Page page = first;
    private Iterator<Row> rows = Pages.rows(first);
    private int limit = FIRST_PAGE_ROWS;

    /** The page after this one, which is fetched while the caller works. */
    private @Nullable CompletableFuture<Reply> ahead;

    /** The page after that, if the node has said where it is likely to begin. */
    private @Nullable Guess further;

    @Override
    public boolean hasNext() {
      while (!rows.hasNext() && page.hasNext()) {
        CompletableFuture<Reply> next = ahead == null ? fetchNext() : ahead;
        ahead = null;
        page = dispatcher.await(next).getPage();
        rows = Pages.rows(page);
        fetchAhead();
      }
      return rows.hasNext();
    }

    @Override
    public Row next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      return rows.next();
    }

    private void fetchAhead() {
      Guess guess = further;
      further = null;
      if (!page.hasNext()) {
        return;
      }
      boolean follows = guess != null && guess.from().equals(Wire.bytes(page.getNext()));
      ahead = guess != null && follows ? guess.reply() : fetchNext();
      if (page.hasAfterNext()) {
        Bytes from = Wire.bytes(page.getAfterNext());
        further = new Guess(from, source.page(View.at(asOf()), from, limit));
      }
    }

    /** Large rows fill a page before any limit does, and only a high limit has it read ahead. */
    private CompletableFuture<Reply> fetchNext() {
      boolean fills = (long) GROWTH * first.getSerializedSize() >= Limits.PAGE_BYTES;
      limit = fills ? mostRows : Math.min(GROWTH * limit, mostRows);
      return source.page(View.at(asOf()), Wire.bytes(page.getNext()), limit);
    }
  }
}
