package io.tidemark.cli.export;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import io.tidemark.client.Change;
import io.tidemark.client.Feed;
import io.tidemark.client.Rows;
import io.tidemark.client.Snapshot;
import io.tidemark.client.TableInfo;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a table's rows in the order of an export, from any place in it.
 *
 * <p>Rows that were put come first, in key order. A record table's appended rows follow: those in
 * the archive in commit order, from the feed, and then the rest by stretches of sequence numbers,
 * each in key order.
 */
record TableReader(TidemarkClient client, Snapshot snapshot, Manifest.Scope scope, Sink sink) {
  private static final Duration FEED_POLL = Duration.ofSeconds(1);

  /**
   * Where to go on.
   *
   * @param fed in the archive's part, the transaction up to which all is read
   * @param stretch in the last part, the sequence number after which the stretch begins
   * @param key the last key read, among the rows that were put or in that stretch
   */
  record Place(@Nullable TxId fed, @Nullable Long stretch, @Nullable Bytes key) {
    static final Place START = new Place(null, null, null);

    KeyRange rest() {
      return key == null ? KeyRange.ALL : KeyRange.ALL.after(key);
    }
  }

  /** Takes the rows. */
  interface Sink {
    void add(Row row) throws IOException;

    /** The rows so far are exactly those before this place. */
    void reached(Place place) throws IOException;
  }

  void read(TableInfo table, Place from) throws IOException, InterruptedException {
    String name = table.name();
    if (table.layout() != Table.Layout.RECORD) {
      for (Row row : snapshot.scan(name, from.rest())) {
        sink.add(row);
        sink.reached(new Place(null, null, row.key()));
      }
      return;
    }
    Rows put = snapshot.scanInStretches(name, from.rest()).findFirst().orElseThrow();
    if (from.fed == null && from.stretch == null) {
      for (Row row : put) {
        addIfBetween(row, scope.recordThrough().seqno());
        sink.reached(new Place(null, null, row.key()));
      }
    }
    long archived = put.archivedThrough().seqno();
    if (from.stretch == null) {
      TxId after = from.fed == null ? scope.recordAfter() : from.fed;
      readArchived(name, after, Math.min(archived, scope.recordThrough().seqno()));
      readKept(name, Math.max(archived, scope.recordAfter().seqno()), KeyRange.ALL);
    } else {
      readKept(name, from.stretch, from.rest());
    }
  }

  private void readArchived(String table, TxId after, long through)
      throws IOException, InterruptedException {
    if (after.seqno() >= through) {
      return;
    }
    try (Feed feed = client.appends(after, List.of(table), Instant.EPOCH)) {
      while (feed.position().seqno() < through) {
        for (Change change : feed.poll(FEED_POLL)) {
          Bytes key = change.key();
          boolean isAppended =
              RecordKey.isStamped(key) && RecordKey.seqno(key) == change.id().seqno();
          if (isAppended && change.value() != null) {
            addIfBetween(new Row(key, change.value(), change.id()), through);
          }
        }
        sink.reached(new Place(feed.position(), null, null));
      }
    }
  }

  private void readKept(String table, long start, KeyRange firstKeys) throws IOException {
    long through = scope.recordThrough().seqno();
    for (long after = start; after < through; after += Snapshot.STRETCH) {
      KeyRange keys = after == start ? firstKeys : KeyRange.ALL;
      for (Row row :
          snapshot.scanAppended(table, keys, after, Math.min(through, after + Snapshot.STRETCH))) {
        sink.add(row);
        sink.reached(new Place(null, after, row.key()));
      }
    }
  }

  private void addIfBetween(Row row, long through) throws IOException {
    long seqno = row.version().seqno();
    if (seqno > scope.recordAfter().seqno() && seqno <= through) {
      sink.add(row);
    }
  }
}
