package io.tidemark.replica.feed;

import io.tidemark.api.Limits;
import io.tidemark.api.Names;
import io.tidemark.replica.answer.ReadSources;
import io.tidemark.replica.answer.ReadVersions;
import io.tidemark.replica.tail.CommittedTail;
import io.tidemark.replica.tail.FeedPosition;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.EventPage;
import io.tidemark.wire.v1.EventsRequest;
import io.tidemark.wire.v1.FeedPage;
import io.tidemark.wire.v1.FeedRequest;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Opens the feeds of one node. A feed begins only after a transaction that is Committed here. */
public final class Feeds {
  private final ReadSources sources;
  private final ReadVersions versions;
  private final CommittedTail tail;

  public Feeds(ReadSources sources, ReadVersions versions, CommittedTail tail) {
    this.sources = sources;
    this.versions = versions;
    this.tail = tail;
  }

  /** Transactions, with their changes to rows. The host has checked who may ask for the archive. */
  public Feed<FeedPage> changes(FeedRequest request, FeedHost host) {
    Limits.require("the number of tables in a feed", request.getTablesCount(), 1000);
    request.getTablesList().forEach(table -> Names.require("table", table));
    var log = new FeedLog(sources.replica(), tail, host, request.getFromArchive());
    var pages = new ChangePages(host.caller().principal(), Set.copyOf(request.getTablesList()));
    var after = versions.committed(request.hasAfter() ? request.getAfter() : null);
    return new Feed<>(sources, log, host, pages, after.thenApply(FeedPosition::after));
  }

  /** The events of one application. */
  public Feed<EventPage> events(EventsRequest request, FeedHost host) {
    var log = new FeedLog(sources.replica(), tail, host, false);
    String application = Names.require("application", request.getApplication());
    var pages = new EventPages(application, host, log);
    FeedPosition cursor =
        request.getAfter().isEmpty() ? null : FeedPosition.parse(request.getAfter());
    CompletableFuture<FeedPosition> after =
        cursor == null
            ? versions.committed(null).thenApply(FeedPosition::after)
            : versions.committed(Wire.version(cursor.id())).thenApply(_ -> cursor);
    return new Feed<>(sources, log, host, pages, after);
  }
}
