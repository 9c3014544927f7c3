package io.tidemark.store.engine.rocks.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TournamentTest {
  private record Entry(Bytes key, int source) {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itMergesAsAStableSortWould(boolean reverse) {
    Random random = new Random(1);
    Comparator<Entry> order =
        Comparator.comparing(
            Entry::key,
            reverse ? Comparator.<Bytes>reverseOrder() : Comparator.<Bytes>naturalOrder());
    for (int trial = 0; trial < 2000; trial++) {
      List<Listed> sources = new ArrayList<>();
      List<Entry> all = new ArrayList<>();
      for (int count = random.nextInt(12); count > 0; count--) {
        int number = sources.size();
        List<Entry> own =
            Stream.generate(() -> new Entry(anyKey(random), number))
                .limit(random.nextInt(20))
                .sorted(order)
                .toList();
        sources.add(new Listed(new ArrayDeque<>(own)));
        all.addAll(own);
      }

      List<Entry> merged = new ArrayList<>();
      for (var keys = new Tournament<>(sources, reverse); keys.isValid(); keys.next()) {
        Entry entry = keys.winner().entries.element();
        assertThat(keys.repeatsKey())
            .isEqualTo(!merged.isEmpty() && merged.getLast().key.equals(entry.key));
        merged.add(entry);
      }
      assertThat(merged).isEqualTo(all.stream().sorted(order).toList());
    }
  }

  /** Mostly zeros, so that many are equal or begin one another. */
  private static Bytes anyKey(Random random) {
    byte[] key = new byte[random.nextInt(13)];
    for (int i = 0; i < key.length; i++) {
      key[i] = (byte) (random.nextInt(4) == 0 ? random.nextInt(3) - 1 : 0);
    }
    return Bytes.wrap(key);
  }

  private record Listed(Deque<Entry> entries) implements Tournament.Source {
    @Override
    public boolean isValid() {
      return !entries.isEmpty();
    }

    @Override
    public void next() {
      entries.remove();
    }

    @Override
    public byte[] array() {
      return Bytes.utf8("x").concat(entries.element().key).array();
    }

    @Override
    public int keyOffset() {
      return 1;
    }

    @Override
    public int keyLength() {
      return entries.element().key.length();
    }
  }
}
