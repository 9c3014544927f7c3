package io.tidemark.replica.receipt;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.window.WindowLimits;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PutRowSearchesTest {
  private static final Space NOTES = new Space(Family.APPEND, "notes");
  private static final TxId SPREAD = new TxId(1, 1);
  private static final TxId PAYMENT = new TxId(1, 3);

  private final Store store = new Store(new MemoryEngine(), WindowLimits.defaults());
  private final PutRowSearches searches = new PutRowSearches(3);

  @BeforeEach
  void putEightRows() {
    var batch = new BatchWriter();
    batch.begin(1, 1, 0);
    for (String keys : List.of("adh", "bcefg", "")) {
      for (String key : keys.chars().mapToObj(Character::toString).toList()) {
        batch.write(NOTES.key(Bytes.utf8(key)), new byte[] {1});
      }
      batch.endTransaction();
    }
    store.apply(batch.seal());
  }

  private Optional<List<String>> find(TxId id, String under) {
    try (Snapshot state = store.snapshot()) {
      return searches
          .find(id, NOTES, Bytes.utf8(under), state)
          .map(rows -> rows.stream().map(row -> Space.userKey(row.key()).asUtf8()).toList());
    }
  }

  @Test
  void eachSearchOfALargeTableEndsWithAllOfItsOwnRows() {
    for (int round = 0; round < 2; round++) {
      assertThat(find(SPREAD, "")).isEmpty();
      assertThat(find(PAYMENT, "")).isEmpty();
    }

    for (int page = 0; page < 2; page++) {
      assertThat(find(SPREAD, "")).contains(List.of("a", "d", "h"));
      assertThat(find(PAYMENT, "")).contains(List.of());
    }
  }

  @Test
  void aNarrowedSearchIsNotTakenForTheWhole() {
    assertThat(find(SPREAD, "")).isEmpty();
    assertThat(find(SPREAD, "d")).contains(List.of("d"));
    assertThat(find(SPREAD, "")).isEmpty();
    assertThat(find(SPREAD, "")).contains(List.of("a", "d", "h"));
  }
}
