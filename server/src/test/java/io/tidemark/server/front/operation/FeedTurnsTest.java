package io.tidemark.server.front.operation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.feed.Feed;
import io.tidemark.replica.feed.Feeds;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.replica.tail.CommittedTail;
import io.tidemark.replica.tail.FeedPosition;
import io.tidemark.replica.tail.Selection;
import io.tidemark.server.front.admission.ReadingAccount;
import io.tidemark.server.front.request.Caller;
import io.tidemark.store.Store;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.window.WindowLimits;
import io.tidemark.wire.v1.FeedPage;
import io.tidemark.wire.v1.FeedRequest;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Several banks' feeds on a node that has one thread for them. */
@Timeout(60)
@SuppressWarnings("NullAway") // Feeds that keep up read neither the log nor the archive.
class FeedTurnsTest {
  private static final Table TABLE = Table.of("t", Table.Layout.SMALL);
  private static final List<String> BANKS = List.of("a", "b", "c", "d", "e", "late");

  @AutoClose private final ReadingAccount thread = new ReadingAccount();
  private final StillNode node = StillNode.after(paymentsOfAll(1));
  private final Store store = new Store(new MemoryEngine(), WindowLimits.defaults());
  private final CommittedTail tail = new CommittedTail(null, store.followCommits(), 1 << 30, 0);
  private final Feeds feeds = new Feeds(node.sources(), node.versions(), tail);

  @Test
  void theRearmostFeedDoesNotWaitForAllOthersToHaveTheirTurns() {
    commit(1);
    var _ =
        tail.await(
            FeedPosition.after(StillNode.HEAD), Selection.transactionsOf(Set.of()), Set.of());
    List<Feed<FeedPage>> open = BANKS.stream().map(this::open).toList();
    open.forEach(feed -> feed.next().join());
    commit(2);
    open.subList(0, BANKS.size() - 1).forEach(feed -> feed.next().join());
    commit(3);
    var gate = new CompletableFuture<Boolean>();
    var taken = new CompletableFuture<Boolean>();
    Runnable blocker =
        () -> {
          taken.complete(true);
          gate.join();
        };
    thread.account().readers().offer(blocker, 0);
    taken.join();
    var served = new CopyOnWriteArrayList<Feed<FeedPage>>();

    List<CompletableFuture<Boolean>> pages =
        open.stream().map(feed -> feed.next().thenApply(_ -> served.add(feed))).toList();
    gate.complete(true);
    pages.forEach(CompletableFuture::join);

    assertThat(served.indexOf(open.getLast())).isLessThan(2);
  }

  private Feed<FeedPage> open(String bank) {
    var caller =
        new Caller(new Principal(bank, Role.MEMBER), "01", Long.MAX_VALUE, thread.account());
    return feeds.changes(
        FeedRequest.getDefaultInstance(), new FeedThreads(caller, _ -> {}, null, null));
  }

  private void commit(long seqno) {
    var id = new TxId(1, seqno);
    store.apply(paymentsOfAll(seqno));
    store.commit(id);
    TermHistory terms = TermHistory.EMPTY.with(1, 1);
    var _ = tail.advance(new ReplicaStatus(1, "n", true, true, id, id, terms, id, 0), 0);
  }

  private static TxBatch paymentsOfAll(long seqno) {
    var writer = new BatchWriter();
    writer.begin(1, seqno, 0);
    BANKS.forEach(bank -> writer.write(Space.of(TABLE).key(Bytes.utf8(bank + "/k")), new byte[1]));
    writer.endTransaction();
    return writer.seal();
  }
}
