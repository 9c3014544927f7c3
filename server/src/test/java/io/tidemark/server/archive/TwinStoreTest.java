package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.log.LogPosition;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.history.StateDigest;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** No single object of the archive is needed. The other tests show what losing both copies does. */
class TwinStoreTest {
  private static final Bytes BANK = Bytes.utf8("bank");

  enum Fault {
    FLIPPED,
    UNREADABLE,
    GONE
  }

  private final Random random = new Random(1);
  private final FaultyStore store = new FaultyStore(random);
  private final List<IOException> reported = new ArrayList<>();
  private final Archive read = new Archive(new TwinStore(store), ArchiveKey.generate(), "c", 0);
  private final Archive mended = read.mending(() -> true, reported::add);
  private ArchivedCluster cluster;

  @TempDir Path scratch;

  @BeforeEach
  void archiveBeyondTheRetention() throws IOException {
    cluster =
        new ArchivedCluster(
            mended, new MemoryEngine(), LogPosition.ORIGIN, Duration.ofDays(3), random, scratch);
    cluster.appendedBytes = 100;
    for (int half = 0; half < 14; half++) {
      cluster.millis += Duration.ofHours(13).toMillis();
      cluster.commit();
      cluster.settle();
    }
    mended.putRevocation(BANK, BANK);
    assertThat(read.reachAfter(0)).as("the start of the log").isZero();
    assertThat(reported).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void anyOneObjectCanBeDoneWithout(Fault fault) throws IOException {
    long oldest = StateCopy.list(read).getFirst().position().seqno();
    List<Object> expected = allThatItGives(oldest);

    for (String name : store.names("")) {
      byte[] sound = store.get(name);
      inflict(fault, name);
      var before = Map.copyOf(store.objects);

      assertThat(allThatItGives(oldest)).as(name).isEqualTo(expected);

      assertThat(store.objects).as("a reader writes nothing").isEqualTo(before);
      store.put(name, sound);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aSyncReplacesEitherCopy(Fault fault) throws IOException {
    for (String kind : List.of("/log/", "/log_twin/", "/state/", "/state_twin/", "/revoked/")) {
      String name = store.names(kind).getLast();
      byte[] sound = store.get(name);
      inflict(fault, name);

      var _ = cluster.nodes.getFirst().readBack();

      assertThat(store.get(name)).isEqualTo(sound);
    }
    assertThat(reported).hasSize(fault == Fault.GONE ? 3 : 5);
  }

  @Test
  void aStoreThatDoesNotOverwriteGetsOneSpare() throws IOException {
    store.isWriteOnce = true;
    String chunk = store.names("/log/").getLast();
    store.damage(chunk);
    byte[] content = mended.get(chunk);
    var _ = mended.get(chunk);

    store.damage(store.names("/log_twin/").getLast());

    assertThat(read.get(chunk)).isEqualTo(content);
    assertThat(reported).hasSize(1);
  }

  @Test
  void anEarlierReleasesObjectsGetTheirTwins() throws IOException {
    List<String> all = store.names("");
    store.names("_twin/").forEach(store.objects::remove);

    new LoneObjects(mended, _ -> {}, reported::add).copyAll();

    assertThat(store.names("")).isEqualTo(all);
    assertThat(reported).isEmpty();
  }

  @Test
  void aRecordOfTheIdentityThatAnOperatorDeletesStaysDeleted() throws IOException {
    String name = "c/identity/record";
    mended.put(name, BANK.array());
    store.damage(name);
    assertThat(read.get(name)).isEqualTo(BANK.array());

    store.delete(name);

    assertThat(mended.listAll("c/identity/")).doesNotContain(name);
    assertThatThrownBy(() -> mended.get(name)).isInstanceOf(NoSuchFileException.class);
  }

  private void inflict(Fault fault, String name) {
    switch (fault) {
      case FLIPPED -> store.damage(name);
      case UNREADABLE -> store.unreadable.add(name);
      case GONE -> store.objects.remove(name);
    }
  }

  /** The revocations, the state at the end and at each ID, and the rows that could have retired. */
  private List<Object> allThatItGives(long oldestSeqno) throws IOException {
    List<Object> found = new ArrayList<>();
    found.add(read.revocations());
    found.add(digestOf(ArchiveRestore.to(read, Long.MAX_VALUE)));
    var log = new ArchivedLog(read, _ -> {});
    for (TxId id : cluster.times.keySet()) {
      if (id.seqno() > oldestSeqno) {
        found.add(digestOf(ArchiveRestore.to(read, id)));
        found.add(
            Bytes.wrap(log.readAppends(cluster.terms(), id.seqno() - 1, 1).getFirst().payload()));
      }
    }
    return found;
  }

  private StateDigest digestOf(ArchiveRestore restore) throws IOException {
    var engine = new MemoryEngine();
    var _ =
        restore.into(engine, scratch.resolve("restored"), new AtOnce(Runnable::run, 3), _ -> {});
    return StateDigest.of(engine.view());
  }
}
