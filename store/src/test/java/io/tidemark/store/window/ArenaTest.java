package io.tidemark.store.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.store.window.counter.PlacedKey;
import org.junit.jupiter.api.Test;

class ArenaTest {
  /** A scan asks a version for the one before it, and may do so before the writer has linked it. */
  @Test
  void aVersionHasNoneBeforeItUntilItIsLinkedWhateverLayAfterTheLastOnesBytes() {
    byte[] source = new byte[100];
    for (int i = 0; i < source.length; i++) {
      source[i] = (byte) (7 + i);
    }
    var arena = new Arena();
    for (int length = 1; length < 60; length++) {
      var key = new PlacedKey();
      key.point(source, 0, length);
      int address = arena.append(1, length, key, key);

      assertThat(arena.previous(address)).isEqualTo(Arena.NONE);
      assertThat(arena.key(address)).isEqualTo(key.toArray());
      assertThat(arena.version(address).value()).isEqualTo(key.toArray());
    }
  }
}
