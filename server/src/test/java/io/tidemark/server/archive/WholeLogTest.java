package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.log.DamagedLogException;
import io.tidemark.log.LogPosition;
import io.tidemark.log.LogReader;
import io.tidemark.log.TrimmedException;
import io.tidemark.store.engine.MemoryEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WholeLogTest {
  @Test
  void entriesThatAreDamagedInTheNodesLogComeFromTheArchive(@TempDir Path scratch)
      throws IOException {
    var random = new Random(1);
    var archive = new Archive(new FaultyStore(random), ArchiveKey.generate(), "c", 0);
    var cluster =
        new ArchivedCluster(archive, new MemoryEngine(), LogPosition.ORIGIN, null, random, scratch);
    cluster.commit();
    cluster.settle();
    LogReader rotten =
        Reflection.newProxy(
            LogReader.class,
            (_, _, _) -> {
              throw new DamagedLogException("a bit has flipped");
            });
    var archived =
        new ArchiveReader(new ArchivedLog(archive, _ -> {}), cluster.retention(), Reading.APPENDS);

    var log = new WholeLog(rotten, cluster::terms, archived, () -> false);

    assertThat(log.read(0, 1).getFirst().lastId()).isEqualTo(cluster.committed.position());
  }

  @Test
  void anEntryThatIsCarriedUntilTheArchiveHasItIsNotTooOld() {
    LogReader emptied =
        Reflection.newProxy(
            LogReader.class,
            (_, _, _) -> {
              throw new TrimmedException(0, new TxId(1, 9));
            });

    var log =
        new WholeLog(emptied, LogPosition.ORIGIN::terms, null, () -> false, seqno -> seqno >= 5);

    assertThatThrownBy(() -> log.read(4, 1)).isInstanceOf(TrimmedException.class);
    assertThatThrownBy(() -> log.read(5, 1))
        .isInstanceOfSatisfying(
            TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
  }

  @Test
  void aReaderThatMustNotWaitGetsAChunkOnceAnotherHasFetchedIt(@TempDir Path scratch)
      throws IOException {
    var random = new Random(1);
    var store = new FaultyStore(random);
    var archive = new Archive(store, ArchiveKey.generate(), "c", 0);
    var cluster =
        new ArchivedCluster(archive, new MemoryEngine(), LogPosition.ORIGIN, null, random, scratch);
    cluster.commit();
    cluster.settle();
    var shared = new ArchivedLog(archive, _ -> {});
    var atHand = new ArchiveReader(shared, cluster.retention(), Reading.WHOLE.ofFetched());
    assertThat(atHand.read(cluster.terms(), 0, 1)).isEmpty();

    var _ = shared.read(cluster.terms(), 0, 1);
    store.objects.clear();

    assertThat(atHand.read(cluster.terms(), 0, 1).getFirst().lastId())
        .isEqualTo(cluster.committed.position());
    assertThat(shared.afresh(archive).read(cluster.terms(), 0, 1))
        .as("a check of the archive")
        .isEmpty();
  }
}
