package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.RecordIndexer;
import io.tidemark.api.procedure.Table;
import io.tidemark.log.LogPosition;
import io.tidemark.log.TermHistory;
import io.tidemark.store.Catalog;
import io.tidemark.store.CommitQueue;
import io.tidemark.store.Store;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.posting.RecordIndexes;
import io.tidemark.store.posting.RetiredRuns;
import io.tidemark.store.posting.RunSource;
import io.tidemark.store.window.WindowLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The files of the record's index leave a node only for the archive, and only one node's go there.
 */
class ArchivedIndexTest {
  private final Random random = new Random(1);
  private final FaultyStore store = new FaultyStore(random);
  private final Archive archive = new Archive(store, ArchiveKey.generate(), "c", 0);
  private final ArchivedIndex index = new ArchivedIndex(archive, new ArchivedLog(archive, _ -> {}));
  private ArchivedCluster cluster;

  @TempDir Path scratch;

  @BeforeEach
  void commitRows() {
    cluster =
        new ArchivedCluster(archive, new MemoryEngine(), LogPosition.ORIGIN, null, random, scratch);
    cluster.appendedBytes = 20;
    for (int i = 0; i < 20; i++) {
      cluster.commit();
    }
  }

  @Test
  void aNodeKeepsItsFileUntilTheWriterHasStoredOneOfTheSameRows() throws IOException {
    RetiredRuns others = retiredRunsOf("other");
    RetiredRuns writers = retiredRunsOf("writer");
    byte[] written = Files.readAllBytes(writers.waiting().getFirst().path());

    index.takeRetired(others, cluster.terms(), false, 0);
    assertThat(others.waiting()).hasSize(1);
    index.takeRetired(writers, cluster.terms(), true, 0);
    index.takeRetired(others, cluster.terms(), false, 0);

    assertThat(others.waiting()).isEmpty();
    assertThat(writers.waiting()).isEmpty();
    assertThat(store.names("/index/")).hasSize(1);
    RunSource run = index.runAfter(cluster.terms(), "app", 1, 5);
    byte[] read = new byte[(int) run.length()];
    run.read(0, read, read.length);
    assertThat(read).isEqualTo(written);
  }

  @Test
  void aFileOfAnotherHistoryOrIndexerOrOneThatHasFailedIsNotOffered() throws IOException {
    TermHistory empty = LogPosition.ORIGIN.terms();
    index.takeRetired(retiredRunsOf("writer"), cluster.terms(), true, 0);

    assertThat(index.runAfter(empty, "app", 1, 0)).isNull();
    assertThat(index.runAfter(cluster.terms(), "app", 2, 0)).isNull();
    index.runAfter(cluster.terms(), "app", 1, 0).noteFailure();
    assertThat(index.runAfter(cluster.terms(), "app", 1, 0)).isNull();
  }

  @Test
  void aDamagedFileIsNotArchived() throws IOException {
    RetiredRuns runs = retiredRunsOf("writer");
    Path file = runs.waiting().getFirst().path();
    byte[] bytes = Files.readAllBytes(file);
    bytes[20] ^= 1;
    Files.write(file, bytes);

    index.takeRetired(runs, cluster.terms(), true, 0);

    assertThat(runs.waiting()).isEmpty();
    assertThat(store.objects).isEmpty();
  }

  @Test
  void theRetentionDeletesAFileWithItsLastRows() throws IOException {
    index.takeRetired(retiredRunsOf("writer"), cluster.terms(), true, 0);

    ArchivedIndex.deleteThrough(archive, cluster.committed.position().seqno() - 1);
    assertThat(store.objects).hasSize(2);
    ArchivedIndex.deleteThrough(archive, cluster.committed.position().seqno());
    assertThat(store.objects).isEmpty();
  }

  /** Has a node index all rows in one file, and retire that. */
  private RetiredRuns retiredRunsOf(String node) throws IOException {
    Path root = scratch.resolve(node);
    CommitQueue commits = new Store(cluster.committed, WindowLimits.defaults()).followCommits();
    var catalog = Catalog.of(List.of(new IndexedByKey()));
    int rows = (int) cluster.committed.position().seqno();
    try (var indexes =
        new RecordIndexes(root, cluster.committed, commits, catalog, () -> 0, rows)) {
      var _ = indexes.step();
    }
    Files.move(root.resolve("app"), root.resolve("app+retired"));
    return new RetiredRuns(root);
  }

  private static final class IndexedByKey implements Application {
    @Override
    public String name() {
      return "app";
    }

    @Override
    public List<Table> tables() {
      return List.of(Table.of(ArchivedCluster.RECORD.name(), Table.Layout.RECORD));
    }

    @Override
    public List<Procedure<?>> procedures() {
      return List.of();
    }

    @Override
    public RecordIndexer recordIndexer() {
      return new RecordIndexer() {
        @Override
        public int version() {
          return 1;
        }

        @Override
        public void index(Table table, Bytes key, Bytes value, Postings postings) {
          postings.list(key, 1);
        }
      };
    }
  }
}
