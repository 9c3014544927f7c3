package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.log.LogPosition;
import io.tidemark.store.engine.MemoryEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A reader of one transaction fetches only a part of its chunk, and that part is authenticated. */
class PartialReadsTest {
  private final Random random = new Random(1);
  private final FaultyStore store = new FaultyStore(random);
  private final Archive archive = new Archive(store, ArchiveKey.generate(), "c", 0);

  @TempDir Path scratch;

  @Test
  void anyRangeOfAnObjectOfAnySizeIsReadFromAFolder() throws IOException {
    var folder = new Archive(new FolderStore(scratch, ""), archive.key(), "c", 0);
    var cipher = new ObjectCipher("", Bytes.EMPTY, archive.key().writing());
    int twoSegments = cipher.plainStartOf(2);
    for (int size :
        new int[] {
          1, cipher.plainStartOf(1), twoSegments - 1, twoSegments, twoSegments + 1, 500_000
        }) {
      byte[] content = new byte[size];
      random.nextBytes(content);
      folder.put("c/" + size, content);
      var ranges = new ObjectRanges(folder);
      assertThat(ranges.read("c/" + size, size, 0, size)).isEqualTo(content);
      for (int i = 0; i < 20; i++) {
        int from = random.nextInt(size);
        int to = random.nextInt(from, size + 1);
        assertThat(ranges.read("c/" + size, size, from, to - from))
            .isEqualTo(Arrays.copyOfRange(content, from, to));
      }
    }
  }

  @Test
  void aFlippedBitFailsOnlyTheRangesThatItLiesIn() throws IOException {
    archive.put("c/o", new byte[300_000]);
    store.objects.get("c/o")[200_000] ^= 1;
    var ranges = new ObjectRanges(archive);

    assertThat(ranges.read("c/o", 300_000, 100_000, 10)).isEqualTo(new byte[10]);
    assertThatThrownBy(() -> ranges.read("c/o", 300_000, 200_000, 10))
        .isInstanceOf(DamagedObjectException.class);
  }

  @Test
  void aSliceHasJustTheEntryOfItsTransaction() throws IOException {
    var cluster =
        new ArchivedCluster(archive, new MemoryEngine(), LogPosition.ORIGIN, null, random, scratch);
    cluster.appendedBytes = 1000;
    for (int chunk = 0; chunk < 2; chunk++) {
      for (int i = 0; i < 100; i++) {
        cluster.term += i == 50 ? 1 : 0;
        cluster.commit();
      }
      cluster.settle();
    }
    var log = new ArchivedLog(archive, _ -> {});
    var slices = log.slices(cluster.terms());

    for (long seqno = 0; seqno < cluster.committed.position().seqno(); seqno++) {
      assertThat(slices.between(seqno, seqno + 1))
          .hasSize(1)
          .isEqualTo(log.read(cluster.terms(), seqno, 0));
    }
    store.names("/announced/").forEach(store::damage);
    assertThat(slices.between(0, 1)).isEmpty();
  }

  @Test
  void aSliceOfFewLargeTransactionsEndsAfterSoManyBytes() throws IOException {
    var cluster =
        new ArchivedCluster(archive, new MemoryEngine(), LogPosition.ORIGIN, null, random, scratch);
    cluster.appendedBytes = 100_000;
    while (cluster.committed.position().seqno() < 70) {
      cluster.commit();
    }
    cluster.settle();

    var slice = new ArchivedLog(archive, _ -> {}).slices(cluster.terms()).between(0, 70);

    assertThat(slice.getLast().lastSeqno()).isBetween(40L, 50L);
  }
}
