package io.tidemark.store.posting;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.RecordIndexer;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunFileTest {
  private static final Table TABLE = Table.of("t", Table.Layout.RECORD);
  private static final int ROWS = 60_000;

  /** Lists each row under its value, with its sequence number as the amount. */
  private static final class ByValue implements RecordIndexer {
    @Override
    public int version() {
      return 1;
    }

    @Override
    public void index(Table table, Bytes key, Bytes value, Postings postings) {
      postings.list(value, RecordKey.seqno(key));
    }
  }

  @Test
  void aFileOfSeveralFencePagesFindsRareKeysAndBusyOnesThatShareAHash(@TempDir Path folder)
      throws IOException {
    var random = new Random(1);
    List<Bytes> busy = twoKeysWithOneHash(random);
    Map<Bytes, List<Long>> model = new HashMap<>(Map.of(Bytes.utf8("absent"), List.of()));
    var open = new OpenRun(0, new ByValue());
    for (long seqno = 1; seqno <= ROWS; seqno++) {
      Bytes key =
          random.nextBoolean() ? busy.get(random.nextInt(2)) : Bytes.utf8("k".repeat(200) + seqno);
      open.add(TABLE, RecordKey.of(Bytes.utf8("o/"), seqno, 0), key, 1);
      model.computeIfAbsent(key, _ -> new ArrayList<>()).add(seqno);
    }
    open.mark();

    try (var out = new RunWriter(folder, new RunPages.Trailer(1, 0, ROWS, 0, open.anchor()))) {
      open.writeTo(out);
      try (RunFile file = out.finish()) {
        assertThat(file.dataPages()).isGreaterThan(RunPages.FENCES_IN_PAGE);
        model.forEach((key, seqnos) -> assertSplitAt(random.nextInt(ROWS), file, key, seqnos));
        for (int i = 0; i < 100; i++) {
          assertSplitAt(random.nextInt(ROWS), file, busy.get(i % 2), model.get(busy.get(i % 2)));
        }
      }
    }
  }

  @Test
  void aMergeKeepsApartKeysThatShareAHashWhicheverFilesHaveThem(@TempDir Path folder)
      throws IOException {
    var random = new Random(2);
    List<Bytes> keys = new ArrayList<>(twoKeysWithOneHash(random));
    keys.addAll(twoKeysWithOneHash(random));
    Map<Bytes, List<Long>> model = new HashMap<>();
    List<RunFile> files = new ArrayList<>();
    long seqno = 0;
    for (var open = new OpenRun(0, new ByValue()); files.size() < RunMerge.WIDTH; ) {
      for (int left = random.nextBoolean() ? 2 : 5000; left > 0; left--) {
        Bytes key = keys.get(random.nextInt(keys.size()));
        open.add(TABLE, RecordKey.of(Bytes.utf8("o/"), ++seqno, 0), key, 1);
        model.computeIfAbsent(key, _ -> new ArrayList<>()).add(seqno);
      }
      open.mark();
      var trailer = new RunPages.Trailer(1, open.after(), seqno, 0, open.anchor());
      try (var out = new RunWriter(folder, trailer)) {
        open.writeTo(out);
        files.add(out.finish());
      }
      open = open.successor();
    }

    RunFile merged = null;
    try (RunMerge merge = RunMerge.beginDue(files, folder)) {
      while (merged == null) {
        merged = merge.step();
      }
    }
    files.add(merged);
    for (Bytes key : keys) {
      assertSplitAt(0, merged, key, model.get(key));
      assertSplitAt(seqno / 2, merged, key, model.get(key));
    }
    for (RunFile file : files) {
      file.close();
    }
  }

  private static void assertSplitAt(long split, RunFile file, Bytes key, List<Long> seqnos) {
    List<Long> later = new ArrayList<>();
    file.offerAfter(key.array(), split, posting -> later.add(posting.place().seqno()));
    assertThat(later).isEqualTo(seqnos.stream().filter(seqno -> seqno > split).toList());
    PostingRun.Posting last = file.last(key.array(), split);
    assertThat(last == null ? 0 : last.total())
        .isEqualTo(seqnos.stream().filter(seqno -> seqno <= split).reduce(0L, Long::sum));
  }

  private static List<Bytes> twoKeysWithOneHash(Random random) {
    Map<Integer, Bytes> seen = new HashMap<>();
    while (true) {
      Bytes key = Bytes.ofLong(random.nextLong());
      Bytes earlier = seen.put(RunPages.hash(key.array(), 0, key.length()), key);
      if (earlier != null) {
        return List.of(earlier, key);
      }
    }
  }
}
