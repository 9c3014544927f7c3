package io.tidemark.store.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.txn.sequence.Leader;
import io.tidemark.store.txn.sequence.Sequencer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BrokenWriterTest {
  private static final Table NOTES = Table.of("notes", Table.Layout.SMALL);
  private static final Bytes KEY = Bytes.utf8("key");

  private boolean isHeapFull;

  @Test
  void anErrorInTheSequencerLetsNothingMoreBeCommitted(@TempDir Path folder) {
    var application = new Leader.App("app", List.of(NOTES), List.of());
    var store = EmbeddedStore.open(folder, EngineOptions.DEFAULT, this::now, application);
    store.put(NOTES, KEY, KEY);
    store.commit();

    isHeapFull = true;
    assertThatThrownBy(() -> store.delete(NOTES, KEY)).isInstanceOf(OutOfMemoryError.class);
    isHeapFull = false;

    assertThatThrownBy(() -> store.delete(NOTES, KEY)).hasMessageContaining("open it again");
    assertThatThrownBy(store::commit).hasMessageContaining("open it again");
    assertThatThrownBy(store::close).hasMessageContaining("open it again");
    try (var again = EmbeddedStore.open(folder, EngineOptions.DEFAULT, application)) {
      assertThat(again.get(NOTES, KEY)).isEqualTo(KEY);
    }
  }

  private Instant now() {
    if (isHeapFull
        && StackWalker.getInstance()
            .walk(
                frames ->
                    frames.anyMatch(
                        frame -> frame.getClassName().equals(Sequencer.class.getName())))) {
      throw new OutOfMemoryError();
    }
    return Instant.now();
  }
}
