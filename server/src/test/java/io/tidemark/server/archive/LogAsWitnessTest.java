package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.log.LogPosition;
import io.tidemark.server.archive.RestoreGate.Evidence;
import io.tidemark.server.transfer.Restoration;
import io.tidemark.server.transfer.Restoration.Point;
import io.tidemark.store.engine.MemoryEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an archive's log tells a restore, where the archive's own records would mislead it. */
class LogAsWitnessTest {
  private static final long RESTORED = 2_000_000;
  private static final long NEXT_RESTORE = 3_000_000;

  private final Random random = new Random(1);
  private final ArchiveKey key = ArchiveKey.generate();
  private final Archive production = new Archive(new FaultyStore(random), key, "c", 0);
  private ArchivedCluster old;
  private TxId early;
  private TxId late;

  @TempDir Path scratch;

  @BeforeEach
  void found() throws IOException {
    old =
        new ArchivedCluster(
            production, new MemoryEngine(), LogPosition.ORIGIN, null, random, scratch);
    early = commit(old);
    late = commit(old);
  }

  /** That is what {@code archive move} leaves, if it is run on a rehearsal. */
  @Test
  void aRehearsalsArchiveIsKnownAlthoughItHoldsACopyOfProductions() throws IOException {
    ArchivedCluster rehearsal = restoredInto(production.in(RESTORED), true);
    rehearsal.takeOver();
    var _ = commit(rehearsal);

    assertThat(Succession.of(production.in(NEXT_RESTORE)).mayBeARehearsals()).isTrue();
  }

  @Test
  void aSuccessorsArchiveWithTheSamePastIsNoRehearsals() throws IOException {
    ArchivedCluster successor = restoredInto(production.in(RESTORED), false);
    successor.takeOver();
    var _ = commit(successor);

    assertThat(Succession.of(production.in(NEXT_RESTORE)).mayBeARehearsals()).isFalse();
  }

  /** That is what {@code archive move --lost} leaves. */
  @Test
  void anArchiveThatWasBegunAgainShowsWhatItsClustersTakeOverGaveUp() throws IOException {
    var begunAgain = new Archive(new FaultyStore(random), key, "c", RESTORED);
    TxId last = commit(restoredInto(begunAgain, false));
    List<Evidence> known = List.of(Evidence.in(begunAgain.in(NEXT_RESTORE), "the archive"));

    assertThat(
            RestoreGate.judge(new Point(late, old.terms(), 0), known).missingOptions(last, false))
        .containsExactly("--given-up");
    assertThat(
            RestoreGate.judge(new Point(early, old.terms(), 0), known).missingOptions(last, false))
        .isEmpty();
  }

  private ArchivedCluster restoredInto(Archive place, boolean isRehearsal) throws IOException {
    var engine = new MemoryEngine();
    var terms =
        ArchiveRestore.to(production, early)
            .into(engine, scratch.resolve("restored"), new AtOnce(Runnable::run, 3), _ -> {});
    LogPosition start = Restoration.resume(engine, terms, RESTORED, Map.of());
    var cluster =
        new ArchivedCluster(
            place, engine, isRehearsal ? start.asRehearsal() : start, null, random, scratch);
    cluster.millis = RESTORED;
    return cluster;
  }

  private static TxId commit(ArchivedCluster cluster) throws IOException {
    cluster.commit();
    cluster.settle();
    return cluster.committed.position();
  }
}
