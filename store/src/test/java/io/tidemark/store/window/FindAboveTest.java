package io.tidemark.store.window;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Space;
import org.junit.jupiter.api.Test;

/** The writer skips old versions by their addresses, which must never hide a newer write. */
class FindAboveTest {
  private static final int WRITES_PER_TRANSACTION = 3;
  private static final int TRANSACTIONS = 250;

  private final Window window = new Window(TxId.ZERO, new WindowLimits(1, 1, 300));

  @Test
  void eachWriteIsFoundFromEveryEarlierVersionAndFromNoLaterOne() {
    write(WRITES_PER_TRANSACTION);

    for (int after = 0; after <= TRANSACTIONS; after++) {
      for (int key = 0; key < TRANSACTIONS * WRITES_PER_TRANSACTION; key++) {
        boolean isNewer = 1 + key / WRITES_PER_TRANSACTION > after;
        assertThat(window.findAbove(keyOf(key), after) != null).isEqualTo(isNewer);
      }
    }
  }

  @Test
  void anAddressFromBeforeARollbackHidesNoWriteAfterIt() {
    write(WRITES_PER_TRANSACTION);
    assertThat(window.findAbove(keyOf(90), 90)).isNull();

    window.rollbackTo(TxId.ZERO);
    write(1);

    assertThat(window.findAbove(keyOf(90), 90)).isNotNull();
  }

  private void write(int writesPerTransaction) {
    for (int key = 0; key < TRANSACTIONS * writesPerTransaction; key++) {
      window.write(1, 1 + key / writesPerTransaction, keyOf(key), new byte[] {1});
    }
  }

  private static StoredKey keyOf(int number) {
    return new StoredKey(new Space(Family.SMALL, "t").key(Bytes.ofLong(number)));
  }
}
